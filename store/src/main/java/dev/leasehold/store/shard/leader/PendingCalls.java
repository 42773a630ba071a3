package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import dev.leasehold.protocol.shard.GatewayMessage.Verdict;
import dev.leasehold.protocol.shard.UnloggedOutput;
import dev.leasehold.store.shard.leader.PendingCall.Attempt;
import dev.leasehold.store.shard.state.StoredCallKey;
import dev.leasehold.store.shard.state.StoredObject;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The admitted calls and reads of clients, until their answers may be sent.
 *
 * <p>A call's reply is sent when its record is applied. A read's answer is sent when every version
 * that it saw is committed under its epoch, and a quorum has confirmed this leader after the read
 * arrived.
 */
final class PendingCalls {
  /** A gateway no longer waits for the reply to an attempt that is overdue by this much. */
  private static final long LATE_REPLY_NANOS = 1_000_000_000L;

  private static final long SWEEP_INTERVAL_NANOS = 50_000_000;
  private static final int CALLS_PER_SWEEP_STEP = 2_048;
  private static final long SWEEP_STEP_INTERVAL_NANOS = 2_000_000;

  private final LeaderTerm term;
  private final NestedQueries nestedQueries;
  private final Placement placement;

  /** The calls that are queued, or running with a waiting attempt. */
  private final Map<StoredCallKey, PendingCall> callsByIdentity = new HashMap<>();

  /** The same calls, and all reads. */
  private final Long2ObjectOpenHashMap<PendingCall> callsByDeliveryId =
      new Long2ObjectOpenHashMap<>();

  private final List<PendingCall> answeredCalls = new ArrayList<>();
  private long lastDeliveryId;
  private long queuedCount;
  private long queuedBytes;

  PendingCalls(LeaderTerm term, Placement placement) {
    this.term = term;
    this.placement = placement;
    nestedQueries =
        new NestedQueries(
            term, placement, () -> ++lastDeliveryId, read -> rerunRead(read, /* isLogged= */ true));
    term.schedule(SWEEP_INTERVAL_NANOS, this::beginSweep);
  }

  @Nullable PendingCall findCall(StoredCallKey identity) {
    return callsByIdentity.get(identity);
  }

  PendingCall addCall(CallRequest request, StoredCallKey identity, Attempt attempt) {
    PendingCall call =
        new PendingCall(++lastDeliveryId, request, identity, /* isLoggedRead= */ false);
    call.attempts.add(attempt);
    callsByDeliveryId.put(call.deliveryId, call);
    if (!call.isRead()) {
      callsByIdentity.put(identity, call);
    }
    return call;
  }

  long getQueuedCount() {
    return queuedCount;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  void queueCall(PendingCall call, StoredObject object) {
    queuedCount++;
    queuedBytes += call.request.payload().length;
    placement.addInput(term.queues.getQueue(object), call);
  }

  private void dequeueCall(PendingCall call) {
    ObjectQueue queue = call.queue;
    if (queue != null) {
      queuedCount--;
      queuedBytes -= call.request.payload().length;
      queue.remove(call);
      placement.releaseQueue(queue);
    }
  }

  /** Starts the quorum round that an unlogged answer to {@code call} needs. */
  void confirmLeadership(PendingCall call) {
    term.proposer.confirmLeadership(
        () -> {
          call.isConfirmed = true;
          trySendAnswer(call);
        });
  }

  void acceptAnswers(WorkerSession session, List<UnloggedOutput> outputs) {
    for (UnloggedOutput output : outputs) {
      PendingCall call = callsByDeliveryId.get(output.deliveryId());
      if (call == null) {
        nestedQueries.acceptOutput(session, output);
      } else if (call.isDeliveredTo(session, output.epoch())) {
        switch (output) {
          case UnloggedOutput.Answer answer -> acceptAnswer(call, answer);
          case UnloggedOutput.QueryCall query when call.isRead() ->
              nestedQueries.acceptRootCall(call, query);
          case UnloggedOutput.LoggedRerun _ when call.isRead() ->
              rerunRead(call, /* isLogged= */ true);
          default -> throw new DecodingException("Delivery " + call.deliveryId + " is not a read");
        }
      }
    }
  }

  private void acceptAnswer(PendingCall call, UnloggedOutput.Answer answer) {
    if (answer.reply() == null) {
      finishCall(
          call, call.isWithdrawn ? Verdict.UNAVAILABLE : Verdict.OVERLOADED, PendingCall.NO_REPLY);
      return;
    }
    call.answer = answer;
    if (!call.isRead()) {
      confirmLeadership(call);
    }
    if (!trySendAnswer(call)) {
      answeredCalls.add(call);
    }
  }

  /** A new delivery ID keeps the outputs of the previous run apart. */
  private void rerunRead(PendingCall read, boolean isLogged) {
    PendingCall rerun = new PendingCall(++lastDeliveryId, read.request, read.identity, isLogged);
    rerun.attempts.addAll(read.attempts);
    callsByDeliveryId.put(rerun.deliveryId, rerun);
    read.sendWithdrawal();
    queueCall(rerun, read.getObject());
    removeCall(read);
    confirmLeadership(rerun);
  }

  void sendReadyAnswers() {
    nestedQueries.dispatchWaitingQueries();
    answeredCalls.removeIf(this::trySendAnswer);
  }

  void markConsumed(StoredCallKey identity, long digest) {
    PendingCall call = callsByIdentity.get(identity);
    if (call == null) {
      return;
    }
    // The consumed call may be another one with this ID, delivered by the previous leader.
    if (call.request.digest() == digest) {
      dequeueCall(call);
    } else {
      finishCall(call, Verdict.CALL_ID_CONFLICT, PendingCall.NO_REPLY);
    }
  }

  void sendReply(StoredCallKey identity, byte[] reply) {
    PendingCall call = callsByIdentity.get(identity);
    if (call != null) {
      finishCall(call, Verdict.REPLY, reply);
    }
  }

  private void beginSweep() {
    continueSweep(new ArrayList<>(callsByDeliveryId.values()));
  }

  private void continueSweep(List<PendingCall> remaining) {
    long now = term.loop.getNanoTime();
    for (int count = 0; count < CALLS_PER_SWEEP_STEP && !remaining.isEmpty(); count++) {
      PendingCall call = remaining.removeLast();
      if (call.queue != null && call.isOverdue(now)) {
        withdrawCall(call);
      }
      call.attempts.removeIf(attempt -> now - attempt.deadlineNanos() >= LATE_REPLY_NANOS);
    }
    if (remaining.isEmpty()) {
      term.schedule(SWEEP_INTERVAL_NANOS, this::beginSweep);
    } else {
      term.schedule(SWEEP_STEP_INTERVAL_NANOS, () -> continueSweep(remaining));
    }
  }

  private void withdrawCall(PendingCall call) {
    if (call.findSession() == null) {
      // An owner without a session may still resend a record that has consumed the call.
      StoredObject object = call.getObject();
      if (call.isRead() || object.getOwner() == null || term.queues.findSession(object) != null) {
        finishCall(call, Verdict.UNAVAILABLE, PendingCall.NO_REPLY);
      }
    } else if (!call.isWithdrawn) {
      call.isWithdrawn = true;
      call.sendWithdrawal();
      if (call.isRead()) {
        call.attempts.forEach(attempt -> attempt.sendVerdict(Verdict.UNAVAILABLE));
        call.attempts.clear();
      }
    }
  }

  /**
   * Withdraws the calls to an unowned object whose IDs have expired, since no record could consume
   * them.
   */
  void withdrawExpiredCalls(StoredObject object) {
    ObjectQueue queue = term.queues.findQueue(object);
    QueuedInput input = queue == null ? null : queue.first;
    while (input != null) {
      QueuedInput next = input.next;
      if (input instanceof PendingCall call
          && !call.isRead()
          && call.identity.isExpired(term.state.calls.getWatermarkMillis())) {
        finishCall(call, Verdict.CALL_ID_EXPIRED, PendingCall.NO_REPLY);
      }
      input = next;
    }
  }

  /** Returns false if {@code call} has an answer that must still wait. */
  private boolean trySendAnswer(PendingCall call) {
    UnloggedOutput.Answer answer = call.answer;
    if (answer == null || call.queue == null || call.queue.object.getEpoch() != answer.epoch()) {
      return true;
    }
    ReadSet.Status status =
        call.tree == null ? ReadSet.Status.COMMITTED : call.tree.readSet.updateStatus();
    if (status == ReadSet.Status.LOST) {
      rerunRead(call, /* isLogged= */ false);
      return true;
    }
    if (!call.isConfirmed
        || status == ReadSet.Status.PENDING
        || call.queue.object.getVersion() < answer.version()) {
      return false;
    }
    finishCall(call, Verdict.REPLY, requireNonNull(answer.reply()));
    return true;
  }

  private void finishCall(PendingCall call, Verdict verdict, byte[] reply) {
    removeCall(call);
    for (Attempt attempt : call.attempts) {
      attempt.link().sendResponse(attempt.requestId(), verdict, reply);
    }
  }

  private void removeCall(PendingCall call) {
    dequeueCall(call);
    callsByDeliveryId.remove(call.deliveryId);
    if (!call.isRead()) {
      callsByIdentity.remove(call.identity);
    } else if (call.tree != null) {
      nestedQueries.closeTree(call.tree);
    }
  }
}
