# A provider that needed over 2 s gave no keys

**Found by** a model testing clients, by reading.

**Symptom.** Every fetch of a key set failed if the provider's first byte took over 2 s, although the documented timeout is 10 s.

**Cause.** Connecting and each read had a timeout of their own, of 2 s.

**Fix.** Both have the 10 s of the whole fetch. A token still waits for 4.5 s at most; its client's next attempt finds the fetched keys.

**Cost.** A fetch that hangs delays the next one by 10 s instead of 2 s.

**Test.** `IdentityProviderTest.acceptsTokenOfProviderThatRespondsAfterThreeSeconds`.
