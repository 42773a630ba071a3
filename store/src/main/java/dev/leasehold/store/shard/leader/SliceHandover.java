package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.Outbox;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a move's source to hand over a slice of the range.
 *
 * <ol>
 *   <li><b>Prepare.</b> The slice's active objects are copied while they run, and the destination's
 *       executors load them.
 *   <li><b>Hold.</b> All shards log a {@link MoveStep.Hold}, and this one receives what the others
 *       had sent before.
 *   <li><b>Release.</b> The owners end their leases. The rest of their logs is copied, and all
 *       shards acknowledge the messages that those objects have sent.
 *   <li><b>Commit.</b> This shard logs a {@link MoveStep.Commit}. Until then, any failure or delay
 *       cancels the attempt.
 *   <li><b>End the holds,</b> with the new map or the old one.
 * </ol>
 */
final class SliceHandover {
  private static final long PREPARATION_TIMEOUT_NANOS = 15_000_000_000L;
  private static final long MAX_LAST_PREPARATION_NANOS = 1_000_000_000L;
  private static final int MAX_PREPARATION_COUNT = 4;
  private static final long POLL_INTERVAL_NANOS = 2_000_000;

  private enum Step {
    PREPARING,
    HOLDING,
    COMMITTING,
    ENDING
  }

  private final MoveContext context;
  private final LeaderTerm term;
  private final ShardState state;
  private final RangeCopier copier;
  private final MoveActivities activities;
  private final MoveStep.Hold hold;
  private final long holdTimeoutNanos;
  private final Consumer<@Nullable String> callback;

  /** The session that was asked to release each object that still has an owner. */
  private final Map<StoredObject, @Nullable WorkerSession> owners = new LinkedHashMap<>();

  /** The answers to the hold, by shard. */
  private final Map<Integer, ShardResponse.Held> answers = new TreeMap<>();

  private Step step = Step.PREPARING;

  private int preparationCount;

  private long preparationStartNanos;
  private long releaseNanos;
  private long pauseNanos;

  /**
   * {@code callback} gets null after a commit, and otherwise the reason. All holds have ended by
   * then.
   */
  SliceHandover(
      MoveContext context,
      RangeCopier copier,
      MoveActivities activities,
      MoveStep.Hold hold,
      long holdTimeoutNanos,
      Consumer<@Nullable String> callback) {
    this.context = context;
    this.copier = copier;
    this.activities = activities;
    this.hold = hold;
    this.holdTimeoutNanos = holdTimeoutNanos;
    this.callback = callback;
    term = context.term();
    state = context.state();
  }

  /**
   * Returns the time from the request for the releases until a shard could grant the objects again.
   */
  long getPauseNanos() {
    return pauseNanos;
  }

  void start() {
    scheduleTimeout(PREPARATION_TIMEOUT_NANOS);
    copyActiveObjects();
  }

  private void copyActiveObjects() {
    activities.beginActivity("the copy of the active objects");
    preparationCount++;
    preparationStartNanos = term.loop.getNanoTime();
    for (ChangedRows.ChangedObject object : copier.changes.listObjects(hold.range())) {
      object.isCopyRequested = true;
      copier.changes.queueObject(object);
    }
    copier.awaitQueuedRows(inStep(this::prepareDestination));
  }

  /** Has no effect once the commit is proposed. */
  void cancel(String reason) {
    if (step == Step.PREPARING) {
      step = Step.ENDING;
      callback.accept(reason);
    } else if (step == Step.HOLDING) {
      endHolds(reason);
    }
  }

  private void prepareDestination() {
    activities.beginActivity("the preparation of the destination's workers");
    var request =
        new ShardRequest.PrepareSlice(
            listOwnedObjects().stream().map(object -> object.id).toList());
    context
        .sender()
        .sendEncoded(
            hold.destinationShardId(),
            ShardRequest.CODEC.encode(request),
            PREPARATION_TIMEOUT_NANOS,
            unlessFailed(hold.destinationShardId(), _ -> completePreparation()));
  }

  /** What the objects have logged during a long preparation would lengthen the pause. */
  private void completePreparation() {
    if (preparationCount < MAX_PREPARATION_COUNT
        && term.loop.getNanoTime() - preparationStartNanos > MAX_LAST_PREPARATION_NANOS) {
      copyActiveObjects();
    } else {
      awaitFavorableState();
    }
  }

  /** Pauses nothing for an attempt that would fail. */
  private void awaitFavorableState() {
    BooleanSupplier areOutboxesAcknowledged = watchOutboxes();
    waitUntil(
        "the delivery of this shard's messages",
        areOutboxesAcknowledged,
        () ->
            waitUntil(
                "the attachment of all owners",
                () -> listOwnedObjects().stream().allMatch(this::hasResponsiveOwner),
                this::beginHolds));
  }

  private boolean hasResponsiveOwner(StoredObject object) {
    WorkerSession session = context.queues().findSession(object);
    return session != null && session.isResponsive;
  }

  private void beginHolds() {

    step = Step.HOLDING;
    activities.beginActivity("the hold of all shards");
    scheduleTimeout(holdTimeoutNanos);
    // This shard goes first, so that its log tells a new leader that the previous slice is
    // complete.
    sendHold(term.shardId);
  }

  private void sendHold(int shardId) {
    context
        .sender()
        .sendStep(
            shardId,
            hold,
            0,
            unlessFailed(
                shardId, response -> acceptAnswer(shardId, (ShardResponse.Held) response)));
  }

  private void acceptAnswer(int shardId, ShardResponse.Held answer) {
    answers.put(shardId, answer);
    List<Integer> shardIds = state.getShardMap().getShardIds();
    if (shardId == term.shardId) {
      shardIds.stream().filter(id -> id != shardId).forEach(this::sendHold);
    } else if (answers.size() == shardIds.size()) {
      waitUntil(
          "the arrival of other shards' messages",
          this::hasReceivedEarlierMessages,
          this::releaseObjects);
    }
  }

  private boolean hasReceivedEarlierMessages() {
    return answers.entrySet().stream()
        .allMatch(
            answer -> state.getReceivedEnd(answer.getKey()) >= answer.getValue().endSequence());
  }

  private void releaseObjects() {
    releaseNanos = term.loop.getNanoTime();
    listOwnedObjects().forEach(object -> owners.put(object, null));
    waitUntil("the release of the objects", this::requestReleases, this::copyRemainingRows);
  }

  /** Asks each owner once on each of its links. Returns whether no object has an owner. */
  private boolean requestReleases() {
    owners.keySet().removeIf(object -> object.getOwner() == null);
    for (Map.Entry<StoredObject, @Nullable WorkerSession> owner : owners.entrySet()) {
      WorkerSession session = context.queues().findSession(owner.getKey());
      if (session != null && !session.equals(owner.setValue(session))) {
        context.handoffs().requestRelease(owner.getKey(), session);
      }
    }
    return owners.isEmpty();
  }

  private void copyRemainingRows() {
    activities.beginActivity("the copy of the released objects");
    Map<Integer, Long> receivedEnds = new TreeMap<>();
    answers.forEach((shardId, answer) -> receivedEnds.put(shardId, answer.receivedEnd()));
    MoveStep.Handover handover = state.createHandover(hold.range(), receivedEnds);
    // An object's next message, from the destination, could overtake those in this shard's
    // outboxes.
    BooleanSupplier areSentMessagesAcknowledged = watchOutboxes();
    copier.awaitQueuedRows(
        inStep(
            () ->
                waitUntil(
                    "the delivery of the objects' messages",
                    areSentMessagesAcknowledged,
                    () -> commitSlice(handover))));
  }

  private void commitSlice(MoveStep.Handover handover) {
    if (copier.getDestinationSettingsVersion() > handover.settings().version()) {
      // The destination would not apply those settings to the objects that it has stored since.
      cancel("the destination has newer settings");
    } else if (!copier.changes.listObjects(hold.range()).isEmpty()) {
      cancel("an object has changed since the last page");
    } else {
      step = Step.COMMITTING;
      activities.beginActivity("the commit");
      context
          .sender()
          .sendStep(
              term.shardId,
              new MoveStep.Commit(hold.slice(), handover),
              0,
              response ->
                  endHolds(
                      response instanceof ShardResponse.Failure failure
                          ? failure.message()
                          : null));
    }
  }

  private void endHolds(@Nullable String failure) {
    step = Step.ENDING;
    activities.beginActivity("the activation");
    context
        .sender()
        .endHolds(
            hold.slice(),
            hold.destinationShardId(),
            () -> {
              activities.beginActivity("the end of the holds");
              pauseNanos = releaseNanos == 0 ? 0 : term.loop.getNanoTime() - releaseNanos;
            },
            () -> callback.accept(failure));
  }

  /** Returns a test of whether the messages that are now in the outboxes have been acknowledged. */
  private BooleanSupplier watchOutboxes() {
    long[] endSequences =
        Arrays.stream(state.outboxes).mapToLong(Outbox::getPendingEndSequence).toArray();
    return () ->
        IntStream.range(0, endSequences.length)
            .allMatch(shardId -> state.outboxes[shardId].isAcknowledged(endSequences[shardId]));
  }

  private List<StoredObject> listOwnedObjects() {
    return copier.changes.listObjects(hold.range()).stream()
        .map(changed -> state.objects.getCached(changed.id))
        .filter(object -> object != null && object.getOwner() != null)
        .toList();
  }

  private void scheduleTimeout(long delayNanos) {
    term.schedule(delayNanos, inStep(() -> cancel(activities.getCurrent() + " took too long")));
  }

  private void waitUntil(String description, BooleanSupplier condition, Runnable continuation) {
    activities.beginActivity(description);
    if (condition.getAsBoolean()) {
      continuation.run();
    } else {
      term.schedule(
          POLL_INTERVAL_NANOS, inStep(() -> waitUntil(description, condition, continuation)));
    }
  }

  /** Returns a task that runs {@code task} unless the attempt has left its current step. */
  private Runnable inStep(Runnable task) {
    Step expectedStep = step;
    return () -> {
      if (step == expectedStep) {
        task.run();
      }
    };
  }

  private Consumer<ShardResponse> unlessFailed(int shardId, Consumer<ShardResponse> continuation) {
    Step expectedStep = step;
    return response -> {
      if (step == expectedStep && response instanceof ShardResponse.Failure) {
        cancel(MoveStepSender.formatFailure(shardId, response));
      } else if (step == expectedStep) {
        continuation.accept(response);
      }
    };
  }
}
