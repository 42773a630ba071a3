# A deployment removed the method of a message that waited for a creation

**Found by** a model reading the check of queued messages.

**How it showed.** `deploy` accepted the removal while a send followed a `ctx.create` whose handler had been cancelled, and while the `init` of
an undecided plan's object had sent a message.

**Cause.** Such messages are in their sender's log, and the check read only the shards' queues.

**Fix.** The check first reads the logs of the objects with open work, and also the timers of those that do not exist yet.

**Cost.** A deployment that removes a method reads those logs.

**Test.** `RepairClusterTest.deployRefusesToRemoveMethodOfMessageThatWaitsForACreation`.
