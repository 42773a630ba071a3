package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.store.shard.state.ConsumedSet;
import dev.leasehold.transport.Link;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Queues each incoming message once, and tells its source when its consumption is committed. */
final class ChannelReceiver {
  private static final long ACKNOWLEDGEMENT_INTERVAL_MILLIS = 50;
  private static final int LONG_QUEUE_SIZE = 1_000;
  private static final long LONG_QUEUE_BYTES = 1 << 20;

  /** A queue this many times the long size is congested even during a failover or short burst. */
  private static final int FULL_QUEUE_FACTOR = 32;

  private static final int CONGESTED_REPORT_COUNT = 3;

  private final LeaderTerm term;
  private final Placement placement;
  private final Channel[] channels;

  /** For each long queue, the number of consecutive reports at which it had a running owner. */
  private final Map<ObjectQueue, Integer> longQueues = new LinkedHashMap<>();

  /** Transfers that wait for the end of a consistent cut; null when there is none. */
  private @Nullable List<Runnable> heldTransfers;

  private static final class Channel {
    final Long2ObjectOpenHashMap<QueuedMessage> queuedMessages = new Long2ObjectOpenHashMap<>();

    /** More than one while a deposed leader of the source is still connected. */
    final Set<Link> links = new LinkedHashSet<>();

    final Set<String> congestedSenders = new LinkedHashSet<>();

    /**
     * Every message below this number is queued or consumed, since each link sends all unconsumed
     * ones in order.
     */
    long nextSequence;

    boolean needsAcknowledgement;
  }

  private static final class QueuedMessage extends QueuedInput {
    private final TurnInput.MessageId id;
    private final ChannelMessage.Envelope envelope;

    QueuedMessage(TurnInput.MessageId id, ChannelMessage.Envelope envelope) {
      this.id = id;
      this.envelope = envelope;
    }

    @Override
    Delivery toDelivery(String objectId, long epoch) {
      return new Delivery.ObjectMessage(objectId, epoch, id, envelope.sender(), envelope.payload());
    }

    @Override
    int getPayloadLength() {
      return envelope.payload().length;
    }
  }

  ChannelReceiver(LeaderTerm term, Placement placement) {
    this.term = term;
    this.placement = placement;
    channels = new Channel[term.context.shardCount()];
    Arrays.setAll(channels, _ -> new Channel());
    term.scheduleRepeating(ACKNOWLEDGEMENT_INTERVAL_MILLIS, this::sendAcknowledgements);
    term.scheduleRepeating(SenderThrottle.REPORT_INTERVAL_MILLIS, this::findCongestedSenders);
  }

  void receiveTransfer(Link link, ChannelMessage.Transfer transfer) {
    if (transfer.sourceShardId() < 0 || transfer.sourceShardId() >= channels.length) {
      throw new DecodingException("sourceShardId " + transfer.sourceShardId() + " does not exist");
    }
    for (int index = 0; index < transfer.envelopes().size(); index++) {
      if (transfer.envelopes().get(index).targets().isEmpty()) {
        throw new DecodingException("An envelope has no targets");
      }
    }
    channels[transfer.sourceShardId()].links.add(link);
    if (heldTransfers == null) {
      queueMessages(transfer.sourceShardId(), transfer.envelopes());
    } else {
      List<ChannelMessage.Envelope> envelopes = List.copyOf(transfer.envelopes());
      heldTransfers.add(() -> queueMessages(transfer.sourceShardId(), envelopes));
    }
  }

  void closeLink(Link link) {
    for (Channel channel : channels) {
      channel.links.remove(link);
    }
  }

  void markConsumed(TurnInput.MessageId id) {
    Channel channel = channels[id.sourceShardId()];
    channel.needsAcknowledgement = true;
    QueuedMessage message = channel.queuedMessages.remove(id.sequence());
    if (message != null) {
      placement.removeInput(message);
    }
  }

  /**
   * Stops queueing and acknowledging messages. If all shards capture their state while all are
   * holding, each consumed message was sent before its source's capture, and each trimmed one was
   * consumed before its receiver's.
   */
  void holdChannels() {
    if (heldTransfers == null) {
      heldTransfers = new ArrayList<>();
    }
  }

  void resumeChannels() {
    List<Runnable> transfers = heldTransfers;
    heldTransfers = null;
    if (transfers != null) {
      transfers.forEach(Runnable::run);
    }
  }

  private void queueMessages(int sourceShardId, List<ChannelMessage.Envelope> envelopes) {
    Channel channel = channels[sourceShardId];
    ConsumedSet consumed = term.state.consumedSets[sourceShardId];
    channel.needsAcknowledgement = true;
    term.state.objects.prefetchObjects(envelopes, envelope -> envelope.targets().getFirst());
    for (ChannelMessage.Envelope envelope : envelopes) {
      for (int index = 0; index < envelope.targets().size(); index++) {
        long sequence = envelope.firstSequence() + index;
        if (sequence < channel.nextSequence || consumed.contains(sequence)) {
          continue;
        }
        channel.nextSequence = sequence + 1;
        QueuedMessage message =
            new QueuedMessage(new TurnInput.MessageId(sourceShardId, sequence), envelope);
        channel.queuedMessages.put(sequence, message);
        ObjectQueue queue =
            placement.addInput(term.state.objects.load(envelope.targets().get(index)), message);
        if (isLong(queue, 1)) {
          longQueues.putIfAbsent(queue, 0);
        }
      }
    }
  }

  private static boolean isLong(ObjectQueue queue, int factor) {
    return queue.size > factor * LONG_QUEUE_SIZE || queue.byteCount > factor * LONG_QUEUE_BYTES;
  }

  private void findCongestedSenders() {
    longQueues.keySet().removeIf(queue -> !isLong(queue, 1));
    longQueues.replaceAll((queue, count) -> queue.getSession() == null ? 0 : count + 1);
    longQueues.forEach(
        (queue, count) -> {
          if (count < CONGESTED_REPORT_COUNT && !isLong(queue, FULL_QUEUE_FACTOR)) {
            return;
          }
          for (QueuedInput input = queue.first; input != null; input = input.next) {
            if (input instanceof QueuedMessage message) {
              channels[message.id.sourceShardId()].congestedSenders.add(message.envelope.sender());
            }
          }
        });
  }

  private void sendAcknowledgements() {
    if (heldTransfers != null) {
      return;
    }
    for (int shardId = 0; shardId < channels.length; shardId++) {
      Channel channel = channels[shardId];
      if (channel.needsAcknowledgement || !channel.congestedSenders.isEmpty()) {
        Message message =
            new ChannelMessage.Acknowledgement(
                term.state.consumedSets[shardId].toSequenceSet(),
                List.copyOf(channel.congestedSenders));
        channel.links.forEach(link -> link.send(message));
        channel.needsAcknowledgement = false;
        channel.congestedSenders.clear();
      }
    }
  }
}
