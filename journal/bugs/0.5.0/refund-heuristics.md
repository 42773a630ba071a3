# Bugs in the refund heuristics of 0.4.0

The corrections described here were never released: the rule for failed handlers replaced the heuristics. Their tests are gone too.

## `await using` kept a refused call's mint, and undid the disposal

**Found by** a model that checked a record of requests against the promises.

**How it showed.** A TypeScript handler took a lock with `await using`, minted and refused. The mint stayed, without a dead letter, and so did the lock.
Reading the generated code showed a second bug: in a loop, one error under `using` failed every later iteration.

**Cause.** esbuild lowers the declaration to a `catch` that stores the error and a `finally` that throws it. To the runtime that is a recovery, followed by a cleanup with a failure of its own.
The flag for the stored error is a `var` that nothing resets.

**Fix.** `bundle-world.js` makes that `catch` rethrow and reset the flag, and the helper throw only for a failed disposal. A model testing this fix found that it missed a helper whose variables esbuild had renamed; it now accepts any names.
Refusing `await using` would have broken working programs.

**Cost.** It applies from a world's next deployment. It matches esbuild's output, as the correction of enums does; other output stays unchanged.

**Tests.** `test-world.test.js`, and "errors of using in a loop" in `bundled-worlds.txt`.

## A deletion with a computed key passed as a release

**Found by** a model reading the fix of [unreported refunds](../0.4.0/failed-turns.md#a-cancelled-handlers-refund-had-no-dead-letter).

**How it showed.** A cancelled handler ran `finally { delete state[key] }`, where the outstanding response would have changed `key`. A debt was deleted without a dead letter.

**Cause.** `Cleanup.isUnconditionalSource` accepted the block, although its target depends on a variable.

**Fix.** A block with a square bracket is conditional, so its writes are saved and reported.

**Cost.** By reading, `delete state.locks[id]` gets a dead letter too, if the runtime ends the handler while a call is outstanding. The block's source does not show whether `id` can change.

**Test.** `RefundTest.reportsDeletionOfKeyThatDependsOnResponse`.

## The `finally` of an async function that was compiled to a generator is skipped

**Found by** a model testing histories.

**How it showed.** A library that tsc had compiled for ES2015 set `isBusy`, waited, minted and refused. The mint was undone, and the `finally` did not clear `isBusy`. There was no dead letter.

**Cause, by reading.** The rerun throws at the promise callback that resumes the generator, so the generator never continues.

**Partial fix.** A dead letter [reports the assignment](../0.4.0/failed-turns.md#a-cleanups-undone-unlock-had-no-dead-letter). By reading, one that follows a `yield` in the `finally`, or overwrites a write of the failed turn, stays unreported.

**Open.** The `finally` still does not run. No fix was tried; the rerun would have to throw inside the generator.

**Tests.** `RefundTest`: the case `unlockInCoroutine`, and the expected failure `savesFinallyOfCoroutine`.

## A rerun closes the iterator of a loop that had ended regularly

**Found by** a model testing the script fixes.

**How it shows.** A handler pays 30 and awaits in a `for ... of` loop whose iterator refunds in `return()`. In one turn the loop ends regularly, and the handler changes something and refuses.
Inside a `try ... finally`, the refund is saved without a dead letter, as in 0.3.0. With commit ccb2524f, an enclosing `for ... of` loop had the same effect.

**Cause, by reading.** The `finally` makes the turn run again. The rerun throws at the loop's last `await`, and JavaScript then calls `return()`.

**Fix for the enclosing loop.** That commit [was undone](refund-heuristics.md#the-return-of-a-synchronous-iterator-is-undone-with-a-failed-turn).

**Attempt.** A rerun after a successful call withheld each mint of unwinding code that exceeded the first run's. That lost 30 gold in a handler that conserves it today:
its loop adds an item after a call, and the refusal undoes that item, so the refund is due. The runtime cannot tell whether a refund stands for the call or for an undone change. It was not kept.

**Partial fix.** If unwinding code makes a change after a successful call, an `ambiguous_cleanup` dead letter lists the amounts and messages outside cleanups that exceed the first run's. What is saved has not changed.

**Cost.** By reading, a refund that is due, as in that attempt, gets the letter too. A model testing the change got one for a correct progress message of an aborted loop; `reportsNothingForProgressMessageOfAbortedLoop` is expected to fail.

**Open.** The refund is saved. By reading, no letter follows without a successful call, for an assignment that is no amount, or if the undone code had added as much to the same target.
A rerun that skipped `return()` would leave the lock of an iterator that releases it both in its last `next()` and in `return()`.

**Tests.** `RefundTest.reportsReturnOfEndedLoopBeforeFinally`, `savesReturnOfAbortedLoopWithoutReport`, `savesReturnOfEndedLoopWhoseDeliveryIsUndone` and `savesNoReturnOfEndedLoopInOuterLoop`,
and the expected failure `savesNoReturnOfEndedLoopBeforeFinally`.

## A `finally` callback that awaits keeps the changes of a function that refused before it was registered

**Found by** a model testing histories.

**How it showed.** In `await work().finally(async () => await unlock())`, `work` mints 50 and refuses before its first `await`. The mint stayed, without a dead letter. `try ... finally` undoes it.

**Cause.** A `try` marks where the failed code begins. `work` has ended before its callback exists, so nothing separated its changes from its caller's.

**Attempt.** A dead letter was written whenever a callback of the same turn received an error after any change, and still waited at the turn's end.
A correct handler that sets a lock and calls a function that refuses without a change then got one for each refusal (`refuseUnchangedBeforeFinallyCallback`). It was not kept.

**Fix, which only reports.** Each async call notes a change stamp at its start. `FailedCalls` keeps the error of a call that throws with another stamp before it first suspends.
If a `.finally()` or `.catch()` callback receives that error and still waits at the turn's end, a dead letter reports the saved changes when the handler fails with it.

**Cost.** Each async call compares the shapes of up to 64 state objects; the time was not measured. Of 500 random programs, 60 have a dead letter instead of 58.
A model testing this fix showed a needless dead letter for a function that reverses its own changes, or assigns a value that is already there, before it refuses: the stamp counts writes and compares no values.
State and reply are right there, so the fix stays, because changes that stayed unreported were worse. By reading, a function whose changes the callback reverses gets one too.

**Open.** The changes still stay. By reading, undoing them needs change tracking from the start of each async call, and a rerun that can skip one. That was not built.
Also by reading, there is no dead letter in these cases:

- The function first awaits a promise that does not end the turn.
- The handler fails with another error, or in a turn that runs again.
- The function only adds or deletes a key, after the handler has used 64 other state objects.

A model testing this fix showed that `const promise = work(); try { await promise } finally { await x }` also keeps the changes without a dead letter, as before the fix.
`RefundTest.undoesChangesOfCallThatFailsBeforeTryBlock` is expected to fail.

**Tests.** `RefundTest`: `reportsSavedChangesOfCallThatFailsBeforeAwaitingCallback`, `reportsNothingIfRefusalFollowsNoFailedChange`, and the expected failures `undoesRefusedChangesBeforeFinallyCallbackOfSameTurn` and `reportsNothingIfFailedCallHasReversedItsChanges`.

## A `finally` that awaits and returns a result loses the changes of its `try` block

**Found by** a model testing the script fixes.

**How it shows.** `try { await x; grant(); throw error } finally { await y; return "granted" }` answers `granted`, but the grant is undone, without a dead letter, as in 0.3.0.
With commit 69d75ee7, a `catch` that returned a rejected promise had the same effect.

**Cause, by reading.** The runtime undoes failed code before a `finally` awaits, unless a `catch` may handle the error. It does not count a `return` in the `finally` as handling it.

**Fix for the returned rejection.** That commit [was undone](refund-heuristics.md#return-promiserejecterror-counted-as-a-recovery).

**Partial fix.** An `ambiguous_cleanup` dead letter reported the undone changes only if a call had succeeded before the error. It now also follows if the handler's last turn returns a result and leaves no unhandled rejection.
What is saved has not changed.

**Cost.** By reading, a handler that discards the error in another way, as with the loser of `Promise.race`, gets the letter too.

**Open.** The changes are undone. No fix for that was built. By reading, counting the `return` as handling the error would keep the failed code's mint in `finally { await y; return "failed" }`,
and whenever the `await` throws or the `return` is conditional. Without a successful call, no letter follows if the handler still waits after its result.

**Tests.** `RefundTest.reportsUndoneChangesIfFinallyOverridesError` and `savesChangesIfFinallyOverridesReturnedRejection`, and the expected failure `savesChangesIfFinallyOverridesError`.

## A `finally` with over 1,000 calls makes a handled error count as unhandled

**Found by** a model testing [the recovery check](../0.4.0/failed-turns.md#the-check-for-a-handled-error-gave-wrong-verdicts).

**How it shows.** A helper credits 50 and throws, a `finally` makes 1,001 calls, and a `catch` recovers. The credit is undone and a call is withheld. A dead letter reports both.

**Cause.** The check ends without a recovery after 1,000 operations, because a cleanup may poll until it gets a real response.

**Attempt.** Without the limit on operations, only the check's 16 MiB of allocation and the turn's CPU limit end it. The test then passed, also with 20,001 calls.
The existing tests of failed turns passed too, but a test with a polling `finally` took about 8 s. It was not kept, because that cost was neither explained nor compared with the limit in place.

**Open.** By reading, that only moves the boundary, and assuming a recovery would keep the changes of a failed handler that polls.

**Test.** `RefundTest.keepsChangesIfRecoveryFollowsLongFinally`, which is expected to fail.

## A cleanup that ran again got a dead letter for its first run's assignment

**Found by** a model testing [the report of undone unlocks](../0.4.0/failed-turns.md#a-cleanups-undone-unlock-had-no-dead-letter), which caused it.

**How it showed.** A refused turn and its `finally` both ran `state.events[state.nextId++] = text`. The rerun rightly used the first key, and a dead letter reported the second as undone.

**Cause.** Every target that a cleanup assigned only in the first run was reported, also if the cleanup ran again to its end.

**Fix.** The summary lists the assignments of cleanups that the failed turn entered apart from those that it only continued. The former are reported only if there is no rerun,
if a cleanup fails in it with an error of its own that is no refusal, or if a cleanup is still open when the handler ends.

**Cost.** Format 4's summary has another list. By reading, a handler that abandons a branch with an open cleanup still gets the needless letter,
and an unlock that a cleanup skips by refusing on an undone value gets none.

**Tests.** `RefundTest`: `recordEventInFinally` and `deleteIfUndoneValueIsSet` get no letter. `unlockAfterReadingUndoneVariable` and `unlockInCatchOfCoroutine` get one.

## An inner `catch` loses its unlock before an outer `finally` that awaits

**Found by** a model testing the script fixes.

**How it shows.** In one turn, a handler sets a lock and runs `try { try { change(); refuse() } catch (error) { unlock(); throw error } } finally { await x }`.
The lock stays set, without a dead letter, as in 0.3.0. With commit 69d75ee7, `return Promise.reject(error)` had the same effect.

**Cause, by reading.** The `await` saves the turn, so a rerun throws at the start of the outer `try` block. That skips the inner `catch`, but not the lock before the block.

**Fix for the returned rejection.** That commit [was undone](refund-heuristics.md#return-promiserejecterror-counted-as-a-recovery). The unlock is saved again, and so is the change before the refusal.

**Partial fix.** An `ambiguous_cleanup` dead letter at the handler's end lists such an assignment, unless the failed code or later code writes the same target. What is saved has not changed.

**Cost.** By reading, an unimportant assignment of such a `catch`, such as the latest error message, gets the letter too. A model testing the change got one for a record that the handler then deletes; `reportsNothingForUndoneWriteToDeletedRecord` is expected to fail.

**Open.** The lock stays. No fix for that was built. By reading, a rerun that entered the block would repeat the failed change, and one that ran the inner `catch` alone would lack the block's local variables.

**Tests.** `RefundTest.reportsUndoneUnlockOfInnerCatch`, `reportsNoUnlockOfInnerCatchIfNoLockStays` and `savesUnlockOfInnerCatchThatReturnsRejection`, and the expected failure `savesUnlockOfInnerCatchThatRethrows`.

## Another branch's `await` suppressed the report of kept changes

**Found by** a model testing [the recovery check](../0.4.0/failed-turns.md#the-check-for-a-handled-error-gave-wrong-verdicts).

**How it showed.** In `await Promise.allSettled([loot(), other()]); refuse()`, `loot` credited 50, threw and awaited in its `finally`, and `other` began a call in the turn in which that ended.
The credit stayed without a dead letter. 0.3.0 undid it.

**Cause.** Any operation that began in the turn which ended the cleanups counted as the handler's recovery.

**Fix.** The handler records which branches of `Promise.all`, `allSettled` and `any` were pending at the error. A new operation is no recovery if some of them have ended and others have not.

**Cost.** By reading, a handler that recovers in one branch after another has ended, and later fails, gets a needless dead letter if it is inside such a join.

**Still open.** The credit stays, and is only reported. By reading, branches that are joined by separate `await`s, or by `Promise.race`, still get no letter in this timing.

**Test.** `RefundTest.reportsSavedChangesIfOtherBranchWaitsInTurnThatEndsCleanups`.

## Undone changes were not reported if a recovered handler only waited for an earlier operation

**Found by** a model testing [the recovery check](../0.4.0/failed-turns.md#the-check-for-a-handled-error-gave-wrong-verdicts).

**How it showed.** The check predicted a failure and undid a credit. With the real response the handler recovered, awaited an earlier sleep, and refused. No dead letter listed the credit.

**Cause.** Only a new operation in the turn that ended the cleanups counted as a possible recovery.

**Fix.** It is enough that the handler outlives that turn. A later failure with another error reports the undone changes.

**Cost.** `await Promise.allSettled([sleep(), loot()]); refuse()` now gets a needless dead letter if `loot` throws an error that is no refusal, awaits in its `finally`, and ends before the sleep.

**Tests.** `RefundTest.reportsUndoneChangesIfHandlerFailsAfterEarlierBranch`. `reportsNoUndoneChangesIfHandlerRefusesAfterSettlingEarlierBranch` shows the cost and is expected to fail.

## A refund to a large number passed as a deadline

**Found by** a model reading the fix of [stored times](../0.4.0/failed-turns.md#a-stored-time-counted-as-an-amount).

**How it showed.** A handler paid 30 from a number above `Date.now()` and refused. Its `finally` awaited, read the time in the same millisecond, and refunded. The payment was undone and the refund saved.

**Cause.** A number that differs from the first run's by the elapsed time counts as a deadline. With no elapsed time, every repeated change of a large number did.

**Fix.** `Step.shiftDeadline` finds no deadline if the clock has not moved. A real deadline then has the same value in both runs, like a constant.

**Cost.** None was seen. By reading, a refund that equals the elapsed milliseconds still passes.

**Tests.** `RefundTest`: `withholdsRefundToNumberAboveCurrentTime` and `savesDeadlineInMillisecondOfUndoneTurn`.

## A rethrowing `catch` with an inner jump kept the failed code's mint

**Found by** a model that checked a record of requests against the promises.

**How it showed.** A `try` minted and threw. Its `catch` awaited and always rethrew, but had a `continue`, a `break` or a `switch` first, or threw from a nested `try`. The call failed and the mint stayed,
without a dead letter. With a function declaration after the `throw`, compiled code kept the mint and interpreted code did not.

**Cause.** Two analyses, on two kinds of syntax tree, decided whether a `catch` always throws. Both knew only blocks and `if`, and took any jump for one that leaves the block.

**Fix.** `CatchAnalysis` lists the ways in which each statement can end, and the interpreter asks it too. It finds `refuse` through the module's imports, because a model testing this fix saw a bundler rename it to `refuse2`. Only live turns use the result, so stored handlers replay as before.

**Cost.** With the compiler turned off, a module with a `catch` around an `await` is parsed a second time. A loop counts as able to end, a helper that throws is not followed, and a local variable that hides an alias of `refuse` is taken for it.

**Test.** `ThrowingCatchTest`, with 15 forms that throw and 14 that recover.

## `return Promise.reject(error)` counted as a recovery

**Found by** a model testing histories.

**How it showed.** After a credit of 50 and a `TypeError`, `catch (error) { await x; unlock(); return Promise.reject(error) }` kept the credit and undid the unlock. With `throw error`, it was the reverse.

**Cause.** The analysis of `catch` blocks took every `return` for a recovery, and only a thrown value counted as passing the error on.

**Fix.** `return Promise.reject()` ends a path as `throw` does. A block whose paths all fail, and that ends without throwing, has the promise that it rejected last as its result.

**Limits, by reading.** If another path recovers, the block counts as handling the error, as it does with `throw`, and its unlock is undone with a dead letter.
A `finally` of the same statement does not see the returned rejection as an error.

**Tests.** `RefundTest`: `treatsReturnedRejectionAsRethrow` and `undoesFallbackThatReturnsOtherRejection`.

**Open.** A model testing this fix showed that the credit stays, without a dead letter, if the statement also has a `finally` that awaits: that block sees a return.
`RefundTest.undoesChangesBeforeReturnedRejectionIfFinallyAwaits` is expected to fail.

**Attempt, which was undone.** Commit 69d75ee7 made a rejected promise that a `catch` returns the error of each `finally` that the `return` passes. Of 600 random programs with returned rejections,
52 then did not conserve gold instead of 64. It did not cover a statement inside another `try ... catch` of the same function, because a rerun can only throw.
A model testing it showed that handlers with a returned rejection now had two defects of `throw`, each without a dead letter: [an inner `catch` lost its unlock](refund-heuristics.md#an-inner-catch-loses-its-unlock-before-an-outer-finally-that-awaits), and
[a `finally` that returned a result lost the changes of its `try` block](refund-heuristics.md#a-finally-that-awaits-and-returns-a-result-loses-the-changes-of-its-try-block). A further attempt needs those corrected first.

## The `return()` of a synchronous iterator is undone with a failed turn

**Found by** a model testing histories.

**How it shows.** A `for ... of` loop awaits and then refuses. Its iterator's `return()` method clears a lock. The lock stays set, without a dead letter.

**Cause.** Only the closing of a `for await` loop counts as a cleanup.

**Attempt.** The compiler's `Iteration` set up a `finally` cleanup for each iterator, and entered it around the closing. The test still failed with the compiler on; the reason was not found.
Interpreted loops were not changed, and would have needed nodes of their own. It was not kept.

**Second attempt.** Each running loop became an open `finally`, in compiled and interpreted code. Of 700 random programs whose iterators refund in `return()`, 26 began to conserve gold, but 30 stopped. It was not kept.

**Third attempt, which was undone.** Commit ccb2524f made the closing a cleanup only if the turn's first run had entered it. Of 1,600 random programs, 62 began to conserve gold and 2 stopped.
A model testing it then showed 30 gold created without a dead letter, in a handler that had worked: the closing of an outer loop made the turn run again, and
[the rerun closed an inner loop that had ended regularly](refund-heuristics.md#a-rerun-closes-the-iterator-of-a-loop-that-had-ended-regularly). A further attempt needs that corrected first.

**Open.** A `try ... finally` around the loop saves the unlock.

**Test.** `RefundTest.savesReturnOfSynchronousIterator`, which is expected to fail.

## A credit is undone after its payment's `try` has ended

**Found by** `ConservationFuzzer`, in one of 20,000 programs (seed 5513171). A loop takes a payment, sleeps, credits it and sets a flag, so that its `finally` refunds nothing.
The same turn then refuses, before an outer `finally` that awaits. The program loses 105 gold without a dead letter.

**Cause, by reading.** The credit is undone with the turn, and the `try` whose `finally` would refund the payment has ended. It resembles the README's credit before a refusal.

**Open.** No fix was tried. `DifferentialTest.listsUndoneCreditOfEarlierTurnsPayment` is expected to fail.

## A cleanup's undone message without arguments had no dead letter

**Found by** a model testing histories.

**How it showed.** `finally { await x; ctx.send(lock, "unlock", {}); refuse() }` lost the message without a dead letter.

**Cause.** After a rerun, messages with `{}` were not reported, as if the cleanup had rightly left them out without the undone changes. But here the cleanup is the failed code, and does not run again.

**Fix.** Such a message is reported if the failed turn continued a cleanup that had awaited.

**Cost.** By reading, `catch { await x; ctx.send(id, "note", {}); refuse() }` gets a dead letter, as it already did with other arguments.

**Test.** `RefundTest.reportsUndoneMessageWithoutArguments`.

## A dead letter listed only some of a handler's undone refunds

**Found by** `ConservationFuzzer`, in one of 20,000 programs (seed 4406674). The bug is also in commit 6ff5944.

**How it showed.** Three nested `catch` blocks each await and refund. The middle one refunds by a message and then refuses with a new reason, before a `finally` that awaits.
313 gold were lost. The dead letter listed refunds of 107 and 101, but not the message's 105.

**Cause.** When a turn that continues the cleanups fails too, its summary replaces what the earlier failed turns expected of them. Amounts that were still due were carried over, but messages were dropped.

**Fix.** An expected message that the new summary lacks stays as an undone one. A cleanup's message to the same receiver and method replaces it, because the earlier run had invented its responses.

**Cost.** By reading, a message that only the invented responses led to is now listed after a second failure too. The refunds are still undone, as the rule for a `catch` with an error of its own says.

**Test.** `DifferentialTest.listsUndoneRefundByMessageBesideOtherRefunds`.
