# A provider's token with a malformed claim got a message about HS256

**Found by** a model testing clients.

**Symptom.** A token with a numeric `jti` was refused with "alg must be HS256".

**Cause.** Claims that cannot be parsed match no provider, so the token was checked as one of a shared key.

**Fix.** The message names the types that the claims must have.

**Cost.** None.

**Test.** `IdentityProviderTest.reportsMalformedClaimsRatherThanAlgorithm`.
