# Only the first failed branch of `Promise.all` was undone

Found by a model testing scripts.

**Symptom.** Three branches each minted a reward and refused. The call was refused, and two rewards stayed, with no dead letter.

**Cause.** `Promise.all` subscribes to each branch, so a later rejection counted as handled although no script code receives it.

**Fix.** A rejection that is forwarded to a promise which an earlier turn has settled counts as unhandled, if its branch made changes in this turn and no `catch` or
`Promise.allSettled` receives it too. That also covers the losers of `Promise.race`. A timeout that only throws has no change, so it stays silent.

Code that rejects a losing branch on purpose is part of that branch's chain, and unwinding it would fail a correct handler. So a turn that also replies, or awaits a new call,
is only reported.

Branches that fail in the same turn as the first had the same fault if a cleanup then awaited. They are now undone with the first.

**Cost.** One `unhandled_rejection` dead letter for each such branch, and before the reply one or two reloads.

**Test.** `RefundTest.undoesBranchWhoseErrorNoCodeReceives`, and its case `failBranchesInOneTurn`.
