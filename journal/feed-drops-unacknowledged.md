# A feed dropped unacknowledged entries

**Found by** a model comparing the documents' promises. The behavior was documented, and a simulator test asserted it.

**How it showed.** When a group lagged by 16 GiB, or by the retention while a leader had under 10% free disk, the feed deleted its oldest
entries, also those of `ledger`.

**Cause.** Deleting was the only bound on a feed's size.

**Fix.** A feed never deletes what a group has not acknowledged. Beyond either limit its `append` returns the group's name, and the executor
stops the root of that chain on all objects of its type, as for [dead letters](dead-letter-limit.md). A timer of the feed renews the stop
while the lag lasts. Clients get `overloaded` with the group's name.

| Rejected on paper | Why |
|---|---|
| Fail the turn that publishes | A decided exchange and a refund publish too, and must not fail |
| Hold the appends in the feed's mailbox | The backlog would stop every chain of the shard, and the error could not name the group |
| Stop only the object that published | Each other object would still add an entry, so the size has no bound |

A model testing the first version found two faults. A consumer whose batch calls a publishing method could never catch up, so services may
call while the lagging group has a recent claim. And sessions end by timers, which were stopped with their type; they now ignore that delay.

**Cost.** Availability: an abandoned group now stops the methods, ticks and timers that lead to its feed, until it is deleted. The stopped
roots are in the executor's memory, so after a failover or a release each publishes briefly again. Session hooks are not stopped.
A consumer that claimed without acknowledging at first let services publish without bound. They now stop after a 16th of the limit per
acknowledgement (`StalledConsumerTest`). If the stalled batch itself needs such a call, an operator must then acknowledge it or delete the group.

**Test.** `QueuesTest.stopsPublishersInsteadOfDroppingEntriesWhileDiskSpaceIsLow`. On real processes with a nearly full disk, publishers stopped at 1.05 GiB, and resumed
after `deleteGroup`. The limit of 16 GiB uses the same code, and was not run.
