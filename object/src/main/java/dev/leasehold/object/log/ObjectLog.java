package dev.leasehold.object.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.object.schedule.ScheduleChange;
import dev.leasehold.object.schedule.SleepTable;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.codec.Segments;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.script.HeapGuard;
import dev.leasehold.script.MergedDelta;
import dev.leasehold.script.ScriptInstance;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The decoded content of an object's log: schedule, custody and script state.
 *
 * <p>The log is a sequence of sections, each introduced by a tag byte. A changed section format
 * takes a new tag, and an unknown tag is refused. When the log has outgrown the content, the next
 * record begins a snapshot, and the shard drops the earlier bytes once it is complete.
 */
public final class ObjectLog {
  private static final int SCHEDULE_SECTION = 1;
  private static final int LEDGER_SECTION = 2;
  private static final int SCRIPT_SECTION = 3;
  private static final int VERSION_SECTION = 4;

  /** An empty section that adds 1 to the version. */
  private static final int NEXT_VERSION_SECTION = 5;

  /** Like {@link #NEXT_VERSION_SECTION}, but leaves {@link #contentVersion} unchanged. */
  private static final int SAME_CONTENT_SECTION = 6;

  /** Follows a {@link #VERSION_SECTION} if {@link #contentVersion} is lower. */
  private static final int CONTENT_VERSION_SECTION = 7;

  private static final int SLEEP_SECTION = 8;

  /** An empty section. See {@link #requestHandlerSnapshot}. */
  private static final int HANDLER_SNAPSHOT_REQUEST_SECTION = 9;

  /** Has {@link SkippedVersions}, and raises the version to the last of them. */
  private static final int SKIPPED_VERSIONS_SECTION = 10;

  /** Has a {@link VolatileSource}. No snapshot repeats it. */
  private static final int VOLATILE_SOURCE_SECTION = 32;

  /** The log's size, in snapshots, at which a snapshot begins although a handler is suspended. */
  private static final int SUSPENDED_GROWTH_FACTOR = 3;

  /** A snapshot begins after this much at the latest, because a load holds the whole log. */
  private static final long MAX_DELTA_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final int SNAPSHOT_CHUNK_BYTES = 64 << 10;
  private static final int MIN_DELTA_BYTES = 1 << 10;
  private static final int ESTIMATED_ITEM_BYTES = 32;
  private static final int ACTIVATION_HEAP_BYTES = 1 << 10;
  private static final int LEDGER_ENTRY_HEAP_BYTES = 256;

  private final ScriptInstance script;
  private final ExchangeAgent exchanges;
  private final Schedule schedule;

  /** The length of the stored log, including records that are not committed yet. */
  private long logBytes;

  /** The length of the latest snapshot, without the records between its chunks, or an estimate. */
  private long compactedBytes;

  /** The version at which state, inventory or balances last changed. */
  private long contentVersion;

  /** Null between records while no handler sleeps. */
  private @Nullable SleepTable sleeps;

  /** Those above {@link #contentVersion}. */
  private List<SkippedVersions> skippedVersions = List.of();

  /** See {@link #skipVersionsThrough}. */
  private long lastSkippedVersion;

  /** The version before the current turn. */
  private long version;

  private boolean hasUnwrittenVersion;
  private boolean isSnapshotRequested;
  private boolean hasUnwrittenHandlerSnapshotRequest;
  private boolean isHandlerSnapshotRequested;
  private @Nullable Snapshot snapshot;

  private @Nullable VolatileSource volatileSource;
  private boolean hasUnwrittenVolatileSource;

  /** The progress of an unfinished snapshot. */
  private static final class Snapshot {
    long startOffset;
    long chunkBytes;
    boolean includesHandlers;
    boolean isScriptComplete;
    boolean isLedgerComplete;
  }

  private ObjectLog(ScriptInstance script, ExchangeAgent exchanges, Schedule schedule) {
    this.script = script;
    this.exchanges = exchanges;
    this.schedule = schedule;
  }

  public static ObjectLog createEmpty(String objectId) {
    return new ObjectLog(
        ScriptInstance.createEmpty(objectId), new ExchangeAgent(objectId), new Schedule());
  }

  /** Decodes the log of an {@code ObjectImage}. Needs no script engine. */
  public static ObjectLog load(String objectId, List<byte[]> log) {
    return load(objectId, log, HeapGuard.NONE);
  }

  /**
   * Iterates over {@code log} once. {@code guard} also applies to the later decoding of the state.
   */
  public static ObjectLog load(String objectId, Iterable<byte[]> log, HeapGuard guard) {
    ObjectLog loaded = createEmpty(objectId);
    loaded.appendLog(objectId, log, guard);
    loaded.script.endLoad();
    return loaded;
  }

  /**
   * Loads the next records into a result of {@link #createEmpty}. {@link ScriptInstance#endLoad}
   * must follow the last ones. After an exception, this instance is unusable.
   */
  public void appendLog(String objectId, Iterable<byte[]> log, HeapGuard guard) {
    try {
      decodeSections(objectId, log, guard);
    } catch (DecodingException | HeapGuard.FullHeapException error) {
      throw error;
    } catch (RuntimeException error) {
      // A well-formed change can still contradict earlier ones, such as a vote in no open exchange.
      throw new DecodingException("The log of " + objectId + " is inconsistent: " + error, error);
    }
  }

  private void decodeSections(String objectId, Iterable<byte[]> log, HeapGuard guard) {
    ArrayDeque<byte[]> scriptSections = new ArrayDeque<>();
    List<SkippedVersions> skipped = new ArrayList<>(skippedVersions);
    for (byte[] element : log) {
      logBytes += element.length;
      ByteReader input = new ByteReader(element);
      while (input.hasRemaining()) {
        int tag = input.readByte();
        switch (tag) {
          case SCHEDULE_SECTION -> schedule.applyChange(ScheduleChange.CODEC.read(input));
          case LEDGER_SECTION -> exchanges.loadChanges(input);
          case VERSION_SECTION -> {
            version = input.readLong();
            contentVersion = version;
            skipped.clear();
          }
          case SKIPPED_VERSIONS_SECTION -> {
            skipped.add(SkippedVersions.CODEC.read(input));
            version = Math.max(version, skipped.getLast().last());
          }
          case NEXT_VERSION_SECTION -> {
            contentVersion = ++version;
            skipped.clear();
          }
          case SAME_CONTENT_SECTION -> version++;
          case CONTENT_VERSION_SECTION -> contentVersion = input.readLong();
          case SLEEP_SECTION -> getOrCreateSleeps().loadChange(input);
          case HANDLER_SNAPSHOT_REQUEST_SECTION -> isHandlerSnapshotRequested = true;
          case VOLATILE_SOURCE_SECTION -> volatileSource = VolatileSource.CODEC.read(input);
          case SCRIPT_SECTION -> scriptSections.add(input.readBytes());
          default ->
              throw new DecodingException(
                  "The log of "
                      + objectId
                      + " has unknown section tag "
                      + tag
                      + "; a newer version of Leasehold may have written it");
        }
      }
    }
    if (!scriptSections.isEmpty()) {
      script.appendSections(Segments.drainQueue(scriptSections), guard);
    }
    skippedVersions = List.copyOf(skipped);
    sleeps = sleeps == null || sleeps.size() == 0 ? null : sleeps;
    compactedBytes = (long) exchanges.getLedger().getItemCount() * ESTIMATED_ITEM_BYTES;
  }

  /** Takes the state of {@code leg}, and the schedule of a revived object. */
  public void restoreContent(ObjectLeg.Restoration leg) {
    script.importStateJson(leg.stateJson().getBytes(UTF_8), leg.stateVersion());
    ObjectLeg.Revival revival = leg.revival();
    if (revival != null) {
      for (ObjectLeg.Timer timer : revival.timers()) {
        schedule.setTimer(
            new ObjectTimer(
                timer.name(),
                timer.dueTimeMillis(),
                timer.method(),
                timer.argumentsJson().getBytes(UTF_8)));
      }
      schedule.setStopped(revival.hasStoppedTicks());
      schedule.cancelPlannedTick();
    }
  }

  public ScriptInstance getScript() {
    return script;
  }

  public ExchangeAgent getExchanges() {
    return exchanges;
  }

  public Schedule getSchedule() {
    return schedule;
  }

  public SleepTable getOrCreateSleeps() {
    if (sleeps == null) {
      sleeps = new SleepTable();
    }
    return sleeps;
  }

  public SleepTable.@Nullable Sleep findEarliestSleep() {
    return sleeps == null ? null : sleeps.findEarliestSleep();
  }

  /** Returns the approximate heap use of the timers and sleeps. */
  public long getTimerBytes() {
    return schedule.getTimerBytes()
        + (sleeps == null ? 0 : (long) sleeps.size() * Schedule.TIMER_OVERHEAD_BYTES);
  }

  /**
   * Returns the version that clients see. The header's version counts all records; this one leaves
   * out those that change nothing, such as a release, a snapshot chunk or another object's query.
   */
  public long getVersion() {
    return hasUnwrittenVersion ? getNextVersion() : version;
  }

  private long getNextVersion() {
    return Math.max(version, lastSkippedVersion) + 1;
  }

  /** Makes new versions exceed {@code lastVersion}. Call it before the first turn. */
  public void skipVersionsThrough(long lastVersion) {
    lastSkippedVersion = lastVersion;
  }

  /** Lists those that were skipped since the content last changed. */
  public List<SkippedVersions> listSkippedVersions() {
    return skippedVersions;
  }

  /** Gives the next record a new version, if it has none yet, and returns that version. */
  public long advanceVersion() {
    hasUnwrittenVersion = true;
    return getNextVersion();
  }

  public boolean hasUnwrittenVersion() {
    return hasUnwrittenVersion;
  }

  /** Returns the version before the current turn. */
  public long getWrittenVersion() {
    return version;
  }

  /** Returns whether state, inventory and balances are still those of {@code objectVersion}. */
  public boolean isUnchangedSince(long objectVersion) {
    return hasContentChanges()
        ? objectVersion == getContentVersion()
        : (objectVersion >= contentVersion
            && objectVersion <= version
            && skippedVersions.stream()
                .noneMatch(skipped -> skipped.containsVersion(objectVersion)));
  }

  /**
   * Returns the lowest version for which {@link #isUnchangedSince} holds. It is that of the current
   * turn if that has changed the content.
   */
  public long getContentVersion() {
    return hasContentChanges() ? getNextVersion() : contentVersion;
  }

  private boolean hasContentChanges() {
    return script.hasStateDelta() || exchanges.getLedger().hasAssetChanges();
  }

  /** Returns the latest one in the loaded log, which may be outdated, or null. */
  public @Nullable VolatileSource getVolatileSource() {
    return volatileSource;
  }

  /** Adds {@code source} to the next record. Null only forgets the loaded one. */
  public void setVolatileSource(@Nullable VolatileSource source) {
    volatileSource = source;
    hasUnwrittenVolatileSource = source != null;
  }

  public long getLogBytes() {
    return logBytes;
  }

  /** Returns a high estimate of the heap that the active object occupies, in constant time. */
  public long estimateHeapBytes() {
    AssetLedger ledger = exchanges.getLedger();
    return ACTIVATION_HEAP_BYTES
        + script.estimateHeapBytes()
        + getTimerBytes()
        + (long) LEDGER_ENTRY_HEAP_BYTES * (ledger.getItemCount() + ledger.getCurrencyCount());
  }

  /** Returns the header's wake time: the due time of the earliest timer, or 0. */
  public long getWakeTimeMillis() {
    ObjectTimer timer = schedule.getEarliestTimer();
    return timer == null ? 0 : Math.max(1, timer.dueTimeMillis());
  }

  public boolean hasOpenWork() {
    return script.getHandlerCount() > 0 || exchanges.hasOpenWork();
  }

  /** Returns whether a change must be logged. A replanned tick can wait for the next record. */
  public boolean hasChanges() {
    return script.hasDelta()
        || exchanges.hasChanges()
        || schedule.hasChanges()
        || (sleeps != null && sleeps.hasChanges());
  }

  /** Returns the unwritten changes. After {@link #createEmpty}, they are a complete log. */
  public byte[] encodeChanges() {
    ByteWriter output = new ByteWriter();
    output.writeByte(NEXT_VERSION_SECTION);
    return appendChanges(output);
  }

  /** As {@link #encodeChanges()}, for an object whose versions become the given ones. */
  public byte[] encodeChanges(
      long newVersion, long newContentVersion, List<SkippedVersions> skipped) {
    version = newVersion;
    contentVersion = newContentVersion;
    skippedVersions = skipped;
    ByteWriter output = new ByteWriter();
    writeAllVersions(output);
    return appendChanges(output);
  }

  /** Returns a complete log as groups of whole records, each of about {@code partBytes}. */
  public List<byte[]> encodeSnapshotParts(int partBytes) {
    requestSnapshot();
    List<byte[]> parts = new ArrayList<>();
    ByteWriter part = new ByteWriter();
    ByteWriter scratch = new ByteWriter();
    do {
      ByteWriter record = new ByteWriter();
      writeRecordData(record, scratch, /* continuesSnapshot= */ true);
      part.writeRaw(record.getBuffer(), 0, record.size());
      if (part.size() >= partBytes || snapshot == null) {
        parts.add(part.toByteArray());
        part.truncate(0);
      }
    } while (snapshot != null);
    return parts;
  }

  private void writeAllVersions(ByteWriter output) {
    output.writeByte(VERSION_SECTION);
    output.writeLong(version);
    if (contentVersion != version) {
      output.writeByte(CONTENT_VERSION_SECTION);
      output.writeLong(contentVersion);
    }
    skippedVersions.forEach(skipped -> writeSkippedVersions(output, skipped));
  }

  private static void writeSkippedVersions(ByteWriter output, SkippedVersions skipped) {
    output.writeByte(SKIPPED_VERSIONS_SECTION);
    SkippedVersions.CODEC.write(output, skipped);
  }

  private byte[] appendChanges(ByteWriter output) {
    writeScriptDelta(output, new ByteWriter());
    writeRuntimeChanges(output);
    return output.toByteArray();
  }

  /** Makes the next record begin a snapshot, after a change that freed most of the content. */
  public void requestSnapshot() {
    isSnapshotRequested = true;
  }

  /**
   * Returns whether suspended handlers keep the log more than {@code maxExcessBytes} above the size
   * at which an ordinary snapshot ends, not counting their own data.
   */
  public boolean needsHandlerSnapshot(long maxExcessBytes) {
    return logBytes > maxExcessBytes
        && script.getHandlerCount() > 0
        && logBytes - Math.max(script.getStoredHandlerSnapshotBytes(), script.getHandlerLogBytes())
            > maxExcessBytes
                + 2 * estimateSnapshotBytes()
                + Math.min(
                    MAX_DELTA_BYTES, (SUSPENDED_GROWTH_FACTOR - 1) * estimateSnapshotBytes());
  }

  /**
   * Asks the next activation for a snapshot that includes the suspended handlers. Only a replay can
   * record what that needs.
   */
  public void requestHandlerSnapshot() {
    hasUnwrittenHandlerSnapshotRequest = true;
  }

  /** Returns whether an earlier activation has called {@link #requestHandlerSnapshot}. */
  public boolean isHandlerSnapshotRequested() {
    return isHandlerSnapshotRequested;
  }

  /** Returns whether a snapshot with the suspended handlers is ready to begin, or unfinished. */
  public boolean hasHandlerSnapshotChunk() {
    return (script.hasHandlerSnapshot() && needsSnapshot())
        || (snapshot != null && snapshot.includesHandlers);
  }

  /** Returns whether an unfinished snapshot can proceed. */
  public boolean hasSnapshotChunk() {
    return snapshot != null && (!snapshot.isLedgerComplete || !script.isSnapshotBlocked());
  }

  /**
   * Writes one record's data to the empty {@code output}, and returns its snapshot flags.
   *
   * @param continuesSnapshot whether to add the next chunk of an unfinished snapshot
   */
  public int writeRecordData(ByteWriter output, ByteWriter scratch, boolean continuesSnapshot) {
    int flags = 0;
    writeVersion(output);
    writeScriptDelta(output, scratch);
    if (hasUnwrittenHandlerSnapshotRequest) {
      hasUnwrittenHandlerSnapshotRequest = false;
      output.writeByte(HANDLER_SNAPSHOT_REQUEST_SECTION);
    }
    if (hasUnwrittenVolatileSource) {
      hasUnwrittenVolatileSource = false;
      output.writeByte(VOLATILE_SOURCE_SECTION);
      VolatileSource.CODEC.write(output, requireNonNull(volatileSource));
    }
    int deltaBytes = output.size();
    if (needsSnapshot()) {
      isSnapshotRequested = false;
      flags = ObjectFlags.BEGIN_SNAPSHOT;
      snapshot = new Snapshot();
      snapshot.startOffset = logBytes;
      snapshot.includesHandlers = script.hasHandlerSnapshot();
      script.beginSnapshot();
      exchanges.beginSnapshot();
      schedule.takeSnapshot();
      writeAllVersions(output);
      if (sleeps != null) {
        sleeps.takeSnapshot();
      }
    }
    if (snapshot != null && (flags != 0 || continuesSnapshot)) {
      writeSnapshotChunk(snapshot, output, scratch);
    }
    writeRuntimeChanges(output);
    logBytes += output.size();
    if (snapshot != null && (flags != 0 || continuesSnapshot)) {
      snapshot.chunkBytes += output.size() - deltaBytes;
    }
    if (snapshot != null && snapshot.isScriptComplete && snapshot.isLedgerComplete) {
      flags |= ObjectFlags.END_SNAPSHOT;
      logBytes -= snapshot.startOffset;
      compactedBytes = snapshot.chunkBytes - script.getStoredHandlerSnapshotBytes();
      snapshot = null;
    }
    return flags;
  }

  /**
   * Adds the changes of a turn to a record that may hold several. Such a record begins no snapshot,
   * and ends with {@link #completeMergedData}.
   */
  public void mergeTurnData(ByteWriter output, MergedDelta delta) {
    writeVersion(output);
    delta.addDelta(script);
    writeRuntimeChanges(output);
  }

  /** Takes the {@code output} and {@code delta} of {@link #mergeTurnData}. */
  public void completeMergedData(ByteWriter output, MergedDelta delta, ByteWriter scratch) {
    if (delta.getByteCount() > 0) {
      delta.moveTo(scratch);
      moveScriptSection(scratch, output);
    }
    logBytes += output.size();
  }

  /** Returns whether {@link #writeRecordData} would begin a snapshot. */
  public boolean needsSnapshot() {
    boolean isDue =
        snapshot == null
            && (isSnapshotRequested || isSnapshotDue())
            && !script.isSnapshotBlocked()
            // It would decode the state, and the replay a second copy.
            && !script.needsReplay();
    return (isDue || script.hasHandlerSnapshot()) && script.findStateAmbiguity() == null;
  }

  private void writeVersion(ByteWriter output) {
    if (hasUnwrittenVersion) {
      hasUnwrittenVersion = false;
      if (version < lastSkippedVersion) {
        SkippedVersions skipped = new SkippedVersions(version + 1, lastSkippedVersion);
        skippedVersions = Stream.concat(skippedVersions.stream(), Stream.of(skipped)).toList();
        writeSkippedVersions(output, skipped);
      }
      version = getNextVersion();
      if (hasContentChanges()) {
        contentVersion = version;
        // The store of a reference costs a barrier of the collector in every turn.
        if (!skippedVersions.isEmpty()) {
          skippedVersions = List.of();
        }
      }
      output.writeByte(contentVersion == version ? NEXT_VERSION_SECTION : SAME_CONTENT_SECTION);
    }
  }

  private boolean isSnapshotDue() {
    // A snapshot that begins under a suspended handler takes an extra record, so it waits.
    int growthFactor = script.getHandlerCount() == 0 ? 2 : SUSPENDED_GROWTH_FACTOR;
    long snapshotBytes = estimateSnapshotBytes();
    return logBytes
        > Math.min(
            growthFactor * (snapshotBytes + MIN_DELTA_BYTES / 2), snapshotBytes + MAX_DELTA_BYTES);
  }

  private long estimateSnapshotBytes() {
    return Math.max(compactedBytes, script.getStateBytes());
  }

  private void writeSnapshotChunk(Snapshot progress, ByteWriter output, ByteWriter scratch) {
    if (!progress.isScriptComplete && !script.isSnapshotBlocked()) {
      progress.isScriptComplete = script.writeSnapshotChunk(scratch, SNAPSHOT_CHUNK_BYTES);
      moveScriptSection(scratch, output);
    }
    if (!progress.isLedgerComplete) {
      progress.isLedgerComplete = exchanges.continueSnapshot(SNAPSHOT_CHUNK_BYTES);
    }
  }

  private void writeScriptDelta(ByteWriter output, ByteWriter scratch) {
    if (script.hasDelta()) {
      script.writeDelta(scratch);
      moveScriptSection(scratch, output);
    }
  }

  private void writeRuntimeChanges(ByteWriter output) {
    schedule.writeChanges(output, SCHEDULE_SECTION);
    if (sleeps != null) {
      sleeps.writeChanges(output, SLEEP_SECTION);
      sleeps = sleeps.size() == 0 ? null : sleeps;
    }
    if (exchanges.hasChanges()) {
      output.writeByte(LEDGER_SECTION);
      exchanges.writeChanges(output);
    }
  }

  private static void moveScriptSection(ByteWriter scratch, ByteWriter output) {
    output.writeByte(SCRIPT_SECTION);
    output.writeInt(scratch.size());
    output.writeRaw(scratch.getBuffer(), 0, scratch.size());
    scratch.truncate(0);
  }
}
