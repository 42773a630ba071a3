# Only a handler's first turn is undone

Version: 0.5.0.

## Problem

Since 0.3.0 a failed turn was [undone in part](failed-turns.md), and 0.4.0 guessed which writes of a `catch` or `finally` were refunds. That took
5,500 lines and 2,200 words of manual, and caused nine known issues. Of the 63 programs in `refunds.js` that conserve gold in Node.js, 24 did
not. The guess cannot be right: `await chest.take(); add(50); refuse()` must keep the 50, and `await getPrice(); add(50); refuse()` should not,
but the runtime sees the same steps.

## Options

Each rule was patched into `Step` before this work began.

| Rule | Of those 63, not conserving | Of 2,000 fuzzed programs | Why not |
|---|---|---|---|
| 0.4.0 | 24 | 174 | |
| Undo every failed turn (0.1.0) | 19 | 651 | Undoes refunds |
| Unless a cleanup ran (0.2.0) | 7 | 53 | |
| Never undo | 0 | 0 | Breaks the tutorial and failed ticks |
| Undo until a change is saved | 0 | 0 | Depends on whether a callee is a query |
| **Undo the first turn** | **0** | **0** | |

`ctx.atomic(fn)` is an exchange without legs, whose plan takes no step. It therefore needed no savepoint in the state, and no new path
through locks, postponement or recovery. A handler that the runtime ends runs no `finally`, whose stale variables refunded real deliveries.

The module lost 5,367 lines (7,234 deleted, 1,867 added), and the static check below added 1,000. Compiled `try` statements and promise
jobs call no tracker, and state writes notify no listener. [Measurements](../../measurements/0.5.0/first-turn-rule.md) has the gain and the comparison with Node.js.

## Stored handlers

A handler without a stored rerun is a valid JavaScript prefix, and just continues. One with a rerun must be replayed as it was logged, and
its cleanup may then refund a payment that the rerun undid.

| Option | Cost | Outcome |
|---|---|---|
| Keep all of 0.4.0 for such handlers | About 1,000 lines deleted | Exact |
| Keep the live rule of 0.3.0 | An estimated 1,750 lines, write listeners and change stamps in every turn, and reloads in the worker | Mints the refunds that 0.4.0 withheld |
| Replay, then plain JavaScript | Least | Mints them too, silently |
| **Replay, then plain JavaScript with a guard** | 1,466 lines in `legacy`, and 202 in `RerunStep` | A turn that may compensate terminates the handler, with a dead letter |

Only the interpreter has the instrumentation, in a realm of its own. Version 0.4.0 ran each program of `refunds.js` with two accounts, which gave 302
waits after an undone turn; `Format4RerunTest` has half of them. With the first version of the guard, 243 ended as on 0.4.0, 26 reached the same state by
termination, 11 were terminated with another state, and 22 differed by the test's clock or by a later turn under the new rule.

What went wrong:

- The guard first allowed only increases that equaled one of the undone run. Two format 3 fixtures add 10 and subtract 1 in one turn, so it now keeps a budget per target.
- A withheld call does not change a step's fingerprint. Its replay matched, and would have waited forever for the response. The guard therefore checks messages in replay too.
- One format 3 fixture ends with 111 gold, as in Node.js, instead of 109: a turn that had not run yet would have needed a live rerun.

## The static check

`await x; level += 1; burn(12)` was undone by every release, so the change must not be silent. A search inside one function would miss
`addItem(ctx.state.bag); requireLevel(ctx)`, so the check follows calls by name across modules, with a small model of which values are parts of the state. It
finds nothing in the example, the manual, the benchmark's worlds and the independent check's world, and one assertion in the fault tests' world.

| Question | Choice | Why |
|---|---|---|
| The mark for an intended change | The comment `//! keep-changes` | esbuild drops other comments, and 0.4.0 would refuse a new function or setting |
| Which failures the counter includes | Those after a change, except the turn's own rejection passed on, and a refusal that preceded every change. If the handler has a `catch` or `finally` that writes, only errors that cannot have led to it | Counting all would fail the test of every refund in a `catch` |
| Superseded releases at an upgrade | They stop it too, until `--accept-kept-changes superseded` | Only the shards know which have suspended handlers, and a store node need not host them all |

The counter first skipped every turn that began with a rejection, and so missed `price = await call().catch(() => null); level++; price.amount`. In a handler whose
`catch` or `finally` writes, it still misses an unseen refusal in such a turn. It counts a `TypeError` whose turn changed something only in a `finally`.
