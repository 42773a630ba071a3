# A turn's cost is cold code, not object layout

Version: 0.5.0.

## Problem

At full load, workers and stores use 22 cores, against a target of 13. Executors use 10 of them, at 16 µs per turn, and their profile is flat: no compiled method has 3%. We expected the layout of objects to be the cause.

## Where a worker's time goes

async-profiler, on cd68285d with `bench --scale 0.2 --workers 4`, 55 s after the ramp-up. It slowed the executors by about a quarter, so only the shares are used. Times apply them to the 0.5 cores of an executor at full size.

| Thread | Share of a worker | Of which kernel |
|---|---|---|
| Executor | 67% | 11% |
| Gateway | 22% | 39% |
| JIT compilers | 4.6% | |
| Collector | 2.1% | |
| Stall meter, leases, metrics, log decoding, watchdog | 4.3% | |

| Part of an executor; the rows overlap | Share |
|---|---|
| Socket I/O and decoding of frames | 14% |
| Exchanges, with their plans and commit callbacks; loading their items | 12%; 4% |
| Writing records | 7% |
| JSON | 6% |
| Prefetching objects | 4% |
| Code that C2 has not compiled yet | 4.6% |

In the harness, after the changes below, ticks with their local calls (about 2.3 turns each) take 22% of an executor. The rest is commands, with their 5.7 hops, and the ticks' remote messages.

| | Measured | Limit | How the limit is counted |
|---|---|---|---|
| A tick, with its local turns | About 14 µs | 6 to 7 µs | [A step in a warm loop](../scripts/script-memory-traffic.md) takes 2.7 to 3.1 µs |
| A command, on executors | At most 180 µs, with all other work | 15 to 18 µs | The same, for 5.7 turns |
| A command, on its gateway | 78 µs | 30 µs | Its system calls |

## Method

[The harness](../../../experiments/executor-cost/README.md) runs one worker's share with the same turns in every run, and sleeps between frames of 2 ms. The variants ran at the same time on the same cores,
in synchronized periods of 4 s. One build varies from 9 to 21 µs per turn with the machine's load, but two simultaneous JVMs of it usually differ by under 1.3%. One pair differed by 5%, and by 0.7% when repeated.

| Batching, on one build; the periods were not synchronized | µs per turn |
|---|---|
| A frame each 2 ms, as in a cluster | 13.7 |
| Each 8 ms | 12.3 |
| Each 40 ms | 8.6 |
| Each 2 ms, without sleeping in between | 9.4 |

The objects are equally cold in all rows. So over a third of a turn is the code and the shared tables that each wake-up loads again, at 45 to 200 ns per cache line. A frame has four commands of twelve kinds,
so most of their code runs once in it. Only first touches cost: repeating a lookup is almost free, and removing the repetition gains nothing.

## Changes

| Change, in order | µs per turn, two JVMs on 8 quiet cores | Its own gain | In an earlier run, on busy cores |
|---|---|---|---|
| Before | 18.14, 17.94 | | |
| Codecs of unions and containers are generated | 17.74, 17.69 | 1.8% | 2.9% |
| Ticks run in windows of 16 ms | 17.07, 16.94 | 4.0% | 4.1% |
| A turn group's log entries are encoded once; two streams became loops | 16.84, 16.79 | 1.1% | 0.3% |

A window is at most 1% of the tick's interval, and 1 ms for each 256 ticking objects, so a small world has none. **Its cost** is lateness: the median's bucket rose from 7.5 ms to 10 or 15. Windows of 40 ms gained 7.6% in a prototype, where 16 ms gained 5.2.

At full size, with 515,000 objects and 55 s of warm-up, alternately on 32 vCPUs. No run had a violation.

| | 0fb745c6 | 3cfbf0e1 |
|---|---|---|
| Cores of executors | 10.0, 9.84, 10.0 | 9.39, 9.27, 9.25 |
| Executors in the run queue | 8.25, 6.37, 6.36 | 6.43, 3.71, 3.16 |
| Cores of workers and stores | 22.1, 22.3, 22.1 | 22.2, 21.1, 21.1 |
| Commands, p50 / p99 in ms | 102 / 406, 32 / 975, 35 / 194 | 42 / 1,556, 19.5 / 82, 17.3 / 86 |
| Load held | No, no, yes | No, yes, yes |
| The host withheld, s of CPU | 260, 14, 23 | 33, 13, 3 |

The runs that did not hold were still working off the cold start. The host was quieter for the later commit, so a part of its gain in latency may be the host's.

## What gained nothing

| Trial | Time per turn |
|---|---|
| No compact object headers | +0.6% |
| Class metadata in huge pages (`MADV_COLLAPSE`), although a TLB miss costs 50 ns here | -1.0% |
| Allocation prefetch: further ahead and for writing; none | -0.9%; +3.0% |
| Inlining: the JVM's defaults; 200 and 50 bytes; 40 bytes; all constructors; without our `dontinline` list | +1.5%; -0.4%; +12%; -0.5%; -1.2% |
| No loop optimizations; no strip mining; AVX2; cards of 512 bytes in regions of 32 MiB | -0.4%; +0.2%; +1.2%; -0.2% |
| `TrustFinalNonStaticFields` | -1.0% |
| A young generation of 10 MiB, which fits the L3 cache (serial collector) | +4.5% |
| A new `Integer` instead of the cached one; counters and the watchdog's flag without atomic instructions | -0.7%; +0.6% |
| `Math` functions without interface calls ([patch](../../../experiments/executor-cost/math-functions.patch)) | +0.1% |

**The parallel collector** gains 4.7%, and 6.9% once the counters are not atomic, presumably because its write barrier has no fence or slow path. It is not used: its full collections can outlast a lease.

**Not built: objects in contiguous arrays.** All first reads of an object's data are about 16% of an executor, by the profile. Two thirds of that is the scripts' own maps, strings and nested objects, for which
[prefetching gained nothing](executor-cost.md#cpu-time). We estimate 3% for merging the 16 Java objects of an activation. Records still have 100 bytes per turn.

## One hot object

The drop from 42,000 to 23,000 calls a second that [two single runs](../store/hop.md#results) suggested is mostly not in the code. These runs had 64 HTTP callers, three workers and three store nodes on 8 cores.

| Comparison | Calls a second |
|---|---|
| 1c8fbdd1 against cd68285d, alternately, with other load on the cores | 18,000 and 25,000, against 24,000 and 19,000 |
| cd68285d with one gateway thread against two, three pairs | 23,000, 20,000 and 19,000, against 18,000, 15,000 and 19,000 |
| The frame period as it is (0.8 ms on average), against 0, switched within a run; with two threads, and with one | 19,000 against 21,000; 19,000 against 25,000 |
| cd68285d with 256 callers; 1,024 | 33,000 to 63,000; 59,000 and 89,000 |

A further run with one thread, while the host withheld 8 cores, had 13,000. A second gateway thread thus costs up to a quarter. It stays: it raised calls to many objects by half on 12 cores, and a connection cannot change its thread once the load is known.
The rate is the callers divided by a latency of about 3 ms, so 60,000 with 64 callers needs 1.07 ms, about what a lone caller waits.

## What stands in the way

- **13 cores.** Even with a frame each 40 ms, executors would need about 6 cores. Gateways (3.1), stores (6.5) and compilers and collectors (1.3) bring that to 17, unless they gain as much. And each such frame would add 20 ms to a hop.
- **The two targets conflict.** A p50 of 10 ms needs frames more often than each 2 ms, and each frame pays for cold code again.
- **Shared cores.** The same turns take 9 µs on a quiet machine and 17 to 21 on a busy one. Fewer, busier executors should be cheaper than one for each of 20 workers; that is not measured.
