# A due refund to an array element was lost

Found by `ConservationFuzzer`, in 28 of 40,000 programs.

**Symptom.** An earlier turn ran `stacks[0] -= 30`. After a successful call, the failed turn changed `stacks[0]` too, and its `catch` added 30. The refund was withheld, and the dead letter
listed `stacks.length += 0` with the element's new value instead of the amount.

**Cause.** `CompensationFilter` counted elements as amounts, but `CleanupFilter` still compared the values written to an array, and undid the whole array if one differed from the first run.

**Fix.** `WriteRecorder` also sums by element, and `CleanupFilter` treats an element like a property. An array still counts as a whole if the turn made any other write to it or only
permuted it, because its indexes may have changed. A first run of format 3 lists no elements, so it is filtered as before.

**Cost.** A rerun's log entry has up to 10,000 more changes. If the failed code moved elements, a cleanup's write to another index than in the first run is now withheld and reported.

**Tests.** `RefundTest.savesOnlyRefundOfSavedPayment` (`refundAfterUndonePrize`) and `reportsWithheldAmountOfElement`.
