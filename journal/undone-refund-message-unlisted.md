# A dead letter listed only some of a handler's undone refunds

**Found by** `ConservationFuzzer`, in one of 20,000 programs (seed 4406674). The bug is also in commit 6ff5944.

**How it showed.** Three nested `catch` blocks each await and refund. The middle one refunds by a message and then refuses with a new reason, before a `finally` that awaits.
313 gold were lost. The dead letter listed refunds of 107 and 101, but not the message's 105.

**Cause.** When a turn that continues the cleanups fails too, its summary replaces what the earlier failed turns expected of them. Amounts that were still due were carried over, but messages were dropped.

**Fix.** An expected message that the new summary lacks stays as an undone one. A cleanup's message to the same receiver and method replaces it, because the earlier run had invented its responses.

**Cost.** By reading, a message that only the invented responses led to is now listed after a second failure too. The refunds are still undone, as the rule for a `catch` with an error of its own says.

**Test.** `DifferentialTest.listsUndoneRefundByMessageBesideOtherRefunds`.
