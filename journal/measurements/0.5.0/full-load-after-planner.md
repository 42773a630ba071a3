# The full load after the planner, the shorter hop and the cheaper failover

`bench --installation DIR --scale 1 --stored-objects 1 --warm-up 45 --duration 12 --faults worker-kill --fault-duration 5 --repair-duration 2`, alternately, on 32 vCPUs of an AMD EPYC.
The generator of 17631f0d measured both. The host was contended at first: the runs waited 57, 8, 5, 2, 1 and 1 s for CPUs, in their order. No run had a violation.

| | 1c8fbdd1 | 17631f0d |
|---|---|---|
| Load held | No, no, yes | No, yes, yes |
| Commands, p50 | 99, 69, 23 ms | 44, 34, 25 ms |
| Commands, p99 | 422, 459, 108 ms | 196, **954**, 126 ms |
| Cores of workers and stores | 23.8, 23.6, 22.1 | 23.1, 22.9, 22.4 |
| A worker is killed: all writes | 1.16, 0.81, 0.76 s | 0.72, 0.64, 0.64 s |
| Recovery | 2.18, 1.59, 1.13 s | 1.53, 0.91, 0.86 s |
| Unaffected commands meanwhile, p99 | 713, 672, 451 ms | 676, 344, 297 ms |

Recovery is shorter in each pair. **The steady state shows no gain in the one quiet pair,** and its cores are the same. The runs that did not hold were still catching up on ticks from the cold start.
The p99 of 954 ms had a maximum of 1.5 s, which suggests one stall; its cause is unknown. [Runs with a longer warm-up](../../decisions/execution/failover-cost.md#result) held the load with 2,000,000 objects.
