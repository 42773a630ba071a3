package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.ChannelMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The committed messages to another shard that it has not acknowledged. Above a memory limit, the
 * oldest wait in storage.
 */
public final class Outbox {
  private static final int BYTES_PER_TARGET = 128;
  private static final Codec<ChannelMessage.Envelope> CODEC =
      Codec.of(ChannelMessage.Envelope.class);

  private final int targetShardId;
  private final OverlayTable table;
  private final long maxRecentBytes;
  private final TreeMap<Long, ChannelMessage.Envelope> recent = new TreeMap<>();
  private long nextSequence;
  private long trimmedSequence;
  private long recentBytes;
  private long storedCount;
  private long storedBytes;

  record Row(
      long nextSequence,
      List<ChannelMessage.Envelope> recent,
      @Added long trimmedSequence,
      @Added long storedCount,
      @Added long storedBytes) {
    static final Row EMPTY = new Row(0, List.of(), 0, 0, 0);
  }

  Outbox(int targetShardId, Row row, OverlayTable table, long maxRecentBytes) {
    this.targetShardId = targetShardId;
    this.table = table;
    this.maxRecentBytes = maxRecentBytes;
    nextSequence = row.nextSequence();
    trimmedSequence = row.trimmedSequence();
    storedCount = row.storedCount();
    storedBytes = row.storedBytes();
    row.recent().forEach(this::addRecent);
  }

  Row toRow() {
    return new Row(
        nextSequence, List.copyOf(recent.values()), trimmedSequence, storedCount, storedBytes);
  }

  public long getTrimmedCount() {
    return trimmedSequence;
  }

  public long getSentCount() {
    return nextSequence;
  }

  long getEnvelopeCount() {
    return recent.size() + storedCount;
  }

  public long getStoredBytes() {
    return storedBytes;
  }

  public static long estimateBytes(ChannelMessage.Envelope envelope) {
    return envelope.payload().length + (long) BYTES_PER_TARGET * envelope.targets().size();
  }

  /** Visits the envelopes from {@code sequence} on, until {@code visitor} returns false. */
  public void scanEnvelopes(long sequence, Predicate<ChannelMessage.Envelope> visitor) {
    boolean[] isOpen = {true};
    if (storedCount > 0) {
      table.scan(
          encodeKey(Math.max(sequence, trimmedSequence)),
          encodeKey(Long.MAX_VALUE),
          (_, value) -> {
            isOpen[0] = visitor.test(CODEC.decode(value));
            return isOpen[0];
          });
    }
    for (ChannelMessage.Envelope envelope : recent.tailMap(sequence).values()) {
      if (!isOpen[0] || !visitor.test(envelope)) {
        return;
      }
    }
  }

  ChannelMessage.Envelope append(String sender, List<String> targets, byte[] payload) {
    ChannelMessage.Envelope envelope =
        new ChannelMessage.Envelope(nextSequence, sender, targets, payload);
    nextSequence = envelope.getEndSequence();
    addRecent(envelope);
    return envelope;
  }

  /** Removes the envelopes that end at or before {@code endSequence}. */
  void trim(long endSequence) {
    List<ChannelMessage.Envelope> trimmed = new ArrayList<>();
    scanEnvelopes(0, envelope -> envelope.getEndSequence() <= endSequence && trimmed.add(envelope));
    for (ChannelMessage.Envelope envelope : trimmed) {
      trimmedSequence = envelope.getEndSequence();
      if (recent.remove(envelope.firstSequence()) != null) {
        recentBytes -= estimateBytes(envelope);
      } else {
        table.delete(encodeKey(envelope.firstSequence()));
        storedCount--;
        storedBytes -= estimateBytes(envelope);
      }
    }
  }

  /** Moves the oldest envelopes to storage until the others are within the memory limit. */
  void spillEnvelopes() {
    while (recentBytes > maxRecentBytes) {
      ChannelMessage.Envelope envelope = recent.pollFirstEntry().getValue();
      table.put(encodeKey(envelope.firstSequence()), CODEC.encode(envelope));
      recentBytes -= estimateBytes(envelope);
      storedCount++;
      storedBytes += estimateBytes(envelope);
    }
  }

  private void addRecent(ChannelMessage.Envelope envelope) {
    recent.put(envelope.firstSequence(), envelope);
    recentBytes += estimateBytes(envelope);
  }

  private byte[] encodeKey(long sequence) {
    return ByteBuffer.allocate(2 + Long.BYTES)
        .put(StorageKeys.OUTBOX)
        .put((byte) targetShardId)
        .putLong(sequence)
        .array();
  }
}
