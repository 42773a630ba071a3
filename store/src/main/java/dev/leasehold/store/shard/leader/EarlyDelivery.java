package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.CommandApplier;
import dev.leasehold.store.shard.state.InboxMessage;
import dev.leasehold.store.shard.state.ParsedRecord;
import dev.leasehold.store.shard.state.PreparedCommand;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayDeque;
import java.util.stream.Stream;

/**
 * Routes the messages of each command, in log order: when it is proposed if its outcome is certain
 * provided that it commits, and otherwise when it is applied.
 *
 * <p>One log makes log order causal order, so a committed effect implies its committed cause, and a
 * chain of calls waits for one commit instead of one per hop. Nothing else leaves the shard early.
 * If the cause is lost with this leader, the applier rejects its effects.
 *
 * <p>No table of uncommitted state is needed. Routing stops at any command that can end a lease or
 * fail, until it is applied, so the committed leases predict every record that is routed early.
 */
final class EarlyDelivery {
  /**
   * Limits the effects that are lost, and so the objects that are reloaded, if the leader is cut
   * off.
   */
  private static final long MAX_UNCOMMITTED_NANOS = 20_000_000;

  /** Lets the rejections that follow a wrong prediction overtake its effects. */
  private static final long MISPREDICTION_PAUSE_NANOS = 1_000_000_000;

  private final LeaderTerm term;
  private final ShardState state;
  private final MessageRouter router;

  // The uncommitted commands in log order are those of the first queue, then those of the second.
  private final ArrayDeque<Proposed> routed = new ArrayDeque<>();
  private final ArrayDeque<Proposed> unrouted = new ArrayDeque<>();

  /** For each source shard, the end of the sequence numbers that were routed early. */
  private final long[] routedSequences;

  private long resumeNanos;

  private static final class Proposed {
    final PreparedCommand prepared;
    final long timeNanos;
    int routedCount;

    Proposed(PreparedCommand prepared, long timeNanos) {
      this.prepared = prepared;
      this.timeNanos = timeNanos;
    }
  }

  EarlyDelivery(LeaderTerm term, MessageRouter router) {
    this.term = term;
    this.state = term.state;
    this.router = router;
    routedSequences = new long[term.context.shardCount()];
    resumeNanos = term.loop.getNanoTime();
  }

  void addProposal(PreparedCommand prepared) {
    unrouted.addLast(new Proposed(prepared, term.loop.getNanoTime()));
  }

  /** Routes what may be routed now. It must not run while a command is being applied. */
  void routeProposals() {
    while (!unrouted.isEmpty()) {
      Proposed next = unrouted.getFirst();
      if (next.timeNanos - resumeNanos < 0
          || (!routed.isEmpty()
              && next.timeNanos - routed.getFirst().timeNanos > MAX_UNCOMMITTED_NANOS)
          || !isPredictable(next.prepared.command)) {
        return;
      }
      routed.addLast(unrouted.removeFirst());
      if (next.prepared.command instanceof Command.Batch batch) {
        next.routedCount = routeBatch(batch, next.prepared);
      } else if (next.prepared.command instanceof Command.Receive receive) {
        routedSequences[receive.sourceShardId()] = receive.envelopes().getLast().getEndSequence();
        next.routedCount = routeMessages(next.prepared, 0, next.prepared.messages.size());
      }
    }
  }

  /** Applies the oldest proposal, and routes its messages unless that was done early. */
  ShardResponse applyOldest(CommandApplier applier) {
    boolean wasRouted = !routed.isEmpty();
    Proposed oldest = wasRouted ? routed.getFirst() : unrouted.removeFirst();
    long previousCount = state.messages.getAddedCount();
    ShardResponse response = applier.applyCommand(oldest.prepared);
    if (!wasRouted) {
      routeMessages(oldest.prepared, 0, oldest.prepared.messages.size());
    } else if (state.messages.getAddedCount() - previousCount != oldest.routedCount) {
      // Only a defective worker, or a call ID that expired while it was queued, causes this.
      resumeNanos = term.loop.getNanoTime() + MISPREDICTION_PAUSE_NANOS;
      oldest.prepared.messages.stream()
          .filter(message -> !message.isCommitted())
          .forEach(router::removeMessage);
    }
    if (wasRouted) {
      routed.removeFirst();
    }
    return response;
  }

  Stream<InboxMessage> streamUncommittedMessages() {
    return routed.stream()
        .flatMap(proposed -> proposed.prepared.messages.stream())
        .filter(message -> !message.isCommitted());
  }

  private boolean isPredictable(Command command) {
    return switch (command) {
      case Command.Batch batch -> !batch.isResent();
      case Command.Receive receive ->
          receive.envelopes().getFirst().firstSequence()
              >= Math.max(
                  routedSequences[receive.sourceShardId()],
                  state.getReceivedEnd(receive.sourceShardId()));
      case Command.Acquire _,
          Command.AdvanceWatermark _,
          Command.Barrier _,
          Command.Register _,
          Command.TrimOutbox _ ->
          true;
      default -> false;
    };
  }

  private int routeBatch(Command.Batch batch, PreparedCommand prepared) {
    Registration registration = state.registrations.get(batch.registrationId());
    int routedCount = 0;
    int startIndex = 0;
    for (int index = 0; index < prepared.records.size(); index++) {
      state.objects.prefetchObjects(prepared.records, index);
      ParsedRecord record = prepared.records.get(index);
      if (record.messageEndIndex > startIndex) {
        StoredObject sender = state.objects.getCached(record);
        if (sender != null && sender.isLeasedTo(registration, record.epoch)) {
          routedCount += routeMessages(prepared, startIndex, record.messageEndIndex);
        }
        startIndex = record.messageEndIndex;
      }
    }
    return routedCount;
  }

  private int routeMessages(PreparedCommand prepared, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      state.objects.prefetchObjects(prepared.messages, index);
      InboxMessage message = prepared.messages.get(index);
      if (!message.isRemoved()) {
        router.routeMessage(message);
      }
    }
    return endIndex - startIndex;
  }
}
