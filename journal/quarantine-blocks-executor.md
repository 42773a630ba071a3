# Responses to quarantined objects stopped their executor

**Found by** a model testing the core.

**Symptom.** Four quarantined objects each awaited a 15 MiB result. No other object of that shard and executor answered, also after a restart.

**Cause.** The executor held the responses unconsumed, so they filled the delivery window that all its objects share.

**Fix.** The executor discards a response to a quarantined object with open work. The store keeps it, and the activation after the quarantine gets it
again. Such an object's inputs therefore take none of the shared window. If its handlers are cancelled, it is activated anew, and consumes the responses.

**Cost.** These responses are delivered twice.

**Test.** `QuarantineBacklogTest.waitingResponsesDelayNoOtherObject` and `consumesResponsesOnceTheHandlerIsCancelled`.
