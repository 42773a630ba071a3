# A client with a slow token function never connected

**Found by** a model testing clients.

**Symptom.** With a token function that took 13 s, every call timed out, although each token was valid.

**Cause.** A gateway closes a connection without a token after 10 s. The client discarded the late token and requested another.

**Fix.** In all three libraries, a token goes to whichever connection waits for one.

**Cost.** None.

**Tests.** `failover.test.js`, `RetryTest` and `ClientTest.cs`.
