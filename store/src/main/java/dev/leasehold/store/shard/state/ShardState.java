package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A shard's replicated data, and its checkpoints. All changes go through {@link CommandApplier}.
 */
public final class ShardState {
  /** Unsaved changes on the heap count this many times, because collections copy them. */
  private static final int HEAP_WEIGHT = 4;

  private static final long RETAINED_EVENT_BYTES = 16 << 20;
  private static final long MAX_REPLAYED_EVENT_BYTES = 512 << 10;

  public final Map<Long, Registration> registrations = new LinkedHashMap<>();
  public final ObjectTable objects;
  public final CallTable calls;
  public final DeadLetterTable deadLetters;

  public final MessageTable messages;
  private final OverlayTable overlay;

  /** Indexed by target shard. */
  public final Outbox[] outboxes;

  /** Indexed by source shard. */
  private final ConsumedSet[] consumedSets;

  /** The running imports by ID. */
  public final Map<Long, ImportPhase> importPhases = new LinkedHashMap<>();

  WorldSettings settings;
  long lastRegistrationId;
  long objectCount;
  long openWorkCount;
  long rejectedRecordCount;
  long localMessageCount;

  // A new header counts on from these, so that no epoch or dead letter key of an ID is used twice.
  long maxDeletedEpoch;
  long maxDeletedVersion;

  /**
   * Recent events, tagged with their numbers. They are not checkpointed: a subscriber that misses
   * them is told of the gap.
   */
  private final Arena events = new Arena();

  /**
   * {@code maxMessageBytes} limits the messages in memory: once to this shard, and once to all
   * others.
   */
  public ShardState(StorageView view, int shardCount, long maxMessageBytes) {
    ShardMetadata metadata = ShardMetadata.readFrom(view, shardCount);
    metadata.registrations().forEach(row -> registrations.put(row.id(), new Registration(row)));
    objects = new ObjectTable(view, registrations);
    calls = new CallTable(view, metadata.calls());
    overlay = new OverlayTable(view);
    deadLetters = new DeadLetterTable(overlay);
    messages = new MessageTable(view, overlay, maxMessageBytes);
    outboxes = new Outbox[shardCount];
    Arrays.setAll(
        outboxes,
        shardId ->
            new Outbox(
                shardId, metadata.outboxes().get(shardId), overlay, maxMessageBytes / shardCount));
    localMessageCount = metadata.localMessageCount();
    consumedSets =
        metadata.consumedSets().stream().map(ConsumedSet::new).toArray(ConsumedSet[]::new);
    settings = metadata.settings();
    lastRegistrationId = metadata.lastRegistrationId();
    objectCount = metadata.objectCount();
    rejectedRecordCount = metadata.rejectedRecordCount();
    maxDeletedEpoch = metadata.maxDeletedEpoch();
    maxDeletedVersion = metadata.maxDeletedVersion();
    importPhases.putAll(metadata.importPhases());
    openWorkCount =
        objects.getCachedObjects().stream()
            .filter(object -> object.hasAnyFlag(ObjectFlags.OPEN_WORK))
            .count();
  }

  public long getExpiredRegistrationCount() {
    return lastRegistrationId - registrations.size();
  }

  public long getOutboxSize() {
    return Arrays.stream(outboxes).mapToLong(Outbox::getEnvelopeCount).sum();
  }

  public long getSentMessageCount() {
    return localMessageCount + Arrays.stream(outboxes).mapToLong(Outbox::getSentCount).sum();
  }

  /** Returns the size of the messages that wait in storage. */
  public long getStoredMessageBytes() {
    return messages.stored.getByteCount()
        + Arrays.stream(outboxes).mapToLong(Outbox::getStoredBytes).sum();
  }

  /** Returns the memory that completed checkpoints would free. */
  public long getUnsavedBytes() {
    return objects.getUnsavedBytes()
        + calls.getUnsavedBytes()
        + HEAP_WEIGHT * overlay.getUnsavedBytes();
  }

  /** Returns the number above the highest one that was received from {@code sourceShardId}. */
  public long getReceivedEnd(int sourceShardId) {
    return consumedSets[sourceShardId].getEnd();
  }

  /** Records a message from another shard. Returns false if it was received before. */
  boolean tryReceive(int sourceShardId, long sequence) {
    if (sourceShardId < 0
        || sourceShardId >= consumedSets.length
        || !consumedSets[sourceShardId].canAdd(sequence)) {
      return false;
    }
    consumedSets[sourceShardId].add(sequence);
    return true;
  }

  /** Sets the status bits of {@code object} to those in {@code flags}, and updates the counts. */
  void setStatusFlags(StoredObject object, int flags) {
    objectCount +=
        Integer.signum(flags & ObjectFlags.EXISTS)
            - Integer.signum(object.flags & ObjectFlags.EXISTS);
    openWorkCount +=
        Integer.signum(flags & ObjectFlags.OPEN_WORK)
            - Integer.signum(object.flags & ObjectFlags.OPEN_WORK);
    object.flags = flags & ObjectFlags.STATUS_MASK;
  }

  void appendEvent(StoredObject object, byte[] payload) {
    object.lastEvent = events.append(object.lastEvent, ++object.eventCount, payload);
    events.discardBefore(events.getEnd() - RETAINED_EVENT_BYTES);
  }

  public List<GatewayMessage.Event> readEvents(StoredObject object, long afterNumber) {
    if (afterNumber >= object.eventCount) {
      return List.of();
    }
    return events.readChain(object.lastEvent, afterNumber + 1, MAX_REPLAYED_EVENT_BYTES).stream()
        .map(event -> new GatewayMessage.Event(object.id, event.tag(), event.data()))
        .toList();
  }

  public Checkpoint captureCheckpoint(long localTimeMillis) {
    // The call table's row describes its latest capture, so the tables come first.
    List<Checkpoint> tables =
        List.of(
            objects.captureCheckpoint(),
            calls.captureCheckpoint(localTimeMillis),
            messages.captureCheckpoint(),
            overlay.captureCheckpoint());
    ShardMetadata metadata =
        new ShardMetadata(
            settings,
            lastRegistrationId,
            registrations.values().stream().map(Registration::toRow).toList(),
            objectCount,
            rejectedRecordCount,
            maxDeletedEpoch,
            maxDeletedVersion,
            new LinkedHashMap<>(importPhases),
            calls.toRow(),
            Arrays.stream(outboxes).map(Outbox::toRow).toList(),
            Arrays.stream(consumedSets).map(ConsumedSet::toSequenceSet).toList(),
            localMessageCount);
    return new Checkpoint() {
      @Override
      public boolean continueCapture() {
        return tables.stream().anyMatch(Checkpoint::continueCapture);
      }

      @Override
      public void writeTo(StorageWriter writer) {
        tables.forEach(table -> table.writeTo(writer));
        metadata.writeTo(writer);
      }

      @Override
      public void complete(StorageView view) {
        // The tables share one reference to the view.
        StorageView previous = objects.getView();
        tables.forEach(table -> table.complete(view));
        previous.close();
      }
    };
  }

  public long getLastRegistrationId() {
    return lastRegistrationId;
  }

  public long getObjectCount() {
    return objectCount;
  }

  public long getOpenWorkCount() {
    return openWorkCount;
  }

  public long getRejectedRecordCount() {
    return rejectedRecordCount;
  }

  public WorldSettings getSettings() {
    return settings;
  }
}
