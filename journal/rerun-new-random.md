# A rerun drew new random numbers

Found by a model testing scripts.

**Symptom.** A handler chose between a prize and a refusal with `Math.random()`, and refused inside a `try` whose `finally` awaits. About half of the
refused calls kept the prize.

**Cause.** The rerun throws the first run's error at the start of that `try`, but it took a new seed, so the code before the block could take the other path.

**Fix.** The rerun's input holds the values that the earlier runs got: the seed, the secure bits, the time, `ctx.version`, `ctx.tickNumber` and `ctx.elapsedMs`.

Repeating them in order would cause another fault: the next branch of a `Promise.all` would get the number that made the skipped one fail, and fail too. So a
skipped block records the position that follows its random values, and each segment the position of its first one.

**Cost.** Reruns have two new tags in the object log; those of format 3 decode with an empty history, and replay as they ran. A turn that reads such a value
allocates a small list, which was not measured.

**Tests.** `RerunTest.repeatsRandomValuesAndTime` and `givesNoBranchRandomValuesOfFailedOne`.
