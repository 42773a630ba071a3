# A waiting migration held back a service's response

**Found by** a model testing the clients. During a deployment with a migration, `ctx.callService` with a timeout of 1 s failed although the
service had answered in time.

**Cause.** The response reaches the object as a call from the service's queue. The migration held it for 1 s like any new call, while waiting
for the handler that needed it.

**Fix.** A migration holds no such response.

**Cost.** None.

**Test.** `QueuesTest.waitingMigrationDelaysNoResponse`.
