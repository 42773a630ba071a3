# Cold starts, restarts and hot swaps

`bench --scale 1 --stored-objects 1 --warm-up 32 --duration 6 --faults cold-start,hot-swap,restart --fault-duration 12 --repair-duration 0.5` on 32 vCPUs of an AMD EPYC:
4eaec015 with 515,000 objects, not 2,000,000. There were two runs of each variant, in the order 1 to 6. Only runs 5 and 6 went on to the final check, and had no violation.
**No run held the load, and every target was missed.**

| | No [profiles](../../decisions/operations/method-profiles.md) | | Profiles | | Profiles, and [missed ticks pause](#ticks-are-not-what-delays-the-commands) | | Target |
|---|---|---|---|---|---|---|---|
| Run | 2 | 4 | 1 | 5 | 3 | 6 | |
| Waited for the host's CPUs, s | 607 | 6 | 969 | 2 | 33 | 6 | |
| Cold start: p50, s | 15.2 | 10.8 | 10.5 | **4.2** | 7.6 | 6.2 | |
| p99, s | 66 | 46 | 103 | **18** | 29 | 22 | 1 |
| Commands that failed | 92,186 | 70,129 | 57,282 | 25,405 | 62,461 | 43,206 | |
| `overloaded` answers | 757,000 | 660,000 | 707,000 | 319,000 | 333,000 | 381,000 | |
| p50 below 0.5 s after, s | Over 64 | Over 80 | Over 76 | 36 | 60 | 44 | |
| Hot swap: p99, s | | | | 0.54 | | 0.42 | Twice the steady state's |
| Restart: all objects are placed, s | 27.7 | 23.4 | 33.8 | 21.8 | 47.3 | 21.2 | |
| All probed objects accept writes, s | 63.9 | 24.7 | 83.5 | 23.0 | 23.4 | 53.4 | 15 |

Runs 4 and 5 are the one quiet pair. The hot swaps of runs 5 and 6 came while ticks still caught up, so they have no steady state to compare with; the others came during the commands' backlog.
In the quiet runs, **the players' backlog had not drained when the load ended,** 36 s after the kill or when the probes had finished. The benchmark's Recovery figures, 37 to 60 s, are therefore only the end of the load.

## The timeline of run 5

| Seconds of load | 0 | 4 | 8 | 12 | 16 | 20 | 24 | 28 | 32 | 36 | 40 | 48 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| p50 of the commands due then, s | 3.5 | 5.1 | 5.8 | 6.4 | 6.7 | 6.1 | 4.5 | 3.3 | 1.4 | 0.33 | 0.12 | 0.06 |
| Ticks, 1,000/s (150 needed) | 34 | 53 | 92 | 110 | 154 | 154 | 134 | 135 | 129 | 170 | 240 | 236 |
| Cores of workers and stores | 21+5 | 20+6 | 20+5 | 20+5 | 19+5 | 19+6 | 18+6 | 18+6 | 18+5 | 17+6 | 17+7 | 16+6 |

Each latency is that of the worst second in four. A simulated player sends one command a second and waits for each answer, so a delay becomes a queue at the player.

## The limit

| | CPU seconds | Source |
|---|---|---|
| A worker's first 8 s: its start, the release and the first objects | 3.6, and 5.2 to compile that code | Profile of one worker at scale 0.2 |
| Its compilers in the first 30 s | 13 for C2 and 4.5 for C1, with or without profiles | Threads' CPU time, the same run |
| 20 workers | About 350 for the compilers | |
| The warm load leaves | 7 of 32 cores | 22 for the nodes, 3 for the generator |

So on one machine the compilers need about 50 s of the spare cores, or 11 s of all. A p99 of 1 s needs code that is compiled before the load, which JDK 25 cannot store.

A restart has a second limit, which is *inferred*. A sixth of the commands go to the auction house, which takes [two thirds of an executor](../../decisions/execution/placement-planner.md) when warm.
The players' backlog can then shrink by at most 0.5 s per second, so an outage of T seconds is followed by at least 2T of backlog. Normal latency after 30 s needs writes after 10 s.
In runs 3 and 6 the backlog shrank by 0.3 to 0.5 s per second, although ticks were paused and 3 cores idle.

## Ticks are not what delays the commands

The guess was that ticks on other executors take the processors that the busiest one needs. In `experiments/tick-backlog`, ticks over 2 s late pause while any executor
reports queued commands. They fell to 40,000 a second. The workers still used 16 to 19 cores, commands were no faster than in run 5, and the ticks' backlog was larger. It was not kept.

We did not separate the auction house's own speed from refusals that leave it idle. Two leads were not followed:

- While all executors are saturated, the planner moves nothing, so the auction house shares its executor with 15,000 objects and gets one visit per round.
- Script functions have no profile, and wait in the compilers' queues behind the runtime's methods.

## At a tenth of the load

`bench --scale 0.1 --workers 4 --stored-objects 1 --warm-up 18 --duration 8 --faults cold-start,hot-swap,rolling-restart --fault-duration 8 --repair-duration 3` on 8 vCPUs of a busy host,
at ff05a243. Each worker has half of its full-size load. Only the first run had the other faults and the final check; it held the load without a violation.

| Cold start, in the order of the runs | Profiles | None | Profiles | None |
|---|---|---|---|---|
| p50 / p99, s | 0.19 / 2.9 | 4.1 / 14.5 | 0.18 / 2.9 | 4.8 / 14.2 (1.3 cores stolen) |
| `overloaded` answers | 1,221 | 41,052 | 40 | 32,924 |

"None" used the same caches with `-XX:-AOTReplayTraining` and the early profiling of `worker.options`.

| The first run | |
|---|---|
| p99 of the steady state; of the hot swap; of the 3 s after it | 106; 75; 32 ms. The steady state was still warming up |
| Rolling restart of 7 nodes | 72 s. No command failed, and 1,171 were resent; p99 261 ms; no tick over 0.5 s late |

Earlier runs of f49ac447 came while the host's disk was nearly full, as did the comparisons of mesh and of notification thresholds in the decision. **One showed no gain:** a cold start's p99 was 8.7 s with profiles,
and 8.5 s for cd68285d. Executors' queues were down to 60 to 130 ms after 6 s while the players still waited 2 s, and 13,016 commands were refused. The
[leaders' warm-up](../../decisions/store/leader-warm-up.md) also began in that period, and the stores then used 3.1 of the 8 cores instead of 2.0. Its rolling restart had no tick over 1 s late. That of cd68285d was cut off by a time limit.

Another of those runs had ticks 2 to 3 s late for 2 s. A worker had drained into one that had become ready a moment before. A drain skips cold workers only
while most are warm, which with 4 workers they are not. Readiness does not wait for warm code.

That run also reported a tick p99 of 5 s, which was **an error of the benchmark.** It stopped reading a worker's metrics at its SIGTERM, so the ticks of its 8 s drain counted as missing.
`scale-in` had the same error. Both now read the worker until it has exited.
