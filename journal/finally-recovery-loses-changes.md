# A `finally` that awaits and returns a result loses the changes of its `try` block

**Found by** a model testing the script fixes.

**How it shows.** `try { await x; grant(); throw error } finally { await y; return "granted" }` answers `granted`, but the grant is undone, without a dead letter, as in 0.3.0.
With commit 69d75ee7, a `catch` that returned a rejected promise had the same effect.

**Cause, by reading.** The runtime undoes failed code before a `finally` awaits, unless a `catch` may handle the error. It does not count a `return` in the `finally` as handling it.

**Fix for the returned rejection.** That commit [was undone](returned-rejection-kept-mint.md).

**Partial fix.** An `ambiguous_cleanup` dead letter reported the undone changes only if a call had succeeded before the error. It now also follows if the handler's last turn returns a result and leaves no unhandled rejection.
What is saved has not changed.

**Cost.** By reading, a handler that discards the error in another way, as with the loser of `Promise.race`, gets the letter too.

**Open.** The changes are undone. No fix for that was built. By reading, counting the `return` as handling the error would keep the failed code's mint in `finally { await y; return "failed" }`,
and whenever the `await` throws or the `return` is conditional. Without a successful call, no letter follows if the handler still waits after its result.

**Tests.** `RefundTest.reportsUndoneChangesIfFinallyOverridesError` and `savesChangesIfFinallyOverridesReturnedRejection`, and the expected failure `savesChangesIfFinallyOverridesError`.
