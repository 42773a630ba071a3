package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import dev.leasehold.protocol.shard.GatewayMessage.Verdict;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.store.shard.leader.PendingCall.Attempt;
import dev.leasehold.store.shard.state.CallTable;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.ObjectKey;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredCallKey;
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
  private final Backpressure backpressure;
  private final PendingCalls pendingCalls;

  /**
   * Requests that name settings which this shard has not applied yet, or wait for the end of {@link
   * #delayNewCalls}.
   */
  private final List<DeferredRequest> deferredRequests = new ArrayList<>();

  private long deferredBytes;
  private int activeDelayCount;

  private record DeferredRequest(KeyedRequest request, Attempt attempt) {}

  private record KeyedRequest(CallRequest request, ObjectKey objectKey, StoredCallKey callKey) {
    KeyedRequest(CallRequest request) {
      this(
          request,
          ObjectKey.of(request.objectId()),
          new StoredCallKey(request.objectId(), request.key()));
    }
  }

  CallDispatcher(
      LeaderTerm term, Placement placement, Backpressure backpressure, PendingCalls pendingCalls) {
    this.term = term;
    this.state = term.state;
    this.placement = placement;
    this.backpressure = backpressure;
    this.pendingCalls = pendingCalls;
    term.scheduleRepeating(
        SWEEP_INTERVAL_MILLIS,
        () -> {
          advanceWatermark();

          admitDeferredRequests();
        });
    advanceWatermark();
  }

  /** Computes the keys of {@code requests} on any thread, and returns the task that admits them. */
  Runnable prepareRequests(ClientLink link, List<CallRequest> requests) {
    if (link.isCongested()) {
      return () ->
          requests.forEach(
              request ->
                  link.sendResponse(request.requestId(), Verdict.OVERLOADED, PendingCall.NO_REPLY));
    }
    List<KeyedRequest> keyedRequests = new ArrayList<>(requests.size());
    requests.forEach(request -> keyedRequests.add(new KeyedRequest(request)));
    return () -> {
      long now = term.loop.getNanoTime();
      for (KeyedRequest keyed : keyedRequests) {
        CallRequest request = keyed.request();
        admitRequest(
            keyed,
            new Attempt(link, request.requestId(), now + request.timeoutMillis() * 1_000_000L),
            now);
      }
    };
  }

  /** Returns the number of calls and messages whose consumption is not committed. */
  long getQueuedInputCount() {
    return pendingCalls.getQueuedCount() + state.messages.getCount();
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

  private void admitRequest(KeyedRequest keyed, Attempt attempt, long now) {
    CallRequest request = keyed.request();
    if (request.settingsVersion() != state.getSettings().version()) {
      handleSettingsMismatch(request, attempt, now);
      return;
    }
    StoredCallKey identity = keyed.callKey();
    if (request.mode() != CallMode.READ && answerRetry(request, identity, attempt)) {
      return;
    }
    if (activeDelayCount > 0) {
      deferRequest(request, attempt, now);
      return;
    }

    StoredObject object = state.objects.load(keyed.objectKey());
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
        || pendingCalls.getQueuedCount() >= MAX_INPUTS
        || pendingCalls.getQueuedBytes() >= MAX_INPUT_BYTES
        || (request.mode() != CallMode.READ && backpressure.isStorageFull())) {
      attempt.sendVerdict(Verdict.OVERLOADED);
    } else {
      PendingCall call = pendingCalls.addCall(request, identity, attempt);
      pendingCalls.queueCall(call, object);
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
      deferredRequests.add(new DeferredRequest(new KeyedRequest(request), attempt));
      deferredBytes += request.payload().length;
    }
  }

  /**
   * Answers or joins {@code attempt} if its call ID is known or expired. Returns false for a new
   * call.
   */
  private boolean answerRetry(CallRequest request, StoredCallKey identity, Attempt attempt) {
    PendingCall pending = pendingCalls.findCall(identity);
    if (pending != null) {
      if (pending.request.digest() == request.digest()) {
        pending.addRetry(attempt);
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
