package dev.leasehold.store.migration;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import dev.leasehold.store.shard.state.CallTable;
import dev.leasehold.store.shard.state.DeadLetterTable;
import dev.leasehold.store.shard.state.Outbox;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardMetadata;
import dev.leasehold.store.shard.state.ShardRestore;
import dev.leasehold.store.shard.state.StorageKeys;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts a shard's checkpoint of formats 1 to 4. Only its metadata differs. The conversion
 * changes a replica's working copy, which becomes durable as a whole with the next snapshot.
 */
public final class LegacyCheckpoints {
  private static final byte[] METADATA_KEY = StorageKeys.getFirstKey(StorageKeys.METADATA);
  private static final byte[] UPGRADE_KEY = StorageKeys.getFirstKey(StorageKeys.UPGRADE);
  private static final Codec<Metadata> METADATA_CODEC = Codec.of(Metadata.class);
  private static final Codec<UpgradeRow> UPGRADE_CODEC = Codec.of(UpgradeRow.class);

  record OutboxRow(
      long nextSequence,
      List<Version2Envelope> recentEnvelopes,
      @Added long trimmedSequence,
      @Added long storedCount,
      @Added long storedBytes,
      @Added List<ChannelMessage.Chunk> recentChunks,
      @Added long skippedCount,
      @Added long untrimmedSkippedCount) {
    Outbox.Row convertRow() {
      List<ChannelMessage.Chunk> chunks =
          Stream.concat(
                  recentEnvelopes.stream().map(Version2Envelope::toChunk), recentChunks.stream())
              .toList();
      // Format 1 has no trimmedSequence, and stores no envelope.
      long firstSequence =
          storedCount > 0 || skippedCount > 0
              ? trimmedSequence
              : chunks.stream()
                  .mapToLong(ChannelMessage.Chunk::firstSequence)
                  .min()
                  .orElse(nextSequence);
      return new Outbox.Row(
          nextSequence,
          firstSequence,
          storedCount,
          storedBytes,
          chunks,
          skippedCount,
          untrimmedSkippedCount);
    }
  }

  /** Follows a version from 1 to 3; format 4 wrote 3. */
  record Metadata(
      WorldSettings settings,
      long lastRegistrationId,
      List<Registration.Row> registrations,
      long objectCount,
      long rejectedRecordCount,
      long maxDeletedEpoch,
      long maxDeletedVersion,
      Map<Long, ImportPhase> importPhases,
      CallTable.Row calls,
      List<OutboxRow> outboxes,
      List<ConsumedSet.SequenceSet> consumedSets,
      @Added long localMessageCount,
      @Added DeadLetterTable.@Nullable Row deadLetters) {
    ShardMetadata convertMetadata() {
      return new ShardMetadata(
          settings,
          lastRegistrationId,
          registrations,
          objectCount,
          rejectedRecordCount,
          maxDeletedEpoch,
          maxDeletedVersion,
          importPhases,
          calls,
          outboxes.stream().map(OutboxRow::convertRow).toList(),
          consumedSets.stream().map(ConsumedSet.SequenceSet::end).toList(),
          localMessageCount,
          deadLetters,
          ShardMap.createProvisional(outboxes.size()),
          null,
          List.of());
    }
  }

  /** The value of {@link StorageKeys#UPGRADE}; the list is indexed by source shard. */
  record UpgradeRow(List<ConsumedSet.SequenceSet> consumedSets) {}

  private LegacyCheckpoints() {}

  /** Changes nothing in a checkpoint of the current format. */
  public static void convertCheckpoint(StorageView view, StorageWriter writer, int shardCount) {
    byte[] value = view.get(METADATA_KEY);
    if (value == null) {
      // Before format 5, a shard's first snapshot was empty.
      ShardMetadata.createInitial(ShardMap.createProvisional(shardCount)).writeTo(writer);
    } else {
      convertMetadata(value, writer::put);
    }
  }

  /** Passes the entries that a restored shard stores for one entry of a backup of any format. */
  public static void restoreEntry(
      byte[] key, byte[] value, long nowMillis, BiConsumer<byte[], byte[]> output) {
    BiConsumer<byte[], byte[]> restorer =
        (newKey, newValue) ->
            output.accept(newKey, ShardRestore.convertBackupEntry(newKey, newValue, nowMillis));
    if (!Arrays.equals(key, METADATA_KEY) || !convertMetadata(value, restorer)) {
      restorer.accept(key, value);
    }
  }

  /** Returns false, and passes no entry, unless {@code value} has an earlier format. */
  private static boolean convertMetadata(byte[] value, BiConsumer<byte[], byte[]> output) {
    ByteReader input = new ByteReader(value);
    int formatVersion = input.readInt();
    if (formatVersion < 1 || formatVersion >= ShardMetadata.FORMAT_VERSION) {
      return false;
    }
    Metadata metadata = METADATA_CODEC.read(input);
    output.accept(METADATA_KEY, metadata.convertMetadata().encode());
    output.accept(UPGRADE_KEY, UPGRADE_CODEC.encode(new UpgradeRow(metadata.consumedSets())));
    return true;
  }

  static List<ConsumedSet> readConsumedSets(StorageView view, int shardCount) {
    byte[] value = view.get(UPGRADE_KEY);
    List<ConsumedSet.SequenceSet> sets =
        value == null
            ? Collections.nCopies(shardCount, new ConsumedSet.SequenceSet(0, List.of()))
            : UPGRADE_CODEC.decode(value).consumedSets();
    return sets.stream().map(ConsumedSet::new).toList();
  }

  /** Returns {@code checkpoint} with {@code consumedSets}, which are empty after the upgrade. */
  static Checkpoint addConsumedSets(Checkpoint checkpoint, List<ConsumedSet> consumedSets) {
    UpgradeRow row = new UpgradeRow(consumedSets.stream().map(ConsumedSet::toSequenceSet).toList());
    return new Checkpoint() {
      @Override
      public boolean continueCapture() {
        return checkpoint.continueCapture();
      }

      @Override
      public void writeTo(StorageWriter writer) {
        checkpoint.writeTo(writer);
        if (row.consumedSets().isEmpty()) {
          writer.delete(UPGRADE_KEY);
        } else {
          writer.put(UPGRADE_KEY, UPGRADE_CODEC.encode(row));
        }
      }

      @Override
      public void complete(StorageView view) {
        checkpoint.complete(view);
      }
    };
  }
}
