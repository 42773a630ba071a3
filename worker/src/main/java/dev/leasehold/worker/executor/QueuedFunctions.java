package dev.leasehold.worker.executor;

import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.GatewayMessage.QueueReport;
import dev.leasehold.protocol.shard.WorkerMessage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reports the functions whose commands, or the messages that descend from them, wait for this
 * executor. Gateways may then limit them, which costs the store nothing per refused call.
 */
final class QueuedFunctions {
  private static final long MIN_DELAY_NANOS = 100 * TurnClock.NANOS_PER_MILLI;
  private static final long INTERVAL_NANOS =
      QueueReport.INTERVAL_MILLIS * TurnClock.NANOS_PER_MILLI;

  private final TurnClock clock;

  /** The type roots that were reported in the current interval. */
  private final Set<ChainRoot> reported = new LinkedHashSet<>();

  private long intervalStartNanos;

  QueuedFunctions(TurnClock clock) {
    this.clock = clock;
    intervalStartNanos = clock.getNanoTime();
  }

  /** {@code delayNanos} lacks the time for which the store has held {@code input} back. */
  void recordDelay(Activation activation, Input input, long delayNanos) {
    ChainRoot root =
        delayNanos > MIN_DELAY_NANOS || activation.hasBacklog ? findRoot(activation, input) : null;
    if (root == null) {
      return;
    }
    if (clock.getNanoTime() - intervalStartNanos >= INTERVAL_NANOS) {
      intervalStartNanos = clock.getNanoTime();
      reported.clear();
    }
    ChainRoot function = root.toTypeRoot();
    if (reported.add(function)) {
      activation.registration.sendIfConnected(new WorkerMessage.QueuedFunctions(List.of(function)));
    }
  }

  /** Returns null unless {@code input} is known to descend from a client's call of a function. */
  private static @Nullable ChainRoot findRoot(Activation activation, Input input) {
    return switch (input) {
      case Input.FromObject message -> ChainRoot.isCommand(message.root()) ? message.root() : null;
      case Input.FromQuery _ -> ChainRoot.QUERIES;
      case Input.FromClient call ->
          switch (call.request()) {
            case ObjectRequest.Invoke invoke -> createRoot(activation, invoke.method());
            case ObjectRequest.InvokeForGateway invoke -> createRoot(activation, invoke.function());
            default -> null;
          };
    };
  }

  private static ChainRoot createRoot(Activation activation, String functionName) {
    return new ChainRoot(activation.objectId, ChainRoot.hashMethod(functionName));
  }
}
