package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import dev.leasehold.protocol.shard.GatewayMessage.Verdict;
import dev.leasehold.protocol.shard.RuntimeRecord;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.leader.PendingCall.Attempt;
import dev.leasehold.store.shard.state.Command;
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
 * <p>A call's reply is sent when its record is applied. A read's answer is sent when the version
 * that it saw is committed under its epoch, and a quorum has confirmed this leader after the read
 * arrived.
 */
final class PendingCalls {
  /** A gateway no longer waits for the reply to an attempt that is overdue by this much. */
  private static final long LATE_REPLY_NANOS = 1_000_000_000L;

  private final LeaderTerm term;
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
  }

  @Nullable PendingCall findCall(StoredCallKey identity) {
    return callsByIdentity.get(identity);
  }

  PendingCall addCall(CallRequest request, StoredCallKey identity, Attempt attempt) {
    PendingCall call = new PendingCall(++lastDeliveryId, request, identity);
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

  /** Saves the payload of {@code call} as its reply, unless an earlier attempt is applied first. */
  void refuseCall(PendingCall call) {
    CallRequest request = call.request;
    term.proposer.propose(
        new Command.RefuseCall(
            new RuntimeRecord.UsedCallId(
                request.objectId(), request.key(), request.digest(), request.payload())));
  }

  /** Starts the quorum round that an unlogged answer to {@code call} needs. */
  void confirmLeadership(PendingCall call) {
    term.proposer.confirmLeadership(
        () -> {
          call.isConfirmed = true;
          trySendAnswer(call);
        });
  }

  void acceptAnswers(WorkerSession session, List<WorkerMessage.ReadResponse> answers) {
    for (WorkerMessage.ReadResponse answer : answers) {
      PendingCall call = callsByDeliveryId.get(answer.deliveryId());
      if (call == null
          || call.queue == null
          || !session.equals(call.queue.getSession())
          || call.queue.object.getEpoch() != answer.epoch()) {
        continue;
      }
      if (answer.reply() == null) {
        finishCall(call, Verdict.OVERLOADED, PendingCall.NO_REPLY);
        continue;
      }
      call.answer = answer;
      if (!call.isRead()) {
        confirmLeadership(call);
      }
      if (!trySendAnswer(call)) {
        answeredCalls.add(call);
      }
    }
  }

  void sendReadyAnswers() {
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

  /**
   * Withdraws the overdue calls that no owner can still execute, and forgets the overdue attempts
   * of the others.
   */
  void expireAttempts() {
    long now = term.loop.getNanoTime();
    for (PendingCall call : new ArrayList<>(callsByDeliveryId.values())) {
      boolean canWithdraw =
          call.queue != null && (call.isRead() || call.queue.object.getOwner() == null);
      if (canWithdraw
          && call.attempts.stream().allMatch(attempt -> now - attempt.deadlineNanos() >= 0)) {
        finishCall(call, Verdict.UNAVAILABLE, PendingCall.NO_REPLY);
      } else {
        call.attempts.removeIf(attempt -> now - attempt.deadlineNanos() >= LATE_REPLY_NANOS);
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
    WorkerMessage.ReadResponse answer = call.answer;
    if (answer == null || call.queue == null || call.queue.object.getEpoch() != answer.epoch()) {
      return true;
    }
    if (!call.isConfirmed || call.queue.object.getVersion() < answer.version()) {
      return false;
    }
    finishCall(call, Verdict.REPLY, requireNonNull(answer.reply()));
    return true;
  }

  private void finishCall(PendingCall call, Verdict verdict, byte[] reply) {
    dequeueCall(call);
    callsByDeliveryId.remove(call.deliveryId);
    if (!call.isRead()) {
      callsByIdentity.remove(call.identity);
    }
    for (Attempt attempt : call.attempts) {
      attempt.link().sendResponse(attempt.requestId(), verdict, reply);
    }
  }
}
