package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.log.VolatileSource;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.protocol.object.DirectMessage;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.protocol.release.VolatileManifest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the signals and frames of activations between their durable turns, and sends what passes
 * their {@link CommitGate}s.
 */
final class VolatileRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(VolatileRunner.class);

  /** An object whose previous owner does not answer starts without its volatile state. */
  private static final long FETCH_TIMEOUT_NANOS = 1_000_000_000L;

  /** Ends a visit under a simulated clock, which stands still while signals run. */
  private static final int MAX_SIGNALS_PER_VISIT = 256;

  private final ExecutorContext context;
  private final TurnClock clock;
  private final Turn turn;
  private final Scheduler scheduler;
  private final HandlerRunner handlers;
  private final ViewPublisher views;
  private final Set<Activation> fetchingActivations = new HashSet<>();

  VolatileRunner(
      ExecutorContext context,
      TurnClock clock,
      Turn turn,
      Scheduler scheduler,
      HandlerRunner handlers,
      ViewPublisher views) {
    this.context = context;
    this.clock = clock;
    this.turn = turn;
    this.scheduler = scheduler;
    this.handlers = handlers;
    this.views = views;
  }

  /**
   * Returns false while a loaded {@code activation} waits for the state that its previous owner has
   * kept. It is woken afterwards.
   */
  boolean fetchState(Activation activation) {
    VolatileSource source = activation.getLog().getVolatileSource();
    if (source == null) {
      return true;
    } else if (fetchingActivations.contains(activation)) {
      return false;
    } else if (source.recordVersion() != activation.getRecordVersion()
        || clock.getWallTimeMillis() > source.expiryMillis() + Schedule.CLOCK_TOLERANCE_MILLIS) {
      activation.getLog().setVolatileSource(null);
      return true;
    }
    fetchingActivations.add(activation);
    context
        .direct()
        .client()
        .get()
        .fetchState(source.address(), activation.objectId, source.recordVersion())
        .thenAcceptAsync(state -> adoptState(activation, source, state), context.getLoop());
    context
        .getLoop()
        .schedule(FETCH_TIMEOUT_NANOS, () -> adoptState(activation, source, new byte[0]));
    return false;
  }

  private void adoptState(Activation activation, VolatileSource source, byte[] state) {
    if (!fetchingActivations.remove(activation) || activation.isDiscarded()) {
      return;
    }
    clock.refresh();
    activation.getLog().setVolatileSource(null);
    activation.markRunnable(clock.getNanoTime());
    scheduler.wakeNow(activation);
    scheduler.scheduleVolatileWork(activation);
    if (state.length == 0) {
      LOGGER.warn(
          "The volatile state of {} is reset, because its previous owner at {} did not send it",
          activation.objectId,
          source.address());
      return;
    }
    ReleasedStates.Transfer transfer = ReleasedStates.Transfer.CODEC.decode(state);
    VolatileObject object = VolatileObject.getOrCreate(activation, context.metrics());
    object.stateVersion = transfer.stateVersion();
    object.releaseNumber = transfer.releaseNumber();
    object.frameMillis = transfer.frameMillis();
    activation.getScript().getVolatileState().setJson(transfer.stateJson());
    object.order.adoptPositions(transfer.sentPositions(), transfer.receivedPositions());
    transfer
        .receivedSignals()
        .forEach(signal -> object.inbox.addSignal(signal, clock.getNanoTime()));
    transfer
        .unsentSignals()
        .forEach(signal -> object.gate.holdOutput(new CommitGate.SignalOutput(signal)));
  }

  /** Runs {@code initVolatile} in a turn of its own. */
  void initState(Activation activation) {
    turn.begin(activation);
    VolatileObject.initState(activation, context.metrics(), handlers);
    finishTurn();
  }

  /** Runs waiting signals, and then a frame if one is due. Requires that a turn could run. */
  void runWork(Activation activation, VolatileObject object) {
    VolatileBinding functions = findFunctions(activation);
    for (int count = 0;
        count < MAX_SIGNALS_PER_VISIT
            && canRun(activation, object)
            && (count == 0 || !scheduler.isSliceOver());
        count++) {
      Signal signal =
          object.inbox.pollSignal(clock.getNanoTime(), activation.getRunnableSinceNanos());
      if (signal == null) {
        break;
      }
      runSignal(activation, functions, signal);
    }
    if (object.isFrameDue && canRun(activation, object)) {
      object.isFrameDue = false;
      if (functions != null) {
        runFrame(activation, object, functions);
      }
    }
  }

  /** Makes the changes of an object without frames visible to the next round of its views. */
  void exposeChanges(Activation activation, VolatileObject object) {
    VolatileBinding functions = findFunctions(activation);
    if (functions == null || functions.manifest.frameIntervalMillis() == 0) {
      object.publishedVersion = VolatileObject.getStateChangeCount(activation);
    }
  }

  /** Follows each visit: sends what is committed, and plans the next signals and frame. */
  void endVisit(Activation activation, VolatileObject object) {
    object.gate.observeRecords(
        turn.group,
        () -> {
          releaseOutputs(activation, object);
          scheduler.scheduleVolatileWork(activation);
        });
    releaseOutputs(activation, object);
    if ((object.isFrameDue || !object.inbox.isEmpty())
        && !activation.hasProvisionalState()
        && !object.gate.isFull()) {
      scheduler.scheduleVolatileWork(activation);
    }
    VolatileBinding functions = findFunctions(activation);
    if (functions != null
        && !object.isFrameScheduled
        && !object.isFrameDue
        && needsFrame(activation, object, functions.manifest)) {
      scheduleFrame(activation, object, functions.manifest.frameIntervalMillis());
    }
  }

  /** Returns null unless the object can run volatile functions. */
  private static @Nullable VolatileBinding findFunctions(Activation activation) {
    TypeBinding type = activation.getType();
    return type == null || !activation.exists() || activation.getBlockingFailure() != null
        ? null
        : type.volatileBinding;
  }

  /** The turn that decides a provisional state is followed by {@link #endVisit}. */
  private static boolean canRun(Activation activation, VolatileObject object) {
    return activation.registration.canRunTurns()
        && !activation.hasProvisionalState()
        && !object.gate.isFull();
  }

  private static boolean needsFrame(
      Activation activation, VolatileObject object, VolatileManifest manifest) {
    return manifest.frameIntervalMillis() > 0
        && (manifest.hasFrame()
            || (activation.watches != null
                && (activation.watches.hasDeferredWatches()
                    || object.publishedVersion != VolatileObject.getStateChangeCount(activation))));
  }

  private void runSignal(
      Activation activation, @Nullable VolatileBinding functions, Signal signal) {
    MethodBinding function = functions == null ? null : functions.signals.get(signal.name());
    // The gateway has applied the rules of the active release, which the object may not run.
    if (function == null
        || (signal.isFromPlayer()
            && !requireNonNull(activation.getType())
                .permitsPlayer(signal.name(), signal.caller(), activation.objectId))
        || isDisabled(activation, function)) {
      context.metrics().droppedSignals.increment();
      return;
    }
    turn.begin(activation);
    handlers.startHandler(
        function,
        signal.arguments(),
        signal.caller(),
        handlers.createChain(null).withPlayer(signal.isFromPlayer() ? signal.caller() : null),
        ReplyAddress.NONE);
    finishTurn();
    activation.markUsed(clock.getNanoTime());
    context.metrics().signals.increment();
  }

  private static boolean isDisabled(Activation activation, MethodBinding function) {
    return activation.registration.getSettings().disabledMethods().contains(function.qualifiedName);
  }

  private void runFrame(Activation activation, VolatileObject object, VolatileBinding functions) {
    long nowNanos = clock.getNanoTime();
    if (functions.manifest.hasFrame()
        && functions.frame.overruns.getWaitNanos(activation.objectId, nowNanos) == 0) {
      // Whole milliseconds, so that the rounding errors do not add up.
      long elapsedMillis =
          object.hasRunFrame
              ? (nowNanos - object.frameStartNanos) / TurnClock.NANOS_PER_MILLI
              : functions.manifest.frameIntervalMillis();
      object.frameStartNanos =
          object.hasRunFrame
              ? object.frameStartNanos + elapsedMillis * TurnClock.NANOS_PER_MILLI
              : nowNanos;
      object.hasRunFrame = true;
      object.frameElapsedMillis = elapsedMillis;
      turn.begin(activation);
      handlers.startRootHandler(functions.frame, HandlerRunner.NO_ARGUMENTS, ReplyAddress.NONE);
      finishTurn();
      context.metrics().frames.increment();
    }
    object.publishedVersion = VolatileObject.getStateChangeCount(activation);
    if (activation.watches != null && activation.registration.canRunTurns()) {
      views.publishFrame(activation, activation.watches);
    }
  }

  /**
   * Frames fall due at multiples of the interval on the cluster's clock, so that a gateway can
   * merge those of neighboring zones into one message. They run after the {@link FramePhase}.
   * Missed ones are skipped.
   */
  private void scheduleFrame(Activation activation, VolatileObject object, int intervalMillis) {
    long nowMillis = clock.getWallTimeMillis() - object.frameOffsetMillis;
    long nextMillis = (nowMillis / intervalMillis + 1) * intervalMillis;
    // The timer of the previous frame may have fired just before its time.
    long dueMillis = nextMillis == object.frameMillis ? nextMillis + intervalMillis : nextMillis;
    object.isFrameScheduled = true;
    context
        .getLoop()
        .schedule(
            (dueMillis - nowMillis) * TurnClock.NANOS_PER_MILLI,
            () -> {
              object.isFrameScheduled = false;
              object.isFrameDue = true;
              object.frameMillis = dueMillis;
              scheduler.scheduleVolatileWork(activation);
            });
  }

  private void finishTurn() {
    turn.finish();
    turn.group.complete();
  }

  private void releaseOutputs(Activation activation, VolatileObject object) {
    List<Signal.Addressed> remoteSignals = new ArrayList<>(0);
    object.gate.releaseOutputs(
        output -> {
          switch (output) {
            case CommitGate.UpdateOutput(DirectRoute route, DirectMessage.Update update) ->
                route.sendUpdate(update);
            case CommitGate.SignalOutput(Signal.Addressed addressed) -> {
              if (addressed.objectId().equals(activation.objectId)) {
                object.inbox.addSignal(addressed.signal(), clock.getNanoTime());
              } else {
                remoteSignals.add(
                    object.order.assignNumber(
                        addressed, activation.epoch, clock.getWallTimeMillis()));
              }
            }
          }
        });
    if (!remoteSignals.isEmpty()) {
      context.direct().client().get().sendSignals(remoteSignals);
    }
  }
}
