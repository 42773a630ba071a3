package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.Outbox;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.transport.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends each outbox to the leader of its target shard, from the start on every new link, and trims
 * what that leader acknowledges. The calls of unlogged queries follow the messages on the same
 * link.
 */
final class ChannelSender implements Link.Listener {
  private static final int MAX_FRAME_BYTES = 1 << 20;
  private static final long MAX_UNACKNOWLEDGED_BYTES = 16 << 20;

  private static final int HEAP_DIVISOR = 16;

  /**
   * While further entries follow, the other channels wait for those. A busy leader's packets then
   * do not grow with the number of shards.
   */
  private static final int MAX_TRANSFERS_PER_ENTRY = 8;

  /** For each channel. It also bounds what a receiver holds during a consistent cut. */
  private final long maxUnacknowledgedBytes;

  private final LeaderTerm term;

  private final Proposer proposer;
  private final Channel[] channels;

  /** The channels with new chunks, in the order in which they got them. */
  private final SequencedSet<Channel> dueChannels = new LinkedHashSet<>();

  private @Nullable QueryListener queryListener;

  /** Gets the outcomes of {@link #trySendQuery}. */
  interface QueryListener {
    void onAnswer(int shardId, ChannelMessage.QueryAnswer answer);

    /** No open query to {@code shardId} will be answered. */
    void onChannelReset(int shardId);
  }

  private record SentFrame(long endSequence, long byteCount) {}

  ChannelSender(LeaderTerm term, ShardState state, Proposer proposer, long heapBytes) {
    maxUnacknowledgedBytes =
        Math.clamp(
            heapBytes / HEAP_DIVISOR / term.getShardMap().getShardCount(),
            MAX_FRAME_BYTES,
            MAX_UNACKNOWLEDGED_BYTES);
    this.term = term;

    this.proposer = proposer;
    channels = Arrays.stream(state.outboxes).map(Channel::new).toArray(Channel[]::new);
  }

  boolean hasAllLinks() {
    return term.getShardMap().getShardIds().stream()
        .allMatch(shardId -> shardId == term.shardId || channels[shardId].link != null);
  }

  @Nullable Link findLink(int targetShardId) {
    return channels[targetShardId].link;
  }

  void markNewChunks(int targetShardId) {
    dueChannels.add(channels[targetShardId]);
  }

  /** Call this after each log entry. */
  void sendNewChunks() {
    int maxCount = proposer.hasUnappliedProposals() ? MAX_TRANSFERS_PER_ENTRY : Integer.MAX_VALUE;
    for (int count = 0; count < maxCount && !dueChannels.isEmpty(); count++) {
      term.requestFlush(dueChannels.removeFirst());
    }
  }

  /** Must precede the first link. */
  void setQueryListener(QueryListener listener) {
    queryListener = listener;
  }

  /** Returns false if the channel has no link, or that link is congested. */
  boolean trySendQuery(int targetShardId, ChannelMessage.Query query) {
    Channel channel = channels[targetShardId];
    if (channel.link == null || channel.link.getUnsentBytes() > maxUnacknowledgedBytes) {
      return false;
    }
    if (channel.queryMapVersion != term.getShardMap().version()) {
      channel.flush();
      channel.queryMapVersion = term.getShardMap().version();
    }
    channel.queries.add(query);
    term.requestFlush(channel);
    return true;
  }

  /** Drops {@code message} if there is no link. */
  void sendMessage(int targetShardId, Message message) {
    Link link = channels[targetShardId].link;
    if (link != null) {
      link.send(message);
    }
  }

  /** Starts the channel to {@code targetShardId} again on {@code link}. */
  private void setLink(int targetShardId, @Nullable Link link) {
    Channel channel = channels[targetShardId];
    channel.link = link;
    channel.acknowledgeFrames(Long.MAX_VALUE);
    channel.nextSequence = 0;
    channel.queries.clear();
    requireNonNull(queryListener).onChannelReset(targetShardId);
  }

  @Override
  public void onLinkOpened(int groupId, Link link) {
    if (groupId != term.shardId && !term.isStopped()) {
      setLink(groupId, link);
    }
  }

  @Override
  public void onLinkClosed(int groupId) {
    if (groupId != term.shardId && !term.isStopped()) {
      setLink(groupId, null);
    }
  }

  @Override
  public void onMessage(int groupId, Message message) {
    if (message instanceof ChannelMessage.Acknowledgement(long endSequence) && !term.isStopped()) {
      proposer.propose(new Command.TrimOutbox(groupId, endSequence));
      channels[groupId].acknowledgeFrames(endSequence);
    } else if (message instanceof ChannelMessage.QueryAnswer answer && !term.isStopped()) {
      requireNonNull(queryListener).onAnswer(groupId, answer);
    }
  }

  private final class Channel extends LeaderTerm.BufferedOutput {
    private final Outbox outbox;
    private final ArrayDeque<SentFrame> sentFrames = new ArrayDeque<>();
    private @Nullable Link link;
    private long nextSequence;
    private long unacknowledgedBytes;
    private final List<ChannelMessage.Query> queries = new ArrayList<>();
    private long queryMapVersion;

    Channel(Outbox outbox) {
      this.outbox = outbox;
    }

    void acknowledgeFrames(long endSequence) {
      while (!sentFrames.isEmpty() && sentFrames.getFirst().endSequence() <= endSequence) {
        unacknowledgedBytes -= sentFrames.removeFirst().byteCount();
      }
      term.requestFlush(this);
    }

    @Override
    void flush() {
      if (link == null) {
        return;
      }
      if (unacknowledgedBytes < maxUnacknowledgedBytes) {
        sendChunks(link);
      }
      if (!queries.isEmpty()) {
        link.send(
            new ChannelMessage.Queries(
                term.shardId, queryMapVersion, outbox.getPendingEndSequence(), queries));
        queries.clear();
      }
    }

    private void sendChunks(Link link) {
      List<ChannelMessage.Chunk> chunks = new ArrayList<>();
      long previousBytes = unacknowledgedBytes;
      outbox.scanChunks(
          nextSequence,
          entry -> {
            chunks.add(entry.chunk());
            nextSequence = entry.endSequence();
            unacknowledgedBytes += entry.estimatedBytes();
            return unacknowledgedBytes - previousBytes < MAX_FRAME_BYTES;
          });
      if (!chunks.isEmpty()) {
        sentFrames.addLast(new SentFrame(nextSequence, unacknowledgedBytes - previousBytes));
        link.send(new ChannelMessage.Transfer(term.shardId, term.getShardMap().version(), chunks));
        if (unacknowledgedBytes - previousBytes >= MAX_FRAME_BYTES) {
          term.requestFlush(this);
        }
      }
    }
  }
}
