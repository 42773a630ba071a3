# What remains of a failed turn

Version: 0.3.0. Superseded by [Only a handler's first turn is undone](first-turn-rule.md).

Version 0.5.0 [replaced this rule](first-turn-rule.md).

## Problem

Version 0.1.0 undid every failed turn, and with it the refund in a `catch`. Version 0.2.0 saved the whole turn once it had
entered an earlier turn's cleanup, so `try { await x; mint(5); refuse() } finally { ... }` gave 409 and 5 gold each time.
A cancelled handler ran no `finally`. An unhandled rejection after the reply undid the changes of sibling callbacks.

## Options

Only the last one was built. The others failed on these examples, on paper.

| Option | Counterexample |
|---|---|
| Roll back at the entry of the cleanup, and continue | `burn(5); isBurned = true; refuse()`: the flag stays, so the cleanup refunds a burn that was undone |
| Also restore the locals that the `await` saved | The flag can be in a local object or an undo list |
| Replay, and reject the operation that resumed the turn | `try { await deliver() } catch { refund }` in a helper refunds a delivery that succeeded. A `catch` that swallows the error reaches the mint again |
| Replay, and throw at the first write | `isBurned = true; burn(5)` sets the flag first |
| **Replay, repeat the turn with its real input, and unwind from the last promise job or cleanup exit before the first change** | See below |

While a turn unwinds, a `catch` runs only if it ran the first time, and its end throws again. Cancellation is the same unwinding
with no such `catch`. After the reply, it covers only the branch of jobs that led to the rejection. A turn whose only
changes are in cleanups, as with a failed call, is saved without a second run.

Replay applies no rule at all: it undoes a failed step if the log says so. That also covers the steps of both earlier versions.

Three first guesses were wrong:

- A job was to inherit "is in a cleanup" from the job that enqueued it. Code that waits for a promise that a cleanup resolves would
  then count too. GraalJS's async context inherits from the registration, which is right here.
- Segments were to be numbered in order. Unwinding one branch shifts the numbers of the next, so an ID is a hash of the path.
- A counter in the transaction was to detect changes. A key that is added to a small object reaches the transaction only
  at the end of the step, so the views are scanned too. After 200,000 views in one step, every segment counts as changed.

## Getting the earlier local variables

Replay needs the log from the handler's start, which a worker does not keep. Keeping it would cost memory and time in every
turn that suspends. So the turn logs its next input and releases the object, and the next activation runs that input first.

Median of 30 sequential calls of a small object in `dev`, in two rounds, on 2 cores with other load:

| Handler | Round 1 | Round 2 |
|---|---|---|
| Calls another object and refuses | 15.8 ms | 11.4 ms |
| The same with a mint, so it runs again | 34.5 ms | 24.8 ms |

A large or busy object was not measured. It pays a whole activation for each such failure. If that matters, an object that
has needed one reload could keep its log in memory.

## Cleanups that await

Such a cleanup ends the turn before anything has failed, so the mint before a `refuse` was saved. Whether the handler
recovers is known only after the response.

| Option | Counterexample |
|---|---|
| Run ahead with invented responses | `catch (e) { if (!(await retry())) throw e }` |
| Cancel the handler | `catch (e) { await log(); refund(); throw e }` loses its refund |
| Reply with the failure at once | A handler that recovers continues after its caller has got 409 |
| Undo for every error that a `catch` receives | A retry loop that counts an attempt, throws and sleeps never counts |
| **Undo for a refusal, and for any error in a `finally`; unwind only up to that cleanup** | See below |

The rerun finds the cleanup by the number of cleanups on its path. Unwinding past it would skip an outer `catch` that the first run
had not reached yet. The fuzzer's reference follows the rule for `finally`; its programs do not refuse.

A `try` can also begin in the failing turn: `await lock(); try { mint(); refuse() } finally { await unlock() }`. Unwinding from
`await lock()` would skip `unlock`, so the rerun throws at the start of the block. Only a block whose cleanup contains an `await` is
numbered and computes a change stamp; that cost was not measured. A handler's first step runs again without a reload.

## What an awaiting cleanup saves

Three cases kept a mint although the caller got an error.

| Case | Decision |
|---|---|
| An error other than a refusal, whose `catch` awaits and rethrows | Fixed for a block that ends with `throw` and has no `return`, `break` or `continue`. Any other `catch` can recover, and a caught error undoes nothing, with or without an `await` |
| `mint(); try { refuse() } finally { await x }` | This is the rule that waiting saves the turn. The mint is outside the failed block, like the payment in `pay(); try { refuse() } catch (e) { await x; refund(); throw e }`, where undoing it would create gold |
| A promise callback that the same turn has registered | The same rule, but by decision: no block marks where the failed code began, so there is no point from which to run again |

## A flag that is undone

`await deliver(); isDelivered = true; state.count++; refuse()` undoes the flag, so `finally { if (!isDelivered) refund() }` refunds
a real delivery. With `await reserve(); isDelivered = true; state.swords++; refuse()` the runtime sees the same steps, and the refund is
required, because the delivery was the undone write.

| Option | Counterexample |
|---|---|
| Keep the flag, or skip a `finally` that changed nothing in the first run | The second program takes the price and gives no sword |
| Throw at the first write | The same, and `isBurned = true; burn(5)` mints on each refusal |
| Save the whole turn if the two runs' cleanups differ | The caller gets 409 and a mint stays |
| Run no cleanup if they differ, and write a dead letter | Every correct refund under a flag would need an operator |
| Compare unwinding from the `await` with unwinding from the first change | They agree, and refund, if the flag follows the change or is in the state |
| **Compare the changes of the two runs' cleanups, withhold what only the second makes, and write a dead letter** | The second program's refund waits for an operator |

No rule is right for both programs, so the chosen one does not refund on its own, and is never silent. It applies only after an
operation other than a sleep has succeeded. It filters single changes, because dropping the block would leave `isBusy` set in
`finally { isBusy = false; if (!isDelivered) refund() }`.

- For `finally { await unlock(); if (!isDelivered) refund() }`, the first run continues with `undefined` as each response. That
  run is undone anyway. Later turns are filtered only if the two runs' local variables differ, since real responses can select other branches.
- Moving added keys into their nodes at a cleanup's entry would have simplified recording. It changes the order of the delta, which an
  untraced replay must repeat.

The first version had two more exceptions, which saved a change and only reported it. Each allowed a false refund, so a review removed them:

| Exception | Its reason | Now | Price |
|---|---|---|---|
| Other data for the same target, as in `send(bank, "settle", { isDelivered })` | An unconditional message can contain a random ID or an undone value | Withheld | Such a message waits for an operator |
| A `catch` that may recover after an `await` | Invented responses cannot show whether it recovers | The first run continues through the recovery, for up to 1,000 operations or 16 MiB of allocation | If the undone code had set an outer variable, a handler that depends on real responses fails |

Undoing nothing before such a `catch` would be plain JavaScript, but `catch (e) { await log(); refuse("other") }` would again answer 409 and keep a mint.
A turn that the runtime ends has no first run of its `finally`. Withholding everything there would leave `isBusy` set, so it is treated as a cancellation, with a report.

The review also found four defects, which now have tests: retrying the dead letter ran the method again with `null` arguments; a withheld call in the `finally` after
invalid state completed its operation twice; an array accepted any elements if there were fewer than in the first run; and a later turn could add
the allowed amount again.

Recording also runs in a successful turn whose cleanup follows a change. Thread CPU and allocation of a handler with one call, including the
test's host, in three rounds of 100,000 on 2 shared cores. The times are too noisy to show a difference:

| After the call | Before | With recording |
|---|---|---|
| A change | 0.98 to 1.07 µs; 3,012 bytes | 1.07 to 1.99 µs; 3,046 bytes |
| A change in a `try` whose `catch` does not run | 1.07 to 1.53 µs; 3,564 bytes | 1.16 to 2.47 µs; 3,620 bytes |
| A change, and another in `finally` | 1.86 to 3.37 µs; 3,941 bytes | 2.08 to 3.40 µs; 4,877 bytes |

## Values from mutable modules

Replay compared only changes and effects, so a local variable from a counter in a listed module could change without notice.
Logging what crosses the module's boundary was rejected: values also cross through property reads, callbacks and arguments, and
class instances cannot be logged. Each suspending step now logs a hash of what is reachable from its pending promises. Its cost was not measured.

At first it skipped proxies, weak collections and instances of listed packages' classes, whose serial numbers fail correct programs.
A serial number cannot be told from a result, so all are hashed now, and such a replay fails. GraalJS keeps weak entries in their keys,
in an order that depends on identity hashes and the garbage collector, so each reachable key is looked up in each reachable collection.

The first version hashed only the nearest 10,000 values and no `ArrayBuffer`, so the end of a long array could still differ unnoticed.
The bound is now 1,000,000, and a turn that exceeds it fails.

## Fuzzing

The Node.js reference runs a handler again from its start and unwinds the failed turn. 750 programs gave no difference, nor did
500 from a grammar with four times as many cleanups, in which 311 of 1,000 methods fail. The programs have an effect after each
`await` and `try`, so `FailedTurnTest` covers the other starting points of unwinding.

The reference does not withhold changes. At first the fuzzer stopped comparing with it after a withheld change, which also hid any other difference
in the rest of that program. Such a program now runs once more with `ctx.sleep` for each call, to which the filter does not apply, and must equal Node.js in full.

None of 1,000 programs had a withheld change, so the grammar got a `finally` that tests a flag; then 141 of 1,500 had one. One program differed, through a
defect of the reference, which replaced the error that continues after an awaiting `finally`.
