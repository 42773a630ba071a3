package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.TurnInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Passes unconsumed and held messages on to the new owner of their targets, in their order. */
public final class MovedMessages {
  /**
   * The most that one step forwards. A slice ends before the object with which it would exceed
   * this.
   */
  private static final long FORWARDED_BYTES_PER_STEP = 16 << 20;

  /** A hold lasts as long as the outage of a source or destination, so it ends in steps. */
  private static final long RELEASED_BYTES_PER_STEP = 4 << 20;

  private final ShardState state;
  private final ShardObserver observer;

  /** {@code batch} is null for a message in storage. */
  private record Message(
      long position,
      String target,
      TurnInput.MessageId id,
      int contentLength,
      @Nullable MessageBatch batch,
      int index) {
    long getByteCount() {
      return MessageTable.MESSAGE_OVERHEAD_BYTES + (long) contentLength;
    }
  }

  /** Keeps the oldest messages that it is offered, up to a size but at least one. */
  private static final class OldestMessages {
    final PriorityQueue<Message> newestFirst =
        new PriorityQueue<>(Comparator.comparingLong(Message::position).reversed());
    private final long maxBytes;
    private long byteCount;
    long endPosition = Long.MAX_VALUE;

    OldestMessages(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    /** Returns false if no later message can be kept. */
    boolean offerMessage(Message message) {
      if (message.position() < endPosition) {
        newestFirst.add(message);
        byteCount += message.getByteCount();
        while (byteCount > maxBytes && newestFirst.size() > 1) {
          Message dropped = newestFirst.remove();
          byteCount -= dropped.getByteCount();
          endPosition = dropped.position();
        }
      }
      return message.position() < endPosition;
    }
  }

  MovedMessages(ShardState state, ShardObserver observer) {
    this.state = state;
    this.observer = observer;
  }

  /**
   * Returns the beginning of {@code range} whose unconsumed messages one step can forward, or else
   * its first hash. A slice is paused until all have arrived, so a large backlog moves alone.
   */
  public static HashRange limitSlice(ShardState state, HashRange range) {
    ShardMap shardMap = state.shardMap;
    TreeMap<Long, Long> bytesByHash = new TreeMap<>();
    visitMessages(
        state,
        target -> range.contains(shardMap.computeRoutingHash(target)),
        message ->
            bytesByHash.merge(
                    shardMap.computeRoutingHash(message.target()),
                    message.getByteCount(),
                    Long::sum)
                <= FORWARDED_BYTES_PER_STEP);
    long byteCount = 0;
    for (Map.Entry<Long, Long> entry : bytesByHash.entrySet()) {
      byteCount += entry.getValue();
      if (byteCount > FORWARDED_BYTES_PER_STEP) {
        return new HashRange(range.firstHash(), Math.max(entry.getKey(), range.firstHash() + 1));
      }
    }
    return range;
  }

  /** Counts the unconsumed messages to some targets. It reads all of them. */
  public static long countMessages(ShardState state, Predicate<String> filter) {
    long[] count = {0};
    visitMessages(state, filter, _ -> ++count[0] > 0);
    return count[0];
  }

  /**
   * Visits the unconsumed messages to some targets. A result of false skips the rest of one stored
   * queue.
   */
  private static void visitMessages(
      ShardState state, Predicate<String> filter, Predicate<Message> visitor) {
    for (MessageBatch batch : state.messages.listRecentBatches()) {
      for (int index = 0; index < batch.size; index++) {
        if (batch.isCommitted(index) && filter.test(batch.getObjectId(index))) {
          var _ =
              visitor.test(
                  new Message(
                      batch.getPosition(index),
                      batch.getObjectId(index),
                      batch.getId(index),
                      batch.getContentLength(index),
                      batch,
                      index));
        }
      }
    }
    StoredMessages stored = state.messages.stored;
    for (boolean isRequest : List.of(false, true)) {
      for (String target : stored.listTargets(isRequest).stream().filter(filter).toList()) {
        StoredMessages.scanQueue(
            state.objects.getView(),
            target,
            isRequest,
            0,
            stored.getEndPosition(),
            entry ->
                stored.isConsumed(entry.id())
                    || visitor.test(
                        new Message(
                            entry.position(), target, entry.id(), entry.contentLength(), null, 0)));
      }
    }
  }

  /** Does one step of {@link #forwardMessages(Predicate, ShardMap, long)}, for the held range. */
  boolean forwardSliceMessages() {
    ShardMap shardMap = state.shardMap;
    HashRange range = requireNonNull(state.moves.hold).range();
    return forwardMessages(
        target -> range.contains(shardMap.computeRoutingHash(target)),
        shardMap,
        FORWARDED_BYTES_PER_STEP);
  }

  /**
   * Moves the oldest unconsumed messages to some targets into the outboxes of their shards by
   * {@code shardMap}, and returns whether none remains. Which messages fit into {@code maxBytes}
   * does not depend on which this replica has in memory.
   */
  boolean forwardMessages(Predicate<String> filter, ShardMap shardMap, long maxBytes) {
    OldestMessages oldest = new OldestMessages(maxBytes);
    visitMessages(state, filter, oldest::offerMessage);
    List<Message> messages =
        oldest.newestFirst.stream().sorted(Comparator.comparingLong(Message::position)).toList();
    messages.stream().map(Message::target).distinct().forEach(observer::onQueueMoving);
    messages.forEach(
        message -> forwardMessage(message, state.outboxes[shardMap.getShardId(message.target())]));
    return oldest.endPosition == Long.MAX_VALUE;
  }

  private void forwardMessage(Message message, Outbox outbox) {
    byte[] content;
    if (message.batch() == null) {
      content = requireNonNull(state.messages.stored.readMessage(message.id())).content();
      state.messages.stored.removeMessage(message.id());
      observer.onStoredMessageConsumed(message.id());
    } else {
      content = message.batch().copyContent(message.index());
      state.messages.removeMessage(message.batch(), message.index(), observer);
    }
    ByteReader input = new ByteReader(content);
    String sender = input.readString();
    byte[] payload = Arrays.copyOfRange(content, input.getPosition(), content.length);
    outbox.appendChunk(
        ChunkParser.measureChunk(
            ChannelMessage.Chunk.encodeSend(0, sender, List.of(message.target()), payload)),
        observer);
  }

  /**
   * Passes the oldest held messages to the owner of the held range by {@code shardMap}, and returns
   * whether none remains. Those to this shard become the messages of {@code prepared}.
   */
  boolean releaseHeldMessages(ShardMap shardMap, PreparedCommand prepared) {
    int localShardId = prepared.routing.localShardId();
    int ownerId = shardMap.getShardIdOfHash(requireNonNull(state.moves.hold).range().firstHash());
    Outbox held = state.outboxes[localShardId];
    held.endChunk(observer);
    List<Outbox.Entry> entries = new ArrayList<>();
    long[] byteCount = {0};
    held.scanChunks(
        0,
        entry ->
            entries.add(entry)
                && (byteCount[0] += entry.estimatedBytes()) < RELEASED_BYTES_PER_STEP);
    List<MessageBatch> received = new ArrayList<>();
    for (Outbox.Entry entry : entries) {
      if (ownerId == localShardId) {
        MessageBatch batch = ChunkParser.parseChunk(localShardId, entry.chunk());
        state.objects.lookUpKeys(batch);
        IntStream.range(0, batch.size).forEach(index -> state.messages.addMessage(batch, index));
        state.receivedEnds[localShardId] = entry.endSequence();
        received.add(batch);
      } else {
        state.outboxes[ownerId].appendChunk(entry, observer);
      }
    }
    prepared.messages = received;
    held.trim(entries.isEmpty() ? 0 : entries.getLast().endSequence());
    return held.getMessageCount() == 0;
  }
}
