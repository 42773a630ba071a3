package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.index.IndexKey;
import dev.leasehold.protocol.shard.ChannelMessage;
import java.util.function.Consumer;

/** Tells to which objects each row of a shard's storage belongs, and so to which hash ranges. */
public final class StoredRows {
  private StoredRows() {}

  /**
   * Passes the ID of each object whose data or waiting messages the row has. Content that stored
   * messages share has none, because their rows name it.
   */
  public static void visitObjectIds(byte[] key, byte[] value, Consumer<String> visitor) {
    switch (key[0]) {
      case StorageKeys.HEADER, StorageKeys.RESIDENT ->
          visitor.accept(StorageKeys.decodeObjectKey(key));
      case StorageKeys.SEGMENT, StorageKeys.DEAD_LETTER, StorageKeys.QUEUE ->
          visitor.accept(StorageKeys.decodeNumberedKeyId(key));
      case StorageKeys.TIMER -> visitor.accept(StorageKeys.decodeTimedKeyId(key));
      case StorageKeys.INDEX -> visitor.accept(IndexKey.decodeObjectId(key));
      case StorageKeys.CALL -> visitor.accept(CallIdentity.fromStorageKey(key).objectId());
      case StorageKeys.MESSAGE -> visitor.accept(MessageRow.CODEC.decode(value).target());
      case StorageKeys.RECENT_MESSAGES ->
          RecentMessagePages.readEntry(
              key, value, (batch, index, _) -> visitor.accept(batch.getObjectId(index)));
      case StorageKeys.OUTBOX -> visitTargets(Outbox.decodeValue(value).chunk(), visitor);
      case StorageKeys.METADATA -> {
        ShardMetadata metadata = ShardMetadata.decode(value);
        metadata.calls().runningDigests().keySet().forEach(call -> visitor.accept(call.objectId()));
        metadata
            .outboxes()
            .forEach(
                outbox -> outbox.recentChunks().forEach(chunk -> visitTargets(chunk, visitor)));
      }
      case StorageKeys.CONTENT, StorageKeys.REFERENCE_COUNT, StorageKeys.UPGRADE -> {}
      default -> throw new IllegalArgumentException("Unknown storage key prefix " + key[0]);
    }
  }

  private static void visitTargets(ChannelMessage.Chunk chunk, Consumer<String> visitor) {
    MessageBatch batch = ChunkParser.parseChunk(/* sourceShardId= */ 0, chunk);
    for (int index = 0; index < batch.size; index++) {
      visitor.accept(batch.getObjectId(index));
    }
  }
}
