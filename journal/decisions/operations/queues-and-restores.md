# Queues under restores, late responses and full heaps

Version: 0.3.0.

## Restores

A claim was identified by its offset, and offsets repeat after a restore. A handler that outlasted one acknowledged another
request. A feed's consumer kept entries that had been undone.

| Option | Assessment |
|---|---|
| Skip offsets, as for event numbers | Ends the collision, but a consumer still cannot tell which entries were undone |
| A random token for each claim | The same, and it adds to the state and to each renewal |
| The client compares the ID of its last entry | Fails for a consumer that restarts, and gives no first undone offset |
| `restore` edits each queue's state | Needs the script engine, and misses queues that the backup lacks |
| The runtime passes the world's restore ID to each function of a queue | Chosen. The first turn under a new ID records the end offset |

The ID is the existing event number offset. The first design took it from the settings that the control group publishes. But a
shard can run ticks before they arrive, and their entries would have counted as part of the backup. So `restore` writes it into each shard.

The notice is a claim of an empty range, so it is exclusive, renewed and redelivered like a batch. A consumer may create a feed only in
a restored world; elsewhere an import would skip the feed that it had created.

An import of an export first went unreported, so a consumer that had read past the export kept undone entries. Editing the feed's
imported state would change the bytes of the next export, and raising the event number offset would give every subscriber a gap. So
the restore ID is the higher of that offset and a second setting, which the import raises in every shard before it writes an object.

A backup cannot know of a later restore, so only a consumer can tell that its data is of another history. Clients first kept the latest
restore in memory, which failed after a restart, in a second process, and after two restores on the abandoned branch. Reporting every restore
from offset 0 would delete data beyond the retention. So a consumer stores each restore with its data and sends all of them. The feed
takes the lowest offset of those that are newer than the group's last notice.

## Unread entries

The retention deleted entries that a group had not read, including the ledger's.

| Option | Assessment |
|---|---|
| A setting per topic, on by default for `ledger` | Every other topic still loses entries by default |
| Stop the publishers | An analytics outage would stop every trade |
| Keep what any group has not acknowledged, and add `deleteGroup` | Built first. An abandoned group filled the disk, which stops the world |
| Delete a group after some idle time | Loses entries although the disk has room, and bounds no bytes |
| The same up to 16 GiB, and only while every shard leader's disk is 10% free | Chosen. The group gets a gap. The alert fires at 20%. A follower with a smaller disk is not seen, and a topic shrinks only when it gets entries |

The feed's state lists 4,096 segments per GiB. A backlog of many GiB was not measured.

## Late responses

Only the calling object knows whether a handler waits: a deadline check in the queue would miss cancelled handlers and restores.
So `respond` awaits that object, which costs the queue a second turn per request; the effect on throughput was not measured.
Keeping the request open past `timeoutMs` was rejected, because scripts rely on the deadline. A second response is also a dead
letter, since telling it from a late one needs a record of every answered request. `QueuesTest` runs the manual's purchase recipe.

## Memory

`MemoryBudget` refused appends whose turns were already saved: 661 of 1,000 entries arrived on a 512 MiB heap. Holding the messages back
would have stopped payments for as long as any script fills the heap. The runtime's objects are now exempt, and queues and segments
leave memory after 3 s instead of 30 s. With 187 of 900 large objects refused, 1,000 of 1,000 entries arrived in order.

## The number of queues

| Option | Assessment |
|---|---|
| A registry object that admits new queues | Exact for the world, but it answers after the publishing turn is saved, so a refusal loses entries |
| Names declared in `leasehold.json` | Exact and lossless, but breaks every world of 0.2.0 |
| Each executor counts the names that a type has used under one release | Built first. The turn fails, so nothing is lost. But it started over at each deployment and restart, so it was no bound |
| The applier rejects a record that names a further queue | Exact on one shard, but it revokes the lease and makes early delivery mispredict |
| Shards tell every executor which queues exist, and the turn fails | Chosen. The count survives restarts and restores. Executors can pass it together only until their queues are saved, or while they cannot reach a shard since their start. No queue can be deleted, so the limit is a setting |
