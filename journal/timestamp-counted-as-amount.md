# A stored time counted as an amount

A lead of a model testing upgrades. Version 0.3.0 has the bug too.

**Symptom.** After an undone turn, `catch { await call() } state.lastMs = Date.now()` saved an earlier time, and the handler failed with `ambiguous_cleanup`.

**Cause.** Later turns are compared with the first run, which had written its own time. The difference was withheld as an excess.

**Fix.** A number that equals the time which the step has read is no amount.

**Still open.** `Date.now() + delay` and random numbers, which cannot be told from an amount by their value, and handlers whose turn 0.3.0 has undone. Each gets a dead letter.

**Tests.** `RefundTest`: `savesCurrentTimeAfterUndoneTurn` and the expected failure `savesDeadlineAfterUndoneTurn`.
