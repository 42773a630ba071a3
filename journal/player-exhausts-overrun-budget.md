# One player made a method fail for everyone

**Found by** a model reading `OverrunBudget`.

**Symptom.** A player passed an argument that made a method exceed its limit, twice on each of five objects. In the simulator, the method then
failed for another player too. Two such calls were enough for one shared object.

**Cause.** Overruns had budgets only per object and per function, which all callers share.

**Fix.** A chain carries the player that began it, and each player has a budget per function of [half the shared ones](bad-object-blocks-player.md).
Overruns beyond the player's budget, which handlers that were already suspended
can cause, count only against the player.

**Not fixed.** Timers, ticks and exchange hooks begin chains of their own. A timer could store its player, but the others overrun because of
state that any player may have written. Without a shared budget for them, a bad release would stall the executor. Several players together
can still use up the shared budgets, for the same reason.

**Cost.** Calls, sends and suspended handlers of a player's chain store the subject, in a new field of `Chain`.

**Tests.** `OverrunTest.overrunsOfOnePlayerFailNoCallOfAnother` and `OverrunBudgetTest.overrunsOfResumedHandlersOfOnePlayerDoNotAffectOthers`.
`OverrunTest.overrunsInTimersOfOnePlayerFailNoCallOfAnother` is expected to fail.
