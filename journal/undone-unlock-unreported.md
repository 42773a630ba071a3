# A cleanup's undone unlock had no dead letter

A lead of a model testing the closing of iterators.

**Symptom.** `finally { await close(); state.isBusy = false; throw error }` left the lock set, with no dead letter. It did so in a generator and in a plain function.

**Cause.** After an `await`, a cleanup that throws an error of its own is undone like any failed turn. Only its amounts and messages were reported.

**Fix.** The summary of the failed turn also lists that code's other assignments. Those that no later code repeats are reported when the handler ends.
Saving them would also save the mint in `finally { await x; mint(50); refuse() }`.

A model testing histories found that this missed a cleanup that continues after an undone turn. The summary now lists the assignments of every cleanup that an earlier turn has set up,
except those that follow an invented response or overwrite the failed code's own write.

**Cost.** `catch { await x; state.note = "failed"; refuse("other") }` gets a dead letter, as it already did for a number.
That extension caused [needless dead letters](needless-letter-for-cleanup-assignment.md), which are corrected.

**Tests.** `RefundTest`: `reportsUndoneUnlockOfCleanupThatThrows`, `reportsNoAssignmentThatIsRepeatedOrUnnecessary` and `reportsNoUndoneUnlockThatOuterCleanupRepeats`.
