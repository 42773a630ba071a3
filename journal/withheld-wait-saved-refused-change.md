# A withheld wait let a refused change be saved

Found by a model checking a record of calls.

**Symptom.** A handler made the same refused attempt twice, first in a branch of `Promise.all`. The second attempt's `state.isUnlocked = true` was saved.

**Cause.** The first run of the undone turn had not reached the second attempt, so its sleeps were withheld and resolved at once. The `finally` therefore never waited, and nothing undid the failed block.
Its write passed the filter because the first attempt had left the same value.

**Fix.** A sleep is not withheld, since it refunds nothing. In a turn that has withheld an awaited call, a value that only the undone code wrote allows no write.

**Cost.** In such a turn, a cleanup's write that repeats one of the undone code is withheld too, and listed in the dead letter.

**Tests.** `RefundTest`: `withholdsNoSleepAfterUndoneTurn` and `savesNoRefusedChangeAfterWithheldCall`.
