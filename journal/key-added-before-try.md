# A key added before a `try` hid part of an undone payment

Found by `ConservationFuzzer`, in 1 of 40,000 programs.

**Symptom.** A first turn added the key `credit = 20`, then ran `try { credit -= 30; refuse() } finally { await x; credit += 30 }`. It ended with 40, not 20.

**Cause.** A first turn tracks its changes from its first `try` whose cleanup awaits. A key added before that is still only in its view, so the tracker took it as absent, and saw a payment of 10.

**Fix.** The tracker begins with the views' added and deleted keys.

**Cost.** One more scan of the views in such a turn. The time was not measured.

**Test.** `RefundTest.savesOnlyRefundOfSavedPayment` (`payAfterUntrackedChange`).
