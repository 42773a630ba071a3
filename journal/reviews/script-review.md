# Review of the script module

Version: 0.1.0.

A model that had written none of the module read all of it. Each finding has a test. Those of the first six rows and of the
leaks were also run on the earlier code, and failed there. [deoptimization.md](../decisions/execution/deoptimization.md) covers hot swaps.

## Wrong results

| Finding | Cause | Fix |
|---|---|---|
| After `list.push(entry)` and an `await`, `list.indexOf(entry)` was -1, so `splice` would remove the last element | The state has a copy of `entry` | The original refers to its copy, and equality operators and array searches accept the pair |
| `scores.constructor` was a function in a saved `Object.create(null)` | The copy got the usual prototype | A value tag for objects without one |
| `while ((match = PATTERN.exec(text))) await ...` repeated the first match, and its calls | `lastIndex` of a module-level expression was reset after each step | Each handler keeps its own |
| A write to a value in a `SortedMap` was lost after a `commit` had failed to store that map | The map kept the copy, and the original was not frozen | Originals are frozen after a failure too |
| `-0` in JSON became `0` | The fast path for integers | Excluded from it |
| On arrays with holes, `splice` lost elements, and `reduceRight` and `lastIndexOf` saw holes as elements | GraalJS 25.0.3 | Own `splice` and `reduceRight`; the generic path for searches |
| An emptied and refilled array gave -2147483648, or an internal error, once it had a hole | GraalJS keeps the old storage's offsets | They are reset after `pop`, `shift`, `splice` and a compiled assignment of `length` |
| **`delete object.key` set another property of a plain object to 0** | Truffle's moving of unboxed numbers; not traced further | `truffle.object.PrimitiveLocations=false`. Compiled code boxes numbers anyway |
| Replay of `splice` or `unshift` on a state array could diverge | After any handler had run `new Proxy([], {}).push(1)`, GraalJS moved single elements, which gives another delta | The own `splice` serves state arrays too |

Making the stored value a live view would fix the first finding for `Set`, `Map` and later reads too. It was not built: each
step checks all views of its handler, so a loop that stores one entry per `await` would become quadratic.

The last three were found while fixing the holes:

1. The first fix passed sparse arrays through a `Proxy`, and passed all 30,976 pairs of calls. Reading which assumptions a
   proxy invalidates showed the replay defect, which that fix would have triggered.
2. Random sequences of eight calls differed in 7 of 12,000 cases, all after the array had been empty.
3. One of 30,000 then still differed, and the wrong value was in the reference, an array-like object. An assertion in Truffle
   had already reported it; the wrong guess was that it compared 1 with 1.0. A first random test of objects found nothing. With
   mostly integers and 2% other values, 7 of 10,000 objects had a wrong property.

40,000 sequences pass now. Reading found nothing in the compiler or the delta encoder.

### The remaining defects of GraalJS

A second model took these up. `EngineDefectTest` covers each, and showed the wrong result with the change disabled. The cost is
not measured.

| Defect | Cause | Change |
|---|---|---|
| An array emptied by an interpreted, computed or reflective write of `length` | As above. Only integer storage reads the old offset | `ArrayNodes`, compiled element writes and five built-ins reset it, also through a proxy |
| `delete array[2 ** 32]` left the property | The deletion takes every ten-digit key for an index | A `TypeError` |
| `{ 9007199254740993: 1 }` kept all digits | The lexer makes it a `long` | Validation refuses it |
| No `ReferenceError` for `case 1: let [a, b = b] = []` | In a `switch`, the interpreter first sets a pattern's variables to `undefined` | Validation refuses a reference that can run before the initialization |

Refusing every pattern in a case would reject common, correct code. The narrower rule still refuses a closure that is created
before the declaration and called after it. Patching GraalJS's classes as they load was not tried, because it depends on load order.

The first test of the emptied array passed without the fix, and unmodified GraalJS also ran the sequence of the directed test in
`SparseArrayTest` correctly. The old offset matters only if it points at a cleared slot, so both tests now `pop` after the refill.

A frozen original keeps its contents, and is another key than its copy in a `Map`. That stays: the design says that a stored
value is copied and frozen, and these are the properties of a copy. `PlainDataTest` now asserts them.

## Leaks

| Retained | Bound before | Fix |
|---|---|---|
| Keys of removed objects, in the table of shared key lists | 16,384 lists of any length in bytes | Weak references |
| The same, in the shapes of views | 4,096 shapes of up to 64 keys | 32,768 keys in all, of up to 128 characters |
| `Symbol.for(data)` | None | Throws |
| The storage of a truncated state array, which the memory budget no longer counted | 64 MB each | Shrinks below a quarter full |

A closed release's context and classes were already collected; `MemoryLeakTest` now checks it.

## Speed

The full-scale profile is flat. Shares are of script time before the change; the gains were too small to time separately.

| Change | Share removed |
|---|---|
| Function declarations are constants if no function of the release is interpreted | 2.5% of CPU |
| A step enters the Truffle context, not the polyglot one, which takes a lock | About 1% of CPU (3% in `ScriptBenchmark`), 1% of allocation |
| An entry point has an inline cache | 1.6% of CPU |
| JSON is written into one buffer per release | Up to 7.7% of allocation |

Allocation per step of the mix fell from 1,722 to 1,632 bytes. Surviving allocation was not reduced: changed numbers and
suspended handlers already store no reference in an old object.

## Rhino could gain little

Of 3,124 samples of two executors at full scale, 1,776 were in the script module:

| Part | Samples | With Rhino |
|---|---|---|
| State, its views, its prefetching and `ctx` | 654 | Needed in the same form |
| Steps, effects and log entries | 384 | The same |
| JSON | 205 | Needed in the same form |
| Compiled code, built-ins, promises and context entry | 533 | Replaced |

An engine that cost nothing would save 17% of the executors, or about 1.5 of the cluster's 22 cores. Rhino also emits bytecode
that works on boxed values. The first prototype measured 2.3 to 3.2 µs for a tick on it, without JSON or a log, and 7.6 to 19 µs
for a lowered `async` call; a whole step here takes 2.7 to 3.1 µs. Those are different scripts, so this is a bound and an
indication, not a comparison. No Rhino engine was built.

## Structure

| Was part of | Now |
|---|---|
| `Step` | `InputDispatcher` |
| `LoggedInstance` | `HandlerReplay`, `PendingSnapshot` |
| `GraalRelease` | `ReleaseValidator` |
| `ScriptCompiler` | `ModuleTemplates` |
| `Intrinsics`, whose seven `Math` lambdas are now two | `ArrayTraversal` |
| `StateJsonReader` | `Numbers` |

A search for repeated lines found only signatures and other boilerplate, and one for names that occur once found no dead code.
