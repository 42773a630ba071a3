# A rerun closes the iterator of a loop that had ended regularly

**Found by** a model testing the script fixes.

**How it shows.** A handler pays 30 and awaits in a `for ... of` loop whose iterator refunds in `return()`. In one turn the loop ends regularly, and the handler changes something and refuses.
Inside a `try ... finally`, the refund is saved without a dead letter, as in 0.3.0. With commit ccb2524f, an enclosing `for ... of` loop had the same effect.

**Cause, by reading.** The `finally` makes the turn run again. The rerun throws at the loop's last `await`, and JavaScript then calls `return()`.

**Fix for the enclosing loop.** That commit [was undone](synchronous-iterator-return-undone.md).

**Attempt.** A rerun after a successful call withheld each mint of unwinding code that exceeded the first run's. That lost 30 gold in a handler that conserves it today:
its loop adds an item after a call, and the refusal undoes that item, so the refund is due. The runtime cannot tell whether a refund stands for the call or for an undone change. It was not kept.

**Partial fix.** If unwinding code makes a change after a successful call, an `ambiguous_cleanup` dead letter lists the amounts and messages outside cleanups that exceed the first run's. What is saved has not changed.

**Cost.** By reading, a refund that is due, as in that attempt, gets the letter too. A model testing the change got one for a correct progress message of an aborted loop; `reportsNothingForProgressMessageOfAbortedLoop` is expected to fail.

**Open.** The refund is saved. By reading, no letter follows without a successful call, for an assignment that is no amount, or if the undone code had added as much to the same target.
A rerun that skipped `return()` would leave the lock of an iterator that releases it both in its last `next()` and in `return()`.

**Tests.** `RefundTest.reportsReturnOfEndedLoopBeforeFinally`, `savesReturnOfAbortedLoopWithoutReport`, `savesReturnOfEndedLoopWhoseDeliveryIsUndone` and `savesNoReturnOfEndedLoopInOuterLoop`,
and the expected failure `savesNoReturnOfEndedLoopBeforeFinally`.
