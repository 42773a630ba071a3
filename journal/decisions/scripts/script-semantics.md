# Scripts behave as JavaScript, or throw

Version: 0.2.0.

## Problem

Ordinary scripts lost gold in version 0.1.0. A stored value became a frozen copy, so a balance check after an `await` read
stale data. A rethrow undid the refund in its `catch`. `sort` and locale arguments failed without an error, and the
recursion limit was 2,900 to 19,600 calls, depending on the JIT compiler, so replay could fail.

## Stored values

| Option | Result |
|---|---|
| Copy the node into the original before each step, and compare afterwards | Not built: a step costs the size of all that the handler has stored |
| Give the original a view's shape, with one forwarding property per key | Not built: `results[id] = await ...` would rebuild a growing shape in each step |
| **Make the original one of GraalJS's hash-table objects, whose table forwards to the node** | Constant cost per access. An array gets the existing storage strategy |

GraalJS overwrites an existing key by changing the descriptor that the table has returned, without a callback. No script
code runs between that lookup and the change, so checking the latest descriptor is enough.

The first plan converted originals at the end of the step. That cannot fix `state.kit = { ...KIT }; state.kit.items.push(x)`,
whose constant must be copied before the second statement. Converting on the first read from the state misses local
aliases. So a value is converted when it is stored. The price is that `state.weapon === SWORD` is now false at once, and not
only from the next turn on.

Each step still checks all views of its handler, now including what it has stored. Weak references would bound that, but the
kind and order of views affect a delta's bytes, and replay must not depend on the garbage collector. Marking views at each
write would lose a write at any site that we miss.

## Cleanup

A `try` in an async function records the step in which it began; `then` and `finally` record it for their callbacks. The
interpreter also wraps loops and patterns in `finally` nodes, and `Promise.all` registers rejection callbacks. Neither
counts, or nearly every failed turn would be saved. GraalJS's async context could have carried the step without a wrapper,
but a callback inherits the context of its registration, so one registered inside it would get the wrong step.

## Other faults

| Fault | Choice | Rejected |
|---|---|---|
| Recursion | Count calls, up to 10,240, on a 128 MiB stack | A larger stack alone: the limit would still vary |
| `sort` | A merge sort that only asks whether a later element precedes an earlier one. Ties then end as in V8, whatever the algorithm | A port of V8's sort |
| Locales | GraalJS's `Intl`; two of its methods read the clock and are wrapped | Throwing |
| A frozen prototype forbids an override | A failed write defines the property, if that was writable before we froze it | Accessors on all prototypes: they slow every read of a constant |
| `__proto__` | The name after a dot is the prototype; a computed key stays data | The standard accessor: it loses the entry of a player with that name |

Reading the code found three more. A state container lost its `WeakMap` entries at an `await`, because GraalJS keeps them in
the key's shape. A diverged replay left its node IDs registered, although the log defines them. Top-level iterators were
not refused, and so were shared between objects.

## Handlers that 0.1.0 suspended

The first design replayed them with the new semantics, and fell back on divergence. It was dropped before it was built:
replay compares only changes and effects, so a local variable could have changed without notice. They now always finish
in a second, interpreted realm with the old semantics, which the log entry's type selects. The override of `===` exists
only there. `LegacyReplayTest` has nine logs that 0.1.0 wrote.

## The differential fuzzer

Its first 1,100 programs found the defects below; 2,000 programs then ran without a difference. Except for the last row, they
were in GraalJS's interpreter, which had served as the compiler's reference.

| Finding | Cause | Fix |
|---|---|---|
| `a[k] += await x` read `a[undefined]` | The key reached the read only after the `await` | `CompoundKey` |
| `o.missing?.(n++, await x)` evaluated its arguments | They were hoisted above the method's lookup | `SuspendingMethodCall` |
| `delete f()[await k]` would call `f` twice, and `delete null?.k` was not `true` (by reading, after those two) | Our deletion node was not resumable, and not known to optional chains | It handles both |
| `undefined` in an array that the same turn removed from the state fails the turn | Another handler may hold the array, so its changes are logged | None. It is an error and is documented; the fuzzer skips such programs |

Allowing the last case when no other handler is suspended would make a script's failure depend on load.

## Cost

One run each of `ScriptBenchmark`'s mix, on a 2-core machine with other load: 3.14 µs and 1,617 bytes per step before, and
2.57 µs and 1,606 bytes after. The difference in time is probably noise. A loop that stores one entry per `await` took
0.9 ms per iteration over 1,000 iterations in `dev`, and 0.8 ms over 4,000; longer ones were not measured.
