# The CPU cost of a script step

Version: 0.1.0.

## Problem

On a 32-core AMD EPYC VM at half of the full load, script steps took 24 µs of 72 µs per turn. In a profile at a
tenth of the load, interpretation was a little over half of that, JSON 18%, and encoding and decoding log entries 9%.

## Method

`ScriptBenchmark` on the example world: 16 JVMs at once, each pinned to 2 of those 32 cores, which share 32 MiB of L3 cache.
Figures are thread CPU per step; pairs are two runs. Runs of one build differ by up to 25% on ticks and by more on queries,
so single runs show only large effects. The 2-core development machine was too noisy for any comparison.

| Build | Tick, µs | Describe | Search | CPU s for the first million steps | Bytes allocated per tick step |
|---|---|---|---|---|---|
| First version | 9.8, 8.3 | 24, 29 | 27, 34 | 17.0, 18.0 | 5,035 |
| Own JSON reader and writer with inline caches; log entry codec written out | 6.8, 6.7 | 29, 29 | 28, 46 | 16.9, 17.0 | 4,138 |
| Own nodes for async calls, `await` and array destructuring | 4.1, 5.0 | 20, 27 | 21, 22 | 17.3, 14.1 | 3,417 |

The changes within a row were not timed separately. The tick uses no array destructuring and the queries no `await`, so in
the last row each column shows one of them.

- JSON: Jackson was not the larger part. Adding a property through GraalJS's generic path looks up the shape's transition
  in a hash table each time. The queries, which mostly write JSON, did not gain measurably.
- Async: GraalJS builds a promise capability through the `Promise` constructor for each call (three function objects), and
  three more functions per `await`. `AsyncCall` is reaction and job in one object. `LanguageTest` compares the job order
  with the unmodified engine.

## JVM options, one run each, on the last build

| Options | Tick, µs | Describe | Search | CPU s for the first million steps |
|---|---|---|---|---|
| C1 only | 19.0 | 98 | 97 | 17.5 |
| Parallel collector | 5.3 | 24 | 28 | 13.8 |
| Transparent huge pages | 4.3 | 21 | 23 | 13.9 |
| Compact object headers | 5.0 | 17 | 21 | 13.4 |
| `FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9` | 6.1 | 21 | 27 | 14.8 |
| The same with 50, 500 and 6, and no recursive inlining | 5.5 | 36 | 40 | 11.1 |
| No bimorphic inlining, `TypeProfileMajorReceiverPercent=100`, `InlineSmallCode=1000`, `LoopOptsCount=5` | 4.3 | 19 | 22 | 10.9 |
| No uncommon traps | 6.5 | 25 | 24 | 13.3 |
| C2 thresholds 4 to 6 times higher | 3.6 | 17 | 25 | 15.3 |
| **Optimizing runtime (Graal compiler)** | 2.5 | 11 | 17 | 24.5 |

C1 alone does not even win the warm-up: by a million steps it has used as much CPU.

## The optimizing runtime lost on the real cluster

With 10 workers at half load, it cut steady worker CPU from 13.1 to 10.2 cores. But warm-up went from 20 to 50 s, and a
hot swap took 20 cores and gave a p99 of 4 s for over 10 s, because every worker compiles every script again. Hot swaps
are part of the main job, so the interpreter stays. `experiments/optimizing-runtime/` has the recipe.

## What remains

A step cost about three times as much inside a worker as in this loop. The profile is flat, and its top entries are first
touches of an object's data, which points to cache misses; hardware counters were not read. `TreeMap.getEntry` was the
largest, at 5%, so maps of 32 entries or more now also have a hash index. Its own gain is not measured.
The cost of a hot swap in the interpreter was not optimized; `ScriptBenchmark` has a swap phase for it, not yet measured.

`script-compiler.md` and `script-memory-traffic.md` continue from here. The nodes for async calls and destructuring were
removed with the former.
