package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shard's state that every checkpoint writes whole. The lists are indexed by the
 * other shard's ID, and may end early.
 */
public record ShardMetadata(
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
    List<Long> receivedEnds,
    long localMessageCount,
    DeadLetterTable.@Nullable Row deadLetters,
    ShardMap shardMap,
    @Added MoveState.@Nullable Row moves,
    @Added List<ShardIndexes.Row> indexes) {
  /** Covers all of the shard's keys and values. */
  public static final int FORMAT_VERSION = 5;

  private static final Codec<ShardMetadata> CODEC = Codec.of(ShardMetadata.class);

  /** Returns the metadata of a shard without data. */
  public static ShardMetadata createInitial(ShardMap shardMap) {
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
        List.of(),
        List.of(),
        0,
        null,
        shardMap,
        null,
        List.of());
  }

  /** {@code initialMap} is the map of a shard without data. */
  public static ShardMetadata readFrom(StorageView view, ShardMap initialMap) {
    byte[] value = view.get(StorageKeys.getFirstKey(StorageKeys.METADATA));
    return value == null ? createInitial(initialMap) : decode(value);
  }

  static ShardMetadata decode(byte[] value) {
    ByteReader input = new ByteReader(value);
    int formatVersion = input.readInt();
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalStateException(
          "The shard's data has format version %d; this program reads versions up to %d"
              .formatted(formatVersion, FORMAT_VERSION));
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
        receivedEnds,
        localMessageCount,
        deadLetters,
        shardMap,
        moves,
        indexes);
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeInt(FORMAT_VERSION);
    CODEC.write(output, this);
    return output.toByteArray();
  }

  public void writeTo(StorageWriter writer) {
    writer.put(StorageKeys.getFirstKey(StorageKeys.METADATA), encode());
  }
}
