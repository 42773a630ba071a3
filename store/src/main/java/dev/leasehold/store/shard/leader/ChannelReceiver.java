package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.MessageBatch;
import dev.leasehold.store.shard.state.PreparedCommand;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Appends the messages of other shards to this shard's log, and acknowledges them once that is
 * committed. From then on they are like local messages, so one congested object does not stop a
 * channel.
 */
final class ChannelReceiver {
  private static final long ACKNOWLEDGEMENT_INTERVAL_MILLIS = 50;

  private final LeaderTerm term;
  private final ShardState state;
  private final Proposer proposer;
  private final Backpressure backpressure;
  private final Channel[] channels;

  /** Transfers that wait for the end of a consistent cut; null when there is none. */
  private @Nullable List<PreparedCommand> heldTransfers;

  /** Each link sends all unacknowledged messages in order, so two positions describe a channel. */
  private static final class Channel {
    /** More than one while a deposed leader of the source is still connected. */
    final Set<Link> links = new LinkedHashSet<>();

    long proposedEnd;
    long committedEnd;
    boolean needsAcknowledgement;
  }

  ChannelReceiver(LeaderTerm term, ShardState state, Proposer proposer, Backpressure backpressure) {
    this.term = term;
    this.state = state;
    this.proposer = proposer;
    this.backpressure = backpressure;
    channels = new Channel[Frame.MAX_SHARD_COUNT];
    Arrays.setAll(channels, _ -> new Channel());
    term.scheduleRepeating(ACKNOWLEDGEMENT_INTERVAL_MILLIS, this::sendAcknowledgements);
  }

  /** Checks and parses {@code transfer} on any thread, and returns the task that receives it. */
  Runnable prepareTransfer(Link link, ChannelMessage.Transfer transfer) {
    if (transfer.sourceShardId() < 0 || transfer.sourceShardId() >= channels.length) {
      throw new DecodingException("sourceShardId " + transfer.sourceShardId() + " does not exist");
    }
    PreparedCommand prepared =
        state.prepareCommand(
            new Command.Receive(transfer.sourceShardId(), transfer.chunks()), term.shardId);
    long endSequence = 0;
    for (MessageBatch chunk : prepared.messages) {
      if (chunk.batchNumber < endSequence
          || chunk.batchNumber + chunk.size() <= chunk.batchNumber) {
        throw new DecodingException(
            "Chunk " + chunk.batchNumber + " is out of order or has no targets");
      }
      endSequence = chunk.batchNumber + chunk.size();
    }
    if (endSequence == 0) {
      throw new DecodingException("A transfer has no chunks");
    }
    return () -> {
      if (!state.getShardMap().hasShard(term.shardId)
          || transfer.mapVersion() < state.moves.getJoinedMapVersion()) {
        throw new DecodingException(
            "mapVersion (%d) is that of a removed shard with the ID %d"
                .formatted(transfer.mapVersion(), term.shardId));
      }
      channels[transfer.sourceShardId()].links.add(link);
      if (heldTransfers == null) {
        proposeTransfer(prepared);
      } else {
        heldTransfers.add(prepared);
      }
    };
  }

  /** Returns false if a message is from another shard and can still arrive. */
  boolean hasProposed(long sourceId, long firstSequence) {
    if (sourceId < 0 || sourceId >= channels.length) {
      return true;
    }
    int shardId = (int) sourceId;
    return firstSequence < Math.max(channels[shardId].proposedEnd, state.getReceivedEnd(shardId));
  }

  void closeLink(Link link) {
    for (Channel channel : channels) {
      channel.links.remove(link);
    }
  }

  /**
   * Stops receiving and acknowledging messages. If all shards capture their state while all are
   * holding, each received message was sent before its source's capture, and each trimmed one was
   * received before its receiver's.
   */
  void holdChannels() {
    if (heldTransfers == null) {
      heldTransfers = new ArrayList<>();
    }
  }

  void resumeChannels() {
    List<PreparedCommand> transfers = heldTransfers;
    heldTransfers = null;
    if (transfers != null) {
      transfers.forEach(this::proposeTransfer);
    }
  }

  private void proposeTransfer(PreparedCommand prepared) {
    Command.Receive receive = (Command.Receive) prepared.command;
    Channel channel = channels[receive.sourceShardId()];
    long endSequence = prepared.getEndSequence();
    if (endSequence <= channel.proposedEnd) {
      channel.needsAcknowledgement = true;
      return;
    }
    channel.proposedEnd = endSequence;
    proposer.propose(
        prepared,
        _ -> {
          channel.committedEnd = endSequence;
          channel.needsAcknowledgement = true;
        });
  }

  private void sendAcknowledgements() {
    if (heldTransfers != null) {
      return;
    }
    for (Channel channel : channels) {
      if (channel.needsAcknowledgement && (!backpressure.isInboxFull() || awaitsSlice(channel))) {
        channel.needsAcknowledgement = false;
        channel.links.forEach(
            link -> link.send(new ChannelMessage.Acknowledgement(channel.committedEnd)));
      }
    }
  }

  /** The messages of an arriving slice cannot be consumed before all of them are here. */
  private boolean awaitsSlice(Channel channel) {
    MoveStep.Hold hold = state.moves.getHold();
    return hold != null
        && hold.destinationShardId() == term.shardId
        && channel.equals(channels[hold.sourceShardId()]);
  }
}
