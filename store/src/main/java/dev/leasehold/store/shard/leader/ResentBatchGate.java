package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.shard.state.PreparedCommand;
import dev.leasehold.store.shard.state.RecordBatch;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.transport.InputBudget;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Proposes each registration's batches once, in order, and after the messages that they consume.
 *
 * <p>After an election, a resent batch may consume a message that the previous leader delivered
 * early, and whose own batch is yet to be resent. It is held until then. The previous leader's log
 * ordered the batches, so they cannot wait for each other in a cycle, and an election alone rejects
 * no record. A source that does not return is given up after a timeout; the applier then rejects
 * only the records that depend on it.
 */
final class ResentBatchGate {
  private static final long SOURCE_TIMEOUT_NANOS = 200_000_000;

  /** Ends a cycle, which only a defective worker can create. */
  private static final long MAX_HOLD_NANOS = 5 * SOURCE_TIMEOUT_NANOS;

  private static final long POLL_INTERVAL_NANOS = 2_000_000;

  private final LeaderTerm term;
  private final ShardState state;
  private final Proposer proposer;
  private final ChannelReceiver receiver;
  private final InputBudget.Account uncommittedInput;
  private final Long2LongOpenHashMap proposedNumbers = new Long2LongOpenHashMap();
  private final Map<Long, ArrayDeque<HeldBatch>> heldBatches = new LinkedHashMap<>();

  private static final class HeldBatch {
    final RecordBatch batch;
    final PreparedCommand prepared;
    final long arrivalNanos;

    /** The inputs of the records before this one need no further wait. */
    int recordIndex;

    HeldBatch(RecordBatch batch, PreparedCommand prepared, long arrivalNanos) {
      this.batch = batch;
      this.prepared = prepared;
      this.arrivalNanos = arrivalNanos;
    }
  }

  ResentBatchGate(
      LeaderTerm term,
      ShardState state,
      Proposer proposer,
      ChannelReceiver receiver,
      InputBudget.Account uncommittedInput) {
    this.uncommittedInput = uncommittedInput;
    this.term = term;
    this.state = state;
    this.proposer = proposer;
    this.receiver = receiver;
  }

  void submitBatch(PreparedCommand prepared) {
    RecordBatch batch = prepared.records;
    if (batch == null || !state.registrations.containsKey(batch.registrationId)) {
      proposer.propose(prepared, _ -> {});
    } else if (batch.isResent) {
      if (heldBatches.isEmpty()) {
        term.schedule(0, this::releaseBatches);
      }
      uncommittedInput.addBytes(prepared.estimatedBytes);
      heldBatches
          .computeIfAbsent(batch.registrationId, _ -> new ArrayDeque<>())
          .addLast(new HeldBatch(batch, prepared, term.loop.getNanoTime()));
    } else {
      proposeIfNext(batch, prepared);
    }
  }

  boolean hasUncommittedBatch(Registration registration) {
    return getProposedNumber(registration.id) > registration.getLastBatchNumber();
  }

  void removeRegistration(Registration registration) {
    proposedNumbers.remove(registration.id);
  }

  /** Drops a batch that also arrived on another link. */
  private void proposeIfNext(RecordBatch batch, PreparedCommand prepared) {
    if (batch.batchNumber - 1 == getProposedNumber(batch.registrationId)) {
      proposedNumbers.put(batch.registrationId, batch.batchNumber);
      proposer.propose(prepared, _ -> {});
    }
  }

  /** Returns the maximum for an expired registration, from which nothing more is accepted. */
  private long getProposedNumber(long registrationId) {
    Registration registration = state.registrations.get(registrationId);
    return registration == null
        ? Long.MAX_VALUE
        : Math.max(registration.getLastBatchNumber(), proposedNumbers.get(registrationId));
  }

  private void releaseBatches() {
    boolean hasReleased = true;
    while (hasReleased) {
      hasReleased = false;
      for (ArrayDeque<HeldBatch> batches : heldBatches.values()) {
        while (!batches.isEmpty() && isReady(batches.getFirst())) {
          HeldBatch held = batches.removeFirst();
          uncommittedInput.releaseBytes(held.prepared.estimatedBytes);
          proposeIfNext(held.batch, held.prepared);
          hasReleased = true;
        }
      }
      heldBatches.values().removeIf(ArrayDeque::isEmpty);
    }
    if (!heldBatches.isEmpty()) {
      term.schedule(POLL_INTERVAL_NANOS, this::releaseBatches);
    }
  }

  private boolean isReady(HeldBatch held) {
    long heldNanos = term.loop.getNanoTime() - held.arrivalNanos;
    for (; held.recordIndex < held.batch.size(); held.recordIndex++) {
      if (held.batch.consumesMessage(held.recordIndex)
          && heldNanos
              < getTimeoutNanos(
                  held.batch.getInputSource(held.recordIndex),
                  held.batch.getInputNumber(held.recordIndex))) {
        return false;
      }
    }
    return true;
  }

  /** Returns how long a batch may wait for a message: 0 if it has been proposed. */
  private long getTimeoutNanos(long sourceId, long batchNumber) {
    long registrationId = sourceId - Frame.MAX_SHARD_COUNT;
    if (registrationId < 0
        ? receiver.hasProposed(sourceId, batchNumber)
        : batchNumber <= getProposedNumber(registrationId)) {
      return 0;
    }
    return heldBatches.containsKey(registrationId) ? MAX_HOLD_NANOS : SOURCE_TIMEOUT_NANOS;
  }
}
