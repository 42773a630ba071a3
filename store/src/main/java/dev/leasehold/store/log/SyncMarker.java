package dev.leasehold.store.log;

import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * A file with the position of a log's last synced batch. It distinguishes a lost batch from one
 * that was never completed. It is written after the batch's sync, so it is never ahead of the log.
 * Unless it is {@linkplain #setDurable durable}, it can be behind after a power loss.
 */
final class SyncMarker implements AutoCloseable {
  private static final int SEQUENCE_NUMBER_OFFSET = 4;
  private static final int INDEX_OFFSET = 12;
  private static final int FILE_BYTES = 20;

  private final Path path;
  private final FileChannel channel;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(FILE_BYTES);
  private boolean isDurable;

  SyncMarker(Path path) throws IOException {
    this.path = path;
    channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  void setDurable(boolean isDurable) throws IOException {
    if (isDurable && !this.isDurable) {
      DurableFiles.syncPath(path.resolveSibling(""));
    }
    this.isDurable = isDurable;
  }

  /** Returns true for a new log, and after an operator has deleted the file to accept a loss. */
  boolean isEmpty() throws IOException {
    return Files.size(path) == 0;
  }

  void writePosition(long sequenceNumber, long lastIndex) throws IOException {
    buffer.clear().putLong(SEQUENCE_NUMBER_OFFSET, sequenceNumber).putLong(INDEX_OFFSET, lastIndex);
    channel.write(buffer.putInt(0, computeChecksum(buffer)), 0);
    if (isDurable) {
      channel.force(false);
    }
  }

  /** Describes what a log that ends at the given position has lost, or returns null. */
  @Nullable String describeLoss(long sequenceNumber, long lastIndex) throws IOException {
    ByteBuffer saved = ByteBuffer.wrap(Files.readAllBytes(path));
    if (saved.limit() != FILE_BYTES || saved.getInt(0) != computeChecksum(saved)) {
      return null;
    }
    long savedSequenceNumber = saved.getLong(SEQUENCE_NUMBER_OFFSET);
    long savedIndex = saved.getLong(INDEX_OFFSET);
    // A truncation lowers the last index, but starts a later segment.
    if (sequenceNumber > savedSequenceNumber
        || (sequenceNumber == savedSequenceNumber && lastIndex >= savedIndex)) {
      return null;
    }
    return "%s records that the log was synced up to index %d, but its records after index %d are damaged or missing"
        .formatted(path, savedIndex, lastIndex);
  }

  private static int computeChecksum(ByteBuffer content) {
    return DurableFiles.computeChecksum(
        content.slice(SEQUENCE_NUMBER_OFFSET, FILE_BYTES - SEQUENCE_NUMBER_OFFSET));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
