# What remains of a failed turn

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
| **Replay, repeat the turn with its real input, and unwind from the last promise job or cleanup exit before the first change** | See the limits below |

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

## Limits

- `await deliver(); isDelivered = true; state.count++; refuse()` undoes the flag, so a `finally` that tests it refunds a real
  delivery. No rule can tell this flag from `isBurned` above.
- A cleanup that awaits another object ends the turn before anything has failed, so earlier changes of that turn stay. Failing
  the turn when an error enters such a `finally` would break handlers that catch the error further out, which is known only after the
  response. Finding out by running ahead needs invented responses, and is wrong for `catch (e) { if (!(await retry())) throw e }`.
  Neither was built.

## Values from mutable modules

Replay compared only changes and effects, so a local variable from a counter in a listed module could change without notice.
Logging what crosses the module's boundary was rejected: values also cross through property reads, callbacks and arguments, and
class instances cannot be logged. Each suspending step now logs a hash of what is reachable from its pending promises. It skips
instances of listed packages' classes, whose serial numbers and caches would fail correct programs. Its cost was not measured.

The first version hashed only the nearest 10,000 values and no `ArrayBuffer`, so the end of a long array could still differ unnoticed.
The bound is now 1,000,000, and a turn that exceeds it fails.

## Fuzzing

The Node.js reference runs a handler again from its start and unwinds the failed turn. 750 programs gave no difference, nor did
500 from a grammar with four times as many cleanups, in which 311 of 1,000 methods fail. The programs have an effect after each
`await` and `try`, so `FailedTurnTest` covers the other starting points of unwinding.
