# A worker's failover: the suspected regression, and the last tenth of a second

All runs: `bench --scale 1` on 32 vCPUs of an AMD EPYC, with about 20,000 objects on the killed worker. "Withheld" is the time for which the machine's CPUs waited for the host's during a run.
These runs were ended when their load had, so replies were checked, but the final state was not. Times are seconds from the signal.

## The regression was not reproduced

[Three pairs](full-load-after-flow-control.md) had suggested that 9d1df9cc was 0.25 s slower than cd68285d. Six runs in this order, with `--stored-objects 1 --warm-up 54 --duration 6 --faults worker-kill,worker-kill,auction-kill --fault-duration 3 --repair-duration 6`,
and a sampler of every thread's CPU time beside them:

| | Withheld | Steady p50 / p99, ms | First kill: writes; Recovery | Second kill | The auction house's worker |
|---|---|---|---|---|---|
| 9d1df9cc | 65 s | 81 / 438 | 0.94; 1.70 | 0.94; 2.42 | 0.52; 9.56 |
| Without method profiles | 85 s | 79 / 518 | 0.83; 1.94 | 0.97; 2.19 | 1.00; 2.97 |
| cd68285d | 17 s | 40 / 212 | 0.83; 1.05 | 0.71; 0.95 | 0.73; 1.18 |
| 9d1df9cc | 2 s | 20 / 121 | 0.62; **0.87** | 0.55; **0.68** | 0.55; 0.96 |
| Without method profiles | 2 s | 23 / 133 | 0.74; **0.85** | 0.75; **1.02** | 0.44; 0.89 |
| 9d1df9cc with `--gateways 4` | 1 s | 16 / 82 | 0.46; **0.54** | 0.40; **0.53** | 0.39; **0.53** |

- **Kills of one build differ by as much as the suspected regression,** and the profiles make no difference that these runs show. The run of cd68285d had a busier host, so a small regression is not excluded. No commit was bisected.
- **The profiles do cost something in the first kill with built-in gateways:** the workers' C1 threads used 1.4 CPU seconds in its first 0.6 s, against 0.3 without profiles. A compilation log of another, overloaded run shows the handshake's methods moving from tier 2 to tier 3 then.
  The likely reason is that this happens after 2,048 calls, and each worker has accepted 2,000 players before the kill gives it 100 more. Another threshold would only move that to another size.
- **Built-in gateways cost 0.15 to 0.35 s.** The killed worker's 2,000 players reconnect to the successors: their gateway threads use up to 5.2 cores instead of 2.9, C2 up to 2.8 instead of 1.3, and the last object loads at 0.46 to 0.51 s instead of 0.35.
- **The machine is the limit.** The cluster and its generator run on 23 to 28 cores before and during a failover, while the threads that wait for a CPU rise from about 20 to between 40 and 65.
- **The auction house's long recoveries are an overload.** In the 9.56 s, its first write came at 0.52 s and the commands of the outage had ended at 1.46 s; later commands took up to 8 s, and those of players who then left a silent gateway count as `reconnected`.
  That run's host withheld 1.5 cores. Which queue held the commands was not recorded; the successor, with cold code and its own objects, is the suspect.

## What ends last

9d1df9cc with `--gateways 4` and four kills per run, GC and deoptimization logs, and no extra scrape during the failover. The second run also let ticks yield for 0.3 s instead of 0.2.

| Withheld | Recovery | All writes | Last object loaded | Deoptimizations in 0.65 s, all nodes |
|---|---|---|---|---|
| 201 s | 1.14, 0.53, 0.61, 0.74 | 0.66, 0.43, 0.41, 0.50 | 0.49, 0.37, 0.34, 0.44 | 125, 63, 44, 35 |
| 47 s | 0.74, 0.48, 0.47, 0.50 | 0.55, 0.42, 0.36, 0.38 | 0.48, 0.37, 0.33, 0.32 | 141, 52, 31, 13 |

| Step of the second run's later kills | Ends at |
|---|---|
| The sockets close, after the kernel has freed the process's memory | 0.04 to 0.12 |
| **The lease ends** | 0.20 to 0.24 |
| The copies are prepared | 0.23 to 0.27 |
| The grants have arrived | 0.27 to 0.31 |
| All writes | 0.36 to 0.42 |
| The last command | 0.47 to 0.50 |

- **The last commands are trades** (`buyOut`, `list`, `buy`, `sell`) that fell due in the last 0.15 s before the last write, and most reached no failed object. Each takes several commits, so Recovery is the last write plus about the tail latency of a trade.
- Two to eleven young collections of up to 78 ms fall into each failover, since 19 workers have one every few seconds.
- **Part of the first kill's delay was the benchmark's.** Its probes were warmed with 1,000 calls, and it sent the first fault's 20,000 up to 0.04 to 0.09 s late, against 0.01 to 0.02 s later. Every gateway also deoptimized at those calls, which carry an operator's token.
  The warm-up now sends up to 15,000, to the same 1,000 objects of a healthy cluster. The scrape of the steps waits for 0.5 s. Both changes lower the figure without a change to the product, so compare builds only under one generator.

## The tick above the highest bucket was not real

Micrometer computes the `+Inf` bucket as the timer's count minus the finite buckets, and raises the count first. A scrape between the two steps showed one tick as over a minute late. `NodeMetricsTest` reproduces that;
the histograms now have an infinite bound of their own.
