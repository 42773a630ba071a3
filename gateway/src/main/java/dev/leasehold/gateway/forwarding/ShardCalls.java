package dev.leasehold.gateway.forwarding;

import static java.util.Objects.requireNonNull;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallResponse;
import dev.leasehold.protocol.shard.GatewayMessage.Verdict;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import dev.leasehold.transport.ShardLinks;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls to one shard. A call waits here while the shard has no leader, while the
 * link is unconfirmed, or for newer settings. It is sent again on every new link, in submission
 * order, until it has a verdict or its timeout passes.
 *
 * <p>A client's resend of an unanswered method call waits for the answer to the original, and is
 * forwarded only if that ends without a reply. Queries ignore the call ID, so each is forwarded.
 */
final class ShardCalls {
  /**
   * How long a shard may be unreachable, as in an election, before clients are sent elsewhere. With
   * one scan to notice the outage and one to answer, a call waits at most 3 s.
   */
  private static final long ELECTION_WAIT_NANOS = 2_900_000_000L;

  /** How long after a call's timeout the shard's "not executed" verdict is still awaited. */
  private static final long VERDICT_WAIT_NANOS = 500_000_000L;

  /** One periodic scan replaces a timer per call. It also polls the link's confirmation. */
  private static final long SCAN_INTERVAL_NANOS = 50_000_000L;

  /** Outlasts an election in the reporting shard. */
  private static final long SILENCE_VALIDITY_NANOS = 3_000_000_000L;

  private static final int MAX_BATCH_BYTES = 256 << 10;

  private static final ObjectReply.Failure QUEUE_TOO_LONG =
      new ObjectReply.Failure(ErrorCode.OVERLOADED, "calls arrive faster than they are answered");
  private static final ObjectReply.Failure BUDGET_EXHAUSTED =
      new ObjectReply.Failure(ErrorCode.OVERLOADED, "this gateway has too many unanswered calls");

  private final int shardId;
  private final EventLoop loop;
  private final Supplier<WorldView> world;
  private final ShardLinks links;
  private final Long2ObjectLinkedOpenHashMap<ForwardedCall> calls =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The members of {@link #calls} that a resend may wait for. */
  private final Map<ForwardedCall.Identity, ForwardedCall> originals = new HashMap<>();

  private final CallBudget budget;
  private final AdmissionLimit limit;
  private final List<CallRequest> batch = new ArrayList<>();
  private final Runnable sendBatchTask = this::sendBatch;
  private @Nullable Link link;
  private int batchBytes;
  private boolean isScanScheduled;
  private long lastRequestId;

  /** False if every call is in flight or waits for its original, so that a scan would send none. */
  private boolean mayHaveUnsentCalls;

  /** No call times out earlier. */
  private long nextTimeoutNanos;

  /** When the shard was found unreachable; null once the calls held since then have been sent. */
  private @Nullable Long outageStartNanos;

  /** Until then, another shard's report that this one is silent is valid. */
  private long silenceEndNanos;

  ShardCalls(
      int shardId,
      EventLoop loop,
      Supplier<WorldView> world,
      ShardLinks links,
      CallBudget budget,
      ReportedQueues queues) {
    limit = new AdmissionLimit(shardId, queues);
    this.budget = budget;
    this.shardId = shardId;
    this.loop = loop;
    this.world = world;
    this.links = links;
    nextTimeoutNanos = loop.getNanoTime();
    silenceEndNanos = nextTimeoutNanos;
  }

  /** See {@link GatewayMessage.SilentShards}. */
  void recordSilence() {
    silenceEndNanos = loop.getNanoTime() + SILENCE_VALIDITY_NANOS;
  }

  boolean isSelected() {
    return links.isSelected(shardId);
  }

  boolean isReachable() {
    return link != null && links.isConfirmed(shardId);
  }

  /** Returns null unless the shard has been unreachable for longer than an election takes. */
  ObjectReply.@Nullable Failure findOutage() {
    return isCutOff() ? describeOutage() : null;
  }

  private boolean isCutOff() {
    if (isReachable()) {
      return false;
    }
    scheduleScan();
    return measureOutageNanos(loop.getNanoTime()) > ELECTION_WAIT_NANOS;
  }

  void submitCall(Call request, Consumer<ObjectReply> replyConsumer) {
    long nowNanos = loop.getNanoTime();
    CallPlan plan = request.planner().apply(world.get());
    ForwardedCall call =
        new ForwardedCall(
            ++lastRequestId,
            request,
            plan,
            world.get().getVersion(),
            limit.findLoad(request, plan),
            nowNanos,
            replyConsumer);
    ForwardedCall original = plan.isWrite() ? originals.get(call.identity) : null;
    ObjectReply.Failure refusal = findRefusal(call, original, nowNanos);
    if (refusal != null) {
      call.sendFailure(refusal);
      return;
    }
    addCall(call, original, nowNanos);
    if (original != null) {
      return;
    }
    if (!isReachable()) {
      if (measureOutageNanos(nowNanos) > ELECTION_WAIT_NANOS) {
        expireCall(call);
      }
    } else if (outageStartNanos != null) {
      sendWaitingCalls();
    } else {
      startAttempt(call, nowNanos);
    }
  }

  /**
   * Removes the calls to the objects that {@code hasMoved}, and returns them in submission order.
   */
  List<ForwardedCall> removeCalls(Predicate<String> hasMoved) {
    sendBatch();
    List<ForwardedCall> moved =
        calls.values().stream().filter(call -> hasMoved.test(call.identity.objectId())).toList();
    for (ForwardedCall call : moved) {
      if (calls.containsKey(call.requestId)) {
        // The shard may have executed it, in which case the call ID's reply has moved too.
        call.abandonAttempt();
        removeOriginal(call).forEach(this::removeCall);
      }
    }
    return moved;
  }

  /** Makes the next scan send the calls to the objects that {@code isDropped} again. */
  void abandonAttempts(Predicate<String> isDropped) {
    // A late answer to an abandoned attempt must not count for the next one.
    removeCalls(isDropped).forEach(this::adoptCall);
  }

  /** Takes over a call from {@link #removeCalls}. {@link #sendWaitingCalls} sends it. */
  void adoptCall(ForwardedCall moved) {
    ForwardedCall call = moved.copyForShard(++lastRequestId, limit);
    addCall(call, call.isWrite() ? originals.get(call.identity) : null, loop.getNanoTime());
    mayHaveUnsentCalls = true;
  }

  private void addCall(ForwardedCall call, @Nullable ForwardedCall original, long nowNanos) {
    calls.put(call.requestId, call);
    budget.addCall(call);
    recordTimeout(call, nowNanos);
    scheduleScan();
    if (original != null) {
      original.addResend(call, isReachable());
      return;
    }
    limit.addCall(call);
    if (call.isWrite()) {
      addOriginal(call);
    }
  }

  void openLink(Link openedLink) {
    link = openedLink;
    sendWaitingCalls();
  }

  void closeLink() {
    link = null;
    batch.clear();
    batchBytes = 0;
    calls.values().forEach(ForwardedCall::abandonAttempt);
    measureOutageNanos(loop.getNanoTime());
    scheduleScan();
  }

  void sendWaitingCalls() {
    if (isReachable() && (mayHaveUnsentCalls || outageStartNanos != null)) {
      outageStartNanos = null;
      mayHaveUnsentCalls = false;
      long nowNanos = loop.getNanoTime();
      for (ForwardedCall call : calls.values()) {
        if (call.canStartAttempt(world.get(), nowNanos)) {
          startAttempt(call, nowNanos);
        }
        mayHaveUnsentCalls |= !call.isInFlight() && !call.isResend();
      }
    }
  }

  void handleResponse(CallResponse response) {
    ForwardedCall call = calls.get(response.requestId());
    if (call == null) {
      return;
    }
    Verdict verdict = response.verdict();
    if (verdict == Verdict.REPLY_DISCARDED) {
      call.abandonAttempt();
    } else {
      call.finishAttempt();
    }
    long nowNanos = loop.getNanoTime();
    switch (verdict) {
      case REPLY -> {
        limit.recordAnswer(call, /* isRefusal= */ false, nowNanos);
        ObjectReply reply = ObjectReply.CODEC.decode(response.reply());
        if (reply instanceof ObjectReply.Failure failure && failure.isRetrySafe()) {
          replaceWithResend(call);
          call.sendWorkerReply(reply);
        } else {
          answerWithResends(call, answered -> answered.sendWorkerReply(reply));
        }
      }
      case OVERLOADED, REPLY_DISCARDED -> {
        limit.recordAnswer(call, /* isRefusal= */ true, nowNanos);
        ObjectReply.Failure failure =
            call.createFailure(
                ErrorCode.OVERLOADED,
                verdict == Verdict.OVERLOADED
                    ? "too many calls are waiting"
                    : "too many large results are waiting",
                null);
        answerWithResends(call, answered -> answered.sendFailure(failure));
      }
      case NOT_FOUND -> failCall(call, call.createNotFoundFailure());
      case STALE_SETTINGS -> {
        call.requireNewerSettings();
        mayHaveUnsentCalls = true;
      }
      case UNAVAILABLE ->
          failCall(
              call,
              call.createFailure(
                  ErrorCode.UNAVAILABLE,
                  "no worker started the call within its timeout, or the object waits for an unfinished import",
                  null));
      case CALL_ID_CONFLICT ->
          failCall(
              call,
              new ObjectReply.Failure(
                  ErrorCode.CALL_ID_CONFLICT,
                  "the call ID was used with another method or other arguments"));
      case CALL_ID_EXPIRED ->
          failCall(
              call,
              call.createFailure(
                  ErrorCode.CALL_ID_EXPIRED,
                  "the call ID's timestamp is more than 10 minutes old",
                  null));
    }
  }

  private ObjectReply.@Nullable Failure findRefusal(
      ForwardedCall call, @Nullable ForwardedCall original, long nowNanos) {
    if (call.isOperatorRequest()) {
      return null;
    }
    if (original != null) {
      return original.canAddResend() && budget.hasCapacityForResend(call) ? null : BUDGET_EXHAUSTED;
    }
    if (!budget.hasCapacity(call, call.getLoad().getCallCount(call.identity.objectId()))) {
      return BUDGET_EXHAUSTED;
    }
    return limit.admitCall(call, nowNanos) ? null : QUEUE_TOO_LONG;
  }

  private void startAttemptIfPossible(ForwardedCall call) {
    long nowNanos = loop.getNanoTime();
    if (isReachable() && call.canStartAttempt(world.get(), nowNanos)) {
      startAttempt(call, nowNanos);
    } else {
      mayHaveUnsentCalls = true;
    }
  }

  private void startAttempt(ForwardedCall call, long nowNanos) {
    if (batch.isEmpty()) {
      loop.execute(sendBatchTask);
    }
    CallRequest request = call.startAttempt(world.get(), nowNanos);
    batch.add(request);
    batchBytes += request.payload().length;
    if (batchBytes >= MAX_BATCH_BYTES) {
      sendBatch();
    }
  }

  private void sendBatch() {
    if (!batch.isEmpty()) {
      requireNonNull(link).send(new GatewayMessage.Calls(batch));
      batch.clear();
      batchBytes = 0;
    }
  }

  /** A resend that could never have been forwarded gets no result until the link is confirmed. */
  private void answerWithResends(ForwardedCall call, Consumer<ForwardedCall> sender) {
    List<ForwardedCall> resends = removeOriginal(call);
    if (!resends.isEmpty() && !isReachable()) {
      promoteResend(resends.stream().filter(resend -> !resend.sharesAttempts()).toList());
      resends = resends.stream().filter(ForwardedCall::sharesAttempts).toList();
    }
    resends.forEach(this::removeCall);
    sender.accept(call);
    resends.forEach(sender);
  }

  private void failCall(ForwardedCall call, ObjectReply.Failure failure) {
    replaceWithResend(call);
    call.sendFailure(failure);
  }

  /**
   * An unsaved failure need not hold for a later submission, so the oldest resend replaces the
   * call.
   */
  private void replaceWithResend(ForwardedCall call) {
    promoteResend(removeOriginal(call));
  }

  /** Makes the first of {@code resends} an original, for which the others wait. */
  private void promoteResend(List<ForwardedCall> resends) {
    if (!resends.isEmpty()) {
      ForwardedCall successor = resends.getFirst();
      resends
          .subList(1, resends.size())
          .forEach(resend -> successor.addResend(resend, isReachable()));
      addOriginal(successor);
      limit.addCall(successor);
      startAttemptIfPossible(successor);
    }
  }

  private void addOriginal(ForwardedCall call) {
    call.acceptsResends = true;
    originals.put(call.identity, call);
  }

  /** Forgets a call that is not a resend, and returns its resends. */
  private List<ForwardedCall> removeOriginal(ForwardedCall call) {
    removeCall(call);
    limit.removeCall(call);
    if (call.acceptsResends) {
      originals.remove(call.identity, call);
    }
    return call.detachResends();
  }

  private void removeCall(ForwardedCall call) {
    calls.remove(call.requestId);
    budget.removeCall(call);
  }

  private void expireCall(ForwardedCall call) {
    if (call.isResend()) {
      call.leaveOriginal();
      removeCall(call);
      call.sendFailure(createExpiryFailure(call));
    } else {
      call.abandonAttempt();
      failCall(call, createExpiryFailure(call));
    }
  }

  private ObjectReply.Failure createExpiryFailure(ForwardedCall call) {
    if (outageStartNanos == null) {
      return call.createFailure(ErrorCode.UNAVAILABLE, "no reply within the timeout", null);
    }
    ObjectReply.Failure outage = describeOutage();
    return call.createFailure(outage.code(), outage.message(), outage.reason());
  }

  /** A client that changed its gateway in vain would also delay its calls to the other shards. */
  private ObjectReply.Failure describeOutage() {
    return (loop.getNanoTime() - silenceEndNanos < 0
            ? ApiException.createShardUnavailable(shardId)
            : ApiException.createGatewayUnavailable("this gateway cannot reach shard " + shardId))
        .getFailure();
  }

  private long measureOutageNanos(long nowNanos) {
    if (outageStartNanos == null) {
      outageStartNanos = nowNanos;
    }
    return nowNanos - outageStartNanos;
  }

  private void scheduleScan() {
    if (!isScanScheduled) {
      isScanScheduled = true;
      loop.schedule(SCAN_INTERVAL_NANOS, this::scanCalls);
    }
  }

  private void recordTimeout(ForwardedCall call, long nowNanos) {
    nextTimeoutNanos =
        nowNanos + Math.min(nextTimeoutNanos - nowNanos, call.getRemainingNanos(nowNanos));
  }

  private void expireCalls(boolean isCutOff, long nowNanos) {
    nextTimeoutNanos = nowNanos + Call.DEFAULT_TIMEOUT_MILLIS * 1_000_000L;
    List<ForwardedCall> expired = new ArrayList<>();
    for (ForwardedCall call : calls.values()) {
      long remainingNanos = call.getRemainingNanos(nowNanos);
      if (isCutOff || remainingNanos <= (call.isInFlight() ? -VERDICT_WAIT_NANOS : 0)) {
        expired.add(call);
      } else {
        recordTimeout(call, nowNanos);
      }
    }
    expired.forEach(this::expireCall);
  }

  private void scanCalls() {
    isScanScheduled = false;
    sendWaitingCalls();
    long nowNanos = loop.getNanoTime();
    boolean isCutOff = isCutOff();
    if (isCutOff || nowNanos - nextTimeoutNanos >= 0) {
      expireCalls(isCutOff, nowNanos);
    }
    if (calls.isEmpty() && !isSelected()) {
      // The link was closed for lack of clients, which is no outage.
      outageStartNanos = null;
    }
    // Scans continue through an outage, so that its end is seen before the next one begins.
    if (!calls.isEmpty() || outageStartNanos != null) {
      scheduleScan();
    }
  }
}
