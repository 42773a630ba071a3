# A destroyed object could mint

Found by a model testing scripts.

**Symptom.** `await ctx.destroy(); ctx.balances.mint("gold", 5)` succeeded, although no object could ever spend that gold. So did a mint in the `commit()` of a plan that destroys its own object.

**Cause.** Only the destruction checked that the object holds nothing, and its handler continues afterwards.

**Fix.** Such a mint throws. The check is part of the logged observation of the balance's capacity, so earlier logs replay unchanged.

**Cost.** None.

**Tests.** `MessagingTest.destroyedObjectCannotMint` and `commitCannotMintIfItsExchangeDestroysTheObject`.
