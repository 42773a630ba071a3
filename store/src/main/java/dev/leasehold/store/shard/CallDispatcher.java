package dev.leasehold.store.shard;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import dev.leasehold.protocol.shard.GatewayMessage.Verdict;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.PendingCall.Attempt;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Admits clients' calls and reads, and releases their answers.
 *
 * <p>A call's reply is released when its record is applied. A read's answer is released when the
 * version that it saw is committed under its epoch, and a quorum has confirmed this leader after
 * the read arrived.
 */
final class CallDispatcher {
  private static final long SWEEP_INTERVAL_MILLIS = 250;
  private static final long WATERMARK_STEP_MILLIS = 5_000;
  private static final int MAX_INPUTS_PER_OBJECT = 50_000;
  private static final int MAX_INPUTS = 250_000;
  private static final long MAX_INPUT_BYTES = 64 << 20;

  private final LeaderTerm term;
  private final ShardState state;
  private final Placement placement;
  private final SenderThrottle throttle;

  /** The calls that are queued, or running with a waiting attempt. */
  private final Map<CallIdentity, PendingCall> callsByIdentity = new HashMap<>();

  /** The same calls, and all reads. */
  private final Long2ObjectOpenHashMap<PendingCall> callsByDeliveryId =
      new Long2ObjectOpenHashMap<>();

  private final List<PendingCall> answeredCalls = new ArrayList<>();

  /**
   * Requests that name settings which this shard has not applied yet, or wait for the end of {@link
   * #delayNewCalls}.
   */
  private final List<DeferredRequest> deferredRequests = new ArrayList<>();

  private long deferredBytes;
  private int activeDelayCount;
  private long lastDeliveryId;

  private record DeferredRequest(CallRequest request, Attempt attempt) {}

  CallDispatcher(LeaderTerm term, Placement placement, SenderThrottle throttle) {
    this.term = term;
    this.state = term.state;
    this.placement = placement;
    this.throttle = throttle;
    term.scheduleRepeating(
        SWEEP_INTERVAL_MILLIS,
        () -> {
          advanceWatermark();
          expireAttempts();
          admitDeferredRequests();
        });
    advanceWatermark();
  }

  void admitRequests(ClientLink link, List<CallRequest> requests) {
    long now = term.loop.getNanoTime();
    for (CallRequest request : requests) {
      admitRequest(
          request,
          new Attempt(link, request.requestId(), now + request.timeoutMillis() * 1_000_000L),
          now);
    }
  }

  void delayNewCalls(int delayMillis) {
    activeDelayCount++;
    term.schedule(
        delayMillis * 1_000_000L,
        () -> {
          activeDelayCount--;
          admitDeferredRequests();
        });
  }

  void admitDeferredRequests() {
    List<DeferredRequest> requests = List.copyOf(deferredRequests);
    deferredRequests.clear();
    deferredBytes = 0;
    requests.forEach(
        deferred -> admitRequest(deferred.request(), deferred.attempt(), term.loop.getNanoTime()));
  }

  void acceptAnswers(WorkerSession session, List<WorkerMessage.Answer> answers) {
    for (WorkerMessage.Answer answer : answers) {
      PendingCall call = callsByDeliveryId.get(answer.deliveryId());
      if (call == null
          || call.queue == null
          || !session.equals(call.queue.getSession())
          || call.queue.object.epoch != answer.epoch()) {
        continue;
      }
      if (answer.reply() == null) {
        finishCall(call, Verdict.OVERLOADED, StorageKeys.EMPTY);
        continue;
      }
      call.answer = answer;
      if (!call.isRead()) {
        confirmLeadership(call);
      }
      if (!tryReleaseAnswer(call)) {
        answeredCalls.add(call);
      }
    }
  }

  void releaseAnswers() {
    answeredCalls.removeIf(this::tryReleaseAnswer);
  }

  void markConsumed(CallIdentity identity, long digest) {
    PendingCall call = callsByIdentity.get(identity);
    if (call == null) {
      return;
    }
    // The consumed call may be another one with this ID, delivered by the previous leader.
    if (call.request.digest() == digest) {
      placement.removeInput(call);
    } else {
      finishCall(call, Verdict.CALL_ID_CONFLICT, StorageKeys.EMPTY);
    }
  }

  void releaseReply(CallIdentity identity, byte[] reply) {
    PendingCall call = callsByIdentity.get(identity);
    if (call != null) {
      finishCall(call, Verdict.REPLY, reply);
    }
  }

  private void admitRequest(CallRequest request, Attempt attempt, long now) {
    if (request.settingsVersion() != state.settings.version()) {
      handleSettingsMismatch(request, attempt, now);
      return;
    }
    CallIdentity identity = new CallIdentity(request.objectId(), request.key());
    if (request.mode() != CallMode.READ && answerRetry(request, identity, attempt)) {
      return;
    }
    if (activeDelayCount > 0) {
      deferRequest(request, attempt, now);
      return;
    }
    StoredObject object = state.objects.load(request.objectId());
    int queueSize = object.queue == null ? 0 : object.queue.size;
    boolean mayExist =
        object.hasAnyFlag(ObjectFlags.EXISTS | ObjectFlags.OPEN_WORK)
            || queueSize > 0
            || (request.mode() == CallMode.WRITE && placement.getImportGate().mayBeImported(object))
            || (request.mode() == CallMode.CREATE && !object.hasAnyFlag(ObjectFlags.DESTROYED));
    if (request.mode() == CallMode.LOOKUP || !mayExist) {
      // An owner that has not resynchronized may still resend a record of an earlier attempt.
      boolean isCertain =
          object.owner == null || (object.queue != null && object.queue.getSession() != null);
      if (isCertain) {
        term.proposer.confirmLeadership(() -> attempt.sendVerdict(Verdict.NOT_FOUND));
      } else {
        deferRequest(request, attempt, now);
      }
    } else if (queueSize >= MAX_INPUTS_PER_OBJECT
        || placement.getInputCount() >= MAX_INPUTS
        || placement.getInputByteCount() >= MAX_INPUT_BYTES
        || (request.mode() != CallMode.READ && throttle.isThrottled(object.id))) {
      attempt.sendVerdict(Verdict.OVERLOADED);
    } else {
      PendingCall call = addCall(request, identity, attempt);
      placement.addInput(object, call);
      if (call.isRead()) {
        confirmLeadership(call);
      }
    }
    state.objects.evictIfUnused(object);
  }

  private void handleSettingsMismatch(CallRequest request, Attempt attempt, long now) {
    if (request.settingsVersion() < state.settings.version()) {
      attempt.sendVerdict(Verdict.STALE_SETTINGS);
    } else {
      deferRequest(request, attempt, now);
    }
  }

  private void deferRequest(CallRequest request, Attempt attempt, long now) {
    if (now - attempt.deadlineNanos() >= 0
        || deferredRequests.size() >= MAX_INPUTS
        || deferredBytes >= MAX_INPUT_BYTES) {
      attempt.sendVerdict(Verdict.UNAVAILABLE);
    } else {
      deferredRequests.add(new DeferredRequest(request, attempt));
      deferredBytes += request.payload().length;
    }
  }

  /**
   * Answers or joins {@code attempt} if its call ID is known or expired. Returns false for a new
   * call.
   */
  private boolean answerRetry(CallRequest request, CallIdentity identity, Attempt attempt) {
    PendingCall pending = callsByIdentity.get(identity);
    if (pending != null) {
      if (pending.request.digest() == request.digest()) {
        pending.attempts.add(attempt);
      } else {
        attempt.sendVerdict(Verdict.CALL_ID_CONFLICT);
      }
      return true;
    }
    CallTable.SavedCall saved = state.calls.findCall(identity);
    boolean isRunning = saved != null && saved.reply() == null;
    if (!isRunning && isExpired(identity)) {
      attempt.sendVerdict(Verdict.CALL_ID_EXPIRED);
    } else if (saved == null) {
      return false;
    } else if (saved.digest() != request.digest()) {
      attempt.sendVerdict(Verdict.CALL_ID_CONFLICT);
    } else if (saved.reply() == null) {
      addCall(request, identity, attempt);
    } else {
      attempt.link().sendResponse(attempt.requestId(), Verdict.REPLY, saved.reply());
    }
    return true;
  }

  private boolean isExpired(CallIdentity identity) {
    return identity.getTimestampMillis() < state.calls.getWatermarkMillis();
  }

  private PendingCall addCall(CallRequest request, CallIdentity identity, Attempt attempt) {
    PendingCall call = new PendingCall(++lastDeliveryId, request, identity);
    call.attempts.add(attempt);
    callsByDeliveryId.put(call.deliveryId, call);
    if (!call.isRead()) {
      callsByIdentity.put(identity, call);
    }
    return call;
  }

  private void confirmLeadership(PendingCall call) {
    term.proposer.confirmLeadership(
        () -> {
          call.isConfirmed = true;
          tryReleaseAnswer(call);
        });
  }

  /** Returns false if {@code call} has an answer that must still wait. */
  private boolean tryReleaseAnswer(PendingCall call) {
    WorkerMessage.Answer answer = call.answer;
    if (answer == null || call.queue == null || call.queue.object.epoch != answer.epoch()) {
      return true;
    }
    if (!call.isConfirmed || call.queue.object.version < answer.version()) {
      return false;
    }
    finishCall(call, Verdict.REPLY, requireNonNull(answer.reply()));
    return true;
  }

  private void finishCall(PendingCall call, Verdict verdict, byte[] reply) {
    placement.removeInput(call);
    callsByDeliveryId.remove(call.deliveryId);
    if (!call.isRead()) {
      callsByIdentity.remove(call.identity);
    }
    for (Attempt attempt : call.attempts) {
      attempt.link().sendResponse(attempt.requestId(), verdict, reply);
    }
  }

  /**
   * Withdraws the overdue calls that no owner can still execute, and forgets the overdue attempts
   * of the others.
   */
  private void expireAttempts() {
    long now = term.loop.getNanoTime();
    for (PendingCall call : new ArrayList<>(callsByDeliveryId.values())) {
      boolean canWithdraw =
          call.queue != null && (call.isRead() || call.queue.object.owner == null);
      if (canWithdraw
          && call.attempts.stream().allMatch(attempt -> now - attempt.deadlineNanos() >= 0)) {
        finishCall(call, Verdict.UNAVAILABLE, StorageKeys.EMPTY);
      } else {
        call.attempts.removeIf(
            attempt -> now - attempt.deadlineNanos() >= WorkerMessage.LEASE_DURATION_NANOS);
      }
    }
  }

  /**
   * Withdraws the calls to an unowned object whose IDs have expired, since no record could consume
   * them.
   */
  void withdrawExpiredCalls(StoredObject object) {
    QueuedInput input = object.queue == null ? null : object.queue.first;
    while (input != null) {
      QueuedInput next = input.next;
      if (input instanceof PendingCall call && !call.isRead() && isExpired(call.identity)) {
        finishCall(call, Verdict.CALL_ID_EXPIRED, StorageKeys.EMPTY);
      }
      input = next;
    }
  }

  private void advanceWatermark() {
    long watermarkMillis = term.log.getMajorityTimeMillis() - CallIds.RETENTION_MILLIS;
    if (watermarkMillis >= state.calls.getWatermarkMillis() + WATERMARK_STEP_MILLIS) {
      term.proposer.propose(new Command.AdvanceWatermark(watermarkMillis));
    }
  }
}
