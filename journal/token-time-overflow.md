# A token with an extreme `exp` or `nbf` was accepted

**Found by** a model testing clients.

**Symptom.** A signed token with `nbf` 1e16 was accepted, as was one with `exp` near ±2^64/1000.

**Cause.** The JWT library converts seconds to milliseconds without an overflow check.

**Fix.** `Tokens` reads both claims as seconds, for shared keys and providers alike.

**Cost.** None.

**Test.** `IdentityProviderTest.refusesTimesThatOverflowAsMilliseconds`.
