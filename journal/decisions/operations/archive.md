# The archive and the restore of objects

Version: 0.5.0.

In a trial, an exploit at 14:05 could be undone only from a full backup that happened to be of 14:00. Reverting three
players took a second cluster, a deployed `setGold` method and 28 s of calls, and a destroyed item could not return.
[The figures](../../measurements/0.5.0/archive.md) are on a page of their own.

## How a shard finds its changes

| Option | Cost | Verdict |
|---|---|---|
| Archive the Raft log | Every record: 570,000 a second at the full load. A read of one object would replay a shard | Rejected without a build |
| Compare two RocksDB snapshots | Two scans of all headers and saved calls per cut | It follows the world's size. Not built |
| A replicated stamp in each header | A scan of all headers per cut, and it misses deletions | Not built |
| A journal in RocksDB | A second write per row, which snapshots copy to other replicas | Not built |
| **The leader notes the keys that its checkpoints write** | One packed list in memory, and nothing without a follower | Built: 1.5 MiB and 0.3 s per cut of 2,000,000 objects with 6,000 active |

The journal wraps the checkpoint's `StorageWriter`, so it needs no knowledge of a new kind of row. Range moves landed later and needed no change in it.
Two kinds of keys are coarser: a segment counts as its header, and the saved calls of 256 ms as their common prefix. Otherwise calls would be most of the list.

A new leader has no journal. The follower then sends the fingerprints of its rows, and the leader answers with those that differ. The first copy is the same
comparison with an empty archive, and an interrupted one keeps what it has. A full copy after each election would have been simpler, but took 140 s for 2,000,000
objects, and leaders also move for balance.

Raw rows cannot be compared across replicas, because each ends a log's segments at its own checkpoints. So a header is archived without segment numbers, and an
object's entry means "the last N bytes of the previous log, then these". A large object that changes little then costs little: under 2 KB for one of 200 KB.

## Files

Each cut adds one sorted file per shard, a RocksDB table with a two-level index. A manifest lists the files of its cut. When the newer files have eight times the size of one,
a background thread merges them, and later cuts use the result. That one rule bounds the files per cut and lets old ones expire. Periodic full copies, the usual scheme,
cost the world's size per period even if nothing changes.

The design had the archive keyed by object alone. It is keyed by shard and then by storage key, because outboxes and metadata belong to no object. Each cut has its map, which
finds an object's shard. The price is that a moved range is archived again, once.

Retention by time alone would delete everything after a day's outage of the follower, or a jump of the clock. A cut therefore also stays until enough newer ones exist.

A day of the full load needs hundreds of GiB, and a full disk would stop new cuts, which matter most. The default size limit is therefore half of the archive's file system, and the follower
warns when it first shortens the retention. A shorter default period would have penalized small worlds. Keeping only hourly cuts for older times was not built.

The age is in the control group, because a metric of the follower would vanish with it.

## Restoring objects

The command line plans, and one exchange applies. The plan reads live objects one by one, so it requires the position of every item that it relies on; after a refusal, it plans again.
The initiator is an ID that never exists, which makes every restored object an ordinary participant. A runtime type with a script was the alternative, but its plan would have had to
carry legs that no script may have.

- Restored objects run no hook. `onReceived` would count a returning item a second time.
- An object is read as its cut's decided exchanges leave it. Otherwise an item in transit would be in two inventories or in none.
- `--take-from` was not in the design. Without it, an item at an account that is younger than the cut could never return.
- A revived bag can close a containment cycle, which a new item cannot, so the plan pins its holders itself.
- Known limit: a revived item's move count follows the last one that the item has heard of. A settlement from before its destruction that is still in transit at the restore could name an old holder; `audit` would show it.

## Wrong guesses

- **Pages in sequence would do.** Read, transfer and write took 260 ms per 2 MiB on an overloaded cluster, and the first copy of 400,000 objects did not end in 65 s. Now they overlap, in pages of 4 MiB. The two changes were not measured apart.
- **Rows of a moving range are incomplete, and must be left out.** They pass through the object table, so a header always has its segments. Leaving them out would have broken the counters.
- **A busy object can simply be refused, and the command can retry.** Of 1,000 players with a tick that awaits, some were always busy: no attempt succeeded in 60 s. The initiator now asks a busy object again for 2 s
  while the others stay locked. It cannot wait longer, because that handler may await a locked object.
- **A resumed handler's caller can be looked up when it mints.** The handler has ended by then. A test found that.
- **Volatile state can go on.** The next tick would have saved it over the restored state.

## The ledger's search

Entries are not in the order of their times, because a publisher's shard may have been down, so a binary search could miss some. Each segment's earliest and latest time is in the
feed's state instead. A search by object still reads every segment of its period; an index would cost every exchange a write.
