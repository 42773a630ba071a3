# Bugs found for 0.4.0: failed turns

## A failed turn skipped an async generator's `finally`

**Found by** a model testing scripts. The body of a `for await` loop changed the state and refused. The generator's `finally`, which
released a lock, never ran, and no dead letter said so.

**Cause.** The rerun throws at the last `await` before the change, which was the loop's own wait for `next()`. JavaScript does not close an
iterator whose `next()` has rejected, so the generator stayed at its `yield`.

**Fix.** When unwinding replaces a result that is not `done`, the error is thrown at the start of the loop's body instead, which closes any
async iterator. A rerun that 0.3.0 logged replays without this. A first attempt changed the iterator's `done` flag, on the wrong guess that
GraalJS's closing node encloses the whole loop; it encloses only the body.

The test found a second bug: if the generator's `finally` awaited, the refused changes were saved, because a generator is closed by `return`
and so its `finally` has no error. The closing of an iterator now counts as a `finally` that the body's error has reached.

**Cost.** None in the format. Such a turn reloads the object, like any other failed turn with a cleanup.

**Test.** `AsyncIteratorCleanupTest`.

## A cancelled handler's unconditional `finally` was withheld

Found by a model testing [the fix of refunds after a cancellation](failed-turns.md#a-cancelled-handler-refunded-a-call-that-took-effect).

**Symptom.** A lock stayed set after `handlers cancel`, and a dead letter listed its release as withheld.

| The `finally` | Cause | Fix |
|---|---|---|
| Sent `Math.random()` or `ctx.version` | The probe had observed other values | The cancellation's input holds the probe's samples, and its random position at the first `finally` |
| Ran `job = { ...job, isBusy: false }` | The probe's `try` block had changed another key | A container that both runs replace is saved, and its changes are [reported](failed-turns.md#a-cancelled-handlers-refund-had-no-dead-letter) |

**Undone for copies.** A model testing the fix duplicated an item, with no dead letter, through `items = items.filter(...)` and a conditional `push`.
Copies are therefore withheld again, and their test is expected to fail.

**Still open.** After a turn with invalid state, the tester saw a `splice(indexOf(id), 1)` withheld, with a dead letter.

**Tests.** `RefundTest`: `sendsUnconditionalMessageOfCancelledHandler` and `savesUnconditionalCopyOfCancelledHandler`.

## A cancelled handler's refund had no dead letter

Found by a model testing [the fix of refunds after a cancellation](failed-turns.md#a-cancelled-handler-refunded-a-call-that-took-effect).

**Symptom.** `finally { if (!isDone) refund() }` returned a deleted item, or sent gold back to a bank, while the delivery took effect. The flag depended on a response's value or followed a sleep. There was no dead letter.

**Cause.** The report covered only the reversal of a number that this handler had decreased in its own object.

**Fix.** A payment can have any form, so the rule is reversed. `CancellationProbe.reportPossibleRefunds` lists each saved message, balance change and write,
except one that clears a value or reverses the handler's own increase.

That still hid a refund that clears a value, as in `if (status !== "ok") delete debts[id]`. Its writes are those of an unlock, and only the condition differs.
So the exception now needs a block whose source has no condition, no call and no assigned variable; see `Cleanup.isUnconditionalSource`.

**Cost.** An unconditional `unlock` message or `status = "idle"` gets a dead letter too, and so does a release in a callback, in a helper or beside a condition.

**Test.** `RefundTest.reportsSavedRefundOfCancelledHandler`.

## A change after a join with a refused branch is withheld

**Found by** a model testing failed turns. 0.3.0 does the same.

**How it shows.** In `await Promise.allSettled([loot(), call()]); state.count++`, `loot` refuses after a successful call and awaits in its `finally`. If the other branch ends meanwhile,
the increment is withheld, and the call fails with an `ambiguous_cleanup` dead letter.

**Cause, by reading.** `FailedSteps.continueCleanups` completes only the cleanups' operations, so the run that computes the permitted changes never passes the join. The real response does.

**Why interpreted code differs.** Later turns are limited to those changes only if the checksum of the local variables differs between the failed turn and its rerun. In the test it differed in compiled code,
by reading because of a temporary value, and repeated in interpreted code, which saved and reported the change. If the failed code sets a local variable, both withhold it.

**Replay.** The result of that comparison is logged. A handler that was reloaded with the other setting, before or after the turn in which the other branch ends, had the same outcome and did not diverge.

**Attempt.** `continueCleanups` also completed the operations of earlier turns with `undefined`. Both expected failures then passed, and it broke nothing else in `RefundTest`. But it created gold:
beside a branch that refunds 30 if its call has no result, a refused branch's `finally { await x; if (!isDone) refund(30) }` used that branch's permission after a successful call.
The total was 130, and 100 without the change. It was not kept.

**Open.** By reading, the permitted changes would have to be kept for each branch. Ignoring temporary values would help only handlers that set no variable.

**Tests.** `RefundTest.keepsOutcomeIfCompilerSettingChangesAfterUndoneTurn`. `savesChangeAfterJoinWithRefusedBranch` and `savesChangeAfterJoinIfRefusedBranchHasSetFlag` are expected to fail.

## Only the first failed branch of `Promise.all` was undone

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

## A turn ran again for ever

Found by a model testing scripts.

**Symptom.** A handler read 1,000 containers with an `await` each, and refused inside a `try` whose `finally` awaits. Its object reloaded without end and
answered nothing, also after a restart.

**Cause.** After 200,000 scanned views the change stamp reports a change in every segment. The rerun unwound from the first such segment, found it changed
again, and asked for the same rerun.

**Fix.** A segment that unwinds is never a reason for a rerun, so each rerun adds a segment or a `try`. A turn also gets at most 100 reruns; then the runtime
ends its handler with an error that names the limit.

**Cost.** A turn in which more than 100 branches fail and await in a cleanup now ends its handler. It took one reload for each before.

**Tests.** `RerunTest.refusesAfterReadingManyContainers` and `endsHandlerAfterTooManyReruns`.

## An unhandled error kept its changes while an outer `finally` waited

**Found by** a model testing the fixes of [the recovery check](failed-turns.md#the-check-for-a-handled-error-gave-wrong-verdicts).

**How it showed.** A helper credited 50 gold, threw and awaited in its `finally`. The caller's `catch` threw again, and its own `finally` awaited another branch.
The call failed and the gold stayed, in one form without a dead letter. 0.3.0 undid it.

**Cause.** The check watched only the cleanups in which the error waited at its start. Once the error had moved on, the other branch's call counted as a recovery.

**Fix.** An error is open while it waits in any cleanup that will pass it on.

**Cost.** The check runs further. If the `catch` replaces the error and the other branch begins to wait in the same turn, a needless dead letter lists the undone changes.
A side branch whose `finally` still holds the same error also prolongs the check. A handler that has recovered, and later refuses depending on a response, then loses the changes, as in 0.3.0.
A unit test confirmed it: the total is 100 with the side branch and 150 without it, and a dead letter reports the undone changes. This is open.

**Attempt.** An error that waits in another cleanup no longer counted as open once any `catch` had ended without throwing. The expected failure then passed, and it broke nothing else in `RefundTest`.
But with the roles exchanged, where a side branch catches the error and the handler's own `finally` holds it, the failed handler kept the gold: 150, and 100 without the change. It was not kept.
By reading, the check would have to know whether the handler's result depends on the branch that holds the error.

**Tests.** `RefundTest`: `rethrowBeforeOtherBranch` and `undoesChangesIfRefusalWaitsInOuterFinally`. `recoverBeforeOtherBranch` and `recoverAfterOtherBranch` keep their gold.
`keepsChangesIfSideBranchHoldsHandledError` is expected to fail.

## An error that the handler caught still undid changes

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
See also [the wrong verdicts of that check](failed-turns.md#the-check-for-a-handled-error-gave-wrong-verdicts) and [other forms of a refusing `catch`](failed-turns.md#catch--return-refuse--kept-the-failed-codes-mint).

**Tests.** `RefundTest`: `catchAroundFinally`, `catchCallbackAfterFinally`, `settleAfterFinally`, `catchAroundFinallyOfSameTurn`, `endCatchBeforeFinally`, and the cases from `refuseInCallback` to `recoverInFirstTurn`.

## A counter's decrement in `finally` became a dead letter

Found by a model running random handlers under load.

**Symptom.** `openCount += 1; try { await x; mint(1); refuse() } finally { openCount -= 1 }` left an `ambiguous_cleanup` dead letter. Version 0.3.0 left none.

**Cause.** A cleanup's decrease was reported if it equalled any undone increase, here the mint, because it might take that back from another account. The first guess, the
[report for ended handlers](failed-turns.md#a-cancelled-handler-refunded-a-call-that-took-effect), was wrong for the refusals: the load still failed after that had been replaced.

**Fix.** `SavedAmounts` sums what a handler's turns have saved. A cleanup's change that exactly reverses such a sum needs no other explanation.

A second call in an awaiting cleanup could be reported too, because a later turn's message never equalled that of the first run: their origins had different names.

**Cost.** A handler remembers 64 changed amounts; further ones are reported as before.

**Tests.** `RefundTest`: `releaseAfterUndoneIncrease`, `rethrowInAwaitingCallback` and `returnSlotAfterUndonePayment`.

## A refusal in an iterator's `return()` kept its mint

Found by a model testing [the closing of iterators](failed-turns.md#a-refused-for-await-body-kept-its-changes-or-lost-those-of-return).

**Symptom.** After a `break`, a generator's `finally` awaited a call, minted and refused. The caller got the refusal, and the gold stayed.

**Cause.** The closing always reported a normal end, so its code counted as a cleanup.

**Fix.** It reports its own error. An error of the loop's body still only passes through it.

**Test.** `RefundTest`: `refuseInIteratorReturn`.

## A refused `for await` body kept its changes, or lost those of `return()`

Found by a model testing the fix for [async generators](failed-turns.md#a-failed-turn-skipped-an-async-generators-finally).

**Symptom.** A body minted and refused in the turn that entered the generator's `try`, whose `finally` awaited; the mint stayed. With a custom iterator, the refund in `return()` was undone with the body.

**Cause.** Only `catch` and `finally` were cleanups. Without an earlier one the turn was not traced, so it was saved or undone whole.

**Fix.** Each running loop has a `Cleanup`, which is entered when its body throws, breaks or returns, and left when the iterator is closed. In the turn in which the loop begins, each iteration is
a numbered `try`. All rules for `finally` then apply. The cleanups are kept in a map by frame, because a frame slot would change the logged checksums. A rerun that 0.3.0 logged enters none.

A test of this found an older defect. A rerun listed each changed segment of the failed chain, and a segment's ID is its path. Once the first had unwound, a later ID could name an outer `catch`,
which was then skipped with its refund. Only the first is listed now.

**Cost.** A turn that changes something and fails inside a `for await` loop reloads its object. The `return()` of a synchronous iterator is still ordinary code.

**Tests.** `RefundTest`: `undoesRefusedBodyOfAsyncLoop`, `savesOnlyRefundOfSavedPayment`, and the cases from `refundInAwaitingIteratorReturn` to `refuseInLaterIteration`.

## A key added before a `try` hid part of an undone payment

Found by `ConservationFuzzer`, in 1 of 40,000 programs.

**Symptom.** A first turn added the key `credit = 20`, then ran `try { credit -= 30; refuse() } finally { await x; credit += 30 }`. It ended with 40, not 20.

**Cause.** A first turn tracks its changes from its first `try` whose cleanup awaits. A key added before that is still only in its view, so the tracker took it as absent, and saw a payment of 10.

**Fix.** The tracker begins with the views' added and deleted keys.

**Cost.** One more scan of the views in such a turn. The time was not measured.

**Test.** `RefundTest.savesOnlyRefundOfSavedPayment` (`payAfterUntrackedChange`).

## A later error cancelled a saved `ctx.create`

**Found by** a model testing the core.

**Symptom.** A turn created a sword for another holder and sent it a message, and the handler failed in a later turn. The creation was aborted, and the
message created the object with no holder.

**Cause.** A failed handler aborted all its undecided exchanges, and a creation is one while its holder has not voted.

**Fix.** A creation proceeds, like a call, because it needs nothing more from its handler. An undecided `ctx.destroy()` is still aborted, which loses nothing.

**Cost.** `handlers cancel` no longer stops a creation that has begun.

**Test.** `ExchangeProgressTest.laterErrorDoesNotAbortSavedCreation`.

## The check for a handled error gave wrong verdicts

Found by three models testing [that check](failed-turns.md#an-error-that-the-handler-caught-still-undid-changes) and its fixes. A helper credited 50 gold, threw, and awaited in its `finally`, under an open `catch`.

**Symptom.** A failed call kept the gold, which 0.3.0 had undone, if the `catch` threw its own `TypeError` or `RangeError`, or if the `finally` awaited an earlier operation.
With `if (!(await retry())) throw error` it did so without a dead letter. After a cancellation, `isDone = response[1001]` refunded a delivery.

**Cause.** `RecoveryCheck` continues the handler with invented responses. A run that ended without a clear outcome counted as a recovery, and each fix added a rule about which runs those were.

### Options

| Option | Counterexample |
|---|---|
| Decide when the real outcome is known | The turn must be saved before its call is sent. Holding the object until the response deadlocks A → B → A |
| Undo, and repeat the changes after a recovery | The `finally` has released its lock, and other handlers have changed the state |
| Keep, and reverse the changes after a failure | The gold may be spent, and no later error undoes a saved turn |
| Keep unless the check fails without reading a response | `.catch(async () => refuse("no", (await call()).name))` keeps a mint, and a proxy sees neither `===` nor a test for truth |
| Always undo, as 0.3.0 did | `catch { return fallback }` loses the gold |
| **Undo as 0.3.0 did, unless the check shows a recovery** | See "Still open" |

### Fix

The error classes and limits have no rule any more: whatever is not a recovery is a failure. So an error that an invented value causes leads to the result of 0.3.0.
If a cleanup or its `catch` waits for another branch, the check completes that branch's operations too. It only decides; a further run records what is undone.

Three changes let more checks reach their end. Calls complete before sleeps. A runtime function that rejects an invented argument returns it instead, as in `mint("gold", response.count)`.
One limit of 1,000 reads per response replaces the rules for depth, numeric keys and method calls.

A further model that tested this fix found three more faults, the first two caused by it:

| Symptom | Cause | Fix |
|---|---|---|
| `await Promise.allSettled([loot(), sleep]); await x; refuse()` undid the handled credit, without a dead letter | While it completed other branches, the check ran on to the handler's end | It stops at the first operation outside cleanups once no error is open |
| `ctx.emit("failed", { id: response.id })` in the `catch` undid the credit and failed the call | An invented value was only accepted as a whole argument | JSON encoding and object IDs accept it, so `ctx.call` returns its promise |
| A wrong verdict had no dead letter after the reply, or if the handler recovered and refused later | Only a turn with the reply reported it | These turns report it too; [the manual](../../../docs/scripts.md#turns-and-errors) lists the cases |

**Cost.** A turn whose check fails reloads its object twice instead of once. A `catch` that recovers only with the real values, such as a recursion up to `response.count`, is undone again as in 0.3.0, with a dead letter.
A handler that waits for another branch after a handled error, and then fails, gets a dead letter even if the saved changes are right.

### Still open

`if (response.status !== "ok") throw error` is undone although it may recover, and `if (!response.isAccepted) throw error` is kept although it may fail. No fix exists. Two executions of either program
are identical until the turn is saved, and need opposite decisions; the first three options above are the ways to decide later.

The check cannot tell another branch's next `await` from one after the join. `await Promise.allSettled([loot(), awaitTwice()]); refuse()` therefore keeps the credit, with a dead letter; 0.3.0 undid it.
Running on to the failure undid it, but caused the silent loss above. `RecoveryOracleTest` accepts a dead letter for these programs, and requires the credit if the handler awaits after the join.

Undone changes are not listed if the handler recovers and then fails in the turn that ended its cleanups, as when its next call is withheld.
That failure looks like the one which the check has predicted. A failure [after a wait for an earlier branch](../0.5.0/refund-heuristics.md#undone-changes-were-not-reported-if-a-recovered-handler-only-waited-for-an-earlier-operation) is reported.

That dead letter was missing if [the other branch began to wait in the turn that ended the cleanups](../0.5.0/refund-heuristics.md#another-branchs-await-suppressed-the-report-of-kept-changes).

**Tests.** `RefundTest`: the cases from `recoverWithResponseAsId` to `emitInvalidValueInCatch`, `keepsChangesOfHandledErrorBesideOtherBranch`, `refundUnlessNumericKey`, `reportsOutcomeThatContradictsRecoveryCheck`,
and the expected failures `keepsChangesIfRecoveryDependsOnValueOfResponse`, `undoesChangesIfHandlerRefusesAfterSettlingOtherBranch`,
`reportsNoHandledErrorBesideOtherBranch` and `undoesChangesIfFailureDependsOnValueOfResponse`.

## A cancelled handler refunded a call that took effect

Found by a model reading the code.

**Symptom.** `finally { if (!isDone) refund() }` ran after `handlers cancel` or a handler's limit, while the delivery took effect. No dead letter told the operator.

**Cause.** The last `finally` sees the variables of the last saved turn, which do not show the outstanding call, and it had no first run to be compared with.

| Option | Counterexample |
|---|---|
| Save and report every change | Built first. The refund stays, and `finally { openCount -= 1 }` gets a dead letter, even after a call that had failed |
| Withhold amounts | `freeSlots += 1` is lost |
| Wait for the response | A cancellation exists for handlers whose response never arrives, and a limit must free the log |
| Compare with a run to the handler's end | `finally { refund(remaining) }` in a loop loses a due refund |
| **Compare with a cancellation just after the responses** | See below |

**Fix.** `CancellationProbe` delivers the responses, cancels the handler, records what its `finally` blocks do, and is undone. After a reload, `CleanupFilter` withholds what
the real cancellation does beyond that, in a dead letter that a retry applies once. A response that had arrived is used as it is; this also replaces the separate
recording for turns with invalid state, which missed a `finally` that ran before the turn's first change. An unknown result is a truthy proxy, because `undefined` would
make `isDone = await deliver()` refund in both runs. A sleep or an undecided exchange takes no effect, so it needs no probe.

Two checks only report. A second probe runs to the handler's end, for a flag that is set after a further `await`. Each saved change that [does more than release](failed-turns.md#a-cancelled-handlers-refund-had-no-dead-letter) is listed,
for a flag such as `result === "ok"`.

**Cost.** Ending a handler with an open `finally` and such a call takes one or two more reloads. A `finally` that records the unknown outcome, as in `status = isDone ? "paid" : "failed"`,
waits for a retry. `freeSlots += 1` looks like a refund, so it is saved with a dead letter. Each turn that suspends compares its written numbers; that time was not measured.

**Still open.** In both reported cases the refund is saved, as it is after a turn that passed its CPU limit, whose probe would pass the limit again. No invented value satisfies every
comparison, and `await deliver(); await log(); isDone = true` cannot be told from `await getPrice(); await deliver(); isDone = true`, whose refund is due.

**Tests.** `RefundTest`: `withholdsRefundOfCancelledHandlerUntilRetry`, `savesFinallyOfCancelledHandlerThatDependsOnNoCall`, `reportsSavedRefundOfCancelledHandler`,
`savesUnconditionalFinallyOfInvalidTurnWithoutDeadLetter`, and the expected failure `withholdsRefundThatDependsOnValueOfResponse`.

## A refund in a cleanup was undone

Found by a model testing scripts.

| Symptom | Cause | Fix |
|---|---|---|
| `pay(); await lock(); try { refuse() } catch (e) { refund(); throw e } finally { await unlock() }` lost the refund | The statement is a `try`/`finally` around a `try`/`catch`. The refund counted as a change of the failed block, and the rerun threw before the inner `try` | The changes of a cleanup that the error passes through do not count as failed. A block that is skipped for other changes throws inside its own statement, so the `catch` runs |
| The same with the `catch` in a helper or an inner statement | The same | The same, if the block has no other change. Otherwise it is skipped whole, and a dead letter lists the refund |
| `.catch(async (e) => { await x; refund(); throw e })` and an async `.finally()` lost what followed the `await` | The cleanup ended when the callback returned its promise | A job inherits its cleanup from its registration. Its changes are a cleanup's if the callback's promise then settles with the original outcome |
| A `catch` block lost refunds that it made under `Promise.all` | Only one chain of jobs was marked | The same inheritance |

The tests also showed that the interpreter did not recognize a `catch` of two statements as ending with `throw`, unlike the compiler.

**Cost.** See [the refund of an undone payment](failed-turns.md#a-payment-was-undone-and-its-refund-saved), without which the first fix would have created gold.

**Tests.** `RefundTest`: `refundInCatchOfSameStatement`, `refundInInnerCatch`, `refundUnderLock`, `refundInCatchCallback`, `refundInFinallyCallback` and `refundInParallel`.

## A payment was undone and its refund saved

Found by a model testing scripts.

### Symptom

`try { burn(30); await ctx.call(badId) } catch (e) { mint(30); await x; throw e }` gave 30 gold per failed call. So did
`try { await a; burn(30); refuse() } catch (e) { mint(30); throw e }`, also with a refund by message. A counter that a `finally` decrements went below 0.

### Cause

The rerun skips the failed code, and keeps what the cleanups do. They were compared only with their own first run, in which they had refunded the same amount.

### Options

| Option | Counterexample |
|---|---|
| Save such a turn whole | The refused call keeps its other mints |
| Withhold each cleanup change of a location that the failed code changed | `status = "idle"`, and the refund of an earlier payment after an undone prize |
| Compare net changes | A prize of 50 hides a payment of 30 |
| Withhold the undone amount from the first refund | `if (isPaid) mint(30); mint(30)` refunds only the earlier payment in the rerun |
| **Sum increases and decreases separately; allow what the first run's cleanups did beyond reversing undone changes, and withhold the reversal** | An equal, earlier payment; see the cost |

### Fix

`ChangeTracker` sums a step's changes by location, direction and kind of code. To know the kind, each `catch` and `finally` now reports its entry and exit, also in a
synchronous function, and a job inherits the running cleanup through its async context. The rerun's input holds the first run's sums. What the rerun does not repeat outside
cleanups is what was undone. `CompensationFilter` withholds its reversal, in that turn and in those that continue the cleanups.

- A cleanup that writes the same value in both runs is an assignment, and is saved.
- A copy that replaces a container counts as that container, so reducers work as property writes do.
- If the cleanups reverse all that was undone, the result is that of Node.js, and there is no dead letter. Otherwise a player could cause one with each bad argument.
- A message cannot be compared with a payment. It is withheld if it names the undone amount, and otherwise saved and reported, because withholding an `unlock` would keep a lock.
- The opposite case is reported too: a cleanup's change that only the undone run made. That includes a turn that is undone whole.

The rules follow from the logged input, not from a version of the handler. A rerun of format 3 has no sums, so it replays unfiltered, as it ran, and
the same handler's next failure gets the new rules.

### Cost

- If an earlier turn paid as much as the failed one and the cleanup refunds once, that refund is withheld although it may be due.
- A turn that debits, refuses and then calls `unlock` or increments a counter in its cleanup leaves a dead letter.
- Each resumed turn tracks its writes in a hash map, and each entered cleanup allocates a context. The time was not measured.
- The compiler has more local variables, so `LocalsChecksum.VERSION` is 3. Reruns and cancellations are larger in the log.

### Tests

`RefundTest` runs each case with a balance, a property, an added key and a replaced container.

The reference of `DifferentialFuzzer` copies the product's rule, so it could not find this. `ConservationFuzzer` knows no rule: a program that conserves gold as plain
JavaScript must conserve it here, or have dead letters that list at least the difference. It found gaps in the first versions of the fix: a refund to another account than the
one that paid, a due refund that a second failure of the same handler lost, and amounts that no letter listed because the handler already had one.

A model testing the fix found that it saw only the length of an array. `stacks[0] -= 30; pot += 30` had half of its reversal withheld, which created gold where 0.3.0 had not.
Numbers in arrays are now amounts too. For values that are no amounts, such as texts and new records, a location that both the failed code and a cleanup wrote is reported if the two runs leave different values.

A text is now withheld if the undoing has already given it the value with which the first run ended. That is compared before the first run continues with invented responses, which also ends a needless
dead letter for `finally { status = "closing"; await x; status = "idle" }`. The other forms stay saved and reported. After an `await`, a different text can come from the real response.
`push({ amount: 30 })` after an undone `push({ amount: -30 })` is the same sequence of writes as two log entries, of which the cleanup's must be saved, and likewise for a new record.

## A due refund to an array element was lost

Found by `ConservationFuzzer`, in 28 of 40,000 programs.

**Symptom.** An earlier turn ran `stacks[0] -= 30`. After a successful call, the failed turn changed `stacks[0]` too, and its `catch` added 30. The refund was withheld, and the dead letter
listed `stacks.length += 0` with the element's new value instead of the amount.

**Cause.** `CompensationFilter` counted elements as amounts, but `CleanupFilter` still compared the values written to an array, and undid the whole array if one differed from the first run.

**Fix.** `WriteRecorder` also sums by element, and `CleanupFilter` treats an element like a property. An array still counts as a whole if the turn made any other write to it or only
permuted it, because its indexes may have changed. A first run of format 3 lists no elements, so it is filtered as before.

**Cost.** A rerun's log entry has up to 10,000 more changes. If the failed code moved elements, a cleanup's write to another index than in the first run is now withheld and reported.

**Tests.** `RefundTest.savesOnlyRefundOfSavedPayment` (`refundAfterUndonePrize`) and `reportsWithheldAmountOfElement`.

## A flag in the state hid a false refund

Found by a model reading the code.

**Symptom.** `await deliver(); state.done = true; refuse()` with `finally { await unlock(); if (!state.done) refund() }` refunded a real delivery, with no dead letter. So did
a flag in a `try` that began in the failing turn.

**Cause.** A cleanup's later turns were compared with its first run only if the local variables differed. A skipped `try` was not compared at all.

**Fix.** After a successful call, `CompensationFilter` compares both. It withholds greater amounts and new messages. It only reports other differences, and those of code after the
cleanups: the first run has `undefined` for each response, and withholding everything would leave `isBusy` set in a `finally` that reads a response.

**Cost.** After a turn with state changes has failed, an amount or a message that a cleanup derives from a response waits for an operator.

**Tests.** `RefundTest`: `refundUnderStateFlag` and `refundUnderFlagOfSameTurn`.

## A rerun of one branch failed another branch's exchange

**Found by** a model checking histories.

**How it showed.** Two branches of a handler resumed in one turn. The first began an exchange, and the second needed a rerun. The exchange was
rejected with "The handler that began the exchange has ended", although the handler went on and replied.

**Cause.** The plan ran while the rerun was deferred to the next activation, and a deferred step counted as the handler's end.

**Fix.** An exchange is postponed to a later turn while its object has a deferred step. That costs one message.

**Test.** `SiblingExchangeTest`.

## A rerun drew new random numbers

Found by a model testing scripts.

**Symptom.** A handler chose between a prize and a refusal with `Math.random()`, and refused inside a `try` whose `finally` awaits. About half of the
refused calls kept the prize.

**Cause.** The rerun throws the first run's error at the start of that `try`, but it took a new seed, so the code before the block could take the other path.

**Fix.** The rerun's input holds the values that the earlier runs got: the seed, the secure bits, the time, `ctx.version`, `ctx.tickNumber` and `ctx.elapsedMs`.

Repeating them in order would cause another fault: the next branch of a `Promise.all` would get the number that made the skipped one fail, and fail too. So a
skipped block records the position that follows its random values, and each segment the position of its first one.

**Cost.** Reruns have two new tags in the object log; those of format 3 decode with an empty history, and replay as they ran. A turn that reads such a value
allocates a small list, which was not measured.

**Tests.** `RerunTest.repeatsRandomValuesAndTime` and `givesNoBranchRandomValuesOfFailedOne`.

## A retry refunded a payment that was undone

Found by two models testing the retry of withheld changes.

**Symptom.** `try { burn(30); count += 1; refuse() } catch { mint(30); ... }` left 100 gold, and `dead-letters retry` made it 130. After a first fix it still did, if the handler had saved any change,
or if the refund was a message or depended on a flag or a response. From the code: a retry's `setTimer` or `cancelTimer` could replace a newer timer.

**Cause.** The retry applied what might be due. The runtime sees amounts, not their purpose, so it cannot know whether a refund is for a saved payment or an undone one.

**Fix.** A reversal of an undone change is never retried. No change of a letter is if the undone code may have paid something, from any account, or if a change may take back an undone increase.
Timers and tick settings are not retried, because their earlier values are not recorded.

**Cost.** An operator repairs more objects by other means, also where the refund was due. A hook tracks no sums, so its letters cannot be retried.

A text, record or array that only the undone code wrote in the first run was missed at first; a withheld write of it is not retried either.

**Still open.** An undone payment that is no number, and whose refund goes to another location, is the same sequence of writes as the flag that the retry exists for. If an operator retries it, the refund is applied.
The same holds for a payment that increases a debt, if the refund names another amount or none.

**Tests.** `RefundTest.offersRetryOnlyIfChangesMayBeDueAsListed`, `offersNoRetryOfReversalInLaterTurnOrInText`, and `offersNoRetryOfUndonePaymentInTextUnderFlag`.

## `catch { return refuse() }` kept the failed code's mint

Found by a model testing the fix for [handled errors](failed-turns.md#an-error-that-the-handler-caught-still-undid-changes).

**Symptom.** A helper minted, threw and awaited in its `finally`. The method's `catch` ended with `return refuse()`, or refused in one branch and threw in the other. The call failed, and the mint stayed.

**Cause.** Only a last statement `throw` or `refuse()` marked a `catch` as unable to recover.

**Fix.** The compiler and the interpreter also accept `return refuse()`, nested blocks, and an `if` whose two branches both end so.

**Limit.** The check is syntactic, and now matters only for a `catch` that itself awaits; an outer one is [run](failed-turns.md#an-error-that-the-handler-caught-still-undid-changes). It misses a `switch`, a helper that throws and a `.catch()` callback, and it takes any function named `refuse` for the runtime's.

**Cost.** None.

**Tests.** `RefundTest`: `returnRefusalFromCatch`, `refuseOrRethrow`, `returnRefusalOrRethrow` and `refuseOrRecover`.

## A throw did not undo `ctx.state = ...`

Found by a model testing scripts.

**Symptom.** `try { await x; ctx.state = { ...ctx.state, gold: -400 }; refuse() } finally { ... }` answered `refused` and saved the new state.

**Cause.** A handler with a cleanup finds its failed changes with a change stamp, which counted only writes through views. The assignment
passes no view, so the turn seemed to have no change outside its cleanups and was saved whole.

**Fix.** The assignment counts in the stamp. That covers all three users of the stamp: unwinding, skipped `try` blocks and rejections after the reply.

**Cost.** Such a turn now takes the rerun that every other failed change takes.

**Test.** `RerunTest.undoesAssignmentOfState`.

## A stored time counted as an amount

A lead of a model testing upgrades. Version 0.3.0 has the bug only if the undone code had set a local variable.

**Symptom.** After an undone turn, `catch { await call() } state.untilMs = Date.now() + delay` saved an earlier time, and the handler failed with `ambiguous_cleanup`.

**Cause.** Later turns are compared with the first run, which had used its own time. The difference was withheld as an excess.

**Fix.** A number that equals the time which the step has read is no amount. Nor is a later one that differs from the first run's result by exactly the time between the two runs.

Treating every number near the current time as a time was rejected: a balance of that size would escape the comparison.

**Still open.** Other functions of the time, such as seconds or a duration, a delay from a response, and handlers whose turn 0.3.0 has undone. Each gets a dead letter.

**Tests.** `RefundTest`: `savesCurrentTimeAfterUndoneTurn`, `savesDeadlineAfterUndoneTurn`, `withholdsRefundThatEqualsElapsedTime`, and the expected failure `savesScaledTimeAfterUndoneTurn`.

## A throw silently undid a refund or a credit

Found by models testing scripts.

**Symptom.** Three programs lost gold without a dead letter: `burn(30); await x; mint(30); refuse()`; `coins += await takeCoins()` before a `TypeError`; and two branches of `Promise.all`
that await one promise, of which one refuses while the other has paid, calls the shop, and would refund in a `catch`.

**Cause.** A throw undoes its whole turn, as promised, but only the changes of cleanups were reported. An undone call never settles, so the `catch` around it never runs.

**Fix.** `UndoneCredits` reports an undone increase or message that equals a payment in `SavedAmounts`, an undone call of a handler that keeps a payment, and an undone increase that equals a number
in the response. Refunds are checked at the reply, when the cleanups have had their turn. Saving these changes would break the promise that a throw undoes them. Rejecting the undone call
would run a `catch` that can also enclose a delivery which has succeeded.

**Cost.** A refused prize that equals the entry fee gets a dead letter. These letters cannot be retried.

**Still open.** A partial refund, and a credit before a refusal, stay unreported. `burn(30); await x; mint(20); refuse()` is also a correct program that refuses a prize, and
`mint(await call()); refuse()` is correct if the call only reads. Reporting them would let a player cause a dead letter with each refused call.
Knowing that the callee has changed its state would not help: `await reserve(); attempts += 1; refuse()` has the same writes as a credit, whenever the response contains a 1.
`refuseAfterFeeAndPrize` and `refuseAfterReadingAmount` are those correct programs; no rule passes both them and the expected failure.

**Tests.** `RefundTest`: `reportsUndoneRefundOutsideCleanup`, the cases from `refundOutsideCleanup` to `refuseBesideDeliveryInFinally`, and the expected failure `reportsCreditThatRefusalUndoes`.

The first version also compared array lengths. A load of correct programs then got dead letters, so an undone `push` is no longer reported; see `refuseAfterReplacingElement`.
The same load later got one such letter in 3,555 handlers, for a number that a failed turn had increased by 0.5. `x = 0.5; await y; x = 1; refuse()` with an initial 1 makes the same writes as a payment and its refund,
so removing that letter would make the lost refund silent. See the expected failure `reportsNoUndoneAssignmentOfEarlierValue`.

A later run of 3,044 handlers without kills got two such letters, for `+= 1` and `+= 1.5`. The load adds only 0.5 or 1, so by reading the second is an assignment or a swap that restores an earlier value.
Ignoring assignments would silence `const before = gold; gold -= 30; await x; gold = before; refuse()`, which is a real refund.

## A cleanup's undone unlock had no dead letter

A lead of a model testing the closing of iterators.

**Symptom.** `finally { await close(); state.isBusy = false; throw error }` left the lock set, with no dead letter. It did so in a generator and in a plain function.

**Cause.** After an `await`, a cleanup that throws an error of its own is undone like any failed turn. Only its amounts and messages were reported.

**Fix.** The summary of the failed turn also lists that code's other assignments. Those that no later code repeats are reported when the handler ends.
Saving them would also save the mint in `finally { await x; mint(50); refuse() }`.

A model testing histories found that this missed a cleanup that continues after an undone turn. The summary now lists the assignments of every cleanup that an earlier turn has set up,
except those that follow an invented response or overwrite the failed code's own write.

**Cost.** `catch { await x; state.note = "failed"; refuse("other") }` gets a dead letter, as it already did for a number.
That extension caused [needless dead letters](../0.5.0/refund-heuristics.md#a-cleanup-that-ran-again-got-a-dead-letter-for-its-first-runs-assignment), which are corrected.

**Tests.** `RefundTest`: `reportsUndoneUnlockOfCleanupThatThrows`, `reportsNoAssignmentThatIsRepeatedOrUnnecessary` and `reportsNoUndoneUnlockThatOuterCleanupRepeats`.

## Only one of several unhandled rejections was reported

**Found by** a model testing scripts. Five calls that a sleeping handler had not awaited were refused, and its dead letter named only the last.

**Cause.** Each rejection overwrote one field of the step. Three similar paths lost them too: after the reply only the first of a turn was
reported, and a handler without a `finally` reported none if it was cancelled or its turn was aborted.

**Fix.** The failures of a step are combined into one dead letter, with their details. A handler with such rejections gets the same last step
as one with an open `finally`.

**Cost.** An aborted turn of such a handler reloads its object. Past 1 MiB, the letter only counts the further errors.

A handler that was cancelled in quarantine still reported none, because only a replay found them. A turn that changes them now logs their messages, up to 2,048 characters and without
details, since reading those could run script code that a replay would not repeat. Turns that 0.3.0 logged have none.

**Test.** `UnhandledRejectionsTest`.

## An upgrade refunded a payment that 0.3.0 had undone

Found by a model testing upgrades.

**Symptom.** A callback burned 30 gold and refused, and its async `.catch()` awaited a call, minted 30 and rethrew. Each version conserved gold, but an upgrade during that wait created 30, with no dead letter.
Another handler, which succeeds in both versions, failed with `ambiguous_cleanup` if it was upgraded in a `catch` that then refused again.

**Cause.** A rerun of format 3 does not log what it undid, so no `CompensationFilter` follows it. The new rule that saves the rest of an async callback still applied.
In the second case nothing marked the waiting `catch` as a cleanup of a failed turn, so a later change was withheld as the reversal of one of its changes.

**Fix.** Replay notes which cleanups were open at a rerun of format 3. They keep the rule of 0.3.0, and their changes count as a cleanup's.

**Cost.** In such a handler, a due refund after an `await` in a callback is undone as in 0.3.0.

**Test.** `Format3CleanupTest` continues logs that 0.3.0 wrote, and requires that version's outcomes.

## A withheld call failed its handler without a dead letter

Found by `RecoveryOracleTest`, which compares handled errors with plain JavaScript.

**Symptom.** After an undone turn, a handler's call was withheld and resolved to `undefined`. Reading the response threw a `TypeError`, and no dead letter named the call.

**Cause.** The error undid the turn, and with it the report.

**Fix.** The report of an undone turn, or of its rerun, lists the latest call that the turn had withheld. It cannot be retried.

**Test.** `RecoveryOracleTest`. Unlike `fuzz-reference.js`, it knows no rule of the runtime: its only oracle is whether the program succeeds in Node.js.
`ConservationFuzzer` also requires Node.js's accounts, or a dead letter, of each program that succeeds without a refusal.

## A withheld refund could not be paid

Found by a model reading the manual.

**Symptom.** An `ambiguous_cleanup` dead letter listed a refund that was due. It could only be discarded, and no command mints or sends, so the refund was lost.

**Cause.** The letter held only a text.

**Fix.** Its failure also holds the withheld changes as JSON, and a retry applies them in one turn of the object, through the same functions as a script. The retry's call ID makes that happen once.

- A write requires the value that it would have replaced, because other handlers have run since. At first numbers were added unchecked, and a model testing the fix got an order ID that no script had written.
- It also showed that changes after a withheld call rest on an invented response, and that a retry refunded a debit that was never saved. Neither is retryable; see [the retry of an undone payment's refund](failed-turns.md#a-retry-refunded-a-payment-that-was-undone).
- A path through an array is not applied: the index could name another player's entry by then.
- A letter of version 0.3.0 can hold the details of a script's refusal in the same field, so it stays not retryable.

Running the cleanup again was not an option, because its handler has ended and its log is gone.

**Cost.** A script that retries every dead letter now also pays the refunds that were rightly withheld.

**Tests.** `CleanupTest.retryOfDeadLetterAppliesWithheldRefundWithoutRepeatingMethod`, which asserted `not_retryable` before, and the `appliesWithheld...` tests of `FailedTurnTest`.

## A withheld wait let a refused change be saved

Found by a model checking a record of calls.

**Symptom.** A handler made the same refused attempt twice, first in a branch of `Promise.all`. The second attempt's `state.isUnlocked = true` was saved.

**Cause.** The first run of the undone turn had not reached the second attempt, so its sleeps were withheld and resolved at once. The `finally` therefore never waited, and nothing undid the failed block.
Its write passed the filter because the first attempt had left the same value.

**Fix.** A sleep is not withheld, since it refunds nothing. In a turn that has withheld an awaited call, a value that only the undone code wrote allows no write.

**Cost.** In such a turn, a cleanup's write that repeats one of the undone code is withheld too, and listed in the dead letter.

**Tests.** `RefundTest`: `withholdsNoSleepAfterUndoneTurn` and `savesNoRefusedChangeAfterWithheldCall`.
