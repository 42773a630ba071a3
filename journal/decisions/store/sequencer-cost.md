# One thread for 600,000 records a second

Version: 0.2.0. Partly superseded by [The flat sequencer](flat-sequencer.md).

With one shard, one thread orders, routes and applies every record. At full load it has 1.6 µs for each. The first version took 2.8 to 3 µs,
nearly all of it in cache misses.

## Runs

One virtual machine with 32 AMD EPYC vCPUs on a shared host, without pinning, `--stored-objects 1` (515,000 objects at scale 1), 20 workers.
Each row is one run. Steal time is in cores; runs with more than 0.5 are disturbed.

| Run | Change | Scale | p50 / p99 / p99.9 in ms | Cores | Steal | Finding |
|---|---|---|---|---|---|---|
| a | First version | 1 | Collapsed | | | [The spill](message-backlog.md#what-failed). On-heap arenas caused pauses of 0.5 to 1.5 s and false elections |
| b | Arenas off the heap; ticks gated | 1 | Not held | | 1 to 4 | 2.8 to 3 µs per record |
| c | | 0.5 | 43 / 293 | 15.9 | 3.3 | |
| d | | 1 | Not held | | | Checkpoints stalled the sequencer |
| e | Parsing and lookups on socket threads; prefetching | 0.5 | 16.5 / 55 / 87 | 12.8 | 1.2 | 12 / 26 in the best windows |
| f | | 1 | Not held | | | The shared disk wrote 290 MB/s |
| g | Copy-on-write checkpoints | 1 | 43 / 1,171 | | | Bursts of 330 MB/s delayed the log's syncs |
| i | RocksDB limited to 40 MB/s; Parallel collector on stores | 1 | 23 / 59 in good windows | | | Like G1. The load generator stalled, probably while its heap grew |
| j | ZGC on stores | 1 | Not held | | | Pauses of 1 ms per second, but the sequencer saturated |
| k | G1 | 1 | Not held | | 1.3 to 3 | 1.55 µs per record |
| l | `DirectDeliveries` | 1 | 25.7 / 76.8 / 121 | 19.0 | 0.08 | Sequencer at 0.76 cores; auction house 28 / 94; no violation |
| m | The same with TLS, c8e303d | 1 | 51 / 233 / 377 | 19.3 | | See below |

In run l the median collector pause was 13 ms on workers and 6.5 ms on stores. A command crosses several workers, so pauses alone exceed
the target of 20 ms at p99. Workers used 12.7 cores and stores 6.3. No profile shows that either is near the hardware's limit.

## What did not help

Spinning or polling instead of wake-ups ([the patch](../../../experiments/spinning-and-polling/README.md)), an entry interval of 2 ms instead
of 1.5, and a gateway interval of 1 ms instead of 2. All were switched within one run, and none moved latency beyond its noise.

## Faults in run m

Recovery is measured from outside, until no stalled command is open.

| Fault | Recovery | Until writes succeed | p99 of other commands |
|---|---|---|---|
| Worker killed, 20,475 objects | 3.30 s | 2.61 s | 614 ms |
| Worker silent | 3.24 s | | 324 ms |
| Auction house's worker killed | 2.66 s | 1.31 s | |
| Hot swap | Tick lateness p99.9 3 s | | 758 ms |
| Auction house at 10,000 calls/s | | | 387 ms for its calls |
| Leader killed | 6.89 s | 1.77 s | |
| Leader silent | 12.5 s | 1.75 s | |

Recovery is slow because the sequencer has little spare capacity with which to catch up. The first restarted replica caught up in
about 55 s. The second was not ready after 143 s, the load collapsed, and the run ended without its final check. Its logs were not kept, so
the cause is unproven; the 25 GB disk, shared by three replicas, may have been full.

## Faults at half load

Seed 131, scale 0.5, TLS, 10 workers, on the code that followed d6408e9. Steal was at most 0.3 cores, but the host was slow: scale 0.4 took 17.6 cores
there (workers 11.7, against [6.2 to 6.7](../../measurements/0.2.0/compiler-and-jit-options.md) on another host and an earlier commit), and an idle chain 11 ms. An executor's
profile was flat, with 0.4% in tracing, so the host is the likelier cause. The final check found no violation.

| Fault | Recovery | Until writes succeed | p99 of other commands |
|---|---|---|---|
| Worker killed, 20,539 objects | 2.12 s | 1.89 s | 532 ms |
| Worker silent | 5.47 s | 4.34 s | 922 ms |
| Leader killed | 5.83 s | 1.47 s | |
| Leader silent | 4.22 s | 1.78 s | |
| Leader and a worker killed | 4.72 s | 4.29 s | 1,499 ms |
| Restart of everything | 81 s; ticking after 68 s | 30 s | |

All three restarted replicas caught up, with 13 GB of disk still free, so run m's failure did not recur. In the restart, the shard had a leader only
12 s after its nodes had started; the remaining time was not analysed. 0.1.0 reported 17 to 27 s at twice the load, measured from
inside, so this is probably a regression.

Bursts no longer collapse the cluster: 58,850 offered commands/s gave 46,643 useful ones, and 76,192 gave 40,622. The generator could not
offer ten times the load.
