# A removed container was logged whole in every turn

**Found by** a model testing scripts. A handler swapped a queue of 0.5 MB out of the state and drained it with one `shift` per turn. After
589 of 2,000 turns it had logged 256 MiB and was ended, and the other letters were gone.

**Cause.** A delta referred by ID only to attached nodes, because the reader's snapshot may lack any other. Each change of a removed
array, object, `SortedMap` or `ByteArray` wrote its whole subtree.

**Fix.** A reader keeps every node that it has seen until the load ends, so it lacks only those that were detached when its snapshot
began. Each snapshot now begins a generation, and a node records the last one in which it was written or removed. It is written in full
at most once per generation. A replay does not know when snapshots began, so it takes each choice from the bytes of the logged delta.
The same rule replays the deltas of earlier versions.

**Cost.** Four bytes in each node. Earlier versions cannot replay such a delta.

**Test.** `RemovedContainerTest`. `StatePropertyTest` checks held and removed containers under reloads and chunked snapshots.
