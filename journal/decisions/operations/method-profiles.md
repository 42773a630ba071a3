# Nodes start with method profiles

Version: 0.5.0.

## Problem

A load that arrives at once on new workers had a p99 of seconds. In its first 30 s, a loaded worker spends about 13 CPU seconds in C2 and 4.5 in C1.
Until C2 has compiled a method, it runs with profiling, and a turn costs 3 to 10 times as much. JDK 25 can keep the profiles of a training run in the start-up cache
(JEP 515). A method then runs C1 code without profiling, and is queued for C2 after 2,048 calls. [An earlier trial](../store/cold-nodes.md) was not kept.

## Options

`bench --scale 0.2 --workers 4 --stored-objects 1` on 8 vCPUs of an AMD EPYC, one executor per worker, without a ramp-up. Other work on the host changed the speed
of these cores by a factor of two between runs, so the first table compares workers of one run, after a restart of everything.

| Seconds since the first turns | 3 | 6 | 9 | 12 |
|---|---|---|---|---|
| µs per turn, two workers without profiles | 119, 88 | 36, 33 | 18, 15 | 12, 12 |
| With profiles | 26, 19 | 13, 32 | 7, 13 | 10, 9 |

| Whole cluster, one run each, no steal time | Commands' p99 in the first 25 s | Restart of everything |
|---|---|---|
| cd68285d | 950 ms | Cut off after 22 s |
| The same without the early profiling of `worker.options` | 2,195 ms | 36 s |
| Profiles, with that early profiling | 412 ms (40 s) | 48 s |
| **Profiles, without it** | 485 ms | 30 s |

**The early profiling and the profiles do not combine.** `Tier0InvokeNotifyFreqLog=0` notifies the compiler at a method's first call, and a trained method is then queued at once.
HotSpot scans its whole queue for each compilation, so with 10,000 entries C1 was busy for 40 s, and ticks ran at 100 a second. The earlier trial had that option
too, which may be why it did not shorten a restart. The training begins to profile after 16 calls, so the profiles have the rare branches.

**A profile keeps the training's notification interval.** The training first used `Tier0InvokeNotifyFreqLog=0` too. Once a node had installed a method's profile, each interpreted call then entered the JVM,
whatever `profiles.options` said: `-XX:+PrintTieredEvents` showed one event per call. That was 7% of a cold executor's CPU time, and 26% of the loading of a release. The rejected options below were all measured with this defect.
Trained with an interval of 128 calls, `dev --exit-when-ready` took 13.9, 13.6 and 13.2 CPU seconds instead of 15.2, 13.8 and 13.8. The gain of the interval of 16 was not measured by itself.

On `--workload mesh`, which the training does not run, two of four workers had profiles. In the first 10 s of load a turn took them 27 and 27 µs, and the others 66 and 70.
From 20 to 80 s it took them 36 to 54 µs, and the others 41 to 53, so a profile of another world did not cost speed.

[At full size](../../measurements/0.5.0/cold-starts.md), the one quiet pair had a p99 of 18 s against 46 s. A restart of everything showed no clear gain.

| Rejected | Result |
|---|---|
| `AOTCompileEagerly`, which compiles a method once its classes are initialized | C1 used 25 s instead of 8, nearly all in that scan |
| The same, with all 9,000 classes initialized at the start | 44 s. The worker was the slowest of four for 35 s |
| That with `SkipTier2IfPossible` | An idle JVM compiled 2,973 methods with C2 in 13 s. Until then they are interpreted, which is the worst case for a restart. Not run under load |
| Notifications after 1,024 and 8,192 calls, with or without `Tier3DelayOn` and `Tier4LoadFeedback` turned off | C1 used 8.7 s instead of 10.6 over two starts, but turns took 47 to 51 µs when the default's took 23. One run, side by side |
| A rehearsal in each new worker, with a private store | Not built. It costs the same compilation and more, at the time when a restart needs the processors |
| Training in every build | It takes 60 to 110 s, and a cache is valid only for the exact jars |

## When it is trained

`bin/train-nodes` runs the benchmark's world with a hot swap, an election and a failover. The cache has profiles of the runtime only; scripts are compiled to classes
that it cannot hold. The container image trains while it is built, and a local cluster of 8 or more workers before its first start. A missing or mismatched cache costs only time.

## A cache crashed on other processors

By default JDK 25 also stores machine code, the adapters between interpreted and compiled methods, and does not check the processor that runs it
(adoptium/adoptium-support issue 1507). An image built on a host with AVX-512 could thus crash elsewhere. We read that and did not reproduce it. `AOTAdapterCaching` is now off.
