# A cancelled handler refunded a call that took effect

Found by a model reading the code.

**Symptom.** `finally { if (!isDone) refund() }` ran after `handlers cancel` or a handler's limit, while the delivery took effect. No dead letter told the operator.

**Cause.** The last `finally` sees the variables of the last saved turn, which do not show the outstanding call, and it had no first run to be compared with.

| Option | Counterexample |
|---|---|
| Save and report every change | Built first. The refund stays, and `finally { openCount -= 1 }` gets a dead letter, even after a call that had failed |
| Withhold amounts | `freeSlots += 1` is lost |
| Wait for the response | A cancellation exists for handlers whose response never arrives, and a limit must free the log |
| Compare with a run to the handler's end | `finally { refund(remaining) }` in a loop loses a due refund |
| **Compare with a cancellation just after the responses** | See below |

**Fix.** `CancellationProbe` delivers the responses, cancels the handler, records what its `finally` blocks do, and is undone. After a reload, `CleanupFilter` withholds what
the real cancellation does beyond that, in a dead letter that a retry applies once. A response that had arrived is used as it is; this also replaces the separate
recording for turns with invalid state, which missed a `finally` that ran before the turn's first change. An unknown result is a truthy proxy, because `undefined` would
make `isDone = await deliver()` refund in both runs. A sleep or an undecided exchange takes no effect, so it needs no probe.

Two checks only report. A second probe runs to the handler's end, for a flag that is set after a further `await`. Each saved change that [does more than release](cancelled-refund-unreported.md) is listed,
for a flag such as `result === "ok"`.

**Cost.** Ending a handler with an open `finally` and such a call takes one or two more reloads. A `finally` that records the unknown outcome, as in `status = isDone ? "paid" : "failed"`,
waits for a retry. `freeSlots += 1` looks like a refund, so it is saved with a dead letter. Each turn that suspends compares its written numbers; that time was not measured.

**Still open.** In both reported cases the refund is saved, as it is after a turn that passed its CPU limit, whose probe would pass the limit again. No invented value satisfies every
comparison, and `await deliver(); await log(); isDone = true` cannot be told from `await getPrice(); await deliver(); isDone = true`, whose refund is due.

**Tests.** `RefundTest`: `withholdsRefundOfCancelledHandlerUntilRetry`, `savesFinallyOfCancelledHandlerThatDependsOnNoCall`, `reportsSavedRefundOfCancelledHandler`,
`savesUnconditionalFinallyOfInvalidTurnWithoutDeadLetter`, and the expected failure `withholdsRefundThatDependsOnValueOfResponse`.
