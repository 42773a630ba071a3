package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.WorkerMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The flow control of an executor's thread, on the time that inputs wait in their mailboxes.
 *
 * <ol>
 *   <li>While the {@link StandingDelay} exceeds {@link #CATCH_UP_DELAY_NANOS}, late ticks hardly
 *       catch up.
 *   <li>Above {@link #REPORTED_DELAY_NANOS}, the late inputs' functions are reported to the
 *       gateways.
 *   <li>A burst may queue for up to {@link ExecutorLimits#maxQueueDelayMillis}. Then an {@link
 *       OverloadDetector} reports overload: of one object, or of the executor if an input has
 *       waited for an object that has not run meanwhile.
 *   <li>Under overload, a client's call that has waited {@link #OVERLOAD_DELAY_NANOS} is rejected.
 *       Messages between objects never are, but {@link LateChains} stops their roots. Only {@link
 *       LateFunctions#isCauseOfQueue the functions that cause the queue} are affected.
 * </ol>
 */
final class AdmissionControl {
  /** Leaves half of a leader's delivery window to messages. */
  private static final long MAX_QUEUED_CLIENT_BYTES = 32 << 20;

  /** The approximate heap use of a queued call beyond its payload. */
  private static final int CALL_OVERHEAD_BYTES = 384;

  /** A pause or the ticks can also make messages late, so their chains must use this much time. */
  private static final double MIN_CHAIN_LOAD = 0.5;

  // These two apply to the StandingDelay, and the others to single inputs.
  private static final long CATCH_UP_DELAY_NANOS = 10_000_000;
  private static final long REPORTED_DELAY_NANOS = 50_000_000;

  private static final long LATE_DELAY_NANOS = 100_000_000;
  private static final long OVERLOAD_DELAY_NANOS = 400_000_000;

  private final TurnClock clock;
  private final WorkerMetrics metrics;
  private final long maxDelayNanos;
  private final OverloadDetector executorOverload;
  private final LateChains lateChains;
  private final LateFunctions lateFunctions;
  private final StandingDelay standingDelay;

  private final Map<ChainRoot, RootThrottle> throttledRoots = new HashMap<>();

  private boolean hasStandingQueue;
  private long queuedClientBytes;
  private int queuedInputCount;

  /** The queued calls and sends that descend from commands. */
  private int queuedChainMessageCount;

  /** Stops a method or type until {@code endNanos}. */
  private record RootThrottle(
      long endNanos, @Nullable String refusalMessage, boolean allowsServices) {}

  AdmissionControl(ExecutorContext context, TurnClock clock) {
    this.clock = clock;
    metrics = context.metrics();
    maxDelayNanos = context.limits().maxQueueDelayMillis() * TurnClock.NANOS_PER_MILLI;
    executorOverload = new OverloadDetector(maxDelayNanos, clock.getNanoTime());
    lateChains = new LateChains(clock);
    lateFunctions = new LateFunctions(clock);
    standingDelay = new StandingDelay(clock.getNanoTime());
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
    if (beginsCommandWork(input)) {
      queuedChainMessageCount++;
      if (!lateFunctions.isEmpty()) {
        stopRootIfBacklogged(activation, (Input.FromObject) input);
      }
    }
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
    queuedChainMessageCount -= beginsCommandWork(input) ? 1 : 0;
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
    if (input instanceof Input.FromClient || input.isClientMessage()) {
      long nowNanos = clock.getNanoTime();
      long standingNanos = standingDelay.addDelay(delayNanos, nowNanos);
      hasStandingQueue = standingNanos > REPORTED_DELAY_NANOS;
      if (standingNanos > CATCH_UP_DELAY_NANOS) {
        activation.registration.catchUp.limitUntil(nowNanos + 2 * StandingDelay.INTERVAL_NANOS);
      }
    }
    // The store holds back the inputs beyond an object's window, so they wait longer than measured.
    if (delayNanos <= LATE_DELAY_NANOS && !activation.hasBacklog) {
      return false;
    }
    switch (input) {
      case Input.FromClient call -> {
        return handleLateCall(activation, call, delayNanos);
      }
      case Input.FromObject message -> handleLateMessage(activation, message, delayNanos);
      case Input.FromQuery _ -> addLateInput(activation, ChainRoot.QUERIES, null);
    }
    return false;
  }

  private void addLateInput(
      Activation activation, ChainRoot typeRoot, @Nullable MethodBinding function) {
    lateFunctions.addLateInput(typeRoot, function);
    if (hasStandingQueue || activation.hasBacklog) {
      lateFunctions.reportFunction(activation.registration, typeRoot);
    }
  }

  private boolean handleLateCall(Activation activation, Input.FromClient call, long delayNanos) {
    String functionName =
        switch (call.request()) {
          case ObjectRequest.Invoke invoke -> invoke.method();
          case ObjectRequest.InvokeForGateway invoke -> invoke.function();
          default -> null;
        };
    if (functionName == null) {
      return false;
    }
    TypeBinding type = activation.getType();
    MethodBinding function = type == null ? null : type.findMethodOrQuery(functionName);
    ChainRoot typeRoot =
        new ChainRoot(activation.objectId, ChainRoot.hashMethod(functionName)).toTypeRoot();
    addLateInput(activation, typeRoot, function);
    if (delayNanos <= OVERLOAD_DELAY_NANOS || !(call.request() instanceof ObjectRequest.Invoke)) {
      return false;
    }
    long nowNanos = clock.getNanoTime();
    OverloadDetector overload = activation.getOrCreateOverloadDetector(maxDelayNanos, nowNanos);
    overload.recordDelay(delayNanos, nowNanos);
    long executorDelayNanos = Math.min(delayNanos, nowNanos - activation.getLastUseNanos());
    if (executorDelayNanos > OVERLOAD_DELAY_NANOS) {
      executorOverload.recordDelay(executorDelayNanos, nowNanos);
    }
    boolean isRejected =
        (overload.isOverloaded(nowNanos) || executorOverload.isOverloaded(nowNanos))
            && (function == null || lateFunctions.isCauseOfQueue(typeRoot));
    if (isRejected) {
      rejectCall(activation, call);
    }
    return isRejected;
  }

  private void handleLateMessage(Activation activation, Input.FromObject input, long delayNanos) {
    ChainRoot root = input.root();
    if (root == null || !ChainRoot.isCommand(root)) {
      return;
    }
    addLateInput(activation, root.toTypeRoot(), null);
    if (delayNanos > OVERLOAD_DELAY_NANOS && beginsCommandWork(input)) {
      // The receiver of a stopped root's message may have moved here with its backlog, and its
      // previous executor will soon release that root.
      long backlogNanos = findThrottle(root) != null ? Long.MAX_VALUE : estimateBacklogNanos();
      executorOverload.recordDelay(Math.max(delayNanos, backlogNanos), clock.getNanoTime());
      lateChains.addRoot(root);
      stopRootIfOverloaded(activation, input, delayNanos);
    }
  }

  /**
   * Judges an arriving message by the wait ahead of it. By the time that it has waited, a load of
   * several times the capacity has queued several times as much.
   */
  private void stopRootIfBacklogged(Activation activation, Input.FromObject input) {
    long backlogNanos = estimateBacklogNanos();
    if (backlogNanos > OVERLOAD_DELAY_NANOS
        && ((ObjectMessage.Request) input.message()).chain().hopCount()
            < ChainBudget.DEEP_HOP_COUNT) {
      executorOverload.recordDelay(backlogNanos, clock.getNanoTime());
      ChainRoot root = requireNonNull(input.root());
      lateChains.addRoot(root);
      lateChains.chargeRoot(root, backlogNanos / queuedChainMessageCount);
      stopRootIfOverloaded(activation, input, backlogNanos);
    }
  }

  private long estimateBacklogNanos() {
    return queuedChainMessageCount * lateFunctions.computeMeanTurnNanos();
  }

  private void stopRootIfOverloaded(
      Activation activation, Input.FromObject input, long delayNanos) {
    ChainRoot root = requireNonNull(input.root());
    if (executorOverload.isOverloaded(clock.getNanoTime())
        && !root.objectId().startsWith(RuntimeTypes.PREFIX)
        && lateFunctions.computeChainLoad() >= MIN_CHAIN_LOAD
        && lateFunctions.isCauseOfQueue(root.toTypeRoot())) {
      Chain chain = ((ObjectMessage.Request) input.message()).chain();
      lateChains.stopRoot(activation.registration, root, chain, delayNanos, estimateBacklogNanos());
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
    if (!lateFunctions.isEmpty()) {
      lateFunctions.chargeChain(root.toTypeRoot(), turnNanos);
      lateChains.chargeRoot(root, turnNanos);
    }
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
