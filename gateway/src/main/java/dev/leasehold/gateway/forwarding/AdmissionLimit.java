package dev.leasehold.gateway.forwarding;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which calls to one shard are refused before they are forwarded. Only functions that a
 * {@link FunctionLoad} has found overloaded are limited. They share one {@link CongestionWindow},
 * because separate ones would let the fastest function take all the capacity.
 */
final class AdmissionLimit {
  /** A function is no longer limited after this long without overload or a refusal. */
  private static final long RECOVERY_NANOS = 3_000_000_000L;

  private record FunctionName(String type, String method, boolean isQuery) {
    FunctionLoad createLoad() {
      var root = new ChainRoot(type + '/', ChainRoot.hashMethod(method));
      return new FunctionLoad(isQuery ? List.of(root, ChainRoot.QUERIES) : List.of(root));
    }
  }

  private final int shardId;
  private final ReportedQueues queues;

  private final Map<FunctionName, FunctionLoad> loads = new HashMap<>();

  /** Clients choose the names in these calls, so they must not become keys of {@link #loads}. */
  private final FunctionLoad lookups = new FunctionLoad(List.of());

  private final FunctionLoad operatorRequests = new FunctionLoad(List.of());

  /** The limited functions, with the time of their latest overload or refusal. */
  private final Map<FunctionLoad, Long> limited = new HashMap<>();

  /** Counts the calls that arrived while their function was limited. */
  private final SequentialCallers callers = new SequentialCallers();

  private final RefusedCalls refusedCalls = new RefusedCalls();

  private CongestionWindow window = new CongestionWindow(0);

  /** The sum of the call counts of {@link #limited}. */
  private int limitedCallCount;

  /** No entry of {@link #limited} expires before this time. */
  private long nextExpiryNanos;

  AdmissionLimit(int shardId, ReportedQueues queues) {
    this.shardId = shardId;
    this.queues = queues;
  }

  FunctionLoad findLoad(Call call, CallPlan plan) {
    if (plan.mode() == CallMode.LOOKUP) {
      return lookups;
    }
    String function =
        switch (call.request()) {
          case ObjectRequest.Invoke invoke -> invoke.method();
          case ObjectRequest.InvokeForGateway invoke when call.isFromPlayer() -> invoke.function();
          default -> null;
        };
    return function == null
        ? operatorRequests
        : loads.computeIfAbsent(
            new FunctionName(
                ObjectIds.getType(call.objectId()), function, plan.mode() == CallMode.READ),
            FunctionName::createLoad);
  }

  /** Returns whether {@code call} may be forwarded, and otherwise counts its refusal. */
  boolean admitCall(ForwardedCall call, long nowNanos) {
    removeExpiredLimits(nowNanos);
    FunctionLoad load = call.getLoad();
    if (!limited.containsKey(load)) {
      if (!load.hasSurge(nowNanos) || !queues.hasQueue(shardId, load.typeRoots, nowNanos)) {
        return true;
      }
      limitFunction(load, nowNanos);
    }
    if (queues.hasQueue(shardId, load.typeRoots, nowNanos)) {
      window.recordQueue(nowNanos);
    }
    CongestionWindow.Arrival arrival = classifyArrival(call, nowNanos);
    int windowSize = window.getSize(arrival, nowNanos);
    if (limitedCallCount < windowSize) {
      return true;
    }
    // When few objects fill the window, any other still gets half of an equal share.
    int share = windowSize / (2 * limited.size() * Math.max(1, load.getObjectCount()));
    if (load.getCallCount(call.identity.objectId()) < share) {
      return true;
    }
    limited.put(load, nowNanos);
    refusedCalls.addCall(call, nowNanos);
    window.recordRefusal();
    return false;
  }

  private CongestionWindow.Arrival classifyArrival(ForwardedCall call, long nowNanos) {
    if (callers.recordArrival(call.identity.key().caller())) {
      return CongestionWindow.Arrival.SEQUENTIAL;
    }
    return refusedCalls.isRetry(call, nowNanos)
        ? CongestionWindow.Arrival.RETRY
        : CongestionWindow.Arrival.NEW;
  }

  void addCall(ForwardedCall call) {
    call.getLoad().addCall(call.identity.objectId());
    if (limited.containsKey(call.getLoad())) {
      limitedCallCount++;
      call.isCountedForCaller = true;
      callers.addCall(call.identity.key().caller());
    }
  }

  void removeCall(ForwardedCall call) {
    call.getLoad().removeCall(call.identity.objectId());
    limitedCallCount -= limited.containsKey(call.getLoad()) ? 1 : 0;
    if (call.isCountedForCaller) {
      callers.removeCall(call.identity.key().caller());
    }
  }

  /** Records the shard's reply to {@code call}, or its verdict {@code OVERLOADED}. */
  void recordAnswer(ForwardedCall call, boolean isRefusal, long nowNanos) {
    FunctionLoad load = call.getLoad();
    long latencyNanos = call.getAgeNanos(nowNanos);
    boolean isLimited = limited.containsKey(load);
    boolean hasQueue = isRefusal || queues.hasQueue(shardId, load.typeRoots, nowNanos);
    if (load.detectOverload(latencyNanos, isRefusal, hasQueue || isLimited, nowNanos)) {
      limitFunction(load, nowNanos);
      isLimited = true;
    }
    if (isLimited) {
      if (hasQueue) {
        window.recordQueue(nowNanos);
      }
      if (isRefusal) {
        refusedCalls.addCall(call, nowNanos);
      }
      window.recordAnswer(load, latencyNanos, isRefusal, nowNanos);
    }
  }

  private void limitFunction(FunctionLoad load, long nowNanos) {
    if (limited.isEmpty()) {
      window = new CongestionWindow(nowNanos);
      nextExpiryNanos = nowNanos + RECOVERY_NANOS;
    }
    if (limited.put(load, nowNanos) == null) {
      window.addFunction(load);
      limitedCallCount += load.getCallCount();
    }
  }

  private void removeExpiredLimits(long nowNanos) {
    if (limited.isEmpty() || nowNanos - nextExpiryNanos < 0) {
      return;
    }
    limited.values().removeIf(timeNanos -> nowNanos - timeNanos >= RECOVERY_NANOS);
    long maxAgeNanos = limited.values().stream().mapToLong(time -> nowNanos - time).max().orElse(0);
    nextExpiryNanos = nowNanos + RECOVERY_NANOS - maxAgeNanos;
    limitedCallCount = limited.keySet().stream().mapToInt(FunctionLoad::getCallCount).sum();
    if (limited.isEmpty()) {
      callers.forgetOverlaps();
      refusedCalls.clear();
    }
  }
}
