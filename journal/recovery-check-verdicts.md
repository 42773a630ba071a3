# The check for a handled error gave wrong verdicts

Found by a model testing [that check](handled-error-undone.md). A helper credited 50 gold, threw, and awaited in its `finally`, under an open `catch`.

| The `catch` or `finally` | Effect | Fix |
|---|---|---|
| Raced a call against a timeout | The timeout won, so the gold was undone | Calls complete before sleeps |
| Minted a response | The invented response caused a `RangeError`, with the same effect | That counts as no failure, like a `TypeError` |
| Scanned a response by index | The turn exceeded its CPU limit | An invented array has one element. A check that exceeds a limit repeats the turn, and is no overrun |
| Called a method of a response, and then failed | The `TypeError` counted as a recovery, so a failed call kept the gold | An invented response has the methods of arrays and strings |
| Threw a real `TypeError`, or awaited an earlier operation and then failed | The same | The gold stays, and a dead letter reports it when the handler fails |

**Cost.** A handler whose check had no verdict, and that recovers and fails for another reason, gets a needless dead letter.

**Still open.** The last row, and a `catch` that recovers only if `response.status === "ok"`, whose gold is undone as in 0.3.0, but with a dead letter. A second run with falsy responses
would only reverse the mistake. Removing the check would let each refusal in a `.catch()` callback keep the failed code's changes.

**Tests.** `RefundTest`: `keepsChangesIfFallbackPrecedesItsTimeout`, `keepsChangesIfOnlyAssumedResponseExceedsLimit`, `reportsFailureAfterAssumedRecovery`, the cases `recoverWithMintOfResponse`,
`recoverWithScanOfResponse` and `refuseAfterMethodOfResponse`, and the expected failures `keepsChangesIfRecoveryDependsOnValueOfResponse` and `undoesChangesIfCallbackThrowsTypeError`.

**Open regression.** A model testing this fix found that `createAssumedResult` now returns `true` from every method and `undefined` for numeric keys.
A `catch` that recovers unless `response.includes("banned")` loses its changes, and `done = response[1001]` refunds after a cancellation. Both leave a dead letter.
Restoring the previous function is untested.
