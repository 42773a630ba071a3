package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import dev.leasehold.protocol.shard.GatewayMessage.Verdict;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.store.shard.leader.PendingCall.Attempt;
import dev.leasehold.store.shard.state.CallIdentity;
import dev.leasehold.store.shard.state.CallTable;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides what happens to a client's call or read: it is answered as a retry, refused, deferred, or
 * queued at its object. {@link PendingCalls} tracks it from then on.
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
  private final PendingCalls pendingCalls;

  /**
   * Requests that name settings which this shard has not applied yet, or wait for the end of {@link
   * #delayNewCalls}.
   */
  private final List<DeferredRequest> deferredRequests = new ArrayList<>();

  private long deferredBytes;
  private int activeDelayCount;

  private record DeferredRequest(CallRequest request, Attempt attempt) {}

  CallDispatcher(
      LeaderTerm term, Placement placement, SenderThrottle throttle, PendingCalls pendingCalls) {
    this.term = term;
    this.state = term.state;
    this.placement = placement;
    this.throttle = throttle;
    this.pendingCalls = pendingCalls;
    term.scheduleRepeating(
        SWEEP_INTERVAL_MILLIS,
        () -> {
          advanceWatermark();
          pendingCalls.expireAttempts();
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

  private void admitRequest(CallRequest request, Attempt attempt, long now) {
    if (request.settingsVersion() != state.getSettings().version()) {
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
    ObjectQueue queue = term.queues.findQueue(object);
    int queueSize = queue == null ? 0 : queue.size;
    boolean mayExist =
        object.hasAnyFlag(ObjectFlags.EXISTS | ObjectFlags.OPEN_WORK)
            || queueSize > 0
            || (request.mode() == CallMode.WRITE && placement.getImportGate().mayBeImported(object))
            || (request.mode() == CallMode.CREATE && !object.hasAnyFlag(ObjectFlags.DESTROYED));
    if (request.mode() == CallMode.LOOKUP || !mayExist) {
      // An owner that has not resynchronized may still resend a record of an earlier attempt.
      boolean isCertain = object.getOwner() == null || term.queues.findSession(object) != null;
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
      PendingCall call = pendingCalls.addCall(request, identity, attempt);
      placement.addInput(object, call);
      if (call.isRead()) {
        pendingCalls.confirmLeadership(call);
      }
    }
    state.objects.evictIfUnused(object);
  }

  private void handleSettingsMismatch(CallRequest request, Attempt attempt, long now) {
    if (request.settingsVersion() < state.getSettings().version()) {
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
    PendingCall pending = pendingCalls.findCall(identity);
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
    if (!isRunning && identity.isExpired(state.calls.getWatermarkMillis())) {
      attempt.sendVerdict(Verdict.CALL_ID_EXPIRED);
    } else if (saved == null) {
      return false;
    } else if (saved.digest() != request.digest()) {
      attempt.sendVerdict(Verdict.CALL_ID_CONFLICT);
    } else if (saved.reply() == null) {
      pendingCalls.addCall(request, identity, attempt);
    } else {
      attempt.link().sendResponse(attempt.requestId(), Verdict.REPLY, saved.reply());
    }
    return true;
  }

  private void advanceWatermark() {
    long watermarkMillis = term.log.getMajorityTimeMillis() - CallIds.RETENTION_MILLIS;
    if (watermarkMillis >= state.calls.getWatermarkMillis() + WATERMARK_STEP_MILLIS) {
      term.proposer.propose(new Command.AdvanceWatermark(watermarkMillis));
    }
  }
}
