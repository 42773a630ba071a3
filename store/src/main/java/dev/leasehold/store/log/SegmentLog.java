package dev.leasehold.store.log;

import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A durable log with one write and one {@code fdatasync} per batch. One thread modifies it while
 * any thread reads.
 *
 * <p>Segments have consecutive sequence numbers, and a segment supersedes the records of earlier
 * ones from its first index on. Truncating a suffix, and the first append after opening, start a
 * new segment. No record position is thus written twice under one salt, so a discarded or torn
 * record cannot reappear. Recovery drops everything before a gap in sequence numbers or indexes;
 * the caller checks that its snapshot reaches the first index that remains.
 */
public final class SegmentLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentLog.class);
  private static final int WRITE_BUFFER_BYTES = 512 << 10;

  private final SegmentFilePool filePool;
  private final SyncMarker syncMarker;
  private final ByteBuffer writeBuffer = ByteBuffer.allocateDirect(WRITE_BUFFER_BYTES);
  private final List<Segment> segments = new ArrayList<>();
  private final TreeSet<Long> recoveredConfigurationIndexes = new TreeSet<>();
  private volatile long firstIndex = 1;
  private volatile long lastIndex;
  private final AtomicLong storedBytes = new AtomicLong();

  /** The size up to which the last segment is filled; 0 for a recovered segment. */
  private long segmentCapacity;

  private SegmentLog(SegmentFilePool filePool, SyncMarker syncMarker) {
    this.syncMarker = syncMarker;
    this.filePool = filePool;
  }

  /**
   * Opens or creates a log, with its {@link SyncMarker} beside {@code directory}. Discards a
   * damaged last batch, which {@link #describeLoss} reports if it was synced. Throws {@link
   * CorruptDataException} for other damage.
   */
  public static SegmentLog open(Path directory, Executor backgroundExecutor) throws IOException {
    return open(directory, backgroundExecutor, 0);
  }

  /**
   * As {@link #open(Path, Executor)}, but a segment that ends before {@code snapshotIndex} is read
   * and checked only when one of its records is needed. Its configuration records are not reported.
   */
  public static SegmentLog open(Path directory, Executor backgroundExecutor, long snapshotIndex)
      throws IOException {
    DurableFiles.createDirectories(directory);
    SegmentLog log =
        new SegmentLog(
            new SegmentFilePool(directory, backgroundExecutor),
            new SyncMarker(directory.resolveSibling(directory.getFileName() + ".synced")));
    try {
      log.recoverSegments(directory, snapshotIndex);
      return log;
    } catch (IOException error) {
      log.close();
      throw error;
    }
  }

  private void recoverSegments(Path directory, long snapshotIndex) throws IOException {
    for (Path file : DurableFiles.listDirectory(directory)) {
      Segment segment = Segment.open(file);
      if (segment == null) {
        Files.delete(file);
      } else {
        segments.add(segment);
      }
    }
    segments.sort(Comparator.comparingLong(segment -> segment.sequenceNumber));
    int obsoleteCount = 0;
    for (int position = 0; position < segments.size(); position++) {
      Segment segment = segments.get(position);
      if (position == 0
          || segment.sequenceNumber != segments.get(position - 1).sequenceNumber + 1
          || segment.firstIndex > lastIndex + 1
          || segment.firstIndex <= firstIndex) {
        obsoleteCount = position;
        firstIndex = segment.firstIndex;
        recoveredConfigurationIndexes.clear();
      }
      recoveredConfigurationIndexes.tailSet(segment.firstIndex).clear();
      if (position + 1 < segments.size()
          && segments.get(position + 1).firstIndex <= snapshotIndex) {
        lastIndex = segments.get(position + 1).firstIndex - 1;
        continue;
      }
      boolean hasDamagedTail = segment.recoverRecords(recoveredConfigurationIndexes);
      lastIndex = segment.getNextIndex() - 1;
      if (hasDamagedTail && position == segments.size() - 1) {
        LOGGER.warn(
            "{} ends with an incomplete or damaged batch after log index {}",
            segment.path,
            lastIndex);
      }
    }
    releaseSegments(obsoleteCount);
  }

  /** Describes the synced records that a newly opened log lacks, or returns null. */
  public synchronized @Nullable String describeLoss() throws IOException {
    String loss =
        syncMarker.describeLoss(
            segments.isEmpty() ? 0 : segments.getLast().sequenceNumber, lastIndex);
    if (loss == null
        && !segments.isEmpty()
        && !syncMarker.isEmpty()
        && segments.getLast().hasFlippedBitInTail()) {
      return "%s has a flipped bit, so its records after index %d are damaged or missing"
          .formatted(segments.getLast().path, lastIndex);
    }
    return loss;
  }

  /**
   * Sets whether no peer can restore this log. Each batch then takes a second {@code fdatasync}, so
   * that {@link #describeLoss} is exact after a power loss too.
   */
  public void setOnlyCopy(boolean isOnlyCopy) throws IOException {
    syncMarker.setDurable(isOnlyCopy);
  }

  /** Returns the indexes of the configuration records that the log had when it was opened. */
  public List<Long> getRecoveredConfigurationIndexes() {
    return List.copyOf(recoveredConfigurationIndexes);
  }

  public long getFirstIndex() {
    return firstIndex;
  }

  /** Returns the last index, which is {@code getFirstIndex() - 1} in an empty log. */
  public long getLastIndex() {
    return lastIndex;
  }

  /** Returns the size of the records on disk. */
  public long getStoredBytes() {
    return storedBytes.get();
  }

  public synchronized @Nullable LogRecord readRecord(long index) throws IOException {
    if (index < firstIndex || index > lastIndex) {
      return null;
    }
    return segments.get(findSegmentPosition(index)).readRecord(index);
  }

  public synchronized @Nullable LogRecord readLastRecord() throws IOException {
    return readRecord(lastIndex);
  }

  private int findSegmentPosition(long index) {
    int position = segments.size() - 1;
    while (segments.get(position).firstIndex > index) {
      position--;
    }
    return position;
  }

  /** Appends and syncs {@code records}, whose indexes must continue the log. */
  public void appendRecords(List<LogRecord> records) throws IOException {
    int byteCount = 0;
    long expectedIndex = lastIndex + 1;
    for (LogRecord record : records) {
      if (record.index() != expectedIndex) {
        throw new IllegalArgumentException(
            "record index is " + record.index() + "; expected " + expectedIndex);
      }
      expectedIndex++;
      byteCount = Math.addExact(byteCount, record.getStoredBytes());
    }
    if (segmentCapacity == 0
        || segments.getLast().getEndOffset() + (long) byteCount > segmentCapacity) {
      startSegment(lastIndex + 1, 1);
    }
    segments
        .getLast()
        .appendRecords(
            records,
            byteCount <= WRITE_BUFFER_BYTES ? writeBuffer.clear() : ByteBuffer.allocate(byteCount));
    syncMarker.writePosition(segments.getLast().sequenceNumber, expectedIndex - 1);
    lastIndex = expectedIndex - 1;
    storedBytes.addAndGet(byteCount);
  }

  /** Drops the records before {@code firstIndexKept}. Some of them may reappear after a restart. */
  public void truncatePrefix(long firstIndexKept) throws IOException {
    if (firstIndexKept > lastIndex + 1) {
      resetLog(firstIndexKept);
    } else if (firstIndexKept > firstIndex) {
      firstIndex = firstIndexKept;
      releaseSegments(findSegmentPosition(firstIndexKept));
    }
  }

  /** Frees the space of the files that are kept for reuse. */
  public void deleteUnusedFiles() {
    filePool.deleteFreeFiles();
  }

  /** Durably drops the records after {@code lastIndexKept}. */
  public void truncateSuffix(long lastIndexKept) throws IOException {
    if (lastIndexKept < lastIndex) {
      startSegment(lastIndexKept + 1, 1);
    }
  }

  /** Durably drops all records and continues at {@code nextIndex}. */
  public synchronized void resetLog(long nextIndex) throws IOException {
    startSegment(nextIndex, 2);
    firstIndex = nextIndex;
    releaseSegments(segments.size() - 1);
  }

  private void startSegment(long nextIndex, int sequenceIncrement) throws IOException {
    long sequenceNumber =
        (segments.isEmpty() ? 0 : segments.getLast().sequenceNumber) + sequenceIncrement;
    Path file = filePool.takeFile();
    segmentCapacity = Files.size(file) == 0 ? filePool.getFileBytes() : Files.size(file);
    Segment segment = Segment.create(file, sequenceNumber, nextIndex);
    synchronized (this) {
      segments.add(segment);
      lastIndex = nextIndex - 1;
    }
  }

  private synchronized void releaseSegments(int count) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Segment segment : segments.subList(0, count)) {
      segment.close();
      files.add(segment.path);
    }
    segments.subList(0, count).clear();
    storedBytes.set(
        segments.stream().mapToLong(segment -> segment.countBytesFrom(firstIndex)).sum());
    filePool.releaseFiles(files);
  }

  @Override
  public synchronized void close() throws IOException {
    filePool.awaitPreparation();
    syncMarker.close();
    for (Segment segment : segments) {
      segment.close();
    }
  }
}
