# Testing disk faults

Version: 0.1.0.

A leader with a slow disk is meant to hand over, but nothing tested that. A cap of 300 operations/s on a virtual machine
had barely slowed the load.

| Way to stall or fail one write | Verdict |
|---|---|
| A hook in `SegmentLog` | Reachable in the shipped program |
| A wrapping `FileSystemProvider` | `RandomAccessFile`, JRaft and RocksDB need real paths |
| FUSE, device mapper or cgroups | Need privileges |
| Replace the prepared segment file by a named pipe | Chosen: `SegmentFault`. The next segment's `open` blocks until the test reads the pipe. A link to `/dev/full` then gives a real ENOSPC |

The handover worked on the first run, and writes were acknowledged throughout. The same fixture reproduced a
[false acknowledgement](../../reviews/library-assumptions.md).

## A lost segment header

Found by reading, and then reproduced: a segment whose header had become zeros counted as never used, and was deleted.
With peers, the recovery gate covers that like any rollback. A single store node lost up to 16 MiB of acknowledged log
without a message. The header is synced before any record, so a record behind a zero header now counts as corruption.
Damage to the very last batch still looks like a torn write. Telling them apart would take a second sync per commit.

## Would a skipped fsync be noticed?

`SyncOrderTest` reads the JDK's `jdk.FileForce` events, and expects one per log batch, and two per metadata file. It
cannot show that the log's write precedes its sync: the positional writes produced no `jdk.FileWrite` event.

`tests/skipped-fsync` builds jars without the log's sync, as a control for the power-loss run. Removing the sync
alone could leave gaps between segments, which replicas report as corruption before any checker runs. The mutant
therefore still syncs each full segment.

On a 32-core virtual machine, one power loss hit a mutant cluster and an unchanged one. The unchanged cluster passed with
8,421 operations. The mutant failed, but not with the predicted violations of P2: the control group had lost its
acknowledged release, so a worker exited with "release 1 does not exist" before the history was checked.

The mutant now keeps the control group's sync; that version has not been through a power loss. `discard-recent-writes` tests
the checker without one. It copies the paused store nodes' directories under load, lets them run for 3 s, kills everything
and puts the copies back. On 2 vCPUs the recovered cluster started, and the check of its 1,421 operations failed with 287
violations of P2, 1,478 of P1, 760 of P3 and 24 of `EVENTS`. P4 and P6 passed: all shards went back to the same moment.
