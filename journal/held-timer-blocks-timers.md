# One held timer stopped all timers of an object

**Found by** a model testing the core.

**Symptom.** While a migration waited for a sleeping `patrol` handler, a 500 ms timer of another method stopped for 10 s. Sessions end by
timer, so `onDisconnect` could be delayed too.

**Cause.** The executor looked only at the earliest timer, and ran none if the migration held its method back.

**Fix.** It takes the earliest timer that is not both due and held.

**Cost.** While a migration waits, each visit of the object passes over its due, held timers.

**Test.** `MigrationTimerTest`.
