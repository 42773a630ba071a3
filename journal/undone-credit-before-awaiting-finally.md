# A credit is undone after its payment's `try` has ended

**Found by** `ConservationFuzzer`, in one of 20,000 programs (seed 5513171). A loop takes a payment, sleeps, credits it and sets a flag, so that its `finally` refunds nothing.
The same turn then refuses, before an outer `finally` that awaits. The program loses 105 gold without a dead letter.

**Cause, by reading.** The credit is undone with the turn, and the `try` whose `finally` would refund the payment has ended. It resembles the README's credit before a refusal.

**Open.** No fix was tried. `DifferentialTest.listsUndoneCreditOfEarlierTurnsPayment` is expected to fail.
