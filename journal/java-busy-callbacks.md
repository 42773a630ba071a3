# Handlers that computed stopped a Java client

**Found by** a model testing clients.

**Symptom.** While two service handlers computed on two processors, the client completed no call.

**Cause.** The client and its callbacks all ran on virtual threads, which the JVM does not preempt.

**Fix.** The connection and the renewal of claims run on platform threads. So do up to 256 callbacks at a time; further ones are virtual, so that thousands can still block.

**Cost.** One platform thread per client, and up to 256 for callbacks.

**Test.** `RetryTest.completesCallsWhileCallbacksUseEveryProcessor`.
