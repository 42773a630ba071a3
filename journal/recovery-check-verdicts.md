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

The error classes and limits have no rule any more: whatever is not a recovery is a failure. So an error that an invented value causes leads to the result of 0.3.0.
If a cleanup or its `catch` waits for another branch, the check completes that branch's operations too. It only decides; a further run records what is undone.

Three changes let more checks reach their end. Calls complete before sleeps. A runtime function that rejects an invented argument returns it instead, as in `mint("gold", response.count)`.
One limit of 1,000 reads per response replaces the rules for depth, numeric keys and method calls.

A further model that tested this fix found three more faults, the first two caused by it:

| Symptom | Cause | Fix |
|---|---|---|
| `await Promise.allSettled([loot(), sleep]); await x; refuse()` undid the handled credit, without a dead letter | While it completed other branches, the check ran on to the handler's end | It stops at the first operation outside cleanups once no error is open |
| `ctx.emit("failed", { id: response.id })` in the `catch` undid the credit and failed the call | An invented value was only accepted as a whole argument | JSON encoding and object IDs accept it, so `ctx.call` returns its promise |
| A wrong verdict had no dead letter after the reply, or if the handler recovered and refused later | Only a turn with the reply reported it | These turns report it too; [the manual](../docs/scripts.md#turns-and-errors) lists the cases |

**Cost.** A turn whose check fails reloads its object twice instead of once. A `catch` that recovers only with the real values, such as a recursion up to `response.count`, is undone again as in 0.3.0, with a dead letter.
A handler that waits for another branch after a handled error, and then fails, gets a dead letter even if the saved changes are right.

## Still open

`if (response.status !== "ok") throw error` is undone although it may recover, and `if (!response.isAccepted) throw error` is kept although it may fail. No fix exists. Two executions of either program
are identical until the turn is saved, and need opposite decisions; the first three options above are the ways to decide later.

The check cannot tell another branch's next `await` from one after the join. `await Promise.allSettled([loot(), awaitTwice()]); refuse()` therefore keeps the credit, with a dead letter; 0.3.0 undid it.
Running on to the failure undid it, but caused the silent loss above. `RecoveryOracleTest` accepts a dead letter for these programs, and requires the credit if the handler awaits after the join.

Undone changes are not listed if the handler recovers and then fails in the turn that ended its cleanups, as when its next call is withheld.
That failure looks like the one which the check has predicted. A failure [after a wait for an earlier branch](recovery-before-earlier-operation.md) is reported.

That dead letter was missing if [the other branch began to wait in the turn that ended the cleanups](other-branch-passed-as-recovery.md).

**Tests.** `RefundTest`: the cases from `recoverWithResponseAsId` to `emitInvalidValueInCatch`, `keepsChangesOfHandledErrorBesideOtherBranch`, `refundUnlessNumericKey`, `reportsOutcomeThatContradictsRecoveryCheck`,
and the expected failures `keepsChangesIfRecoveryDependsOnValueOfResponse`, `undoesChangesIfHandlerRefusesAfterSettlingOtherBranch`,
`reportsNoHandledErrorBesideOtherBranch` and `undoesChangesIfFailureDependsOnValueOfResponse`.
