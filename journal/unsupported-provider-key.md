# One unsupported key kept a provider's withdrawn keys valid

Found by a model testing clients and connectors. A key set with a key on an unknown curve counted as an outage, so a leaked key
stayed valid and its successor was unusable.

**Cause.** `JWKSet.parse` fails the whole set for one such key.

**Fix.** Each key is parsed by itself, and those that fail are skipped.

**Cost.** None.

**Test.** `IdentityProviderTest.followsRotationDespiteUnsupportedKey`.
