# A hot swap invalidated the machine code of the whole turn

Version: 0.1.0.

## Problem

At full scale (20 workers on 32 vCPUs of an AMD EPYC), a swap with a migration took the workers from 12 to 19 cores, with a
command p99 of 5.1 s. The guess was that new classes start in the interpreter. That was wrong: unchanged functions keep their
classes.

`-Xlog:deoptimization=debug,jit+compilation=debug` on one worker showed the cause. C2 leaves out each branch that the profile
has not seen, and discards the method when one is taken. The swap invalidated about 160 methods, and recompiling them took 18 s.
The first failover invalidated 47 on a surviving worker. Few branches caused most of that, because each was inlined many times:

| New branch | Invalidated |
|---|---|
| A miss in `PropertyWriter`'s cache. The first release's misses had preceded the profiling | 13 script functions |
| An object waits for its migration | The activation's visit, and the running of inputs |
| A handler belongs to an older release | Resumption, plans and votes |
| The step is a migration, or adds a key | The step, its commit and the delta encoder |
| A node of GraalJS is not specialized yet | Most of the built-ins in use |

A second swap is much cheaper, because the profiles then have those branches.

## Options

`ScriptBenchmark`, one run each, on 2 vCPUs that also ran other work. Its time per step varied from 2.1 to 3.8 µs without a
relevant change, so only the counts and large effects mean anything. Background CPU is that of all other threads during the
300,000 steps after the first swap.

| Option | Traps in C2 code, whole run | Background CPU, s |
|---|---|---|
| Default, two runs | 341, 299 | 0.97, 0.82 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 16 | 0.52 |
| Start-up cache with the profiles of an identical run | 72 | 0.51 |
| No inlining of the listed methods | 343 | 0.44 |
| An earlier list, and profiling from the first call | 229 | 0.25 |
| **The list, profiling from the first call, `FreqInlineSize=100` and `InlineSmallCode=1000`** | 246 | 0.10 |

At full scale, with the variants side by side on different workers, and added to the last row:

| Variant | Cores per executor |
|---|---|
| **None** | 0.40 |
| Trap limits of 0 | 0.47 |
| Trap limits of 1 | 0.43 |
| Inlining limits of 50 and 500, and 8 levels | 0.45 |

The command p99 during the first swap was 5.1 s by default, 3.3 s with less inlining on four fifths of the workers, and 1.3 s
with `bin/worker.options` too. Those are single runs, and the last two mixed variants. Tick lateness at p99.9 was still in
the bucket up to 1 s; the target is 250 ms.

Not built: a rehearsal of a migration at start-up, which would cover only the script module's branches; and real profiles in
the start-up cache, which would need a loaded cluster in every build.

## What remains

Loading a release takes 0.3 to 0.6 s of CPU per executor, with its JIT compilation. It is GraalJS's parser and interpreter,
which run too rarely to be compiled, and no function stands out. The first 12,000 migrations take 0.1 s, and later ones 0.01 to
0.03 s. When 20 workers share one busy machine, all do that at once.

## The start-up cache kept shared methods out of C2

Its training run uses `TieredStopAtLevel=1`. JDK 25 records each method's tier in the cache, and a later JVM then compiles
the method at tier 1, which is final and collects no profile. That applied to `HashMap` and all else that the training had
compiled. It was found while considering profiles in the cache, and confirmed with a loop over two maps: 58 and 64 ns with the
cache, 22 and 30 ns without. The cache is now made with `-XX:-AOTRecordTraining`. At full scale the calm p99 fell from about
500 to 205 ms, in one run.
