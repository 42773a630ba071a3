# How scripts see the Java-owned state

Version: 0.1.0.

## Problem

State must act as plain JavaScript data, record its changes, and cost nothing for parts that a turn does not touch. With
polyglot proxies the first prototype took 8 to 17 µs and allocated 18 KB per tick, against 3.4 to 5.1 µs on native objects.

## Options

These were judged by reading GraalJS's source; only the last was built and measured.

| Option | Reason against |
|---|---|
| Truffle interop objects | Foreign objects take separate paths in the built-ins, so each would need checking for differences |
| An exotic subclass of `JSObject` | The inline caches decide from the shape alone, and never call its `get` or `set` |
| A `Proxy` for everything | Exact, but a function call per access, and array indexes pass through strings |
| Copy in, compare at the end | Cost follows the size of each touched container |
| **One mechanism per kind of container** | Depends on GraalJS's implementation classes |

- A small object gets a shared shape with one `PropertyProxy` per key. Inline caches apply, and a view is one allocation.
  GraalJS adds and deletes keys on the view itself, which shows as a changed shape at the end of the step.
- An array is a real array with our own storage strategy, so every built-in works and `shift` and `splice` are single
  operations in the delta. GraalJS's `unshift` moves elements one by one, so it is replaced by a call of `splice`.
- An object with over 64 keys, or with no key that occurs in the scripts' text, is a `Proxy`. Data cannot create shapes
  without bound.

A step of the example's tick costs 4.1 to 5.0 µs and allocates 3.4 KB in all (`script-turn-cost.md`). That is another
script than the prototype's, so the two figures are not a controlled comparison.

A wrong assumption: overriding `setIntegrityLevel` would intercept `Object.freeze`. The built-in has a fast path on the
shape. A test found it; the frozen shape now fails the turn at its end.

## Stopping a script

A watchdog thread starts to measure only when it sees the same step twice, 20 ms apart, so ordinary steps read no clock.
It counts thread CPU time, and adds time in which the JVM loaded classes or compiled. It throws a Java `Error` at a Truffle
safepoint, for which GraalJS runs no `catch` or `finally` block. The guess was that this would stop everything but long
built-ins. `BadScriptTest` hung twice and ran out of memory once:

| Script | Cause | Fix |
|---|---|---|
| `f() { try { f() } finally { f() } }` | The interpreter polls only in loops and on a normal return | A check node in every `catch` and `finally` block |
| A regular expression with a backreference | That engine polls only `Thread.interrupted` | Interrupt the thread too, and clear the flag when the step ends |
| One 1 MB string stored 1,000 times, 256 MB heap | Each reference is copied, and the heap ended before the state limit | Limits on copies and string length follow the heap size |

`7n ** 4000000n` still cannot be interrupted; it is reported to the worker, and a test shows that.
`Array.prototype.indexOf.call({length: 3e8}, 1)` is expected to take the same path; no test in this module runs it.

Top-level `let`, closure variables and private fields cannot be frozen. Rejecting them at deployment would refuse
correct scripts and miss closures, so the assignable ones are found by walking the scopes, and compared after each step.
