package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.script.ScriptFailure;
import dev.leasehold.script.ScriptInstance;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One object on this executor under one epoch. It holds data; {@link ActivationDriver} runs it. */
final class Activation {
  /** The value of {@link #boundRelease} that makes the next turn choose a release first. */
  static final int UNBOUND = Integer.MIN_VALUE;

  /** The number of pointers that {@link #prefetchFields} follows. */
  static final int PREFETCH_DEPTH = 7;

  final ShardRegistration registration;
  final String objectId;
  final long epoch;
  final @Nullable Quarantine quarantine;
  final Mailbox mailbox = new Mailbox();
  final CostCounter cost = new CostCounter();

  // The header as of the latest record, which may not be committed yet.
  long recordVersion;
  long tickNumber;
  int release;
  boolean exists;
  boolean isDestroyed;
  boolean isTicking;

  /** The active release when {@link ReleaseBinder} last set the following four fields. */
  int boundRelease = UNBOUND;

  /** The scripts that new handlers run, or null if the release has no such type. */
  @Nullable TypeBinding type;

  /** Whether a migration waits for suspended handlers, so that new work is held back. */
  boolean isAwaitingMigration;

  /** Whether the log cannot be compacted during a shard's outage, so that all work is held back. */
  boolean isAwaitingShard;

  /** Until this time, the log may also grow by the work that was held back during an outage. */
  long outageGraceEndNanos;

  /**
   * Whether a tick that began while the migration waited has suspended. Further ticks are then held
   * back too, because each could prolong the wait.
   */
  boolean hasTickDelayedMigration;

  /** Why the object runs no script: a quarantine or a failed migration. */
  @Nullable ScriptFailure blockingFailure;

  /** Whether the object was imported and has had no input since. Its records keep release 0. */
  boolean isFreshImport;

  /**
   * Whether the log of this quarantined object has failed to decode or apply. An empty log replaces
   * it in memory, and records leave the stored log and header as they are.
   */
  boolean isLogUnusable;

  // As of the latest record. They are kept current only during a quarantine.
  int storedStatusFlags;
  long storedWakeTimeMillis;

  boolean isTickSuspended;
  long tickNotBeforeNanos;
  long lastUseNanos;

  /** The time before which the mailbox's delay had another cause than load. */
  long runnableSinceNanos;

  /** Null until a client's call has been delayed. */
  @Nullable OverloadDetector overload;

  Isolation.@Nullable Probe probe;
  boolean shouldRelease;
  boolean isDiscarded;

  // Owned by the memory budget. The maximum is 0 while the heap is below its limits.
  long heapBytes;
  long maxHeapBytes;

  // Owned by the scheduler.
  boolean isInInputQueue;
  boolean isInWakeQueue;
  long wokenAtNanos;
  long wakeUptimeMillis = TimerWheel.NEVER;

  private List<byte[]> encodedLog;
  private @Nullable ObjectLog log;

  Activation(
      ShardRegistration registration, ObjectHeader header, List<byte[]> encodedLog, long nowNanos) {
    this.registration = registration;
    this.encodedLog = encodedLog;
    objectId = header.objectId();
    epoch = header.epoch();
    quarantine = header.quarantine();
    recordVersion = header.version();
    tickNumber = header.tickNumber();
    storedStatusFlags = header.flags() & ObjectFlags.STATUS_MASK;
    storedWakeTimeMillis = header.wakeTimeMillis();
    release = header.release();
    exists = (header.flags() & ObjectFlags.EXISTS) != 0;
    isDestroyed = (header.flags() & ObjectFlags.DESTROYED) != 0;
    isTicking = (header.flags() & ObjectFlags.TICKING) != 0;
    isFreshImport = exists && release == 0;
    tickNotBeforeNanos = nowNanos;
    outageGraceEndNanos = nowNanos;
    lastUseNanos = nowNanos;
    runnableSinceNanos = nowNanos;
  }

  boolean isLoaded() {
    return log != null;
  }

  /**
   * Reads fields that a turn needs and that are {@code depth} pointers away. Returns any number.
   */
  long prefetchFields(int depth) {
    if (log == null) {
      return 0;
    }
    return switch (depth) {
      case 0 -> epoch + wakeUptimeMillis;
      case 1 ->
          log.getVersion()
              + cost.getTurnCount()
              + objectId.hashCode()
              + (mailbox.hasHeldInput() ? 1 : 0);
      case 2 ->
          log.getSchedule().getNextTickMillis()
              + objectId.length()
              + (log.getExchanges().hasOpenWork() ? 1 : 0)
              + log.getScript().prefetch(0);
      case 3 -> log.getScript().prefetch(1) + (log.getExchanges().hasChanges() ? 1L : 0L);
      case 4 -> (long) log.getScript().prefetch(2) + log.getExchanges().getCustody().getItemCount();
      default -> log.getScript().prefetch(depth - 2);
    };
  }

  /** Returns the granted log, once. */
  List<byte[]> takeEncodedLog() {
    List<byte[]> granted = encodedLog;
    encodedLog = List.of();
    return granted;
  }

  void setLog(ObjectLog log) {
    this.log = log;
  }

  ObjectLog getLog() {
    return requireNonNull(log);
  }

  ScriptInstance getScript() {
    return getLog().getScript();
  }

  Schedule getSchedule() {
    return getLog().getSchedule();
  }

  /** Returns whether the object may start a tick, which runs the old release before a migration. */
  boolean acceptsTick() {
    return exists && type != null && blockingFailure == null && !hasTickDelayedMigration;
  }

  void setTicking(boolean ticking) {
    if (isTicking != ticking) {
      isTicking = ticking;
      registration.getActivations().adjustTickingCount(ticking ? 1 : -1);
    }
  }

  /** Keeps ticks and timers from running before {@code timeNanos}. They catch up afterwards. */
  void delayTick(long timeNanos) {
    if (timeNanos - tickNotBeforeNanos > 0) {
      tickNotBeforeNanos = timeNanos;
    }
  }

  int getStatusFlags() {
    return (exists ? ObjectFlags.EXISTS : 0)
        | (isDestroyed ? ObjectFlags.DESTROYED : 0)
        | (isTicking ? ObjectFlags.TICKING : 0)
        | (getLog().hasOpenWork() ? ObjectFlags.OPEN_WORK : 0)
        | (blockingFailure != null && quarantine == null ? ObjectFlags.MIGRATION_FAILED : 0)
        | (probe == null ? 0 : probe.getRecordFlags());
  }
}
