# The cost of a commit

Version: 0.1.0.

The spike measured 1.36 ms of CPU per 1 KB commit over three replicas with JRaft's own transport and log, 0.90 ms with
another transport, and 0.54 to 0.64 ms with a write-only prototype log. The goal was to keep the last figure in a
complete implementation. All figures here are from 2 vCPUs (AMD EPYC) with ext4 on a virtual disk. They are noisy:
differences under about 15% mean little.

## Log files

`experiments/log-sync/LogSyncBenchmark.java`, three runs of 250 ms each.

| Write and `fdatasync` | µs per sync | CPU µs per sync |
|---|---|---|
| 4 KB, growing file | 364, 394, 422 | 140, 164, 143 |
| 4 KB, zero-filled in 4 KB writes | 148, 212, 218 | 56, 75, 75 |
| 4 KB, zero-filled in 1 MB writes | 143, 187, 338 | 56, 80, 119 |
| 16 KB to each of 4 logs in parallel | 319, 404, 434 | 61, 70, 65 |
| 2 x 16 KB to one log | 161, 179, 201 | 72, 79, 80 |
| 4 x 16 KB to one log | 194, 223, 248 | 93, 107, 118 |

- Overwriting halves both figures, so segments are zero-filled and recycled. They start at 64 KB and double up to 16 MB
  while they fill in under 2 s, which keeps small clusters small.
- Wrong guess: that filling in large writes would make later small overwrites slower. No clear difference showed. It
  does distort accounting: `write_bytes` in `/proc/PID/io` then rose by 1,024 KB per 16 KB overwrite while the device's
  own counter rose by 16 KB. Segments that grew by large appends and were recycled can have the same effect.
- `O_DIRECT` took 58, 50 and 49 µs of CPU per aligned 16 KB write and sync, against 87, 70 and 68 (a Python loop, 500
  writes per run). Not adopted: writes and syncs were 7% of a store's CPU at half the target load, so it would gain 2%.
- **One log for all shards was not built.** It would save about 27 µs per replica and commit when two shards' writes
  coincide and 38 µs when four do, which is at most a fifth of a commit, and nothing when they do not. It would also
  halve the sync latency of four busy shards on this disk. Against that, JRaft calls the log from one thread per group,
  so merging adds a hand-off, an idle group would pin the segments of busy ones, and one damaged record would cost all
  of a node's replicas. It is the next step if many shards per node turn out to be needed.

## Whole commits

`CommitBenchmark` in the store's tests: three nodes in one JVM, real sockets and syncs, one shard, one entry in flight,
8 s of warm-up. Variants alternated in 1 s windows. CPU is that of all Java threads, for the three replicas together.

| 1 KB entries | Commits/s | CPU µs per commit |
|---|---|---|
| Responses handled on a thread pool, as JRaft does | 1,323, 1,610, 1,415 | 650, 569, 708 |
| Responses handled on the network loop | 1,533, 1,431, 1,740 | 572, 605, 574 |
| New entries also sent from the network loop | 1,736, 1,583, 1,691 | 566, 584, 568 |

The last step is within the noise. `RaftTaskRouter` stays because JRaft's own pool rejects tasks when it is full, and a
rejected task would leave a replicator waiting.

| 32 KB entries | Commits/s | CPU µs per commit |
|---|---|---|
| Without `RecentEntryCache` | 889, 1,031, 1,303 | 1,027, 1,030, 796 |
| With it | 1,072, 1,299, 1,243 | 919, 764, 870 |

JRaft reads the whole previous entry from storage to learn its term, on every replica and for every request. The cache
lowers the median by 15%, though one window without it was better than two with it.

A profile on 32 cores at a tenth of the target load had 12% of a store's CPU in waking other threads, and 24% on the one
thread that served all client sockets. There is now one client thread per 8 cores (gain not measured by itself), and
followers learn the commit index at most every 10 ms, which saves two wake-ups per follower and commit:

| 1 KB entries | Commits/s | CPU µs per commit |
|---|---|---|
| Followers apply every commit at once | 1,554, 1,512, 1,421 | 569, 623, 638 |
| Followers apply every 10 ms | 1,495, 1,733, 1,416 | 468, 524, 603 |

The remaining hand-offs are inside JRaft: the proposal queue, the disk thread and the apply thread.

## Disk bandwidth

That run wrote twice as many bytes as it sent over the network, by `write_bytes`. Each small commit rewrites a whole 4 KB
page, and the accounting above may add to it. At full load the estimated 3 x 90 MB/s of log would exceed the test disk's 240 MB/s,
so the leader now compresses each entry with LZ4. On 1 MB of log from a small run of the example world, blocks of 2, 8
and 32 KB shrank by factors of 1.5, 1.8 and 2.1, at 250 to 350 MB/s, or about 0.5 µs per 150-byte turn. A large world
repeats object IDs less often and will compress less.

RocksDB compacts level 0 after 8 files instead of 4, because each such compaction rewrites the whole base level. The
gain was not measured.

## Checkpoints

Each replica has its own RocksDB database without a write-ahead log. The alternative, one database per node, would need
a range deletion and key-by-key copy to install a snapshot. A snapshot is a directory of hard links, made current by a
rename, and each start recreates the live database from it. A checkpoint can thus be written in 1 MB batches and still be
atomic with its log index.
