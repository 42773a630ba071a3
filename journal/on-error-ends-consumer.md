# An `onError` that threw ended a JavaScript consumer

**Found by** a model testing clients.

**Symptom.** The consumer stopped claiming, with an unhandled rejection.

**Cause.** The claim loop called `onError` unguarded.

**Fix.** Its exception or rejection is logged, as in Java.

**Cost.** Throwing from `onError` no longer ends a Node.js process.

**Test.** `queue-consumer.test.js`.
