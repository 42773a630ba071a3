package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.shard.ChannelMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Passes unconsumed and held messages on to the new owner of their targets, in their order. */
public final class MovedMessages {
  /** One command forwards the messages of a slice, so they must fit into every heap. */
  private static final long MAX_SLICE_BYTES = 32 << 20;

  /** A hold lasts as long as the outage of a source or destination, so it ends in steps. */
  private static final long RELEASED_BYTES_PER_STEP = 4 << 20;

  private final ShardState state;
  private final ShardObserver observer;

  /** {@code batch} is null for a message in storage. */
  record Message(
      long position, StoredMessages.Message content, @Nullable MessageBatch batch, int index) {}

  MovedMessages(ShardState state, ShardObserver observer) {
    this.state = state;
    this.observer = observer;
  }

  /** Returns whether the unconsumed messages to {@code range} are few enough for one slice. */
  public static boolean canForward(ShardState state, HashRange range) {
    return listMessages(state, range) != null;
  }

  public static String formatExcess(HashRange range) {
    return "more than %d bytes of messages wait for the objects of range %s"
        .formatted(MAX_SLICE_BYTES, range);
  }

  static @Nullable List<Message> listMessages(ShardState state, HashRange range) {
    ShardMap shardMap = state.shardMap;
    return listMessages(
        state, target -> range.contains(shardMap.computeRoutingHash(target)), MAX_SLICE_BYTES);
  }

  /**
   * Lists the unconsumed messages to some targets, oldest first. Returns null if they exceed {@code
   * maxBytes}. The result does not depend on which of them this replica has in memory.
   */
  static @Nullable List<Message> listMessages(
      ShardState state, Predicate<String> filter, long maxBytes) {
    List<Message> listed = new ArrayList<>();
    long[] byteCount = {0};
    Predicate<Message> tryAdd =
        message -> {
          listed.add(message);
          byteCount[0] += MessageTable.MESSAGE_OVERHEAD_BYTES + message.content().content().length;
          return byteCount[0] <= maxBytes;
        };
    for (MessageBatch batch : state.messages.listRecentBatches()) {
      for (int index = 0; index < batch.size; index++) {
        if (batch.isCommitted(index) && filter.test(batch.getObjectId(index))) {
          var content =
              new StoredMessages.Message(
                  batch.getId(index), batch.getObjectId(index), batch.copyContent(index));
          if (!tryAdd.test(new Message(batch.getPosition(index), content, batch, index))) {
            return null;
          }
        }
      }
    }
    StoredMessages stored = state.messages.stored;
    for (boolean isRequest : List.of(false, true)) {
      for (String target : stored.listTargets(isRequest)) {
        if (byteCount[0] <= maxBytes && filter.test(target)) {
          StoredMessages.scanQueue(
              state.objects.getView(),
              target,
              isRequest,
              0,
              stored.getEndPosition(),
              entry ->
                  stored.isConsumed(entry.id())
                      || tryAdd.test(
                          new Message(
                              entry.position(),
                              requireNonNull(stored.readMessage(entry.id())),
                              null,
                              0)));
        }
      }
    }
    listed.sort(Comparator.comparingLong(Message::position));
    return byteCount[0] <= maxBytes ? listed : null;
  }

  /** Moves {@code messages} to the outboxes of their targets' shards by {@code shardMap}. */
  void forwardMessages(List<Message> messages, ShardMap shardMap) {
    messages.stream()
        .map(message -> message.content().target())
        .distinct()
        .forEach(observer::onQueueMoving);
    for (Message message : messages) {
      StoredMessages.Message content = message.content();
      if (message.batch() == null) {
        state.messages.stored.removeMessage(content.id());
        observer.onStoredMessageConsumed(content.id());
      } else {
        state.messages.removeMessage(message.batch(), message.index(), observer);
      }
      ByteReader input = new ByteReader(content.content());
      String sender = input.readString();
      byte[] payload =
          Arrays.copyOfRange(content.content(), input.getPosition(), content.content().length);
      ChannelMessage.Chunk send =
          ChannelMessage.Chunk.encodeSend(0, sender, List.of(content.target()), payload);
      state.outboxes[shardMap.getShardId(content.target())].appendChunk(
          ChunkParser.measureChunk(send), observer);
    }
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
