package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.Outbox;
import dev.leasehold.transport.Link;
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

  /** The share of memory for all outboxes; a channel above its part is congested. */
  private static final long MAX_OUTBOX_BYTES = 192 << 20;

  private final LeaderTerm term;
  private final SenderThrottle throttle;
  private final Channel[] channels;

  ChannelSender(LeaderTerm term, SenderThrottle throttle) {
    this.term = term;
    this.throttle = throttle;
    channels = new Channel[term.context.shardCount()];
    Arrays.setAll(channels, _ -> new Channel());
    term.scheduleRepeating(SenderThrottle.REPORT_INTERVAL_MILLIS, this::throttleFullOutboxes);
  }

  boolean hasAllLinks() {
    return Arrays.stream(channels).allMatch(channel -> channel.link != null);
  }

  void sendEnvelope(int targetShardId, ChannelMessage.Envelope envelope) {
    channels[targetShardId].add(envelope);
  }

  /** Starts the channel to {@code targetShardId} again on {@code link}. */
  void setLink(int targetShardId, @Nullable Link link) {
    Channel channel = channels[targetShardId];
    channel.link = link;
    channel.envelopes.clear();
    term.state.outboxes[targetShardId].getEnvelopes().forEach(channel::add);
  }

  @Override
  public void onLinkOpened(int groupId, Link link) {
    if (groupId != term.context.shardId() && !term.isStopped()) {
      setLink(groupId, link);
    }
  }

  @Override
  public void onLinkClosed(int groupId) {
    if (groupId != term.context.shardId()) {
      setLink(groupId, null);
    }
  }

  @Override
  public void onMessage(int groupId, Message message) {
    if (message instanceof ChannelMessage.Acknowledgement acknowledgement && !term.isStopped()) {
      term.proposer.propose(new Command.TrimOutbox(groupId, acknowledgement.consumed()));
      throttle.throttleSenders(acknowledgement.congestedSenders());
    }
  }

  private void throttleFullOutboxes() {
    for (Outbox outbox : term.state.outboxes) {
      if (outbox.getByteCount() > MAX_OUTBOX_BYTES / channels.length) {
        throttle.throttleSenders(
            outbox.getEnvelopes().stream()
                .map(ChannelMessage.Envelope::sender)
                .distinct()
                .toList());
      }
    }
  }

  private final class Channel extends LeaderTerm.BufferedOutput {
    private final List<ChannelMessage.Envelope> envelopes = new ArrayList<>();
    private @Nullable Link link;

    void add(ChannelMessage.Envelope envelope) {
      if (link != null) {
        envelopes.add(envelope);
        term.requestFlush(this);
      }
    }

    @Override
    void flush() {
      int start = 0;
      long byteCount = 0;
      for (int index = 0; index < envelopes.size() && link != null; index++) {
        byteCount += Outbox.estimateBytes(envelopes.get(index));
        if (byteCount >= MAX_FRAME_BYTES || index == envelopes.size() - 1) {
          link.send(
              new ChannelMessage.Transfer(
                  term.context.shardId(), envelopes.subList(start, index + 1)));
          start = index + 1;
          byteCount = 0;
        }
      }
      envelopes.clear();
    }
  }
}
