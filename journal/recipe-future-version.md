# The trade window recipe accepted a future version

**Found by** a model testing exchanges.

**Symptom.** A seller offered 100 arrows at their version plus 15. After the buyer had accepted, the seller split off 99 and made calls until
the stack had that version. The buyer paid for 100 and got 1.

**Cause.** The recipe took each item's version from the seller's client. The runtime cannot notice that: at the decision, the version is current.

**Fix.** `offer` reads each item's description and version itself, and the window shows those to both sides.

**Cost.** One query for each offered item. Worlds that copied the recipe must copy it again.

**Test.** `test/trade.test.js` in `docs/recipes.md`, which `ScriptTestingTest` runs.
