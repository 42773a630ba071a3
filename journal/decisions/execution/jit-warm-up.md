# Less inlining, and a lower priority for the compiler

Version: 0.1.0.

**Problem.** At scale 1, a cold cluster needed 90 s to reach its rates, and the first failover or hot swap raised the p99 to
seconds. Per-thread CPU time showed why: each of 20 workers' C2 threads used up to 0.7 cores, on a machine with 7 to spare.

All figures are single runs on 32 vCPUs of an AMD EPYC. Options were compared within one run, on four workers each, because
hosts differ more than options do.

## Inlining

| `FreqInlineSize`, `InlineSmallCode` | C2's CPU in the first 70 s of load, s | Cores per warm executor |
|---|---|---|
| 325, 2500 (the defaults) | 25.3 | 0.41 to 0.47 |
| **100, 1000** | 10.4 | 0.41 to 0.46 |
| The same, with `Tier3DelayOn=2` | 10.0 | 0.39 to 0.48 |
| 50, 500, and 8 levels | 7.0 | 0.40 to 0.47 |
| 50, 500, 4 levels, and fewer loop optimizations | 6.8 | 0.41 to 0.49 |

**Wrong guess,** [earlier](../operations/cpu-affinity.md): that inlining limits change nothing. They change nothing in a warm JVM, whose time
goes to cache misses, and that makes them free. The lowest limits lost: a store's shard threads needed 1.45 cores instead of
1.30, and in a later run executors needed 0.45 instead of 0.40. [Deoptimization](deoptimization.md) has the other JIT options.

## Priority

Samples every 250 ms through a worker kill showed no saturated thread. Executors ran 35% of the time and waited for their CPU
55%, so the cause was competing threads. C2, concurrent marking, checkpoints, flushes and the loading of releases now have nice
value 7 on a shared machine.

| | Before (with mixed JIT options) | After |
|---|---|---|
| Commands p99 in the 40 s after the ramp-up, ms | 6,717 | 395 |
| Unaffected commands in the first worker kill, p99 ms | 1,012 | 381 |
| Commands in the first hot swap, p99 ms | 1,286 | 434 |
| Tick lateness in that swap, p99.9 ms | 1,000 | 250 |

The columns also differ in that four fifths of the earlier run's workers had worse JIT options, and the later run's load
generator inlined less, so the priority's own gain is smaller. We expected a slower compiler to prolong the warm-up. It did not.

A node on its own host keeps equal priorities: when it is saturated, starved checkpoints would fill its memory.

## The restart time included later moves

A restart was reported as 25.0 s, but 301,000 activations had ended after 17 s. The benchmark took the time of the latest
activation of a ticking object, and the rebalancer was still moving running objects away from the auction house. It now counts
only an object's first run after its lease expired. Earlier restart figures, and the baseline's, use the old definition. This was
[not the whole cause](../../measurements/0.1.0/full-scale-runs.md#a-release-during-a-probe-counted-as-a-death).
