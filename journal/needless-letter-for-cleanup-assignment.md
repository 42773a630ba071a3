# A cleanup that ran again got a dead letter for its first run's assignment

**Found by** a model testing [the report of undone unlocks](undone-unlock-unreported.md), which caused it.

**How it showed.** A refused turn and its `finally` both ran `state.events[state.nextId++] = text`. The rerun rightly used the first key, and a dead letter reported the second as undone.

**Cause.** Every target that a cleanup assigned only in the first run was reported, also if the cleanup ran again to its end.

**Fix.** The summary lists the assignments of cleanups that the failed turn entered apart from those that it only continued. The former are reported only if there is no rerun,
if a cleanup fails in it with an error of its own that is no refusal, or if a cleanup is still open when the handler ends.

**Cost.** Format 4's summary has another list. By reading, a handler that abandons a branch with an open cleanup still gets the needless letter,
and an unlock that a cleanup skips by refusing on an undone value gets none.

**Tests.** `RefundTest`: `recordEventInFinally` and `deleteIfUndoneValueIsSet` get no letter. `unlockAfterReadingUndoneVariable` and `unlockInCatchOfCoroutine` get one.
