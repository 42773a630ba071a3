package dev.leasehold.worker.executor;

import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;

/**
 * The counters of an activation's {@link ObjectHeader} as of its latest record, which may not be
 * committed yet. Like {@link SchedulerEntry}, it is a superclass of {@link Activation}.
 */
abstract sealed class RecordedHeader extends ResourceUsage permits ReleaseBinding {
  private long recordVersion;
  private long tickNumber;
  private long eventCount;

  /** No event with a higher number is a revocation. */
  private long maxRevocationNumber;

  private int releaseNumber;

  // Kept current only during a quarantine, for the records of an object whose log is unusable.
  private int storedStatusFlags;
  private long storedWakeTimeMillis;

  RecordedHeader(ObjectHeader header, Mailbox mailbox, long nowNanos) {
    super(mailbox, nowNanos);
    recordVersion = header.version();
    tickNumber = header.tickNumber();
    eventCount = header.eventCount();
    maxRevocationNumber = eventCount;
    releaseNumber = header.release();
    setStoredStatus(header.flags(), header.wakeTimeMillis());
  }

  final long incrementRecordVersion() {
    return ++recordVersion;
  }

  final void setStoredStatus(int flags, long wakeTimeMillis) {
    storedStatusFlags = flags & ObjectFlags.STATUS_MASK;
    storedWakeTimeMillis = wakeTimeMillis;
  }

  final long getRecordVersion() {
    return recordVersion;
  }

  final int getReleaseNumber() {
    return releaseNumber;
  }

  final long getEventCount() {
    return eventCount;
  }

  final void countEvent(boolean isRevocation) {
    eventCount++;
    if (isRevocation) {
      maxRevocationNumber = eventCount;
    }
  }

  final boolean mayHaveRevokedAfter(long eventNumber) {
    return maxRevocationNumber > eventNumber;
  }

  final int getStoredStatusFlags() {
    return storedStatusFlags;
  }

  final long getStoredWakeTimeMillis() {
    return storedWakeTimeMillis;
  }

  /** Never lowers the object's release, because its shard would reject every record. */
  final void raiseRelease(int number) {
    releaseNumber = Math.max(releaseNumber, number);
  }

  /** Records that the first step of a tick has succeeded, and returns the tick's number. */
  final long advanceTickNumber() {
    return ++tickNumber;
  }

  final long getTickNumber() {
    return tickNumber;
  }
}
