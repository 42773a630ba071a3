# A throw silently undid a refund or a credit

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
