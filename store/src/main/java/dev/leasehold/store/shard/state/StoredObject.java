package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.TurnInput;
import org.jspecify.annotations.Nullable;

/**
 * An object's header and the position of its log, while the object is in a replica's memory.
 *
 * <p>The log is a sequence of numbered segments. A checkpoint ends the current segment, so each
 * segment is either wholly in storage or wholly in the arena.
 */
public final class StoredObject {
  private static final int MAX_SEGMENT_BYTES = 1 << 20;

  public final String id;
  @Nullable Registration owner;
  int ownerIndex;
  int release;
  int flags;
  long eventCount;
  int failureCount;
  @Nullable Quarantine quarantine;

  long firstSegment;
  long lastEvent = Arena.NO_POSITION;
  private int currentSegmentLength;
  private long snapshotSegment;
  private long lengthBeforeSnapshot;

  /** The number of the checkpoint that contains, or will contain, the latest change. */
  int modifiedGeneration;

  /** Whether that checkpoint has yet to copy the header. */
  boolean isUncaptured;

  /** Whether {@link ObjectIndex} contains this instance. */
  boolean isIndexed;

  /**
   * Not replicated: the leader's index for its own state of the object, or 0. Prevents eviction.
   */
  private int attachmentIndex;

  /** Not replicated: the messages that the leader has delivered without such state. */
  public byte directMessageCount;

  // The keys that the latest capture put into storage.
  private long capturedFirstSegment;
  private long capturedEndSegment;
  private long capturedTimerMillis;
  private boolean wasResident;

  // What every record needs is declared last, so that it shares cache lines with the smaller
  // fields.
  long version;
  long tickNumber;
  long wakeTimeMillis;
  long logLength;
  long lastFragment = Arena.NO_POSITION;
  private long currentSegment;
  private final long keyLow;
  private final long keyHigh;
  long epoch;

  /**
   * The stored form of the header. The log consists of segments {@code firstSegment <= n <
   * endSegment}.
   */
  public record Row(
      ObjectHeader header,
      long registrationId,
      long firstSegment,
      long endSegment,
      long snapshotSegment,
      long logLength,
      long lengthBeforeSnapshot) {
    public static final Codec<Row> CODEC = Codec.of(Row.class);
  }

  StoredObject(ObjectKey key) {
    id = key.toObjectId();
    keyLow = key.low;
    keyHigh = key.high;
  }

  public StoredObject(Row row, @Nullable Registration owner) {
    this(ObjectKey.of(row.header().objectId()));
    ObjectHeader header = row.header();
    epoch = header.epoch();
    version = header.version();
    release = header.release();
    tickNumber = header.tickNumber();
    flags = header.flags();
    wakeTimeMillis = header.wakeTimeMillis();
    eventCount = header.eventCount();
    failureCount = header.failureCount();
    quarantine = header.quarantine();
    firstSegment = row.firstSegment();
    currentSegment = row.endSegment();
    snapshotSegment = row.snapshotSegment();
    logLength = row.logLength();
    lengthBeforeSnapshot = row.lengthBeforeSnapshot();
    if (owner != null) {
      owner.addObject(this);
    }
    recordCapturedKeys();
  }

  boolean hasKey(ObjectKey key) {
    return keyLow == key.low && keyHigh == key.high && (keyHigh >= 0 || id.equals(key.text));
  }

  ObjectKey toKey() {
    return new ObjectKey(keyLow, keyHigh, keyHigh < 0 ? id : null);
  }

  /** Reads each cache line that a record needs. The result has no meaning. */
  long readCacheLines() {
    return version + keyHigh + (owner == null ? 0 : 1);
  }

  boolean isNextRecord(ParsedRecord record) {
    return record.version == version + 1 && record.release >= release;
  }

  /** Takes over the counters of an accepted record. */
  void advanceHeader(ParsedRecord record) {
    if (record.epoch != epoch || !isNextRecord(record)) {
      throw new IllegalStateException(
          "%s: record has epoch %d and version %d; expected %d and %d"
              .formatted(id, record.epoch, record.version, epoch, version + 1));
    }
    version = record.version;
    release = record.release;
    wakeTimeMillis = record.wakeTimeMillis;
    if (record.input instanceof TurnInput.Tick tick) {
      tickNumber = tick.tickNumber();
    }
    if ((record.flags & ObjectFlags.RECOVERING) == 0) {
      failureCount = 0;
    }
  }

  public boolean hasAnyFlag(int mask) {
    return (flags & mask) != 0;
  }

  /** Returns whether nothing has used the ID, so that a call or an import may create the object. */
  public boolean isAbsent() {
    return !hasAnyFlag(ObjectFlags.EXISTS | ObjectFlags.DESTROYED | ObjectFlags.OPEN_WORK);
  }

  /** Returns whether a quarantine or a failed migration keeps the object from running script. */
  public boolean isBlocked() {
    return quarantine != null || hasAnyFlag(ObjectFlags.MIGRATION_FAILED);
  }

  public boolean hasPendingWork() {
    return hasAnyFlag(ObjectFlags.TICKING | ObjectFlags.OPEN_WORK);
  }

  /** Returns whether {@code registration} holds the object's lease under {@code expectedEpoch}. */
  public boolean isLeasedTo(@Nullable Registration registration, long expectedEpoch) {
    return owner != null && owner.equals(registration) && epoch == expectedEpoch;
  }

  public boolean isIndexed() {
    return isIndexed;
  }

  public int getAttachmentIndex() {
    return attachmentIndex;
  }

  public void setAttachmentIndex(int index) {
    attachmentIndex = index;
  }

  /** Returns whether every replica keeps the object in memory. */
  boolean isResident() {
    return owner != null || hasPendingWork() || isBlocked();
  }

  public ObjectHeader toHeader() {
    return new ObjectHeader(
        id,
        epoch,
        version,
        release,
        tickNumber,
        flags,
        wakeTimeMillis,
        eventCount,
        failureCount,
        quarantine);
  }

  /** Appends to the log and applies the snapshot bits of {@code recordFlags}. */
  void appendLog(Arena arena, byte[] source, int offset, int length, int recordFlags) {
    if ((recordFlags & ObjectFlags.BEGIN_SNAPSHOT) != 0) {
      endSegment();
      snapshotSegment = currentSegment;
      lengthBeforeSnapshot = logLength;
    }
    if (length > 0) {
      lastFragment = arena.append(lastFragment, currentSegment, source, offset, length);
      logLength += length;
      currentSegmentLength += length;
      if (currentSegmentLength >= MAX_SEGMENT_BYTES) {
        endSegment();
      }
    }
    if ((recordFlags & ObjectFlags.END_SNAPSHOT) != 0) {
      firstSegment = snapshotSegment;
      logLength -= lengthBeforeSnapshot;
      lengthBeforeSnapshot = 0;
    }
  }

  ObjectChange captureChange() {
    isUncaptured = false;
    endSegment();
    Row row =
        new Row(
            toHeader(),
            owner == null ? 0 : owner.id,
            firstSegment,
            currentSegment,
            snapshotSegment,
            logLength,
            lengthBeforeSnapshot);
    ObjectChange change =
        new ObjectChange(
            id,
            row,
            lastFragment,
            capturedFirstSegment,
            Math.min(capturedEndSegment, firstSegment),
            wasResident,
            isResident(),
            capturedTimerMillis,
            getIndexedTimerMillis());
    recordCapturedKeys();
    return change;
  }

  private long getIndexedTimerMillis() {
    return isResident() ? 0 : wakeTimeMillis;
  }

  private void recordCapturedKeys() {
    capturedFirstSegment = firstSegment;
    capturedEndSegment = currentSegment;
    capturedTimerMillis = getIndexedTimerMillis();
    wasResident = isResident();
  }

  private void endSegment() {
    if (currentSegmentLength > 0) {
      currentSegment++;
      currentSegmentLength = 0;
    }
  }

  public long getEpoch() {
    return epoch;
  }

  public long getEventCount() {
    return eventCount;
  }

  public long getLogLength() {
    return logLength;
  }

  public @Nullable Registration getOwner() {
    return owner;
  }

  public int getRelease() {
    return release;
  }

  public long getVersion() {
    return version;
  }

  public long getWakeTimeMillis() {
    return wakeTimeMillis;
  }

  /** Returns the index in {@link Registration#objects} of the owner. */
  public int getOwnerIndex() {
    return ownerIndex;
  }
}
