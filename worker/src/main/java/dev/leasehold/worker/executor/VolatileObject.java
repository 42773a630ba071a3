package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.Signal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The unlogged part of one activation. Only an object that has volatile state, sends signals or has
 * a route has one. {@link VolatileRunner} runs it.
 */
final class VolatileObject {
  final SignalInbox inbox;
  final SignalOrder order;
  final CommitGate gate;
  final Set<DirectRoute> routes = new LinkedHashSet<>(2);

  // The stateVersion and release for which initVolatile has run; 0 before that.
  int stateVersion;
  int releaseNumber;

  // Belong to VolatileRunner. The first is the Unix time at which the latest frame was due.
  long frameMillis;
  long frameStartNanos;
  long frameElapsedMillis;
  boolean hasRunFrame;
  boolean isFrameScheduled;
  boolean isFrameDue;

  /** A frame runs this long after {@link #frameMillis}. See {@link FramePhase}. */
  int frameOffsetMillis;

  /** The {@link VolatileState#getVersion} that watches must reach without waiting for a frame. */
  long publishedVersion;

  private VolatileObject(Activation activation, WorkerMetrics metrics, boolean hasPendingRecord) {
    inbox = new SignalInbox(activation.objectId, metrics.droppedSignals);
    order = new SignalOrder(inbox, metrics.droppedSignals);
    gate = new CommitGate(activation, hasPendingRecord);
  }

  static VolatileObject getOrCreate(Activation activation, WorkerMetrics metrics) {
    if (activation.volatileObject == null) {
      activation.volatileObject =
          new VolatileObject(activation, metrics, /* hasPendingRecord= */ false);
    }
    return activation.volatileObject;
  }

  /** Implements {@code ctx.signal} for the running turn of {@code sender}. */
  static void sendSignal(
      Activation sender,
      WorkerMetrics metrics,
      List<String> targets,
      String name,
      byte[] arguments) {
    if (sender.volatileObject == null) {
      sender.volatileObject = new VolatileObject(sender, metrics, /* hasPendingRecord= */ true);
    }
    Signal signal = new Signal(name, arguments, sender.objectId, /* isFromPlayer= */ false);
    for (String target : targets) {
      sender.volatileObject.gate.holdOutput(
          new CommitGate.SignalOutput(new Signal.Addressed(target, signal)));
    }
  }

  /** Returns whether {@link #initState} must precede the next handler of {@code activation}. */
  static boolean needsInit(Activation activation) {
    TypeBinding type = activation.getType();
    if (type == null || type.volatileBinding == null || !activation.exists()) {
      return false;
    }
    VolatileObject object = activation.volatileObject;
    return object == null
        || object.releaseNumber != type.releaseNumber
        || object.stateVersion != activation.getScript().getStateVersion();
  }

  /**
   * Runs {@code initVolatile} in the current turn. A hot swap keeps the volatile state and only
   * adds to it, unless it has migrated the object.
   */
  static void initState(Activation activation, WorkerMetrics metrics, HandlerRunner handlers) {
    TypeBinding type = requireNonNull(activation.getType());
    VolatileBinding functions = requireNonNull(type.volatileBinding);
    VolatileObject object = getOrCreate(activation, metrics);
    boolean keepsState = object.stateVersion == activation.getScript().getStateVersion();
    object.stateVersion = activation.getScript().getStateVersion();
    object.releaseNumber = type.releaseNumber;
    if (!keepsState) {
      activation.getScript().getVolatileState().setJson("{}".getBytes(UTF_8));
    }
    handlers.startRootHandler(
        keepsState ? functions.upgrade : functions.init,
        HandlerRunner.NO_ARGUMENTS,
        ReplyAddress.NONE);
  }

  /** Returns the {@link VolatileState#getVersion} of {@code activation}, or 0 if it has none. */
  static long getStateChangeCount(Activation activation) {
    return activation.volatileObject == null || activation.volatileObject.stateVersion == 0
        ? 0
        : activation.getScript().getVolatileState().getVersion();
  }

  /** Makes the next handler begin with a new {@code initVolatile}, as after a migration. */
  void invalidateState() {
    stateVersion = stateVersion == 0 ? 0 : Integer.MAX_VALUE;
  }

  /** Makes the gateways ask the shard for the object's owner, and send their watches again. */
  void loseRoutes() {
    routes.forEach(DirectRoute::reportLoss);
    routes.clear();
  }
}
