package dev.leasehold.store.storage;

import java.io.File;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The space on a node's data disk. It is measured in the background, because that can block.
 * Thread-safe.
 */
public final class DiskSpace {
  /** Half of the share at which the alert fires. */
  private static final double LOW_FREE_SHARE = 0.1;

  private final File directory;
  private final Executor blockingExecutor;
  private CompletableFuture<?> measurement = CompletableFuture.completedFuture(null);
  private volatile long freeBytes;
  private volatile long totalBytes;

  public DiskSpace(Path directory, Executor blockingExecutor) {
    this.directory = directory.toFile();
    this.blockingExecutor = blockingExecutor;
    measureSpace();
  }

  /** Starts a measurement unless one is in progress. */
  public synchronized void startMeasurement() {
    if (measurement.isDone()) {
      measurement = CompletableFuture.runAsync(this::measureSpace, blockingExecutor);
    }
  }

  private void measureSpace() {
    freeBytes = directory.getUsableSpace();
    // As in df, blocks that the file system reserves for others are no part of the capacity.
    totalBytes = directory.getTotalSpace() - directory.getFreeSpace() + freeBytes;
  }

  public boolean isLow() {
    return freeBytes < LOW_FREE_SHARE * totalBytes;
  }

  public long getFreeBytes() {
    return freeBytes;
  }

  public long getTotalBytes() {
    return totalBytes;
  }
}
