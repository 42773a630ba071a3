# One player made a method fail for everyone

**Found by** a model reading `OverrunBudget`.

**Symptom.** A player passed an argument that made a method exceed its limit, twice on each of five objects. In the simulator, the method then
failed for another player too. Two such calls were enough for one shared object.

**Cause.** Overruns had budgets only per object and per function, which all callers share.

**Fix.** A chain carries the player that began it, and each player has a budget per function of [half the shared ones](bad-object-blocks-player.md).
Overruns beyond the player's budget, which handlers that were already suspended
can cause, count only against the player.

Timers and exchange hooks begin chains of their own, so a timer, a reservation and a pending hook store the player too. A timer waits for its
player's budget instead of failing, because others may depend on it.

Several players, or the ticks of several defective objects, could still keep a shared budget empty. So a player or object that has overrun in
the last hour leaves a reserve in it. An allowance for every caller was rejected: a bad release would stall the executor for a second per caller.

**Limit.** First overruns can use up the reserve: ten players or objects at once (three for a tick) stop the function for 4 s, and two players on one
object stop it there for a minute. Nothing tells that apart from a bad release or a defective object before the function has run.

**Cost.** Calls, sends, suspended handlers, timers and exchanges of a player's chain store the subject. After one overrun of `onGiven` or `onReceived`,
that player's further legs on the object leave dead letters for a minute, or [are refused](hook-limit-disables-settlement-hook.md); it took two before. An export omits a timer's player.

**Tests.** `OverrunTest` and `OverrunBudgetTest`.
