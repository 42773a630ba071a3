# A lease of 160 ms in small cells

Version: 0.5.0.

## Problem

With separate gateways, a worker's failover took 0.51 to 0.61 s against a target of 0.5. [Its longest step](../../measurements/0.5.0/worker-failovers.md#what-ends-last) was the lease of 250 ms, after which the commit and the grants
take another 0.06 s. On separate machines the copies were ready 0.1 s before their grants.

## Options

| Option | Verdict |
|---|---|
| **160 ms, renewed every 40 ms** | Chosen. The lease then ends 0.12 to 0.16 s after a kill, and the commit overlaps the preparation of copies, which ends 0.15 s after the suspicion |
| Still shorter | On one machine the sockets close after up to 0.12 s, and the copies would end no sooner |
| Commit the expiry early and withhold the grants | At most 0.04 s, and a new leader would need a rule to wait too. Not built |
| Rehearse a failover on live objects, to compile the decoding of logs | The background threads took 0.8 to 1.2 CPU seconds in first and second kills alike. Not built |
| A thread with a descriptor table of its own, whose socket closes before the memory is freed | Up to 0.1 s for a killed process, and nothing for a lost machine. Not built |

Only the lease is shorter. A worker is late after 125 ms and unresponsive after 250 ms as before: with 80 ms, a collection of the leader would make most workers late, and the leader would suspect its own network for a second or more.
Ticks yield for 0.3 s after the expiry instead of 0.2, so they resume when they did before. That was not measured alone.

## Costs

| | |
|---|---|
| Traffic | Computed: 25 renewals a second per node instead of 16. The lease grows from 40 workers on and is 250 ms again at 63, so larger cells are unchanged |
| Lapses | A node pauses if no renewal is answered for about 110 ms instead of 175. It loses nothing, and a slow round trip lengthens its next leases |
| False failovers after silence | The timeout is still 1 to 2 s |
| False failovers after a reset of all connections | A connection was opened again after 200 ms, so 2 of 8 simulated resets cost a worker its objects even with the longer lease. One that had lasted a second now waits 20 ms, and none of the 8 does. An outage of 0.1 to 0.2 s that also closes the connections now causes a failover |
| Memory | None |

## Result

`bench --gateways 4 --scale 1 --warm-up 54 --duration 5 --fault-duration 2 --repair-duration 5` with five worker kills and then the auction house's, with 2,000,000 objects on 32 vCPUs of an AMD EPYC. Two runs of each commit, alternately, under one generator.
The host withheld at most 4 s. Each worker had 19,400 to 22,700 objects. No command failed; the runs were ended before their final check.

| Seconds from the signal | 40948948: 250 ms | 2b184b92: 160 ms |
|---|---|---|
| **Recovery**, first run | 0.49, 0.48, 0.46, 0.46, 0.43 | 0.45, 0.37, **0.52**, 0.45, 0.51 |
| Second run | 0.38, 0.38, 0.51, **0.65**, 0.42 | 0.42, 0.40, 0.41, 0.45, 0.51 |
| Means: grants sent | 0.25 | 0.20 |
| Half of the writes; all | 0.32; 0.37 | 0.28; 0.36 |
| Recovery | 0.47 | 0.45 |
| The auction house's worker: loaded; Recovery | 0.20, 0.25; 0.38, 0.43 | 0.13, 0.14; 0.57, 0.39 |
| Unaffected commands' p99, ms (the steady state's) | 90 to 245 (98, 68) | 150 to 233 (69, 78) |
| Ticks' p99.9 in the fault's phase, bucket | 0.5 s five times, 1 s five times | 1 s nine times, 2 s once |

**We expected 0.07 s, and got 0.04 s for the median object and no demonstrated gain in Recovery.** The worst of five misses 0.5 s by 0.01 to 0.02 s. The grants now arrive before the copies are ready (0.19 to 0.26 s), and the slowest worker loads its last object
at 0.24 to 0.41 s with either lease. The last command follows the last write by 0.09 s on average with either duration of the ticks' yield. Unaffected commands are slower, probably because the same work takes less time.
The lease stays short because the median object and objects with a standby gain, and because copies are ready sooner on separate machines.

Most of the distance from the earlier 0.54 to 0.74 s of a first kill is in both columns. It came with [the benchmark's warm-up](../../measurements/0.5.0/worker-failovers.md#what-ends-last), a quieter host and other changes, which were not measured apart.
