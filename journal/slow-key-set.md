# A key set that arrived slowly blocked all later fetches

**Found by** a model testing clients.

**Symptom.** A response with one byte every 100 ms never timed out. Fetches do not overlap, so a withdrawn key stayed valid meanwhile.

**Cause.** The timeout applied to each read.

**Fix.** A whole fetch is limited to 10 s.

**Cost.** A slower provider counts as unreachable.

**Test.** `IdentityProviderTest.abortsFetchOfKeySetThatArrivesSlowly`.
