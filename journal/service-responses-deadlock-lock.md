# Service responses kept an object locked for good

**Found by** a model testing recent fixes.

**Symptom.** An object that an exchange had locked received 1 MiB of service responses before the decision. It never answered again, also after a restart.

**Cause.** The [fix for congested callers](congested-caller-stops-service.md) moved those responses into the delivery window of responses and exchange steps.
A locked object still held all of them back, like calls, so the step that ends the lock waited behind them.

**Fix.** The limits on the responses that a lock holds back apply to them too. Beyond those, the object takes the response and sends its outcome to itself.

**Cost.** As for a call's response, that message is written again and again until the lock ends.

**Test.** `QueuesTest.responsesToLockedCallerDoNotBlockTheEndOfItsLock`.
