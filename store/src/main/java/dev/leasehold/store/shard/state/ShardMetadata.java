package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shard's state that every checkpoint writes whole. The lists are indexed by the
 * other shard's ID.
 */
record ShardMetadata(
    WorldSettings settings,
    long lastRegistrationId,
    List<Registration.Row> registrations,
    long objectCount,
    long rejectedRecordCount,
    long maxDeletedEpoch,
    long maxDeletedVersion,
    Map<Long, ImportPhase> importPhases,
    CallTable.Row calls,
    List<Outbox.Row> outboxes,
    List<ChannelMessage.SequenceSet> consumedSets,
    @Added long localMessageCount,
    @Added DeadLetterTable.@Nullable Row deadLetters,
    @Added @Nullable ShardMap shardMap) {
  /** Covers all of the shard's keys and values. */
  private static final int FORMAT_VERSION = 3;

  private static final Codec<ShardMetadata> CODEC = Codec.of(ShardMetadata.class);

  static ShardMetadata readFrom(StorageView view, ShardMap initialMap) {
    byte[] value = view.get(StorageKeys.getFirstKey(StorageKeys.METADATA));
    if (value == null) {
      return new ShardMetadata(
          WorldSettings.INITIAL,
          0,
          List.of(),
          0,
          0,
          0,
          0,
          Map.of(),
          new CallTable.Row(0, 0, Map.of()),
          Collections.nCopies(initialMap.getShardIdLimit(), Outbox.Row.EMPTY),
          Collections.nCopies(
              initialMap.getShardIdLimit(), new ChannelMessage.SequenceSet(0, List.of())),
          0,
          null,
          initialMap);
    }
    ShardMetadata metadata = decode(value);
    if (metadata.outboxes().size() != initialMap.getShardIdLimit()) {
      throw new IllegalStateException(
          "The shard's data has shardCount "
              + metadata.outboxes().size()
              + "; expected "
              + initialMap.getShardIdLimit());
    }
    return metadata;
  }

  static ShardMetadata decode(byte[] value) {
    ByteReader input = new ByteReader(value);
    int formatVersion = input.readInt();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new IllegalStateException(
          "The shard's data has format version "
              + formatVersion
              + "; this program reads versions 1 to "
              + FORMAT_VERSION);
    }
    return CODEC.read(input);
  }

  ShardMetadata withSettings(WorldSettings newSettings) {
    return new ShardMetadata(
        newSettings,
        lastRegistrationId,
        registrations,
        objectCount,
        rejectedRecordCount,
        maxDeletedEpoch,
        maxDeletedVersion,
        importPhases,
        calls,
        outboxes,
        consumedSets,
        localMessageCount,
        deadLetters,
        shardMap);
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeInt(FORMAT_VERSION);
    CODEC.write(output, this);
    return output.toByteArray();
  }

  void writeTo(StorageWriter writer) {
    writer.put(StorageKeys.getFirstKey(StorageKeys.METADATA), encode());
  }
}
