# The quest recipe never paid a hero who could not receive

**Found by** a model testing clients.

**Symptom.** A hero's `canReceive` refused the reward. The quest stayed completed and kept the gold, and a retry of the dead letter did nothing.

**Cause.** The recipe saved the status before an exchange that it attempted only once.

**Fix.** A timer repeats the payment, and the exchange's `commit` cancels the timer.

**Cost.** Worlds that copied the recipe must copy it again.

**Test.** `test/quest.test.js` in `docs/recipes.md`, which `ScriptTestingTest` runs.
