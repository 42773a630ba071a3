# A flag in the state hid a false refund

Found by a model reading the code.

**Symptom.** `await deliver(); state.done = true; refuse()` with `finally { await unlock(); if (!state.done) refund() }` refunded a real delivery, with no dead letter. So did
a flag in a `try` that began in the failing turn.

**Cause.** A cleanup's later turns were compared with its first run only if the local variables differed. A skipped `try` was not compared at all.

**Fix.** After a successful call, `CompensationFilter` compares both. It withholds greater amounts and new messages. It only reports other differences, and those of code after the
cleanups: the first run has `undefined` for each response, and withholding everything would leave `isBusy` set in a `finally` that reads a response.

**Cost.** After a turn with state changes has failed, an amount or a message that a cleanup derives from a response waits for an operator.

**Tests.** `RefundTest`: `refundUnderStateFlag` and `refundUnderFlagOfSameTurn`.
