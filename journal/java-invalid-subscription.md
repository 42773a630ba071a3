# An invalid subscription stopped a Java client's other calls

**Found by** a model testing clients.

**Symptom.** After `subscribe` with an unpaired surrogate, other calls waited for its timeout. A call with a timeout of `ChronoUnit.FOREVER` never ended.

**Cause.** The JDK refuses to send such a text, which ended each connection that resent it. `Duration.toMillis` threw on the client's thread.

**Fix.** `subscribe` checks the ID as `call` does, and the conversion of a timeout saturates.

**Cost.** None.

**Tests.** `RetryTest.refusesSubscriptionToIdThatCannotBeSent` and `acceptsUnlimitedTimeout`.
