# An error that the handler caught still undid changes

Found by a model testing scripts.

**Symptom.** A helper took 50 coins from a chest, threw a `TypeError`, and awaited in its `finally`. The method caught the error and succeeded, and the coins were gone.

**Cause.** Only the cleanup that the error had reached was asked whether it can recover, and a `finally` never can.

**Fix.** A handler counts its open `catch` blocks that can recover, and keeps the promises of its rejection callbacks, `Promise.allSettled` and `Promise.any`. While one
is open, `RecoveryCheck` continues the waiting cleanups with invented, truthy responses, and the changes are undone unless the handler then recovers. If it does, the turn runs again unchanged. The count is per handler, because a promise can be awaited anywhere. If a `catch` is set up only later and the handler returns a result, a dead
letter reports the undoing.

**Cost.** Such a turn reloads its object even if the error is handled, as in 0.3.0. If the `catch` decides by the value of a response, the check can be wrong in either direction: the changes stay as in
Node.js although the call fails, or they are undone as in 0.3.0. No fix exists for that, because the turn must be saved before its call is sent, and no later error undoes a saved turn.

The first version counted a `catch` that ends with `refuse()` as able to recover, and changed `catchAfterAwaitingFinally` to match. A model testing the fix showed that refused calls then kept
a mint. A final `refuse()` now counts as a final `throw`, and that test has its earlier program again. A callback, or a block that only sometimes throws, still kept changes that 0.3.0 had undone; no syntactic rule covers those, so the runtime now runs them.
See also [the wrong verdicts of that check](recovery-check-verdicts.md) and [other forms of a refusing `catch`](returned-refusal-kept-mint.md).

**Tests.** `RefundTest`: `catchAroundFinally`, `catchCallbackAfterFinally`, `settleAfterFinally`, `catchAroundFinallyOfSameTurn`, `endCatchBeforeFinally`, and the cases from `refuseInCallback` to `recoverInFirstTurn`.
