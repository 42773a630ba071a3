package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.ChannelMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The committed messages to another shard that it has not acknowledged, in chunks. Above a memory
 * limit, the oldest wait in storage.
 *
 * <p>A chunk ends when it is full, or with its log entry. The receiver names a message by its
 * chunk, so every replica and every later version must end them at the same messages.
 */
public final class Outbox {
  private static final int BYTES_PER_TARGET = 128;
  static final int FULL_CHUNK_BYTES = 8 << 10;

  /** More messages than lost log entries can have sent. */
  private static final long MIN_SKIPPED_COUNT = 1L << 34;

  /** So high that the time overtakes a skip of {@link #MIN_SKIPPED_COUNT} within 17 s. */
  private static final long SEQUENCES_PER_MILLISECOND = 1 << 20;

  /** In the year 2109. It keeps a wrong clock from using up the sequence numbers. */
  private static final long MAX_TIME_MILLIS = 1L << 42;

  private final int targetShardId;
  private final OverlayTable table;
  long maxRecentBytes;
  private final TreeMap<Long, Entry> recent = new TreeMap<>();
  int fullChunkBytes = FULL_CHUNK_BYTES;
  private long nextSequence;
  private long trimmedSequence;
  private long recentBytes;

  /** The chunks of {@link #recent} that begin below this are in the table too. */
  private long savedEndSequence;

  private long storedCount;
  private long storedBytes;

  // The sequence numbers that no message has: all of them, and those from trimmedSequence on.
  private long skippedCount;
  private long untrimmedSkippedCount;

  // The chunk that has not ended.
  private ByteWriter openSends = new ByteWriter();
  private int openMessageCount;
  private long openBytes;

  /** {@code estimatedBytes} is the memory that the chunk's messages take in their receiver. */
  public record Entry(ChannelMessage.Chunk chunk, long endSequence, long estimatedBytes) {}

  public record Row(
      long nextSequence,
      long trimmedSequence,
      long storedCount,
      long storedBytes,
      List<ChannelMessage.Chunk> recentChunks,
      long skippedCount,
      long untrimmedSkippedCount) {
    static final Row EMPTY = new Row(0, 0, 0, 0, List.of(), 0, 0);
  }

  Outbox(int targetShardId, Row row, OverlayTable table, long maxRecentBytes) {
    this.targetShardId = targetShardId;
    this.table = table;
    this.maxRecentBytes = maxRecentBytes;
    nextSequence = row.nextSequence();
    storedCount = row.storedCount();
    storedBytes = row.storedBytes();
    skippedCount = row.skippedCount();
    untrimmedSkippedCount = row.untrimmedSkippedCount();
    trimmedSequence = row.trimmedSequence();
    row.recentChunks().forEach(chunk -> addRecent(ChunkParser.measureChunk(chunk)));
  }

  Row toRow() {
    if (openMessageCount > 0) {
      throw new IllegalStateException(
          "The outbox to shard " + targetShardId + " is captured within a log entry");
    }
    Collection<Entry> saved = recent.headMap(savedEndSequence).values();
    return new Row(
        nextSequence,
        trimmedSequence,
        storedCount + saved.size(),
        storedBytes + saved.stream().mapToLong(Entry::estimatedBytes).sum(),
        recent.tailMap(savedEndSequence).values().stream().map(Entry::chunk).toList(),
        skippedCount,
        untrimmedSkippedCount);
  }

  public long getTrimmedCount() {
    return trimmedSequence;
  }

  /** Returns the number above those of all sent messages. */
  public long getNextSequence() {
    return nextSequence;
  }

  /** Returns a number above those of the unacknowledged messages, or 0 if there is none. */
  public long getPendingEndSequence() {
    return getMessageCount() == 0 ? 0 : nextSequence;
  }

  /** Returns whether the target has acknowledged every message below {@code endSequence}. */
  public boolean isAcknowledged(long endSequence) {
    return trimmedSequence >= endSequence || getMessageCount() == 0;
  }

  public long getSentCount() {
    return nextSequence - skippedCount;
  }

  public long getMessageCount() {
    return nextSequence - trimmedSequence - untrimmedSkippedCount;
  }

  public long getStoredBytes() {
    return storedBytes;
  }

  static long estimateBytes(int targetCount, int payloadLength) {
    return payloadLength + (long) BYTES_PER_TARGET * targetCount;
  }

  /**
   * Visits the chunks that begin at {@code sequence} or later, until {@code visitor} returns false.
   */
  public void scanChunks(long sequence, Predicate<Entry> visitor) {
    boolean[] isOpen = {true};
    if (storedCount > 0 && (recent.isEmpty() || sequence < recent.firstKey())) {
      table.scan(
          encodeKey(Math.max(sequence, trimmedSequence)),
          encodeKey(recent.isEmpty() ? Long.MAX_VALUE : recent.firstKey()),
          (_, value) -> {
            isOpen[0] = visitor.test(decodeValue(value));
            return isOpen[0];
          });
    }
    for (Entry entry : recent.tailMap(sequence).values()) {
      if (!isOpen[0] || !visitor.test(entry)) {
        return;
      }
    }
  }

  /** Appends one encoded send of a {@link ChannelMessage.Chunk}. */
  void appendSend(byte[] source, int offset, int length, int targetCount, int payloadLength) {
    openSends.writeRaw(source, offset, length);
    openMessageCount += targetCount;
    openBytes += estimateBytes(targetCount, payloadLength);
    nextSequence += targetCount;
  }

  /** Appends the sends of a chunk of another outbox, under new sequence numbers. */
  void appendChunk(Entry entry, ShardObserver observer) {
    byte[] sends = entry.chunk().sends();
    int targetCount = (int) (entry.endSequence() - entry.chunk().firstSequence());
    appendSend(
        sends,
        0,
        sends.length,
        targetCount,
        (int) (entry.estimatedBytes() - estimateBytes(targetCount, 0)));
    if (isChunkFull()) {
      endChunk(observer);
    }
  }

  boolean isChunkFull() {
    return openSends.size() >= fullChunkBytes;
  }

  /** Ends the open chunk, if there is one. */
  void endChunk(ShardObserver observer) {
    if (openMessageCount == 0) {
      return;
    }
    var chunk = new ChannelMessage.Chunk(nextSequence - openMessageCount, openSends.toByteArray());
    addRecent(new Entry(chunk, nextSequence, openBytes));
    openSends = openSends.size() > 2 * FULL_CHUNK_BYTES ? new ByteWriter() : openSends;
    openSends.truncate(0);
    openMessageCount = 0;
    openBytes = 0;
    observer.onChunkSent(targetShardId, chunk);
  }

  /**
   * See {@link Command.SkipSequences}. {@code timeMillis} matters only if the lost entries include
   * an earlier skip.
   */
  void skipSequences(long timeMillis, ShardObserver observer) {
    long timeSequence = Math.min(timeMillis, MAX_TIME_MILLIS) * SEQUENCES_PER_MILLISECOND;
    skipTo(Math.max(nextSequence + MIN_SKIPPED_COUNT, timeSequence), observer);
  }

  /** Gives no later message a number below {@code sequence}. */
  void skipTo(long sequence, ShardObserver observer) {
    long count = sequence - nextSequence;
    if (count > 0) {
      endChunk(observer);
      nextSequence += count;
      skippedCount += count;
      untrimmedSkippedCount += count;
    }
  }

  /** Removes the chunks that end at or before {@code endSequence}. */
  void trim(long endSequence) {
    List<Entry> trimmed = new ArrayList<>();
    scanChunks(0, entry -> entry.endSequence() <= endSequence && trimmed.add(entry));
    for (Entry entry : trimmed) {
      untrimmedSkippedCount -=
          Math.min(untrimmedSkippedCount, entry.chunk().firstSequence() - trimmedSequence);
      trimmedSequence = entry.endSequence();
      if (recent.remove(entry.chunk().firstSequence()) != null) {
        recentBytes -= entry.estimatedBytes();
        if (entry.chunk().firstSequence() < savedEndSequence) {
          table.delete(encodeKey(entry.chunk().firstSequence()));
        }
      } else {
        table.delete(encodeKey(entry.chunk().firstSequence()));
        storedCount--;
        storedBytes -= entry.estimatedBytes();
      }
    }
    if (recent.isEmpty() && storedCount == 0) {
      // Numbers that no chunk has may follow the last one.
      trimmedSequence = nextSequence - openMessageCount;
      untrimmedSkippedCount = 0;
    }
  }

  /** Moves the oldest chunks to storage until the others are within the memory limit. */
  void spillChunks() {
    while (recentBytes > maxRecentBytes) {
      Entry entry = recent.pollFirstEntry().getValue();
      saveChunk(entry);
      recentBytes -= entry.estimatedBytes();
      storedCount++;
      storedBytes += entry.estimatedBytes();
    }
  }

  long getRecentBytes() {
    return recentBytes;
  }

  /** Gives each chunk in memory a key of its own, so that {@link #toRow} lists it as stored. */
  void saveRecentChunks() {
    recent.values().forEach(this::saveChunk);
  }

  private void saveChunk(Entry entry) {
    if (entry.chunk().firstSequence() >= savedEndSequence) {
      table.put(encodeKey(entry.chunk().firstSequence()), encodeValue(entry.chunk()));
      savedEndSequence = entry.endSequence();
    }
  }

  private void addRecent(Entry entry) {
    recent.put(entry.chunk().firstSequence(), entry);
    recentBytes += entry.estimatedBytes();
  }

  private static byte[] encodeValue(ChannelMessage.Chunk chunk) {
    ByteWriter output = new ByteWriter(2 * Long.BYTES + chunk.sends().length);
    output.writeLong(chunk.firstSequence());
    output.writeRaw(chunk.sends(), 0, chunk.sends().length);
    return output.toByteArray();
  }

  static Entry decodeValue(byte[] value) {
    ByteReader input = new ByteReader(value);
    long firstSequence = input.readLong();
    return ChunkParser.measureChunk(
        new ChannelMessage.Chunk(
            firstSequence, Arrays.copyOfRange(value, input.getPosition(), value.length)));
  }

  private byte[] encodeKey(long sequence) {
    return ByteBuffer.allocate(2 + Long.BYTES)
        .put(StorageKeys.OUTBOX)
        .put((byte) targetShardId)
        .putLong(sequence)
        .array();
  }
}
