package dev.leasehold.store.replication;

import dev.leasehold.store.log.LogRecord;
import dev.leasehold.store.log.SegmentLog;
import java.io.IOException;
import java.nio.file.Path;

/**
 * What a node knows about the entries that its replica of a group has acknowledged, for the case
 * that the replica's files are discarded. It outlives each {@link Replica}, but not the process.
 * Thread-safe.
 */
public final class AcknowledgementBound {
  private volatile LogPosition position = LogPosition.MAX;

  LogPosition getPosition() {
    return position;
  }

  void setPosition(LogPosition position) {
    this.position = position;
  }

  /**
   * Sets an unknown bound from the log of a replica that cannot be opened, if that log is intact.
   */
  public void recoverFromLog(Path replicaDirectory) {
    if (!position.equals(LogPosition.MAX)) {
      return;
    }
    try (SegmentLog log = SegmentLog.open(replicaDirectory.resolve("log"), Runnable::run)) {
      LogRecord last = log.readLastRecord();
      if (last != null && log.describeLoss() == null) {
        position = new LogPosition(last.term(), last.index());
      }
    } catch (IOException _) {
      // The log is damaged too, so the bound stays unknown.
    }
  }
}
