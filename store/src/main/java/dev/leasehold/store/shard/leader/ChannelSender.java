package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.Outbox;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.transport.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends each outbox to the leader of its target shard, from the start on every new link, and trims
 * what that leader acknowledges.
 */
final class ChannelSender implements Link.Listener {
  private static final int MAX_FRAME_BYTES = 1 << 20;
  private static final long MAX_UNACKNOWLEDGED_BYTES = 16 << 20;

  private static final int HEAP_DIVISOR = 16;

  /** For each channel. It also bounds what a receiver holds during a consistent cut. */
  private final long maxUnacknowledgedBytes;

  private final LeaderTerm term;

  private final Proposer proposer;
  private final Channel[] channels;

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

  void sendNewChunks(int targetShardId) {
    term.requestFlush(channels[targetShardId]);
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
  }

  @Override
  public void onLinkOpened(int groupId, Link link) {
    if (groupId != term.shardId && !term.isStopped()) {
      setLink(groupId, link);
    }
  }

  @Override
  public void onLinkClosed(int groupId) {
    if (groupId != term.shardId) {
      setLink(groupId, null);
    }
  }

  @Override
  public void onMessage(int groupId, Message message) {
    if (message instanceof ChannelMessage.Acknowledgement(long endSequence) && !term.isStopped()) {
      proposer.propose(new Command.TrimOutbox(groupId, endSequence));
      channels[groupId].acknowledgeFrames(endSequence);
    }
  }

  private final class Channel extends LeaderTerm.BufferedOutput {
    private final Outbox outbox;
    private final ArrayDeque<SentFrame> sentFrames = new ArrayDeque<>();
    private @Nullable Link link;
    private long nextSequence;
    private long unacknowledgedBytes;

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
      if (link == null || unacknowledgedBytes >= maxUnacknowledgedBytes) {
        return;
      }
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
        link.send(new ChannelMessage.Transfer(term.shardId, chunks));
        if (unacknowledgedBytes - previousBytes >= MAX_FRAME_BYTES) {
          term.requestFlush(this);
        }
      }
    }
  }
}
