# Scripts are compiled to JVM bytecode on GraalJS's values

Version: 0.1.0.

## Problem

At full scale the executors took 12 cores, 55% of that in script steps. The profile was flat. By inclusive share of a
step, the syntax tree took about 60% (state access included), JSON 10% and the delta 5%. Each `await` unwound a Java
exception (3%), each property of a new object was a shape transition (4%), and each call allocated a Truffle frame. A tree
interpreter also reads its program from the heap, and a worker's caches are cold.

## Options

| Option | Outcome |
|---|---|
| Truffle's optimizing runtime | Measured earlier: saved 3 cores, but every worker compiles every script again after a swap (`script-turn-cost.md`) |
| More hand-written nodes | Not built. No node had over 4% |
| Rhino behind a lowering pass | Not built or measured. It lacks classes, modules, `async` and per-iteration bindings, so the pass would have to cover the whole language, and the state views would be written again |
| Bytecode from the Truffle tree, with nodes as the fallback | Not built. It keeps the frames and the exceptions |
| **Bytecode from GraalJS's parse tree, with whole functions as the fallback** | Built: `compiler` and `runtime`, about 3,800 lines |

The parser, the built-ins, the object model and every uncommon operand type remain those of GraalJS. The compiler may
refuse any function, so it need not be complete.

## Design

- Top-level code runs in the interpreter. Compilation follows the freezing of the realm, so globals, module constants and
  prototype methods are constants, and no cache is ever invalidated.
- Inline caches are objects in fields of the generated class, not `invokedynamic` sites. Shapes belong to one release, so
  a linked class could not serve the next. A class depends only on its bytecode, and a new release finds it by that.
- Intermediate values live in local variables, so `await` saves an array and returns.
- An object literal is an ordinary GraalJS object whose fields and final shape are written directly. The JSON reader uses
  the same layouts.
- Compiled functions have no Truffle frames. An exception collects its stack trace while it unwinds.

## Measurements

`ScriptBenchmark`, commits `1b97cb5` and `f683d5f`, three JVMs each, all at once, each on 2 cores of a 32-core AMD EPYC VM.
Times include the benchmark's own host. The parts of the design were not timed separately.

| | Interpreter | Compiled |
|---|---|---|
| Mix, µs per step | 6.2, 6.5, 7.1 | 3.2, 3.2, 3.6 |
| Mix with cache eviction | 5.4, 6.2, 6.2 | 4.1, 4.2, 4.3 |
| `orc.tick` with `room.step` | 4.3, 5.2, 6.0 | 2.8, 3.5, 3.6 |
| `room.describe` | 25, 27, 29 | 12, 12, 13 |
| `auction.search` | 30, 32, 33 | 13, 15, 18 |
| Bytes allocated per step of the mix | 3,520 | 1,990 |
| CPU s to load the first release | 3.6, 3.7, 3.8 | 4.6, 5.6, 6.0 |
| CPU s from the start to a million steps | 26.6, 27.8, 27.9 | 23.4, 23.7, 24.8 |
| Extra CPU s for the first swap, loading included | 2.3, 2.4, 2.5 | 0.9, 0.9, 1.0 |
| The same for the second | 0.6, 1.0, 1.7 | 0.6, 0.6, 0.8 |

The interpreter's first row is slower than its second, which ran later, so it was probably still warming up. At full
scale the executors went from 10.7 to 8.2 cores, in one run each.

## Hot swaps are cheaper, but not free

The guess was that reusing classes would remove the warm-up. The log of deoptimizations shows why it did not: a new
context takes branches that HotSpot had never seen, such as the first entry of a thread and the first specialization of
each built-in, and some are inlined into the step's path. At full scale a swap with a migration still took the workers
from 12 to 17.6 cores for about 10 s, with a command p99 of 5 s.

| JVM options, at `c4ece1d` | Mix, µs | With eviction | Extra CPU s per swap without loading, mean of 6 |
|---|---|---|---|
| Default | 2.7, 2.8, 3.1 | 3.2, 3.6, 3.9 | 0.42 |
| No inlining of generated code, caches or context entry | 2.6, 2.7, 2.9 | 3.1, 3.3, 3.4 | 0.55 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 3.2, 3.7, 3.8 | 3.4, 3.6, 4.0 | 0.13 |

## Checks and bugs

`Test262Comparison` ran tests of tc39/test262 (`3bdf15a6e2`) as handler bodies, compiled and interpreted: expressions,
statements, scoping, and the built-ins for `Function`, `Promise`, `Math` and array traversal. Tests with classes,
generators or sloppy mode were left out. Of 6,563 that were compiled, 5,850 passed both ways and 709 failed both ways.
Those were not examined; frozen built-ins are the likely cause. Three failed only in the interpreter, which converts the
key of `a[key] ??= b` twice. One failed only when compiled. `LanguageTest` compares with unmodified GraalJS in CI.

| Bug | Cause | Found by |
|---|---|---|
| `ClassCastException` when a built-in called a closure | GraalJS casts to its own final function class, so closures cannot be a subclass | Property test, first run |
| An interpreted function read an old value after compiled code had written the property | The interpreter caches a value until GraalJS sees a write. The wrong assumption was that only the optimizing runtime does | Listing what the direct writes bypass; then reproduced in `semantics.js` |
| `new proxy()` gave the target as `new.target` | `JSRuntime.construct` does so, unlike the interpreter's node | test262 |
| `7n ** 4000000n` passed its CPU limit unreported | Compiled code checks on entry and in loops, not on return; the step now checks at its end | `BadScriptTest` |

Profiles attribute 7 to 10% to `ArrayLengthProxyProperty.get`, which few handlers reach. Other methods that box a number
stand out in the same way, so this is probably a misattribution.

## Second reading

A model that wrote none of this code read the compiler, its runtime and the changes of `script-memory-traffic.md`. It then
ran three sets of cases as handlers, in unmodified GraalJS and in Node.js 20. The generators were not kept.

| Cases | Outcome |
|---|---|
| 93 written from suspicions: outer scopes, caches, keys, closures, thrown values, optional chains | The first four bugs below |
| 2,300 random programs with shadowing, closures, labels, `switch`, `finally`, patterns and `await`; about 70 were too long to compile | None differed from GraalJS |
| 800 random sequences of array operations | Eight differed from Node.js. The five that were examined involve holes, see below |

| Bug | Cause | Fix |
|---|---|---|
| A closure that top-level code created inside `(function g() {...})` read an outer `g`, or none | The interpreter reads that name from the call's arguments. It has no frame slot, so the search went on outward | Such a closure stays interpreted |
| `function g(a = g) { var g; }` as an expression read an outer `g` | The parser declares no symbol for the function's name if the body has one | The same |
| Compiled code called the old function after another function had assigned a function declaration of a shared scope | The declaration counted as a constant, "because a step that changes one fails". It does not fail if it restores the value | Only `const` is a constant |
| `[f] = [g]` replaced such a declaration for all objects of the release, without an error | A regular expression chose the declarations to compare after a step, and missed patterns. Older than the compiler | All are compared |
| Replay of a handler that used `Math.pow` diverged | GraalJS's node remembers the exponents it has seen. After 0.5, the cube of a negative number uses Java's `pow`, until any handler cubes a positive one; then it is `a * a * a`. Older than the compiler; found by reading the node | `Math.pow` uses `**`, which has no such state |

Each has a case in `LanguageTest`. The other `Math` nodes that rewrite themselves, `abs` and `round`, only widen the result to a double.
`AsyncCall.suspend` allocated its promise after registering the resumption, so a stack overflow there could have run the
rest of the function twice. A test did not reproduce that; the order was changed anyway. Nothing was found in the inline
caches, class reuse, unboxed numbers, delta buffer, handler ring or `SortedMap` cache.

A wrong assumption came out of the third bug: the parser marks a module's own function declarations as `let`, so they
never were constants. Compiled code reads them from the frame at each call. The gain from changing that is not measured.

These differences from Node.js are also in unmodified GraalJS 25.0.3. All were later [fixed or made errors](../../reviews/script-review.md):

- `reduceRight` can visit a trailing hole, and `splice` can turn a hole into `undefined`. Saved arrays have no holes.
- `delete array[2 ** 32]` leaves the property.
- The key in `{ 9007199254740993: 1 }` is not rounded.
- One random program missed a `ReferenceError`, probably for `let [a, b = b]` in a `switch`. That program was not kept, but
  this form reproduces it in the interpreter.
