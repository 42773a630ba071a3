package dev.leasehold.store.log;

import dev.leasehold.store.storage.CorruptDataException;
import dev.leasehold.store.storage.DurableFiles;
import dev.leasehold.transport.HopStages;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One file of a {@link SegmentLog}: a header and records with consecutive indexes.
 *
 * <p>Files are overwritten in place. Each use has a random salt in its record checksums, so records
 * of an earlier use are invalid. store/README.md gives the layout.
 */
final class Segment implements AutoCloseable {
  /** The write and sync of one batch. It is global because all logs of a process share a disk. */
  private static final Timer SYNC_TIMER =
      HopStages.registerTimer(Metrics.globalRegistry, "log_sync");

  /** Records start in the second page, so a torn record write cannot damage the header. */
  static final int FIRST_RECORD_OFFSET = 4096;

  static final int RECORD_HEADER_BYTES = 25;

  private static final int HEADER_BYTES = 24;
  private static final int LENGTH_OFFSET = 4;
  private static final int INDEX_OFFSET = 8;
  private static final int TERM_OFFSET = 16;
  private static final int FLAGS_OFFSET = 24;
  private static final int CONFIGURATION_FLAG = 1;

  /** Marks a record that was written after all earlier ones had been synced. */
  private static final int BATCH_START_FLAG = 2;

  final Path path;
  final long sequenceNumber;
  final long firstIndex;

  private final int salt;
  private final long initialFileBytes;

  /** Reads avoid the channel, which an interrupt of a reading thread would close. */
  private final RandomAccessFile file;

  /** The offset of each record, followed by the offset at which the last one ends. */
  private final IntArrayList offsets = IntArrayList.of(FIRST_RECORD_OFFSET);

  /** False until the records of an existing file have been scanned. */
  private volatile boolean isIndexed;

  private Segment(Path path, long sequenceNumber, long firstIndex, int salt) throws IOException {
    this.path = path;
    this.sequenceNumber = sequenceNumber;
    this.firstIndex = firstIndex;
    this.salt = salt;
    initialFileBytes = Files.size(path);
    this.file = new RandomAccessFile(path.toFile(), "rw");
  }

  /** Starts a new use of the existing file {@code path} and syncs its header. */
  static Segment create(Path path, long sequenceNumber, long firstIndex) throws IOException {
    int salt = ThreadLocalRandom.current().nextInt();
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(0)
            .putInt(salt)
            .putLong(sequenceNumber)
            .putLong(firstIndex);
    header.putInt(0, DurableFiles.computeChecksum(header.slice(4, HEADER_BYTES - 4)));
    Files.write(path, header.array(), StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
    Segment segment = new Segment(path, sequenceNumber, firstIndex, salt);
    segment.isIndexed = true;
    return segment;
  }

  /** Reads the header of {@code path}. Returns null if the file has never been used. */
  static @Nullable Segment open(Path path) throws IOException {
    byte[] bytes;
    try (var input = Files.newInputStream(path)) {
      // A record behind a header of zeros proves that the header was lost.
      int byteCount = FIRST_RECORD_OFFSET + RECORD_HEADER_BYTES;
      bytes = Arrays.copyOf(input.readNBytes(byteCount), byteCount);
    }
    if (Arrays.equals(bytes, new byte[bytes.length])) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (header.getInt(0) != DurableFiles.computeChecksum(header.slice(4, HEADER_BYTES - 4))) {
      throw new CorruptDataException(path + " has an invalid header checksum");
    }
    return new Segment(path, header.getLong(8), header.getLong(16), header.getInt(4));
  }

  /**
   * Indexes the valid records, adds the indexes of configuration records, and syncs the file.
   * Returns whether part of another record follows them.
   */
  boolean recoverRecords(Collection<Long> configurationIndexes) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
    int offset = FIRST_RECORD_OFFSET;
    isIndexed = true;
    while (isValidRecord(content, offset)
        && content.getLong(offset + INDEX_OFFSET) == getNextIndex()) {
      if ((content.get(offset + FLAGS_OFFSET) & CONFIGURATION_FLAG) != 0) {
        configurationIndexes.add(getNextIndex());
      }
      offset += RECORD_HEADER_BYTES + content.getInt(offset + LENGTH_OFFSET);
      offsets.add(offset);
    }
    // A power loss tears only the last batch. A later batch proves that synced data was damaged.
    long missingIndex = getNextIndex();
    boolean hasDamagedTail =
        offset <= content.limit() - RECORD_HEADER_BYTES
            && content.getLong(offset + INDEX_OFFSET) == missingIndex;
    for (; offset <= content.limit() - RECORD_HEADER_BYTES; offset++) {
      long distance = content.getLong(offset + INDEX_OFFSET) - missingIndex;
      if (distance > 0
          && distance < content.limit() / RECORD_HEADER_BYTES
          && (content.get(offset + FLAGS_OFFSET) & ~CONFIGURATION_FLAG) == BATCH_START_FLAG
          && isValidRecord(content, offset)) {
        throw new CorruptDataException(path + " has a damaged record at log index " + missingIndex);
      }
    }
    file.getChannel().force(false);
    return hasDamagedTail;
  }

  /**
   * Returns whether the recovered records are followed by one that is complete except for a flipped
   * bit. An interrupted write lacks whole sectors instead.
   */
  boolean hasFlippedBitInTail() throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
    int offset = getEndOffset();
    if (offset > content.limit() - RECORD_HEADER_BYTES
        || Long.bitCount(content.getLong(offset + INDEX_OFFSET) ^ getNextIndex()) > 1) {
      return false;
    }
    int length = content.getInt(offset + LENGTH_OFFSET);
    if (hasValidLength(content, offset)
        && ChecksumErrors.isSingleBitError(
            content.getInt(offset) ^ computeRecordChecksum(content, offset, length),
            RECORD_HEADER_BYTES - LENGTH_OFFSET + length)) {
      return true;
    }
    for (int bit = 0; bit < Integer.SIZE; bit++) {
      if (isValidRecord(content.putInt(offset + LENGTH_OFFSET, length ^ (1 << bit)), offset)) {
        return true;
      }
    }
    return false;
  }

  private boolean isValidRecord(ByteBuffer content, int offset) {
    return hasValidLength(content, offset)
        && content.getInt(offset)
            == computeRecordChecksum(content, offset, content.getInt(offset + LENGTH_OFFSET));
  }

  private static boolean hasValidLength(ByteBuffer content, int offset) {
    int maxLength = content.limit() - offset - RECORD_HEADER_BYTES;
    if (maxLength < 0) {
      return false;
    }
    int length = content.getInt(offset + LENGTH_OFFSET);
    return length >= 0 && length <= maxLength;
  }

  private int computeRecordChecksum(ByteBuffer content, int offset, int payloadLength) {
    return salt
        ^ DurableFiles.computeChecksum(
            content.slice(
                offset + LENGTH_OFFSET, RECORD_HEADER_BYTES - LENGTH_OFFSET + payloadLength));
  }

  /** Writes {@code records} through {@code buffer}, which must hold them all, and syncs them. */
  void appendRecords(List<LogRecord> records, ByteBuffer buffer) throws IOException {
    for (LogRecord record : records) {
      int offset = buffer.position();
      int length = record.payload().remaining();
      int flags =
          (record.isConfiguration() ? CONFIGURATION_FLAG : 0)
              | (offset == 0 ? BATCH_START_FLAG : 0);
      buffer
          .putInt(0)
          .putInt(length)
          .putLong(record.index())
          .putLong(record.term())
          .put((byte) flags)
          .put(record.payload().duplicate());
      buffer.putInt(offset, computeRecordChecksum(buffer, offset, length));
    }
    int endOffset = getEndOffset();
    buffer.flip();
    long startNanos = System.nanoTime();
    while (buffer.hasRemaining()) {
      file.getChannel().write(buffer, (long) endOffset + buffer.position());
    }
    file.getChannel().force(false);
    SYNC_TIMER.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
    synchronized (this) {
      for (LogRecord record : records) {
        endOffset += record.getStoredBytes();
        offsets.add(endOffset);
      }
    }
  }

  synchronized LogRecord readRecord(long index) throws IOException {
    if (!isIndexed) {
      recoverRecords(new ArrayList<>());
    }
    if (index >= getNextIndex()) {
      throw new CorruptDataException(path + " has a damaged record at log index " + getNextIndex());
    }
    int offset = offsets.getInt((int) (index - firstIndex));
    byte[] bytes = new byte[offsets.getInt((int) (index - firstIndex) + 1) - offset];
    file.seek(offset);
    file.readFully(bytes);
    ByteBuffer content = ByteBuffer.wrap(bytes);
    if (!isValidRecord(content, 0) || content.getLong(INDEX_OFFSET) != index) {
      throw new CorruptDataException(path + " has a damaged record at log index " + index);
    }
    return new LogRecord(
        index,
        content.getLong(TERM_OFFSET),
        (content.get(FLAGS_OFFSET) & CONFIGURATION_FLAG) != 0,
        content.slice(RECORD_HEADER_BYTES, bytes.length - RECORD_HEADER_BYTES));
  }

  /**
   * Returns the size of the records from {@code index} on, or an upper bound if none is indexed.
   */
  synchronized long countBytesFrom(long index) {
    return isIndexed
        ? getEndOffset() - offsets.getInt(Math.clamp(index - firstIndex, 0, offsets.size() - 1))
        : initialFileBytes;
  }

  synchronized long getNextIndex() {
    return firstIndex + offsets.size() - 1;
  }

  synchronized int getEndOffset() {
    return offsets.topInt();
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}
