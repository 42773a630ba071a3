package dev.leasehold.worker.executor;

/** An executor's recent figures, for other threads. */
public record ExecutorStatus(
    int activeObjectCount,
    int tickingObjectCount,
    int queuedInputCount,
    int loadPermille,
    long maxLockAgeMillis) {
  static final ExecutorStatus EMPTY = new ExecutorStatus(0, 0, 0, 0, 0);
}
