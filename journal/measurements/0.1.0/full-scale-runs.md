# Every run at scale 1 with default options

`bench --scale 1`: 20 workers and 6 shards on 32 vCPUs (AMD EPYC, 64 GiB, shared hosts). No run that reached its final check
had a violation. Runs with experimental options are in [cpu-affinity.md](../../decisions/operations/cpu-affinity.md) and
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

## After the changes to the JIT, priorities and pacing

[Performance](../../../docs/performance.md) has the commands. Seeds 61 to 63 had a 45 s warm-up, a 10 s calm phase, and only a kill and a
restart. "Slower host" is the VM of the one-hour run, later on; the cause of its slowdown is not known. No finished run had a
violation or a false failover. Runs that end with a restart report "load not held", because their backlog remains.

| Commit, seed | Commands p50 / p99 / p99.9 ms | Cores | GiB | Kill; pause; store kill, s | Others' p99 in the kill, ms | Tick p99.9 in the swap, ms | Restart, s |
|---|---|---|---|---|---|---|---|
| `089b1f3`, 47, one hour | 51 / 212 / 352 | 20.6 | 31.3 | 1.30; 2.47 | 453 | 500 | |
| `294845d`, 51 | 47 / 153 / 206 | 20.6 | 29.2 | 1.44; 2.58; 0.52 | 348 | 250 | 24.0 |
| `294845d`, 52 | 57 / 182 / 244 | 22.0 | 29.6 | 1.13; 2.45; 0.56 | 397 | 2,000 | 33.3 |
| `294845d`, 53 | 46 / 146 / 202 | 20.7 | 31.1 | 1.22; 2.41; 0.59 | 354 | 250 | 23.6 |
| `5cd58a0`, 61, contended host | 9,765 / 56,623 / 67,109 | 27.2 | 38.6 | 1.94 | 14,156 | | 31.5 |
| `5cd58a0`, 62 | 81 / 289 / 393 | 24.2 | 29.7 | 1.31 | 496 | | 24.9 |
| `5cd58a0`, 63 | 108 / 1,892 / 2,490 | 23.3 | 29.9 | 1.27 | 578 | | 22.3 |
| `d948d11`, 61 | 74 / 247 / 344 | 23.7 | 29.5 | 1.25 | 430 | | 16.6 |
| `d948d11`, 62 | 78 / 252 / 332 | 24.3 | 29.5 | 1.45 | 618 | | 17.8 |
| `d948d11`, 63 | 87 / 297 / 391 | 24.4 | 29.6 | 1.20 | 569 | | 19.1 |
| `d948d11`, 55, slower host | 104 / 389 / 569 | 24.1 | 30.3 | 1.53; 2.72; 0.82 | 893 | 500 | 27.0 |

### One hour

144 million commands needed no retry.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Median of each second's p99, ms | 157 | 153 | 155 | 165 | 187 | 171 |
| Memory, GiB | 30.6 | 31.0 | 31.1 | 31.1 | 31.2 | 31.2 |
| Disk, GiB | 14.0 | 16.9 | 17.5 | 17.4 | 18.0 | 17.6 |

### A release during a probe counted as a death

We had blamed the 25 s restart on [its definition](../../decisions/execution/jit-warm-up.md), and were wrong: with the corrected one it took 24 to 33 s.
The rebalancer released objects that were in their probe. They kept the mark, so their next owner took them for suspects and ran
them one at a time, two commits each. A release now withdraws its own mark, and the rebalancer leaves such objects alone. That
change alone separates `5cd58a0` from `d948d11`, which ran alternately: the median fell from 24.9 to 17.8 s.

### TLS

`--tls --faults worker-kill --seed 54`, on the slower host.

| Run | Calm p50 / p99 ms | Result |
|---|---|---|
| `5cd58a0` | 79 / 291 | **Failed:** 120 s after the load, some commands had no reply, so there was no final check. No node logged a warning, and ticks kept their rate |
| `d948d11`, with `--stored-objects 1` and a shorter warm-up, to find the cause | 100 / 334 | No stall and no violation. Recovery 1.49 s; others' p99 2.2 s |
| `d948d11`, with at most 32 concurrent handshakes per generator thread | 10,486 / 26,870 | Overloaded before the kill, at 26.1 cores. No stall and no violation. Recovery 1.99 s |

In the second run, the generator's four socket threads were saturated for 4 s after the kill, and the gateways were not. The
generator drops a connection after 4 s of silence and a handshake after 4 s, so a slightly longer stall would make it reconnect
all its players, and never finish. **That explanation is not proven, and a defect in the gateway is not excluded.** The limit
of the third run was not kept: a model that had not written it found that it makes the benchmark more lenient.
