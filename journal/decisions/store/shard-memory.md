# What a shard keeps in memory

Version: 0.1.0.

**Problem.** Apply must not touch RocksDB (5 µs a put on each of three replicas), so every delta and every saved reply
stays in memory until the next checkpoint: several million items per node at full load.

| Option | Estimate (not measured) |
|---|---|
| Whole state of active objects on every replica | 300,000 objects x 3 KB x 2 (deltas) x 3 replicas = 5 GB, replaced continuously |
| A growing `byte[]` per object, a map entry per call | Each survives several young collections, and each is an old-to-young reference |
| **Chosen:** an arena of recycled 64 KB pages | A sequential copy per record; the object keeps one `long` that points to its last fragment |

The checkpoint thread follows each object's chain and writes one segment per object. A grant reads the stored segments
off the loop and appends the arena's tail. A snapshot only moves the object's first segment number, so deltas that it
replaces before a checkpoint are never written.

**Call IDs.** Ten minutes of commands are 24 million IDs. Their keys start with the UUIDv7 timestamp, so expiry is one
range deletion, and an ID later than every stored one needs no storage read. Running calls are in a separate map that
does not expire; that is simpler than holding the watermark back for them.

**Consumed messages.** A watermark plus ranges grows without bound behind one stuck message. The set is stored as its
end plus bitmap words of the *missing* numbers, which is bounded by the number of outstanding messages.

**Objects that never existed.** A message to an unknown ID leaves a header of about 40 bytes, because the lease raised
its epoch. Deleting such headers needs a shard-wide epoch floor and lets dead-letter keys collide. That was [built later](../../reviews/caveat-review.md#headers-of-objects-that-never-existed).
Queries and calls that may not create are answered without a lease and leave nothing.
