# Pings waited behind a slow token verification

**Found by** a model testing the clients.

**How it showed.** With an identity provider that took 3 s, a withdrawn key's token needed 21 s to fail. The client took each silent worker for dead, and abandoned the attempt.

**Cause.** The gateway stopped reading a connection while it verified its token, which bounds the requests that it must keep.

**Fix.** It reads on and answers pings, and stops only once 16 KiB of other requests wait.

**Cost.** By reading, a client now waits for the error of a worker that cannot reach the provider, up to 4.5 s for each provider entry, before it tries another.

**Test.** `IdentityProviderTest.answersPingWhileFetchingKeys`.
