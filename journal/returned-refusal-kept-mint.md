# `catch { return refuse() }` kept the failed code's mint

Found by a model testing the fix for [handled errors](handled-error-undone.md).

**Symptom.** A helper minted, threw and awaited in its `finally`. The method's `catch` ended with `return refuse()`, or refused in one branch and threw in the other. The call failed, and the mint stayed.

**Cause.** Only a last statement `throw` or `refuse()` marked a `catch` as unable to recover.

**Fix.** The compiler and the interpreter also accept `return refuse()`, nested blocks, and an `if` whose two branches both end so.

**Limit.** The check is syntactic, and now matters only for a `catch` that itself awaits; an outer one is [run](handled-error-undone.md). It misses a `switch`, a helper that throws and a `.catch()` callback, and it takes any function named `refuse` for the runtime's.

**Cost.** None.

**Tests.** `RefundTest`: `returnRefusalFromCatch`, `refuseOrRethrow`, `returnRefusalOrRethrow` and `refuseOrRecover`.
