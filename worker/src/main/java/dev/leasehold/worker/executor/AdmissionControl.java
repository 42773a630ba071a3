package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.WorkerMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rejects clients' calls under overload. Messages between objects are never rejected, but {@link
 * LateChains} stops their roots.
 *
 * <p>A burst may queue for up to {@link ExecutorLimits#maxQueueDelayMillis}. Once an object's
 * {@link OverloadDetector} reports overload, the limit drops to 0.4 s until rejections stop. If a
 * call waits that long for an object that has not run meanwhile, the whole executor is the
 * bottleneck, and the lower limit applies to all its objects. A function that uses less than half
 * of an equal share of the time does not cause the overload, and its calls run however late.
 */
final class AdmissionControl {
  /** Leaves half of a leader's delivery window to messages. */
  private static final long MAX_QUEUED_CLIENT_BYTES = 32 << 20;

  /** The approximate heap use of a queued call beyond its payload. */
  private static final int CALL_OVERHEAD_BYTES = 384;

  /** Under overload, a call that has waited longer is rejected. */
  private static final long OVERLOAD_DELAY_NANOS = 400_000_000;

  private final TurnClock clock;
  private final WorkerMetrics metrics;
  private final long maxDelayNanos;
  private final OverloadDetector executorOverload;
  private final LateChains lateChains;
  private final QueuedFunctions queuedFunctions;

  private final Map<ChainRoot, RootThrottle> throttledRoots = new HashMap<>();

  /** The functions whose calls were late during the current overload, by their type root. */
  private final Map<ChainRoot, LateFunction> lateFunctions = new HashMap<>();

  /** {@code descendantCost} has the turns of other objects in the chains of {@code function}. */
  private record LateFunction(MethodBinding function, CostCounter descendantCost) {
    long getRecentNanos(long uptimeMillis) {
      return function.cost.getRecentNanos(uptimeMillis)
          + descendantCost.getRecentNanos(uptimeMillis);
    }
  }

  private long lastOverloadNanos;
  private long queuedClientBytes;
  private int queuedInputCount;

  /** Stops a method or type until {@code endNanos}. */
  private record RootThrottle(
      long endNanos, @Nullable String refusalMessage, boolean allowsServices) {}

  AdmissionControl(ExecutorContext context, TurnClock clock) {
    this.clock = clock;
    metrics = context.metrics();
    maxDelayNanos = context.limits().maxQueueDelayMillis() * TurnClock.NANOS_PER_MILLI;
    executorOverload = new OverloadDetector(maxDelayNanos, clock.getNanoTime());
    lateChains = new LateChains(clock, maxDelayNanos);
    queuedFunctions = new QueuedFunctions(clock);
  }

  int getQueuedInputCount() {
    return queuedInputCount;
  }

  /** Counts an arriving input, or rejects it and returns false. */
  boolean admitInput(Activation activation, Input input) {
    if (input instanceof Input.FromClient call) {
      RootThrottle throttle = findThrottle(activation, call);
      if (throttle != null && throttle.refusalMessage() != null) {
        rejectCall(
            activation,
            call,
            ObjectReply.CODEC.encode(
                new ObjectReply.Failure(ErrorCode.OVERLOADED, throttle.refusalMessage())
                    .withRetrySafe(call.call() != null)));
        return false;
      }
      if (queuedClientBytes > MAX_QUEUED_CLIENT_BYTES || throttle != null) {
        rejectCall(activation, call);
        return false;
      }
      queuedClientBytes += call.payloadBytes() + CALL_OVERHEAD_BYTES;
    }
    queuedInputCount++;
    lateChains.adjustQueuedCount(beginsCommandWork(input) ? 1 : 0);
    return true;
  }

  void throttleRoot(ChainRoot root, long endNanos, WorkerMessage.Throttle throttle) {
    throttledRoots.merge(
        root,
        new RootThrottle(endNanos, throttle.refusalMessage(), throttle.allowsServices()),
        (previous, next) -> previous.endNanos() - endNanos > 0 ? previous : next);
  }

  /** Delays the ticks and timers of {@code activation} if those of its type are stopped. */
  void applyTypeThrottle(Activation activation) {
    RootThrottle throttle =
        throttledRoots.isEmpty()
            ? null
            : throttledRoots.get(
                new ChainRoot(activation.objectId, ChainRoot.SCHEDULE).toTypeRoot());
    if (throttle != null) {
      activation.delayTick(throttle.endNanos());
    }
  }

  void removeExpiredThrottles() {
    throttledRoots.values().removeIf(throttle -> clock.getNanoTime() - throttle.endNanos() >= 0);
  }

  private @Nullable RootThrottle findThrottle(Activation activation, Input.FromClient call) {
    if (throttledRoots.isEmpty() || !(call.request() instanceof ObjectRequest.Invoke invoke)) {
      return null;
    }
    ChainRoot root = new ChainRoot(activation.objectId, ChainRoot.hashMethod(invoke.method()));
    RootThrottle throttle = findThrottle(root.toTypeRoot());
    return throttle != null && (invoke.isFromPlayer() || !throttle.allowsServices())
        ? throttle
        : findThrottle(root);
  }

  private @Nullable RootThrottle findThrottle(ChainRoot root) {
    RootThrottle throttle = throttledRoots.get(root);
    return throttle != null && clock.getNanoTime() - throttle.endNanos() < 0 ? throttle : null;
  }

  /** Counts an admitted input that has left its mailbox. */
  void countRemoved(Input input) {
    queuedInputCount--;
    lateChains.adjustQueuedCount(beginsCommandWork(input) ? -1 : 0);
    if (input instanceof Input.FromClient call) {
      queuedClientBytes -= call.payloadBytes() + CALL_OVERHEAD_BYTES;
    }
  }

  /**
   * Acts on the queueing delay of {@code input}, which is about to run. Returns true if it has
   * rejected it, as only a client's call can be.
   */
  boolean rejectIfLate(Activation activation, Input input) {
    long delayNanos = getDelayNanos(activation, input);
    queuedFunctions.recordDelay(activation, input, delayNanos);
    if (input instanceof Input.FromObject message) {
      stopRootIfLate(activation, message, delayNanos);
    }
    return input instanceof Input.FromClient call && rejectCallIfLate(activation, call, delayNanos);
  }

  private boolean rejectCallIfLate(Activation activation, Input.FromClient call, long delayNanos) {
    long nowNanos = clock.getNanoTime();
    if (delayNanos <= OVERLOAD_DELAY_NANOS
        || !(call.request() instanceof ObjectRequest.Invoke invoke)) {
      return false;
    }
    OverloadDetector overload = activation.getOrCreateOverloadDetector(maxDelayNanos, nowNanos);
    overload.recordDelay(delayNanos, nowNanos);
    long executorDelayNanos = Math.min(delayNanos, nowNanos - activation.getLastUseNanos());
    if (executorDelayNanos > OVERLOAD_DELAY_NANOS) {
      executorOverload.recordDelay(executorDelayNanos, nowNanos);
    }
    // The first operand starts to measure the function's chains before the overload begins.
    boolean isRejected =
        hasUsedTimeShare(activation, invoke.method())
            && (overload.isOverloaded(nowNanos) || executorOverload.isOverloaded(nowNanos));
    if (isRejected) {
      rejectCall(activation, call);
    }
    return isRejected;
  }

  private void stopRootIfLate(Activation activation, Input.FromObject input, long delayNanos) {
    if (delayNanos > OVERLOAD_DELAY_NANOS && beginsCommandWork(input)) {
      if (findThrottle(requireNonNull(input.root())) != null) {
        lateChains.continueOverload();
      }
      lateChains.recordDelay(
          activation.registration,
          requireNonNull(input.root()),
          ((ObjectMessage.Request) input.message()).chain(),
          delayNanos);
    }
  }

  /** Returns whether {@code input} is a call or send that descends from a client's command. */
  private static boolean beginsCommandWork(Input input) {
    return input instanceof Input.FromObject message
        && message.root() != null
        && ChainRoot.isCommand(message.root())
        && message.message() instanceof ObjectMessage.Request request
        && !request.isContinuation();
  }

  private long getDelayNanos(Activation activation, Input input) {
    long nowNanos = clock.getNanoTime();
    return Math.min(nowNanos - input.arrivalNanos(), nowNanos - activation.getRunnableSinceNanos());
  }

  /** Counts a turn against the call of another object from which it descends. */
  void chargeRoot(ChainRoot root, long turnNanos) {
    lateChains.chargeRoot(root, turnNanos);
    clearExpiredFunctions();
    LateFunction late = lateFunctions.isEmpty() ? null : lateFunctions.get(root.toTypeRoot());
    if (late != null) {
      late.descendantCost().addTurn(clock.getUptimeMillis(), turnNanos);
    }
  }

  private void clearExpiredFunctions() {
    if (!lateFunctions.isEmpty() && clock.getNanoTime() - lastOverloadNanos > maxDelayNanos) {
      lateFunctions.clear();
    }
  }

  private boolean hasUsedTimeShare(Activation activation, String functionName) {
    TypeBinding type = activation.getType();
    MethodBinding function = type == null ? null : type.findMethodOrQuery(functionName);
    if (function == null) {
      return true;
    }
    clearExpiredFunctions();
    lastOverloadNanos = clock.getNanoTime();
    LateFunction called =
        lateFunctions.compute(
            new ChainRoot(activation.objectId, ChainRoot.hashMethod(functionName)).toTypeRoot(),
            (_, previous) ->
                new LateFunction(
                    function, previous == null ? new CostCounter() : previous.descendantCost()));
    long totalNanos = 0;
    for (LateFunction late : lateFunctions.values()) {
      totalNanos += late.getRecentNanos(clock.getUptimeMillis());
    }
    long usedNanos = called.getRecentNanos(clock.getUptimeMillis());
    // Chains from other executors count as one more function, if that lowers this one's share.
    long remoteNanos = lateChains.getRecentNanos(lateFunctions.keySet());
    return function.cost.getTurnCount() > 0
        && 2L * lateFunctions.size() * usedNanos >= totalNanos
        && 2L * (lateFunctions.size() + 1) * usedNanos >= totalNanos + remoteNanos;
  }

  /**
   * Rejects those of {@code deliveryIds} that wait in the mailbox or are suspended unlogged
   * queries.
   */
  void withdrawInputs(Activation activation, Set<Long> deliveryIds) {
    activation.mailbox.removeRequestsIf(
        input -> {
          Long deliveryId =
              switch (input) {
                case Input.FromClient call -> call.deliveryId();
                case Input.FromQuery query -> query.deliveryId();
                case Input.FromObject _ -> null;
              };
          if (deliveryId == null || !deliveryIds.contains(deliveryId)) {
            return false;
          }
          countRemoved(input);
          activation.registration.addAnswer(activation, deliveryId, null);
          return true;
        });
    for (long deliveryId : deliveryIds) {
      if (UnloggedQueries.cancelQuery(activation, deliveryId)) {
        activation.registration.addAnswer(activation, deliveryId, null);
      }
    }
  }

  private void rejectCall(Activation activation, Input.FromClient call) {
    rejectCall(activation, call, null);
  }

  private void rejectCall(Activation activation, Input.FromClient call, byte @Nullable [] reply) {
    metrics.rejectedCalls.increment();
    activation.registration.addAnswer(activation, call.deliveryId(), reply);
  }
}
