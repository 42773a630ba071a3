package dev.leasehold.worker.executor;

import dev.leasehold.protocol.shard.WorkerMessage;

/**
 * Flow control for one shard's grants: limits those that are in flight or waiting to be loaded.
 * This paces a failover.
 */
final class GrantCredit {
  private static final int WINDOW_OBJECT_COUNT = 1_024;
  private static final long WINDOW_BYTES = 16 << 20;
  private static final int UPDATES_PER_WINDOW = 8;

  /** The first credit after each attachment. */
  static final WorkerMessage.Credit INITIAL =
      new WorkerMessage.Credit(WINDOW_OBJECT_COUNT, WINDOW_BYTES);

  private int returnedObjectCount;
  private long returnedBytes;

  void returnObject(long byteCount) {
    returnedObjectCount++;
    returnedBytes += byteCount;
  }

  boolean isUpdateDue() {
    return returnedObjectCount >= WINDOW_OBJECT_COUNT / UPDATES_PER_WINDOW
        || returnedBytes >= WINDOW_BYTES / UPDATES_PER_WINDOW;
  }

  WorkerMessage.Credit takeUpdate() {
    WorkerMessage.Credit update = new WorkerMessage.Credit(returnedObjectCount, returnedBytes);
    reset();
    return update;
  }

  void reset() {
    returnedObjectCount = 0;
    returnedBytes = 0;
  }
}
