# An exchange overtook the creation of its receiver

**Found by** a model reading the [fix for pending hooks](pending-hooks-use-cpu-limit.md). Another reproduced it in the simulator.

**Symptom.** While hooks were pending, a timer began `ctx.create` of a bag and, without awaiting it, a transfer to the bag and the creation of an item in it.
Both were refused with `no_such_object`. The same happened without hooks if the bag's holder was another object.

**Cause.** A creation that waits for hooks or for its holder's vote has not reached the new object yet. Only calls and sends were kept behind it.

**Fix.** An attempt that would ask the object of an earlier, unsent creation reserves nothing, and is retried when that creation has ended. It holds nothing meanwhile, and waits only for an earlier exchange, so it cannot deadlock.

**Cost.** Such an exchange begins after the creation, and its plan runs once more.

**Test.** `ExchangeAfterCreationTest`.
