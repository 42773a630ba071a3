# The check for a handled error gave wrong verdicts

Found by three models testing [that check](handled-error-undone.md) and its fixes. A helper credited 50 gold, threw, and awaited in its `finally`, under an open `catch`.

**Symptom.** A failed call kept the gold, which 0.3.0 had undone, if the `catch` threw its own `TypeError` or `RangeError`, or if the `finally` awaited an earlier operation.
With `if (!(await retry())) throw error` it did so without a dead letter. After a cancellation, `isDone = response[1001]` refunded a delivery.

**Cause.** `RecoveryCheck` continues the handler with invented responses. A run that ended without a clear outcome counted as a recovery, and each fix added a rule about which runs those were.

## Options

| Option | Counterexample |
|---|---|
| Decide when the real outcome is known | The turn must be saved before its call is sent. Holding the object until the response deadlocks A → B → A |
| Undo, and repeat the changes after a recovery | The `finally` has released its lock, and other handlers have changed the state |
| Keep, and reverse the changes after a failure | The gold may be spent, and no later error undoes a saved turn |
| Keep unless the check fails without reading a response | `.catch(async () => refuse("no", (await call()).name))` keeps a mint, and a proxy sees neither `===` nor a test for truth |
| Always undo, as 0.3.0 did | `catch { return fallback }` loses the gold |
| **Undo as 0.3.0 did, unless the check shows a recovery** | See "Still open" |

## Fix

The error classes and limits have no rule any more: whatever is not a recovery is a failure. So a bad invented value can only lead to the result of 0.3.0.
If a cleanup or its `catch` waits for another branch, the check completes that branch's operations too. It only decides; a further run records what is undone.

Three changes let more checks reach their end. Calls complete before sleeps. A runtime function that rejects an invented argument returns it instead, as in `mint("gold", response.count)`.
One limit of 1,000 reads per response replaces the rules for depth, numeric keys and method calls.

Whenever the real outcome contradicts the verdict, a dead letter reports it.

**Cost.** A turn whose check fails reloads its object twice instead of once. A `catch` that recovers only with the real values, such as a recursion up to `response.count`, is undone again as in 0.3.0, with a dead letter.

## Still open

`if (response.status !== "ok") throw error` is undone although it may recover, and `if (!response.isAccepted) throw error` is kept although it may fail. No fix exists. Two executions of either program
are identical until the turn is saved, and need opposite decisions; the first three options above are the ways to decide later.

**Tests.** `RefundTest`: the cases from `recoverWithResponseAsId` to `refuseAfterSettlingOtherBranch`, `refundUnlessNumericKey`, `reportsOutcomeThatContradictsRecoveryCheck`,
and the expected failures `keepsChangesIfRecoveryDependsOnValueOfResponse` and `undoesChangesIfFailureDependsOnValueOfResponse`.
