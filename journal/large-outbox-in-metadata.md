# A checkpoint had all outboxes in one value

**Found by** a model reading [the journal](flat-spill.md).

**How it showed.** In a unit test, an outbox of 12 MB made the shard's metadata as large. With a large heap it can reach 256 MiB,
which a node with a small heap loads whole, and which a backup cannot send in one frame. It was not run at that size.

**Cause.** A checkpoint wrote every chunk in memory into the metadata.

**Fix.** Above 8 MiB, a checkpoint gives each chunk the key of a spilled one, and counts it as stored. The running replica keeps its copy
in memory, and deletes the key when the chunk is trimmed. The format is unchanged.

**Cost.** Such a checkpoint copies the new chunks on the sequencer. After a restart the outbox counts as congested until they have drained.

**Earlier formats.** Format 2 has all messages in one value. If that exceeds half of their memory limit, a starting node moves them to disk, decoding one batch
at a time. The encoded value must still fit into the heap once, because RocksDB's Java API returns it whole. So must the outboxes of 0.3.0 and earlier, which are also decoded.

**Tests.** `OutboxTest.checkpointKeepsALargeOutboxOutOfTheMetadata`. `SmallHeapTest` covers the conversions at a node's start.
