# A `finally` callback that awaits keeps the changes of a function that refused before it was registered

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
