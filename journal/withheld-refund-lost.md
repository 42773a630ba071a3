# A withheld refund could not be paid

Found by a model reading the manual.

**Symptom.** An `ambiguous_cleanup` dead letter listed a refund that was due. It could only be discarded, and no command mints or sends, so the refund was lost.

**Cause.** The letter held only a text.

**Fix.** Its failure also holds the withheld changes as JSON, and a retry applies them in one turn of the object, through the same functions as a script. The retry's call ID makes that happen once.

- A write requires the value that it would have replaced, because other handlers have run since. At first numbers were added unchecked, and a model testing the fix got an order ID that no script had written.
- It also showed that changes after a withheld call rest on an invented response, and that a retry refunded a debit that was never saved. Neither is retryable; see [the retry of an undone payment's refund](retry-refunded-undone-payment.md).
- A path through an array is not applied: the index could name another player's entry by then.
- A letter of version 0.3.0 can hold the details of a script's refusal in the same field, so it stays not retryable.

Running the cleanup again was not an option, because its handler has ended and its log is gone.

**Cost.** A script that retries every dead letter now also pays the refunds that were rightly withheld.

**Tests.** `CleanupTest.retryOfDeadLetterAppliesWithheldRefundWithoutRepeatingMethod`, which asserted `not_retryable` before, and the `appliesWithheld...` tests of `FailedTurnTest`.
