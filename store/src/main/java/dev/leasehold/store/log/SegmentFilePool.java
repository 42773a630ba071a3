package dev.leasehold.store.log;

import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supplies files whose blocks are already written, by recycling them or by zero-filling them in the
 * background. Syncing an overwrite needs no file system journal commit, unlike syncing an append.
 * File sizes follow the write rate, so an idle group occupies little space. Thread-safe.
 */
final class SegmentFilePool {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFilePool.class);
  private static final int MIN_FILE_BYTES = 64 << 10;
  private static final int MAX_FILE_BYTES = 16 << 20;

  /** The file size doubles when a file is filled in less time. */
  private static final long MIN_FILL_NANOS = 2_000_000_000L;

  private final Path directory;
  private final Executor backgroundExecutor;
  private final Deque<Path> freeFiles = new ArrayDeque<>();
  private CompletableFuture<?> preparation = CompletableFuture.completedFuture(null);
  private int fileBytes = MIN_FILE_BYTES;
  private long lastTakeNanos = System.nanoTime() - MIN_FILL_NANOS;

  SegmentFilePool(Path directory, Executor backgroundExecutor) {
    this.directory = directory;
    this.backgroundExecutor = backgroundExecutor;
  }

  /** Returns the size of new files. */
  synchronized int getFileBytes() {
    return fileBytes;
  }

  /** Returns a prepared file or, rather than wait for one, an empty file. */
  synchronized Path takeFile() throws IOException {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastTakeNanos < MIN_FILL_NANOS) {
      fileBytes = Math.min(2 * fileBytes, MAX_FILE_BYTES);
    }
    lastTakeNanos = nowNanos;
    Path file = freeFiles.isEmpty() ? createFile(0) : freeFiles.remove();
    if (freeFiles.isEmpty() && preparation.isDone()) {
      preparation = CompletableFuture.runAsync(this::prepareFile, backgroundExecutor);
    }
    return file;
  }

  /**
   * Keeps {@code files} for reuse, and deletes those that are too small or exceed the recent
   * demand.
   */
  void releaseFiles(List<Path> files) throws IOException {
    List<Path> surplusFiles = new ArrayList<>();
    synchronized (this) {
      for (Path file : files) {
        (Files.size(file) >= fileBytes / 2 && Files.size(file) <= 2L * MAX_FILE_BYTES
                ? freeFiles
                : surplusFiles)
            .add(file);
      }
      while (freeFiles.size() > 2 * files.size() + 1) {
        surplusFiles.add(freeFiles.remove());
      }
    }
    if (!surplusFiles.isEmpty()) {
      backgroundExecutor.execute(() -> surplusFiles.forEach(SegmentFilePool::deleteFile));
    }
  }

  synchronized void deleteFreeFiles() {
    freeFiles.forEach(SegmentFilePool::deleteFile);
    freeFiles.clear();
  }

  /** Waits until no file is being created. */
  void awaitPreparation() {
    CompletableFuture<?> current;
    synchronized (this) {
      current = preparation;
    }
    current.join();
  }

  private void prepareFile() {
    try {
      Path file = createFile(getFileBytes());
      synchronized (this) {
        freeFiles.add(file);
      }
    } catch (IOException error) {
      LOGGER.warn("Cannot prepare a log segment in {}: {}", directory, error.toString());
    }
  }

  private Path createFile(int byteCount) throws IOException {
    Path file = Files.createTempFile(directory, "", ".segment");
    try (var output = Files.newOutputStream(file, StandardOpenOption.WRITE)) {

      // Larger writes create large folios, which Linux counts whole in write_bytes on each
      // overwrite.
      byte[] zeros = new byte[4096];
      for (int offset = 0; offset < byteCount; offset += zeros.length) {
        output.write(zeros);
      }
      DurableFiles.syncPath(file);
      DurableFiles.syncPath(directory);
      return file;
    } catch (IOException error) {
      deleteFile(file);
      throw error;
    }
  }

  private static void deleteFile(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException error) {
      LOGGER.warn("Cannot delete {}: {}", file, error.toString());
    }
  }
}
