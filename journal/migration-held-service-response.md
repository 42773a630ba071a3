# A waiting migration held back a service's response

**Found by** a model testing clients.

**Symptom.** A handler awaited another object and then a service, with `timeoutMs: 500`. During four deployments with migrations, 7 of 393 calls got a timeout although the service
had answered over 350 ms before the deadline.

**Cause.** A response travels as a call of `leasehold:respond` from the service's queue. The first hold of a migration keeps back every call for up to 1 s, and so kept back
the response that the migration was waiting for. The hold is skipped if a service request is open at the deployment, but this one began later.

**Fix.** The hold exempts continuations, as the mailbox and admission control do. A response starts no handler, so it cannot prolong the wait.

**Cost.** None.

**Test.** `ServiceMigrationTest`.
