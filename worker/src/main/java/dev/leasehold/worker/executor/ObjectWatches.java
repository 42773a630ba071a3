package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.DirectMessage;
import dev.leasehold.protocol.object.WatchRequest;
import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.script.view.ViewEvaluation;
import dev.leasehold.script.view.ViewEvaluator;
import dev.leasehold.script.view.ViewValue;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The watches of one activation, and the evaluations that they share. It exists only while there is
 * a watch. {@link ViewPublisher} sends their updates.
 */
@SuppressWarnings("ReferenceEquality") // A release has one binding for each type.
final class ObjectWatches {
  /** {@code caller} is null if the evaluation holds for every caller. */
  private record Key(String view, ByteBuffer arguments, @Nullable String caller) {}

  private static final class SharedEvaluation {
    final Key key;
    final ViewEvaluation evaluation;
    final long heapBytes;
    int watchCount;
    boolean isDiscarded;

    /** Whether a watch has adopted it in the latest round. */
    boolean isRecent;

    SharedEvaluation(Key key, ViewEvaluation evaluation) {
      this.key = key;
      this.evaluation = evaluation;
      heapBytes = evaluation.estimateHeapBytes();
    }
  }

  /** One client's watch. */
  static final class Watch {
    final long id;
    final int gatewayNumber;
    final WatchRequest request;

    /** Null if the updates go through the shard's leader. */
    final @Nullable DirectRoute route;

    /** The ID by which the leader, or the gateway of {@link #route}, knows the watch. */
    final long receiverId;

    /** Null until the snapshot is sent. */
    @Nullable ViewValue sentValue;

    /** The scripts under which the latest snapshot was sent; null before the first. */
    @Nullable TypeBinding snapshotType;

    private @Nullable SharedEvaluation shared;
    private boolean isPending;

    private Watch(
        long id,
        int gatewayNumber,
        WatchRequest request,
        @Nullable DirectRoute route,
        long receiverId) {
      this.id = id;
      this.gatewayNumber = gatewayNumber;
      this.request = request;
      this.route = route;
      this.receiverId = receiverId;
    }
  }

  /** Belongs to {@link ViewPublisher}. */
  final ViewPacer pacer;

  /** Belongs to {@link ViewPublisher}. */
  boolean isVisitScheduled;

  private final Activation activation;
  private final Long2ObjectLinkedOpenHashMap<Watch> watches = new Long2ObjectLinkedOpenHashMap<>(2);

  /**
   * The watches that may be out of date, by subject. Subjects take turns, so that one with many
   * costly watches does not hold up the others.
   */
  private final SequencedMap<String, ArrayDeque<Watch>> pendingWatches = new LinkedHashMap<>(2);

  /** The watches of spatial views that may be out of date, and wait for the next frame. */
  private final Set<Watch> deferredWatches = new LinkedHashSet<>(0);

  private final Map<Key, SharedEvaluation> evaluations = new HashMap<>(2);
  private @Nullable ViewEvaluator evaluator;
  private @Nullable WorkerMemory memory;

  /** The part of the worker's memory for views that the evaluator's copies of the state have. */
  private long reservedCopyBytes;

  // The object's version and scripts at the latest round.
  private long evaluatedVersion;
  private long evaluatedVolatileVersion;
  private @Nullable TypeBinding evaluatedType;

  private ObjectWatches(Activation activation, long nowNanos) {
    this.activation = activation;
    pacer = new ViewPacer(nowNanos);
  }

  static void addWatch(Activation activation, Delivery.Watch delivery, long nowNanos) {
    long id = delivery.watchId();
    addWatch(
        activation,
        new Watch(
            id, delivery.gatewayNumber(), WatchRequest.CODEC.decode(delivery.request()), null, id),
        nowNanos);
  }

  static void addDirectWatch(
      DirectRoute route, long id, DirectMessage.Watch message, long nowNanos) {
    addWatch(
        route.activation,
        new Watch(id, route.gatewayNumber, message.request(), route, message.watchId()),
        nowNanos);
  }

  private static void addWatch(Activation activation, Watch watch, long nowNanos) {
    removeWatch(activation, watch.id);
    if (activation.watches == null) {
      activation.watches = new ObjectWatches(activation, nowNanos);
    }

    activation.watches.watches.put(watch.id, watch);
    activation.watches.markPending(watch);
  }

  static void removeWatch(Activation activation, long watchId) {
    ObjectWatches table = activation.watches;
    Watch watch = table == null ? null : table.watches.remove(watchId);
    if (table == null || watch == null) {
      return;
    }
    SharedEvaluation shared = watch.shared;
    // A failure stays for a round, for the other watches that would repeat it.
    if (shared != null && --shared.watchCount == 0 && shared.evaluation.getFailure() == null) {
      table.discardEvaluation(shared);
    }
    table.deferredWatches.remove(watch);
    if (table.watches.isEmpty()) {
      closeTable(activation);
    }
  }

  /** The leader, or a gateway that learns of its lost route, sends each watch again. */
  static void removeAllWatches(Activation activation) {
    if (activation.volatileObject != null) {
      activation.volatileObject.loseRoutes();
    }
    closeTable(activation);
  }

  private static void closeTable(Activation activation) {
    ObjectWatches table = activation.watches;
    if (table != null) {
      activation.watches = null;
      table.watches.clear();
      table.discardEvaluations(_ -> true);
      if (table.evaluator != null) {
        table.evaluator.close();
        requireNonNull(table.memory).releaseViewBytes(table.reservedCopyBytes);
      }
    }
  }

  /** Returns whether a watch may be out of date. */
  boolean hasWork() {
    return !pendingWatches.isEmpty()
        || hasChanged()
        || (activation.volatileObject != null
            && activation.volatileObject.publishedVersion > evaluatedVolatileVersion);
  }

  void deferWatch(Watch watch) {
    deferredWatches.add(watch);
  }

  boolean hasDeferredWatches() {
    return !deferredWatches.isEmpty();
  }

  void resumeDeferredWatches() {
    deferredWatches.forEach(this::markPending);
    deferredWatches.clear();
  }

  private boolean hasChanged() {
    return evaluatedVersion != activation.getLog().getVersion()
        || evaluatedType != activation.getType()
        || activation.getBlockingFailure() != null;
  }

  /**
   * Discards the outdated evaluations, and marks every watch as pending after a change. The current
   * turn must be one of the activation.
   */
  void beginRound(WorkerMemory workerMemory) {
    memory = workerMemory;
    long volatileVersion = VolatileObject.getStateChangeCount(activation);
    if (hasChanged() || evaluatedVolatileVersion != volatileVersion) {
      watches.values().forEach(this::markPending);
    }
    discardEvaluations(shared -> shared.watchCount == 0 && !shared.isRecent);
    evaluations.values().forEach(shared -> shared.isRecent = false);
    long version = activation.getLog().getVersion();
    if (evaluatedType != activation.getType()) {
      discardEvaluations(_ -> true);
    } else if (evaluatedVersion != version || evaluatedVolatileVersion != volatileVersion) {
      discardEvaluations(shared -> getEvaluator().isOutdated(shared.evaluation));
    }
    evaluatedType = activation.getType();
    evaluatedVersion = version;
    evaluatedVolatileVersion = volatileVersion;
    if (evaluator != null) {
      evaluator.forgetChanges();
    }
  }

  private void markPending(Watch watch) {
    if (!watch.isPending) {
      watch.isPending = true;
      pendingWatches
          .computeIfAbsent(watch.request.subject(), _ -> new ArrayDeque<>(1))
          .addLast(watch);
    }
  }

  /** Returns the next watch to bring up to date, or null. */
  @Nullable Watch pollWatch() {
    while (!pendingWatches.isEmpty()) {
      ArrayDeque<Watch> ofSubject = pendingWatches.pollFirstEntry().getValue();
      Watch watch = ofSubject.removeFirst();
      if (!ofSubject.isEmpty()) {
        pendingWatches.putLast(watch.request.subject(), ofSubject);
      }
      watch.isPending = false;
      if (watches.get(watch.id) == watch) {
        return watch;
      }
    }
    discardEvaluations(shared -> shared.watchCount == 0);
    return null;
  }

  ViewEvaluator getEvaluator() {
    if (evaluator == null) {
      evaluator = activation.getScript().openViewEvaluator();
    }
    return evaluator;
  }

  /** Returns an evaluation that is current and holds for {@code watch}, or null. */
  @Nullable ViewEvaluation findEvaluation(Watch watch) {
    SharedEvaluation shared = watch.shared;
    if (shared == null || shared.isDiscarded) {
      shared = evaluations.get(createKey(watch, /* isShareable= */ true));
      shared =
          shared != null ? shared : evaluations.get(createKey(watch, /* isShareable= */ false));
      if (shared == null) {
        return null;
      }
      adoptEvaluation(watch, shared);
    }
    return shared.evaluation;
  }

  /** Keeps the {@code evaluation} for {@code watch}. Returns false if the heap has no room. */
  boolean tryAddEvaluation(Watch watch, ViewEvaluation evaluation) {
    var shared = new SharedEvaluation(createKey(watch, evaluation.isShareable()), evaluation);
    if (!requireNonNull(memory).tryReserveViewBytes(shared.heapBytes)) {
      return false;
    }
    evaluations.put(shared.key, shared);
    adoptEvaluation(watch, shared);
    return true;
  }

  private static void adoptEvaluation(Watch watch, SharedEvaluation shared) {
    watch.shared = shared;
    shared.watchCount++;
    shared.isRecent = true;
  }

  /** Accounts for the evaluator's copies of the state. Returns false if the heap has no room. */
  boolean tryReserveCopies() {
    long growthBytes = getEvaluator().estimateCopyBytes() - reservedCopyBytes;
    if (growthBytes < 0) {
      requireNonNull(memory).releaseViewBytes(-growthBytes);
    } else if (growthBytes > 0 && !requireNonNull(memory).tryReserveViewBytes(growthBytes)) {
      return false;
    }
    reservedCopyBytes += growthBytes;
    return true;
  }

  private static Key createKey(Watch watch, boolean isShareable) {
    WatchRequest request = watch.request;
    return new Key(
        request.view(),
        ByteBuffer.wrap(request.arguments()),
        isShareable ? null : request.subject());
  }

  private void discardEvaluations(Predicate<SharedEvaluation> filter) {
    evaluations.values().stream().filter(filter).toList().forEach(this::discardEvaluation);
  }

  private void discardEvaluation(SharedEvaluation shared) {
    if (!shared.isDiscarded) {
      shared.isDiscarded = true;
      evaluations.remove(shared.key);
      requireNonNull(memory).releaseViewBytes(shared.heapBytes);
    }
  }
}
