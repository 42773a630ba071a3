# The `finally` of an async function that was compiled to a generator is skipped

**Found by** a model testing histories.

**How it showed.** A library that tsc had compiled for ES2015 set `isBusy`, waited, minted and refused. The mint was undone, and the `finally` did not clear `isBusy`. There was no dead letter.

**Cause, by reading.** The rerun throws at the promise callback that resumes the generator, so the generator never continues.

**Partial fix.** A dead letter [reports the assignment](undone-unlock-unreported.md). By reading, one that follows a `yield` in the `finally`, or overwrites a write of the failed turn, stays unreported.

**Open.** The `finally` still does not run. No fix was tried; the rerun would have to throw inside the generator.

**Tests.** `RefundTest`: the case `unlockInCoroutine`, and the expected failure `savesFinallyOfCoroutine`.
