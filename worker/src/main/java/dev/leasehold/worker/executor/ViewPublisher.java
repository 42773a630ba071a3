package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.DirectMessage;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.object.OwnerAddress;
import dev.leasehold.protocol.object.SpatialUpdate;
import dev.leasehold.protocol.object.ViewMessage;
import dev.leasehold.protocol.object.WatchRequest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.UnloggedOutput;
import dev.leasehold.script.view.SpatialEncoder;
import dev.leasehold.script.view.ViewEvaluation;
import dev.leasehold.script.view.ViewTooLargeException;
import dev.leasehold.script.view.ViewValue;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings an activation's watches up to date, between its turns, in the rounds that its {@link
 * ViewPacer} allows.
 */
final class ViewPublisher {
  /** A round that has taken this long leaves the remaining watches to the next. */
  private static final long MAX_ROUND_NANOS = 10_000_000;

  private static final int MAX_ROUND_BYTES = 4 << 20;

  // A gateway's time for one message to one client.
  private static final long GATEWAY_NANOS_PER_MESSAGE = 10_000;
  private static final long GATEWAY_NANOS_PER_BYTE = 1;

  /** {@code previous} is null for a snapshot. */
  private record Transition(
      @Nullable ViewValue previous, ViewValue next, @Nullable String spatialView) {}

  /** An encoded {@link ViewMessage}, or null if the value is unchanged, and its receivers. */
  private record Update(
      byte @Nullable [] message,
      List<Long> watchIds,
      Map<DirectRoute, List<Long>> watchIdsByRoute) {}

  private final ExecutorContext context;
  private final TurnClock clock;
  private final Turn turn;
  private final Scheduler scheduler;
  private final HandlerRunner handlers;

  ViewPublisher(
      ExecutorContext context,
      TurnClock clock,
      Turn turn,
      Scheduler scheduler,
      HandlerRunner handlers) {
    this.context = context;
    this.clock = clock;
    this.turn = turn;
    this.scheduler = scheduler;
    this.handlers = handlers;
  }

  /** Runs a round if one is due, and plans the next. Requires that a turn could run. */
  void publishUpdates(Activation activation, ObjectWatches watches) {
    // The turn that decides a provisional state is followed by another call.
    if (!watches.hasWork() || activation.hasProvisionalState()) {
      return;
    }
    if (watches.pacer.getDelayNanos(clock.getNanoTime()) == 0) {
      ViewPacer.Mark start = createMark();
      long gatewayNanos = new Round(activation, watches, /* isFrame= */ false).updateWatches();
      clock.refresh();
      watches.pacer.chargeRound(start, createMark(), gatewayNanos, !watches.hasWork());
    }
    if (activation.watches != null && watches.hasWork() && !watches.isVisitScheduled) {
      watches.isVisitScheduled = true;
      context
          .getLoop()
          .schedule(
              watches.pacer.getDelayNanos(clock.getNanoTime()),
              () -> {
                watches.isVisitScheduled = false;
                scheduler.scheduleInputs(activation);
              });
    }
  }

  private ViewPacer.Mark createMark() {
    return new ViewPacer.Mark(clock.getNanoTime(), turn.getBegunCount());
  }

  /** Runs the round that ends a frame. The scheduler limits its share of time, not the pacer. */
  void publishFrame(Activation activation, ObjectWatches watches) {
    watches.resumeDeferredWatches();
    if (watches.hasWork()) {
      new Round(activation, watches, /* isFrame= */ true).updateWatches();
      clock.refresh();
    }
  }

  /**
   * Begins a new version if {@code activation} has changed from the release {@code previousNumber}
   * to one with views and still has {@code previousVersion}, so that a view has one value per
   * version.
   */
  static void separateReleases(
      Activation activation, int previousNumber, long previousVersion, Turn turn) {
    TypeBinding type = activation.getType();
    if (previousNumber != 0
        && activation.getReleaseNumber() != previousNumber
        && type != null
        && !type.manifest.views().isEmpty()
        && activation.hasUsableState()
        && activation.getLog().getVersion() == previousVersion) {
      activation.getLog().advanceVersion();
      turn.writeRecord(activation, 0);
    }
  }

  /** Returns why the object, under the release that it runs, does not serve a watch, or null. */
  private static @Nullable Failure checkWatch(Activation activation, WatchRequest request) {
    TypeBinding type = activation.getType();
    if (activation.getBlockingFailure() != null) {
      return activation.getBlockingFailure();
    } else if (type == null) {
      return RequestFailures.createUnknownType(activation);
    } else if (!request.isForOwner()
        && !(request.isForEntities()
                ? type.manifest.getSpatialViews().keySet()
                : type.manifest.views())
            .contains(request.view())) {
      return RequestFailures.createNotFound(
          "Type %s has no view %s in release %d"
              .formatted(type.manifest.name(), request.view(), type.releaseNumber));
    }
    Failure failure =
        request.isFromPlayer()
            ? TurnRunner.checkPlayerAccess(activation, request.view(), request.subject())
            : null;
    if (failure != null) {
      return failure;
    } else if (!activation.exists()) {
      return RequestFailures.createMissingObject(activation);
    }
    return activation.isDestructionPending()
        ? RequestFailures.createPendingDestruction(activation)
        : null;
  }

  /** The updates of one object at one version. */
  private final class Round {
    private final Activation activation;
    private final ObjectWatches watches;
    private final boolean isFrame;
    private final Map<Transition, Update> updatesByTransition = new HashMap<>();
    private final List<Update> updates = new ArrayList<>();
    private final Int2LongOpenHashMap nanosByGateway = new Int2LongOpenHashMap(2);
    private long byteCount;

    Round(Activation activation, ObjectWatches watches, boolean isFrame) {
      this.isFrame = isFrame;
      this.activation = activation;
      this.watches = watches;
    }

    /** Returns the estimated time that the busiest gateway thread needs for the updates. */
    long updateWatches() {
      long startNanos = clock.getNanoTime();
      turn.begin(activation);
      watches.beginRound(context.memory());
      turn.group.complete();
      for (ObjectWatches.Watch watch = watches.pollWatch();
          watch != null;
          watch = watches.pollWatch()) {
        Failure failure = checkWatch(activation, watch.request);
        failure = failure != null ? failure : updateWatch(watch);
        if (failure != null) {
          ObjectWatches.removeWatch(activation, watch.id);
          addReceiver(createUpdate(new ViewMessage.End(failure)), watch);
        }
        if (clock.getNanoTime() - startNanos > MAX_ROUND_NANOS
            || byteCount > MAX_ROUND_BYTES
            || !activation.registration.canRunTurns()) {
          break;
        }
      }
      updates.forEach(this::sendUpdate);
      return nanosByGateway.values().longStream().max().orElse(0);
    }

    private void sendUpdate(Update update) {
      byte[] message = requireNonNull(update.message());
      if (!update.watchIds().isEmpty()) {
        activation.registration.addOutput(
            new UnloggedOutput.ViewUpdate(
                activation.objectId,
                activation.epoch,
                activation.getRecordVersion(),
                update.watchIds(),
                message));
      }
      update
          .watchIdsByRoute()
          .forEach(
              (route, watchIds) ->
                  requireNonNull(activation.volatileObject)
                      .gate
                      .holdOutput(
                          new CommitGate.UpdateOutput(
                              route, new DirectMessage.Update(route.id, watchIds, message))));
    }

    /** Returns the failure that ends {@code watch}, or null. */
    private @Nullable Failure updateWatch(ObjectWatches.Watch watch) {
      TypeBinding type = requireNonNull(activation.getType());
      if (watch.request.isForOwner()) {
        if (watch.snapshotType == null) {
          watch.snapshotType = type;
          addReceiver(
              createUpdate(
                  new ViewMessage.Snapshot(
                      0,
                      OwnerAddress.CODEC.encode(
                          new OwnerAddress(context.direct().address(), activation.epoch)))),
              watch);
        }
        return null;
      }
      boolean isSpatial = watch.request.isForEntities();
      if (isSpatial && !type.equals(watch.snapshotType)) {
        // The snapshot has the new radius and access rule.
        watch.sentValue = null;
      } else if (isSpatial && !isFrame) {
        watches.deferWatch(watch);
        return null;
      }
      if (watch.snapshotType == null && watch.route != null && !isSpatial) {
        // No leader has confirmed that this is still the owner, as it does for its own watches.
        requireNonNull(activation.volatileObject).gate.requestRecord();
      }
      ViewEvaluation evaluation = watches.findEvaluation(watch);
      boolean isKept = evaluation != null;
      if (evaluation == null) {
        evaluation = evaluateView(watch.request);
        isKept = watches.tryAddEvaluation(watch, evaluation);
      }
      if (evaluation.getFailure() != null) {
        return evaluation.getFailure();
      }
      long copyBytes = watches.getEvaluator().estimateCopyBytes();
      ViewValue value;
      try {
        value = watches.getEvaluator().getValue(evaluation);
      } catch (ViewTooLargeException error) {
        clock.refresh();
        return new Failure(ErrorCode.TOO_LARGE, requireNonNull(error.getMessage()));
      }
      // Copies that wait for the garbage collector must not end the watches that add nothing.
      boolean hasCopies =
          watches.tryReserveCopies() || watches.getEvaluator().estimateCopyBytes() <= copyBytes;
      if (!isKept || !hasCopies) {
        return new Failure(
            ErrorCode.OVERLOADED,
            "The views on the worker of %s have used their share of its heap"
                .formatted(activation.objectId));
      }
      if (!value.equals(watch.sentValue)) {
        String error = isSpatial ? SpatialEncoder.findError(value, type.manifest.name()) : null;
        if (error != null) {
          return Failure.createScriptError("spatialViews." + watch.request.view() + "." + error);
        }
        if (watch.sentValue == null) {
          watch.snapshotType = type;
        }
        addReceiver(
            updatesByTransition.computeIfAbsent(
                new Transition(watch.sentValue, value, isSpatial ? watch.request.view() : null),
                this::describeTransition),
            watch);
        watch.sentValue = value;
      }
      return null;
    }

    private ViewEvaluation evaluateView(WatchRequest request) {
      TypeBinding type = requireNonNull(activation.getType());
      MethodBinding view =
          requireNonNull(
              request.isForEntities()
                  ? requireNonNull(type.volatileBinding).spatialQueries.get(request.view())
                  : type.findMethodOrQuery(request.view()));
      turn.begin(activation);
      Chain chain =
          handlers.createChain(null).withPlayer(request.isFromPlayer() ? request.subject() : null);
      ViewEvaluation evaluation =
          watches
              .getEvaluator()
              .evaluateView(
                  () ->
                      handlers.startHandler(
                          view,
                          request.arguments(),
                          request.isForEntities() ? null : request.subject(),
                          chain,
                          ReplyAddress.NONE));
      turn.finish();
      turn.group.complete();
      return evaluation;
    }

    private Update describeTransition(Transition transition) {
      long version = activation.getLog().getVersion();
      ViewValue previous = transition.previous();
      byte[] json =
          transition.spatialView() != null
              ? encodeEntities(transition, transition.spatialView())
              : previous == null
                  ? transition.next().toJson()
                  : transition.next().createPatch(previous);
      clock.refresh();
      if (json == null) {
        return new Update(null, List.of(), Map.of());
      }
      return createUpdate(
          previous == null
              ? new ViewMessage.Snapshot(version, json)
              : new ViewMessage.Patch(version, json));
    }

    /**
     * Returns an encoded {@link SpatialUpdate}, or null if a gateway would learn nothing from it.
     */
    private byte @Nullable [] encodeEntities(Transition transition, String view) {
      ViewValue previous = transition.previous();
      byte[] changes = SpatialEncoder.encodeChanges(previous, transition.next());
      List<String> neighborIds = SpatialEncoder.listNeighborIds(transition.next());
      if (previous != null
          && changes.length == 0
          && neighborIds.equals(SpatialEncoder.listNeighborIds(previous))) {
        return null;
      }
      TypeManifest type = requireNonNull(activation.getType()).manifest;
      VolatileObject object = requireNonNull(activation.volatileObject);
      int intervalMillis = requireNonNull(type.volatileState()).frameIntervalMillis();
      Map<String, Double> radii = type.getSpatialViews();
      double radius = requireNonNull(radii.get(view));
      // With several views, the radius is the same whichever is watched.
      object.frameOffsetMillis =
          FramePhase.computeOffsetMillis(
              activation.objectId,
              transition.next(),
              !neighborIds.isEmpty(),
              Collections.max(radii.values()),
              intervalMillis);
      return SpatialUpdate.CODEC.encode(
          new SpatialUpdate(
              isFrame ? object.frameMillis : clock.getWallTimeMillis() - object.frameOffsetMillis,
              intervalMillis,
              radius,
              type.playerAccess().get(view),
              neighborIds,
              changes));
    }

    private Update createUpdate(ViewMessage message) {
      byte[] encoded = ViewMessage.CODEC.encode(message);
      byteCount += encoded.length;
      updates.add(new Update(encoded, new ArrayList<>(), new LinkedHashMap<>()));
      return updates.getLast();
    }

    private void addReceiver(Update update, ObjectWatches.Watch watch) {
      if (update.message() != null) {
        (watch.route == null
                ? update.watchIds()
                : update.watchIdsByRoute().computeIfAbsent(watch.route, _ -> new ArrayList<>()))
            .add(watch.receiverId);
        nanosByGateway.addTo(
            watch.gatewayNumber,
            GATEWAY_NANOS_PER_MESSAGE + GATEWAY_NANOS_PER_BYTE * update.message().length);
      }
    }
  }
}
