# The full load after the warm leader, method profiles and the new flow control

`bench --installation DIR --scale 1 --stored-objects 1 --warm-up 57 --duration 8 --faults worker-kill,store-kill --fault-duration 4 --repair-duration 2`, alternately, on 32 vCPUs of an AMD EPYC, with 515,000 objects.
The generator of 6bcbf5ac measured both, and its nodes had the profiles of `bin/train-nodes`. The first run of cd68285d waited 126 s for the host's CPUs, and was ended before its final check; the others waited
at most 4 s, and had no violation.

| | cd68285d | 6bcbf5ac | Target |
|---|---|---|---|
| Load held | No, yes, yes | Yes, yes, yes | |
| Commands, p50 | 74, 29, 26 ms | 19, 18, 16 ms | 10 ms |
| Commands, p99 | 459, 226, 113 ms | 89, 72, 64 ms | 40 ms |
| Cores of workers and stores | 23.0, 22.5, 22.0 | 21.4, 21.1, 20.7 | 13 |
| A worker with 20,000 objects is killed: all writes | 0.72, 0.59, 0.60 s | **0.87, 0.72, 0.71 s** | |
| Recovery | 1.44, 0.79, 0.72 s | **1.12, 0.98, 1.04 s** | 0.5 s |
| Unaffected commands meanwhile, p99 | 655, 317, 309 ms | 414, 389, 442 ms | Twice the steady state's |
| The leader is killed: recovery | 2.08, 2.17, 1.92 s | 0.40, 0.46, 0.42 s | 0.8 s |

**A worker's failover has become about 0.25 s slower** in the two quiet pairs, although the steady state and the leader's failover are faster in all three. Each kill was the first of its run.
Suspects are the method profiles, the generated codecs and the pacing of late ticks; it is not bisected. [Later runs](worker-failovers.md) did not reproduce it.

In the last run, the histogram of tick lateness had a value above its highest bucket during the steady state, beside a p99.9 of 100 ms. Its final check found every tick. It was [a race in the scrape](worker-failovers.md#the-tick-above-the-highest-bucket-was-not-real).

Three further runs were to compare the profiles on and off. They gave no result, since each passed its time limit or was ended. In the one that was read, the host withheld 5 to 7 cores; the load was not held, and a worker's failover took 3.9 s.
