# Dividing one machine's CPUs among 23 nodes

Version: 0.1.0.

**Problem.** At scale 1 with 20 workers, commands took 300 to 500 ms at the median while 6 of 32 CPUs were idle and an
entry committed in 7 ms. `/proc/pressure/cpu` showed threads waiting 42% of the time, so the kernel left runnable threads
behind busy ones. A young collection with 4 threads took as much wall time as CPU time, for the same reason. This guest
kernel packs threads onto few virtual CPUs; another kernel may gain less from what follows.

All rows are 8 s windows of one running benchmark on a 32 vCPU AMD EPYC machine, with affinities changed from outside.
Latencies are medians of per-second percentiles. CPU stayed between 22.2 and 23.3 cores.

| Placement | p50 / p99 ms |
|---|---|
| None, before and after the next four rows | 506 / 1,712 and 326 / 1,286 |
| Short scheduler slices for I/O threads | 344 / 1,507 |
| Lower priority for executors and background threads | 279 / 1,491 |
| Each executor on its own CPU | 105 / 401 |
| Those three together | 89 / 354 |
| Whole processes: five workers on five CPUs, each store on four | 57 / 218 |
| **Chosen:** a worker's loops on one CPU, a store's on four; collector and bulk threads anywhere | 45 / 170 |
| The same, with background threads at low priority on the workers' CPUs | 38 / 124 |
| The same, with collector threads pinned too | 47 / 164 and 38 / 121 |

A later pair of windows showed no gain from priorities (50 / 171 against 50 / 158), and a starved compaction would stall
checkpoints, so they were left alone. The first implementation gave 85 / 422 ms over a whole calm phase, because JRaft's
threads were left unrestricted. In alternating windows of a later run, the mean latency in the gateways was 76 to 106 ms
without restricting them and 69 to 71 ms with it, so they now stay on the store's CPUs. Low priority for checkpoints gave 58
to 67 ms on top of that.

## Finer placement, not kept

Windows of 5 to 7 s in a later run. The figure is the mean latency in the gateways. Compaction used 0.2 to 3.8 cores depending on
the window, because all 18 replicas reach their eighth level-0 file at about the same time.

| Placement; compaction and the JIT at the lowest priority, except in the first row | Mean, ms |
|---|---|
| As chosen above, with 3.8 and 1.7 cores of compaction | 253, 92 |
| Nothing else changed | 100 |
| Load generator on the stores' CPUs | 129 to 241 |
| The same, with gateways there too | 501 |
| Load generator on 3 CPUs of its own, and each store on 3 | 74 |
| Load generator and background threads on the workers' CPUs | 74 |
| The same, with a CPU for each shard leader alone | 77, 85 |
| The same, with a CPU for each leader and two followers | 60 to 72 |

The last row was not kept: after a store fails, two leaders would share one CPU. Low priority for
[background threads](../execution/jit-warm-up.md) was kept.

## Collectors

Each run gave different options to different workers, four workers per row. The machine was saturated and nothing was
pinned, so pauses are several times their unloaded length.

| Worker's collector | Cores per worker | Mean pause, ms |
|---|---|---|
| G1, 400 MB young | 0.64 to 0.68 | 73 to 89 |
| The same with compact object headers | 0.65 | 82 to 84 |
| Parallel | 0.64 to 0.66 | 78 to 109; one of 658 |
| Generational Shenandoah | 0.83 to 0.86 | 5 to 7 |
| ZGC | 0.87 to 0.89 | 5 to 8 |

The concurrent collectors would remove the pauses for 3.6 to 4.4 more cores in the workers and 0.6 to 2 in the stores. The
machine does not have them: five workers with Shenandoah fell to 509,000 of 605,000 turns/s. They are the better choice on
hosts with spare cores.

In a second run, 128-byte cards shortened G1's pauses from 96-104 to 82-93 ms, and 12 threads instead of 4, with earlier
promotion, to 68-81 ms. **Wrong guess:** that a small young generation gives short pauses. At 100 MB they were as long
(81-85 ms) and four times as frequent, because nearly every object is written between any two collections. With the
chosen placement and 8 threads, pauses are 15 to 29 ms.

Allocation prefetch and inlining limits changed nothing measurable.
