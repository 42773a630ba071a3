# A retry refunded a payment that was undone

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
