# A checkpoint had all outboxes in one value

**Found by** a model reading [the journal](flat-spill.md).

**How it showed.** In a unit test, an outbox of 12 MB made the shard's metadata as large. With a large heap it can reach 256 MiB,
which a node with a small heap loads whole, and which a backup cannot send in one frame. It was not run at that size.

**Cause.** A checkpoint wrote every chunk in memory into the metadata.

**Fix.** Above 8 MiB, a checkpoint gives each chunk the key of a spilled one, and counts it as stored. The running replica keeps its copy
in memory, and deletes the key when the chunk is trimmed. The format is unchanged.

**Cost.** Such a checkpoint copies the new chunks on the sequencer. After a restart the outbox counts as congested until they have drained.

**Open.** Checkpoints of earlier releases keep their single values: the outboxes up to 0.3.0, and the messages of format 2. `StorageView`
returns a value as one array, so even a conversion would need that much heap.

**Tests.** `OutboxTest.checkpointKeepsALargeOutboxOutOfTheMetadata`. `SmallHeapTest` covers the conversion at a node's start, and has the
open case as an expected failure.
