# Durable queues for services and feeds

Version: 0.2.0.

## Problem

Scripts could not verify a purchase or feed an analytics database, because events are kept only in memory. Both need a durable
queue with bounded retention on disk, which backups cover, and which costs other worlds nothing on the shard's sequencer.

## Options

Only the last option was built. The others were rejected on paper.

| Option | Assessment |
|---|---|
| A table in each shard's `OverlayTable`, filled from a new list in `TurnRecord` | Fastest, with one write per entry. But it adds a field to every record, and commands for positions, claims and trimming, a merge over shards, reads off the sequencer, and an export format |
| `callService` as a `ctx.call` to an object whose handler waits for the response | An object's log cannot be cut past a suspended handler, so one slow request would fail under other traffic |
| One object that holds all entries | State is in memory and limited to 96 MiB |
| One object with the newest 256 KiB, and segment objects for the rest | Chosen. Idle segments are only on disk. Replication, fencing, backpressure, backup and export apply unchanged, and the store has no new code |

The price is a turn per entry on one executor, and about five writes of each entry: message, state change, snapshot, message to
the segment, and its state. The queue is a script, which workers add to each release when they load it. Writing it in Java would
have needed a new kind of object log.

## Details

- Feeds and services differ in two numbers. A feed's group has one claim of up to 1,000 entries, which keeps the order. A service
  has up to 10,000 claims of one entry.
- `claim` returns offsets, and the unlogged query `read` the entries. A method's reply is saved for 10 minutes, which would
  have stored each entry again for every group.
- The gateway delays an empty `claim` until the queue emits an event. A suspended handler would have kept the world from being
  idle, which exports need. The queue emits only after an empty claim, so it does not displace other objects' retained events.
- IDs are random UUIDs from the publishing turn. Offsets or handler IDs repeat after a restore, and a payment service would then
  take a new purchase for a duplicate.
- Entries stay JSON text up to the client. Parsed, data near the nesting limit could be published but never read.
- An append has a chain of its own. In its sender's chain, the limit on messages could have failed the entry of a saved mint.
- A ledger entry has at most 200 moves and 200 transfers. An exchange of 10,000 legs could exceed the size of the message to a
  segment, and block the feed.

## Results

`experiments/queue-throughput/measure.mjs`, one run. One cold worker, one store node and the Node.js client shared 2 cores, and
each phase lasted 2 to 13 s, so these are lower bounds. The limit of one queue object on a large machine was not measured.

| Workload | Rate |
|---|---|
| 100,000 entries of about 260 bytes, published and consumed in order | 8,000/s |
| A new group reads them from the segments | 24,800/s |
| The same after export, and import into a new cluster | 14,000/s |
| A client's call that awaits `callService`, 64 at a time | 940/s |
| The same, one at a time | 62/s, or 16 ms each |

In `ServicesClusterTest`, the TypeScript service was killed with 20 requests open, together with the worker that owned their queue.
The Java client got the same request IDs, and all purchases had ended 6.4 s after the kill. The mints in the ledger entries of the
two consumers equalled `audit`, and did so again after a backup and restore.
