package dev.leasehold.gateway.forwarding;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides which calls to one shard are refused before they are forwarded. Only functions that a
 * {@link FunctionLoad} has found overloaded are limited. They share one {@link CongestionWindow},
 * because separate ones would let the fastest function take all the capacity.
 */
final class AdmissionLimit {
  /** A function is no longer limited after this long without overload or a refusal. */
  private static final long RECOVERY_NANOS = 3_000_000_000L;

  private record FunctionName(String type, String method) {}

  private final Map<FunctionName, FunctionLoad> loads = new HashMap<>();

  /** Clients choose the names in these calls, so they must not become keys of {@link #loads}. */
  private final FunctionLoad lookups = new FunctionLoad();

  private final FunctionLoad operatorRequests = new FunctionLoad();

  /** The limited functions, with the time of their latest overload or refusal. */
  private final Map<FunctionLoad, Long> limited = new HashMap<>();

  /** By caller, the unanswered calls that arrived while their function was limited. */
  private final Object2IntOpenHashMap<String> callCountsByCaller = new Object2IntOpenHashMap<>();

  private CongestionWindow window = new CongestionWindow();

  /** The sum of the call counts of {@link #limited}. */
  private int limitedCallCount;

  /** No entry of {@link #limited} expires before this time. */
  private long nextExpiryNanos;

  private long loopDelayNanos;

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
            new FunctionName(ObjectIds.getType(call.objectId()), function),
            _ -> new FunctionLoad());
  }

  /** Returns whether {@code call} may be forwarded, and otherwise counts its refusal. */
  boolean admitCall(ForwardedCall call, long nowNanos) {
    removeExpiredLimits(nowNanos);
    FunctionLoad load = call.getLoad();
    if (limitedCallCount < window.getSize() || !limited.containsKey(load)) {
      return true;
    }
    if (!callCountsByCaller.containsKey(call.identity.key().caller())
        && window.admitSoleCall(limitedCallCount)) {
      return true;
    }
    // When few objects fill the window, any other still gets half of an equal share.
    int share = window.getSize() / (2 * limited.size() * Math.max(1, load.getObjectCount()));
    if (load.getCallCount(call.identity.objectId()) < share) {
      return true;
    }
    limited.put(load, nowNanos);
    window.recordRefusal();
    return false;
  }

  void addCall(ForwardedCall call) {
    call.getLoad().addCall(call.identity.objectId());
    if (limited.containsKey(call.getLoad())) {
      limitedCallCount++;
      call.isCountedForCaller = true;
      callCountsByCaller.addTo(call.identity.key().caller(), 1);
    }
  }

  void removeCall(ForwardedCall call) {
    call.getLoad().removeCall(call.identity.objectId());
    limitedCallCount -= limited.containsKey(call.getLoad()) ? 1 : 0;
    if (call.isCountedForCaller
        && callCountsByCaller.addTo(call.identity.key().caller(), -1) == 1) {
      callCountsByCaller.removeInt(call.identity.key().caller());
    }
  }

  /** Records the shard's reply to {@code call}, or its verdict {@code OVERLOADED}. */
  void recordAnswer(ForwardedCall call, boolean isRefusal, long nowNanos) {
    FunctionLoad load = call.getLoad();
    long latencyNanos = call.getAgeNanos(nowNanos);
    boolean isLimited = limited.containsKey(load);
    if (isLimited) {
      window.recordAnswer(latencyNanos, isRefusal, loopDelayNanos, nowNanos);
    }
    DelaySampler.Sample overload = load.detectOverload(latencyNanos, isRefusal, nowNanos);
    if (overload == null) {
      return;
    }
    if (limited.isEmpty()) {
      window = new CongestionWindow();
      nextExpiryNanos = nowNanos + RECOVERY_NANOS;
    }
    if (!isLimited) {
      window.addFunction(overload, load.getMeanRepliesPerSecond());
      limitedCallCount += load.getCallCount();
    }
    limited.put(load, nowNanos);
  }

  /** Records how late a timer of the gateway's loop ran. */
  void setLoopDelayNanos(long delayNanos) {
    loopDelayNanos = Math.max(0, delayNanos);
  }

  private void removeExpiredLimits(long nowNanos) {
    if (limited.isEmpty() || nowNanos - nextExpiryNanos < 0) {
      return;
    }
    limited.values().removeIf(timeNanos -> nowNanos - timeNanos >= RECOVERY_NANOS);
    long maxAgeNanos = limited.values().stream().mapToLong(time -> nowNanos - time).max().orElse(0);
    nextExpiryNanos = nowNanos + RECOVERY_NANOS - maxAgeNanos;
    limitedCallCount = limited.keySet().stream().mapToInt(FunctionLoad::getCallCount).sum();
  }
}
