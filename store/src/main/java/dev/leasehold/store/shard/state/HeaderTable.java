package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.Quarantine;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The header and the position of the log of each object in memory, by handle. A usual record needs
 * only the object's hot row, which is one cache line.
 *
 * <p>A log is a sequence of numbered segments. A checkpoint ends the current segment, so each
 * segment is either wholly in storage or wholly in the arena.
 */
public final class HeaderTable {
  private static final int MAX_SEGMENT_BYTES = 1 << 20;

  // The words of a hot row.
  private static final int VERSION = 0;
  private static final int TICK_NUMBER = 1;
  private static final int WAKE_TIME_MILLIS = 2;
  private static final int LAST_FRAGMENT = 3;
  private static final int EPOCH = 4;
  private static final int OWNER_ID = 5;
  private static final int HOT_WORD_COUNT = 8;

  // The halves of its last two words.
  private static final int RELEASE = 12;
  private static final int SEGMENT_LENGTH = 13;
  private static final int FLAGS = 14;
  private static final int MODIFIED_GENERATION = 15;

  // The words of a cold row.
  private static final int EVENT_COUNT = 0;
  private static final int LAST_EVENT = 1;
  private static final int FIRST_SEGMENT = 2;
  private static final int CURRENT_SEGMENT = 3;
  private static final int SNAPSHOT_SEGMENT = 4;
  private static final int LENGTH_BEFORE_SEGMENT = 5;
  private static final int LENGTH_BEFORE_SNAPSHOT = 6;
  private static final int FAILURE_COUNT = 7;

  // The keys that the latest capture put into storage.
  private static final int SAVED_FIRST_SEGMENT = 8;
  private static final int SAVED_END_SEGMENT = 9;
  private static final int SAVED_TIMER_MILLIS = 10;
  private static final int SAVED_AS_RESIDENT = 11;

  /** See {@link dev.leasehold.protocol.shard.LogPosition#startVersion}. It is not stored. */
  private static final int LOG_START_VERSION = 12;

  private static final int GROUP_KEY = 13;
  private static final int COLD_WORD_COUNT = 14;

  /** The size of what {@link #captureRows} writes. */
  static final int CAPTURED_BYTES = (HOT_WORD_COUNT + COLD_WORD_COUNT) * Long.BYTES;

  /** A bit above the {@link ObjectFlags}: the object has a quarantine. */
  public static final int QUARANTINED = 1 << 29;

  private static final int HAS_FAILURES = 1 << 30;
  private static final int INTERNAL_FLAGS = QUARANTINED | HAS_FAILURES;

  /** An object with one of these flags needs an owner. */
  public static final int PENDING_WORK = ObjectFlags.TICKING | ObjectFlags.OPEN_WORK;

  /** An object with one of these flags runs no script. */
  public static final int BLOCKED = QUARANTINED | ObjectFlags.MIGRATION_FAILED;

  /** A large array starts a heap region. Its header and this padding fill a cache line. */
  private static final int PADDING_BYTES = 48;

  private long[] hot = {};
  private long[] cold = {};

  HeaderTable(int capacity) {
    ensureCapacity(capacity);
  }

  void ensureCapacity(int handleCount) {
    hot = Arrays.copyOf(hot, getHotIndex(handleCount));
    cold = Arrays.copyOf(cold, Math.multiplyExact(handleCount, COLD_WORD_COUNT));
  }

  void clearHeader(int handle) {
    Arrays.fill(hot, getHotIndex(handle), getHotIndex(handle + 1), 0);
    Arrays.fill(cold, handle * COLD_WORD_COUNT, (handle + 1) * COLD_WORD_COUNT, 0);
  }

  /** Fills an empty header from its stored form. */
  void loadHeader(int handle, StoredObject.Row row) {
    ObjectHeader header = row.header();
    setEpoch(handle, header.epoch());
    setOwnerId(handle, row.registrationId());
    setVersion(handle, header.version());
    setRelease(handle, header.release());
    setTickNumber(handle, header.tickNumber());
    setFlags(handle, header.flags());
    setQuarantined(handle, header.quarantine() != null);
    setWakeTimeMillis(handle, header.wakeTimeMillis());
    setEventCount(handle, header.eventCount());
    setFailureCount(handle, header.failureCount());
    setCold(handle, FIRST_SEGMENT, row.firstSegment());
    setCold(handle, CURRENT_SEGMENT, row.endSegment());
    setCold(handle, SNAPSHOT_SEGMENT, row.snapshotSegment());
    setCold(handle, LENGTH_BEFORE_SEGMENT, row.logLength());
    setCold(handle, LENGTH_BEFORE_SNAPSHOT, row.lengthBeforeSnapshot());
    setLogStartVersion(handle, header.version());
    setGroupKey(handle, row.groupKey());
    recordSavedKeys(handle);
  }

  /** Loads the hot row. The result has no meaning. */
  public long prefetchHeader(int handle) {
    return getVersion(handle) + getModifiedGeneration(handle);
  }

  /** Loads the cold row. The result has no meaning. */
  public long prefetchColdRow(int handle) {
    return getEventCount(handle) + getCold(handle, FAILURE_COUNT) + getLogStartVersion(handle);
  }

  public long getVersion(int handle) {
    return getHot(handle, VERSION);
  }

  void setVersion(int handle, long version) {
    setHot(handle, VERSION, version);
  }

  long getTickNumber(int handle) {
    return getHot(handle, TICK_NUMBER);
  }

  void setTickNumber(int handle, long tickNumber) {
    setHot(handle, TICK_NUMBER, tickNumber);
  }

  long getWakeTimeMillis(int handle) {
    return getHot(handle, WAKE_TIME_MILLIS);
  }

  void setWakeTimeMillis(int handle, long timeMillis) {
    setHot(handle, WAKE_TIME_MILLIS, timeMillis);
  }

  public long getEpoch(int handle) {
    return getHot(handle, EPOCH);
  }

  void setEpoch(int handle, long epoch) {
    setHot(handle, EPOCH, epoch);
  }

  /** Returns the ID of the registration that holds the lease, or 0. */
  public long getOwnerId(int handle) {
    return getHot(handle, OWNER_ID);
  }

  void setOwnerId(int handle, long registrationId) {
    setHot(handle, OWNER_ID, registrationId);
  }

  public boolean isLeasedTo(int handle, long registrationId, long expectedEpoch) {
    return registrationId != 0
        && getOwnerId(handle) == registrationId
        && getEpoch(handle) == expectedEpoch;
  }

  int getRelease(int handle) {
    return getHalf(handle, RELEASE);
  }

  void setRelease(int handle, int release) {
    setHalf(handle, RELEASE, release);
  }

  /** Returns the {@link ObjectFlags}. */
  int getFlags(int handle) {
    return getHalf(handle, FLAGS) & ~INTERNAL_FLAGS;
  }

  void setFlags(int handle, int flags) {
    replaceFlags(handle, ~INTERNAL_FLAGS, flags);
  }

  public boolean hasAnyFlag(int handle, int mask) {
    return (getHalf(handle, FLAGS) & mask) != 0;
  }

  void setQuarantined(int handle, boolean isQuarantined) {
    replaceFlags(handle, QUARANTINED, isQuarantined ? QUARANTINED : 0);
  }

  /** Returns whether every replica keeps the object in memory. */
  boolean isResident(int handle) {
    return getOwnerId(handle) != 0
        || hasAnyFlag(handle, PENDING_WORK | BLOCKED | ObjectFlags.CONNECTED);
  }

  int getFailureCount(int handle) {
    // See updateFailureCount for why it has no branch.
    return (getHalf(handle, FLAGS) & HAS_FAILURES)
        / HAS_FAILURES
        * (int) getCold(handle, FAILURE_COUNT);
  }

  void setFailureCount(int handle, int failureCount) {
    replaceFlags(handle, HAS_FAILURES, failureCount == 0 ? 0 : HAS_FAILURES);
    if (failureCount != 0) {
      setCold(handle, FAILURE_COUNT, failureCount);
    }
  }

  /**
   * Resets the failure count unless {@code recordFlags} has {@link ObjectFlags#RECOVERING}. A
   * branch would first be taken in a failover, and invalidate the sequencer's machine code then.
   */
  void updateFailureCount(int handle, int recordFlags) {
    replaceFlags(
        handle,
        (~recordFlags & ObjectFlags.RECOVERING) * (HAS_FAILURES / ObjectFlags.RECOVERING),
        0);
  }

  /** Returns the number of the checkpoint that contains, or will contain, the latest change. */
  int getModifiedGeneration(int handle) {
    return getHalf(handle, MODIFIED_GENERATION);
  }

  void setModifiedGeneration(int handle, int generation) {
    setHalf(handle, MODIFIED_GENERATION, generation);
  }

  long getEventCount(int handle) {
    return getCold(handle, EVENT_COUNT);
  }

  void setEventCount(int handle, long eventCount) {
    setCold(handle, EVENT_COUNT, eventCount);
  }

  /** Sets the event count, and forgets the retained events unless they end there. */
  void resumeEventsAt(int handle, long eventCount) {
    if (eventCount != getEventCount(handle)) {
      setEventCount(handle, eventCount);
      setCold(handle, LAST_EVENT, Arena.NO_POSITION);
    }
  }

  /** See {@link Command.SetGroups}. */
  public int getGroupKey(int handle) {
    return (int) getCold(handle, GROUP_KEY);
  }

  void setGroupKey(int handle, int groupKey) {
    setCold(handle, GROUP_KEY, groupKey);
  }

  long getLastEvent(int handle) {
    return getCold(handle, LAST_EVENT);
  }

  /** Adds an event to {@code events}, tagged with its number. */
  void appendEvent(int handle, Arena events, byte[] payload) {
    long number = getEventCount(handle) + 1;
    setEventCount(handle, number);
    setCold(handle, LAST_EVENT, events.append(getLastEvent(handle), number, payload));
  }

  long getLastFragment(int handle) {
    return getHot(handle, LAST_FRAGMENT);
  }

  long getFirstSegment(int handle) {
    return getCold(handle, FIRST_SEGMENT);
  }

  /** Returns the number above that of the last segment with data. */
  long getEndSegment(int handle) {
    return getCold(handle, CURRENT_SEGMENT) + Integer.signum(getHalf(handle, SEGMENT_LENGTH));
  }

  public long getLogLength(int handle) {
    return getCold(handle, LENGTH_BEFORE_SEGMENT) + getHalf(handle, SEGMENT_LENGTH);
  }

  long getLogStartVersion(int handle) {
    return getCold(handle, LOG_START_VERSION);
  }

  void setLogStartVersion(int handle, long version) {
    setCold(handle, LOG_START_VERSION, version);
  }

  /**
   * Appends to the log and applies the snapshot bits of {@code recordFlags}. The header must have
   * the record's version.
   */
  void appendLog(int handle, Arena arena, byte[] source, int offset, int length, int recordFlags) {
    if ((recordFlags & ObjectFlags.BEGIN_SNAPSHOT) != 0) {
      endSegment(handle);
      setCold(handle, SNAPSHOT_SEGMENT, getEndSegment(handle));
      setCold(handle, LENGTH_BEFORE_SNAPSHOT, getLogLength(handle));
    }
    if (length > 0) {
      int segmentLength = getHalf(handle, SEGMENT_LENGTH);
      setHot(
          handle,
          LAST_FRAGMENT,
          arena.append(getLastFragment(handle), segmentLength, source, offset, length));
      setHalf(handle, SEGMENT_LENGTH, segmentLength + length);
      if (segmentLength + length >= MAX_SEGMENT_BYTES) {
        endSegment(handle);
      }
    }
    if ((recordFlags & ObjectFlags.END_SNAPSHOT) != 0) {
      setCold(handle, FIRST_SEGMENT, getCold(handle, SNAPSHOT_SEGMENT));
      setCold(
          handle,
          LENGTH_BEFORE_SEGMENT,
          getCold(handle, LENGTH_BEFORE_SEGMENT) - getCold(handle, LENGTH_BEFORE_SNAPSHOT));
      setCold(handle, LENGTH_BEFORE_SNAPSHOT, 0);
      setLogStartVersion(handle, getVersion(handle));
    }
  }

  ObjectHeader toHeader(int handle, String objectId, @Nullable Quarantine quarantine) {
    return new ObjectHeader(
        objectId,
        getEpoch(handle),
        getVersion(handle),
        getRelease(handle),
        getTickNumber(handle),
        getFlags(handle),
        getWakeTimeMillis(handle),
        getEventCount(handle),
        getFailureCount(handle),
        quarantine);
  }

  /** Copies the object's part of a checkpoint, for {@link #readChange} of another table. */
  void captureRows(int handle, LongBuffer target) {
    endSegment(handle);
    target
        .put(hot, getHotIndex(handle), HOT_WORD_COUNT)
        .put(cold, handle * COLD_WORD_COUNT, COLD_WORD_COUNT);
    recordSavedKeys(handle);
  }

  /** Interprets the result of {@link #captureRows}. It overwrites this table's first header. */
  ObjectChange readChange(
      LongBuffer source,
      int handle,
      String objectId,
      @Nullable Quarantine quarantine,
      byte[] indexKeys) {
    source.get(hot, getHotIndex(0), HOT_WORD_COUNT).get(cold, 0, COLD_WORD_COUNT);
    return new ObjectChange(
        handle,
        objectId,
        new StoredObject.Row(
            toHeader(0, objectId, quarantine),
            getOwnerId(0),
            getFirstSegment(0),
            getEndSegment(0),
            getCold(0, SNAPSHOT_SEGMENT),
            getLogLength(0),
            getCold(0, LENGTH_BEFORE_SNAPSHOT),
            getGroupKey(0),
            indexKeys),
        getLastFragment(0),
        getCold(0, SAVED_FIRST_SEGMENT),
        Math.min(getCold(0, SAVED_END_SEGMENT), getFirstSegment(0)),
        getCold(0, SAVED_AS_RESIDENT) != 0,
        isResident(0),
        getCold(0, SAVED_TIMER_MILLIS),
        getIndexedTimerMillis(0));
  }

  private long getIndexedTimerMillis(int handle) {
    return isResident(handle) ? 0 : getWakeTimeMillis(handle);
  }

  private void recordSavedKeys(int handle) {
    setCold(handle, SAVED_FIRST_SEGMENT, getFirstSegment(handle));
    setCold(handle, SAVED_END_SEGMENT, getEndSegment(handle));
    setCold(handle, SAVED_TIMER_MILLIS, getIndexedTimerMillis(handle));
    setCold(handle, SAVED_AS_RESIDENT, isResident(handle) ? 1 : 0);
  }

  private void endSegment(int handle) {
    setCold(handle, CURRENT_SEGMENT, getEndSegment(handle));
    setCold(handle, LENGTH_BEFORE_SEGMENT, getLogLength(handle));
    setHalf(handle, SEGMENT_LENGTH, 0);
  }

  private void replaceFlags(int handle, int mask, int flags) {
    setHalf(handle, FLAGS, (getHalf(handle, FLAGS) & ~mask) | (flags & mask));
  }

  private static int getHotIndex(int handle) {
    return PADDING_BYTES / Long.BYTES + handle * HOT_WORD_COUNT;
  }

  private long getHot(int handle, int word) {
    return hot[getHotIndex(handle) + word];
  }

  private void setHot(int handle, int word, long value) {
    hot[getHotIndex(handle) + word] = value;
  }

  /** {@code half} is twice the word's number, plus 1 for its upper half. */
  private int getHalf(int handle, int half) {
    return (int) (getHot(handle, half >> 1) >> ((half & 1) * Integer.SIZE));
  }

  private void setHalf(int handle, int half, int value) {
    long difference = Integer.toUnsignedLong(getHalf(handle, half) ^ value);
    hot[getHotIndex(handle) + (half >> 1)] ^= difference << ((half & 1) * Integer.SIZE);
  }

  private long getCold(int handle, int word) {
    return cold[handle * COLD_WORD_COUNT + word];
  }

  private void setCold(int handle, int word, long value) {
    cold[handle * COLD_WORD_COUNT + word] = value;
  }
}
