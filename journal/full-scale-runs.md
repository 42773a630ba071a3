# Every run at scale 1 with default options

`bench --scale 1`: 20 workers and 6 shards on 32 vCPUs (AMD EPYC, 64 GiB, shared hosts). No run that reached its final check
had a violation. Runs with experimental options are in [cpu-affinity.md](cpu-affinity.md) and
[cache-misses.md](cache-misses.md).

| Commit, seed | Calm phase | Commands p50 / p99 / p99.9 ms | Cores | GiB | Result |
|---|---|---|---|---|---|
| Before `5269237`, 11 | 20 s | 214 / 1,004 / 1,532 | 23.6 | 29.9 | Ended when a restarted store node did not catch up |
| `8409b23`, 12 | 20 s | 85 / 422 / 786 | 22.1 | 30.9 | Kill 1.51 s, pause 2.80 s, store kill 0.75 s, restart 37.9 s without the start-up cache. Commands were still queued after the restart |
| `764e4d0`, 21 | | Over 30 s in the warm-up | | | Stopped: the host took 9.8 of the 32 cores |
| `764e4d0`, 22 | 18 min | 89 / 467 / 840 | 22.6 | 33.6 | Load held. Kill 1.35 s, pause 2.18 s, auction house's worker 1.14 s |
| `84b248f`, 23 | 30 s | 133 / 557 / 868 | 23.8 | 32.3 | Kill 1.72 s, pause 2.54 s, store kill 0.70 s, restart 30.3 s. Commands were still queued after the restart |

The third row shows the margin: this load needs about three quarters of the machine, and collapses with two thirds. The
last row restricts JRaft's threads to the store's CPUs, and does not confirm the gain that short windows had shown for that.

## The 18-minute run

No registration expired. Memory rose from 30.3 to 33.3 GiB in 4 minutes, most of it during a backup, and then to 33.7. Disk use
was near 17 GB at minutes 13 and 19. The median of each second's p99 varied between 243 and 436 ms per 2 minutes, without a
trend. 8,498 of 43 million commands got `overloaded` and were retried; the cause was not traced. For two of the minutes, thread
affinities were changed from outside. An hour was not run.

The backup wrote 5.7 GB in 65 s and held the channels for 38 ms. In the two seconds around that barrier, the median command took
129 and 155 ms instead of about 90, and the slowest 1.34 s; the slowest in the 24 s before it took 1.29 s.

## Listing objects disturbed the next fault

To know which commands a failure affects, the benchmark lists the worker's objects. That took 30 s: each of 30 pages sorted
every active object on the shard's thread, and the gateway then discarded 95% of the rows. Shards now filter by worker, and sort
on another thread.
