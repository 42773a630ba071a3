# A stored time counted as an amount

A lead of a model testing upgrades. Version 0.3.0 has the bug only if the undone code had set a local variable.

**Symptom.** After an undone turn, `catch { await call() } state.untilMs = Date.now() + delay` saved an earlier time, and the handler failed with `ambiguous_cleanup`.

**Cause.** Later turns are compared with the first run, which had used its own time. The difference was withheld as an excess.

**Fix.** A number that equals the time which the step has read is no amount. Nor is a later one that differs from the first run's result by exactly the time between the two runs.

Treating every number near the current time as a time was rejected: a balance of that size would escape the comparison.

**Still open.** Other functions of the time, such as seconds or a duration, a delay from a response, and handlers whose turn 0.3.0 has undone. Each gets a dead letter.

**Tests.** `RefundTest`: `savesCurrentTimeAfterUndoneTurn`, `savesDeadlineAfterUndoneTurn`, `withholdsRefundThatEqualsElapsedTime`, and the expected failure `savesScaledTimeAfterUndoneTurn`.
