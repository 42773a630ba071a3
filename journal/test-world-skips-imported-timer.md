# `skipTicks` held the timers of imported objects

**Found by** a model testing clients.

**Symptom.** After `importObjects`, `advanceTime` with `skipTicks` fired a timer once and 570 s late, instead of every minute.

**Cause.** `skipTicks` is a pause of ticks, which also holds the timers of imported objects that have had no input. That keeps a cluster equal to its import file.

**Fix.** Test worlds do not apply that rule.

**Cost.** None.

**Test.** `test-world.test.js`.
