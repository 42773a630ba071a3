# An error that the handler caught still undid changes

Found by a model testing scripts.

**Symptom.** A helper took 50 coins from a chest, threw a `TypeError`, and awaited in its `finally`. The method caught the error and succeeded, and the coins were gone.

**Cause.** Only the cleanup that the error had reached was asked whether it can recover, and a `finally` never can.

**Fix.** A handler counts its open `catch` blocks that can recover, and keeps the promises of its rejection callbacks, `Promise.allSettled` and `Promise.any`. While one
is open, only a refusal is undone. The count is per handler, because a promise can be awaited anywhere. If a `catch` is set up only later and the handler returns a result, a dead
letter reports the undoing.

**Cost.** A `catch` in an unrelated branch also prevents the undoing; the changes then stay, as in Node.js.

The first version counted a `catch` that ends with `refuse()` as able to recover, and changed `catchAfterAwaitingFinally` to match. A model testing the fix showed that refused calls then kept
a mint. A final `refuse()` now counts as a final `throw`, and that test has its earlier program again. A callback, or a block that only sometimes throws, still keeps the changes.
See also [other forms of a refusing `catch`](returned-refusal-kept-mint.md).

**Tests.** `RefundTest`: `catchAroundFinally`, `catchCallbackAfterFinally`, `settleAfterFinally`, `catchAroundFinallyOfSameTurn` and `endCatchBeforeFinally`.
