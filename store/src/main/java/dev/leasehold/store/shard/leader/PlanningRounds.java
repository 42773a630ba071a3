package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.planner.CostTracker;
import dev.leasehold.store.planner.ExecutorState;
import dev.leasehold.store.planner.PlacementPlan;
import dev.leasehold.store.planner.PlacementPlanner;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs the {@link PlacementPlanner} off the sequencer twice a second, and carries out its plans.
 * The sequencer's part grows with the executors and the moves, not with the objects.
 */
final class PlanningRounds {
  private static final long INTERVAL_MILLIS = 500;

  /** More objects without an owner mean a restart, which comes before optional moves. */
  private static final int MAX_UNOWNED_COUNT = 1_000;

  /** Any executor has room for an object with less load. */
  private static final double MIN_RESERVED_LOAD = 0.15;

  private final LeaderTerm term;
  private final ShardState state;
  private final ObjectQueues queues;
  private final AttachedSessions attached;
  private final Placement placement;
  private final Failovers failovers;
  private final Destinations destinations;
  private final CostlyObjects costly;
  private final GroupMoves moves;
  private boolean isPlanning;
  private int quietRoundCount;

  PlanningRounds(
      LeaderTerm term,
      ShardState state,
      ObjectQueues queues,
      AttachedSessions attached,
      Placement placement,
      Failovers failovers,
      Destinations destinations,
      Handoffs handoffs) {
    this.term = term;
    this.state = state;
    this.queues = queues;
    this.attached = attached;
    this.placement = placement;
    this.failovers = failovers;
    this.destinations = destinations;
    costly = new CostlyObjects(term, state.objects, queues, handoffs);
    moves = new GroupMoves(term, handoffs, costly);
    term.scheduleRepeating(INTERVAL_MILLIS, this::beginRound);
  }

  GroupMoves getMoves() {
    return moves;
  }

  void acceptReport(WorkerSession session, WorkerMessage.LoadReport report) {
    if (!session.hasOfferedCredit()) {
      return;
    }
    session.usedBytes = report.usedBytes();
    session.limitBytes = report.limitBytes();
    session.loadEstimator.addReport(
        report.loadPermille() / 1000.0,
        costly.acceptReport(session, report.costlyObjects()),
        report.costlyObjects().stream()
            .anyMatch(cost -> cost.loadPermille() >= 1000 * CostTracker.MIN_LOAD),
        Math.max(0, session.registration.objects.size() - session.costlyCount));
  }

  /** Returns whether the plan lets {@code object} follow a peer to {@code destination}. */
  boolean allowsFollowing(StoredObject object, WorkerSession source, WorkerSession destination) {
    return !isRecovering()
        && destination.getOrdinaryCount() + 1 <= destination.allowance.maxObjectCount()
        && source.getOrdinaryCount() - 1 >= source.allowance.minObjectCount()
        && (!costly.isCostly(object) || tryFollowAsCostly(object, destination));
  }

  /** The plan has room for one such object, and none for one that is only large. */
  private boolean tryFollowAsCostly(StoredObject object, WorkerSession destination) {
    double load = costly.getLoad(object);
    if (load == 0 || load > destination.allowance.spareLoad() || destination.recentHeavyCount > 0) {
      return false;
    }
    destination.recentHeavyCount++;
    costly.recordMove(object, destination);
    return true;
  }

  private boolean isRecovering() {
    return failovers.isInProgress() || placement.getUnownedCount() > MAX_UNOWNED_COUNT;
  }

  private void beginRound() {
    if (isPlanning) {
      return;
    }
    isPlanning = true;
    List<WorkerSession> sessions =
        attached.listSessions().stream()
            .filter(session -> session.isAvailable() && session.hasOfferedCredit())
            .toList();
    long objectCount = placement.getUnownedCount();
    for (Registration registration : state.registrations.values()) {
      objectCount += registration.objects.size();
    }
    long totalCount = objectCount;
    List<ExecutorState> executors = describeExecutors(sessions, totalCount);
    // The objects of a worker that is only late, or is reconnecting, may well stay there.
    long unownedCount =
        placement.getUnownedCount()
            - sessions.stream().mapToLong(session -> session.acquiringCount).sum();
    int previousQuietCount = isRecovering() ? 0 : quietRoundCount;
    term.runInBackground(
        () ->
            PlacementPlanner.createPlan(
                term.shardId, executors, Math.max(0, unownedCount), previousQuietCount),
        plan -> {
          isPlanning = false;
          quietRoundCount = plan.quietRoundCount();
          destinations.applyPlan(plan, sessions, totalCount);
          term.requestFlush(placement);
          moveCostlyObjects(plan, sessions);
          if (!isRecovering() && !moves.isScanning()) {
            transferObjects(plan, sessions);
          }
        });
  }

  private List<ExecutorState> describeExecutors(List<WorkerSession> sessions, long objectCount) {
    long nowNanos = term.loop.getNanoTime();
    double meanCount = objectCount / Math.max(1.0, sessions.size());
    Map<WorkerSession, List<ExecutorState.CostlyObject>> costlyObjects = costly.listBySession();
    Map<WorkerSession, Double> standbyLoads = new HashMap<>();
    for (StoredObject object : costly.listOwnedAbove(MIN_RESERVED_LOAD)) {
      WorkerSession successor = destinations.reserveSuccessor(object);
      if (successor != null) {
        standbyLoads.merge(successor, costly.getLoad(object), Math::max);
      }
    }
    List<ExecutorState> executors = new ArrayList<>(sessions.size());
    for (WorkerSession session : sessions) {
      List<ExecutorState.CostlyObject> objects = costlyObjects.getOrDefault(session, List.of());
      session.costlyCount = objects.size();
      int ordinaryCount = session.getOrdinaryCount();
      executors.add(
          new ExecutorState(
              session.registration.id,
              session.registration.workerName,
              session.zone,
              session.isCold(nowNanos),
              ordinaryCount,
              session.loadEstimator.estimateLoad(ordinaryCount, meanCount),
              session.loadEstimator.getLoadPerObject(),
              session.usedBytes,
              session.limitBytes,
              objects,
              session.allowance.trend(),
              !session.fillBackoff.isWaiting(nowNanos),
              standbyLoads.getOrDefault(session, 0.0)));
    }
    return executors;
  }

  private void moveCostlyObjects(PlacementPlan plan, List<WorkerSession> sessions) {
    for (PlacementPlan.ObjectMove move : plan.moves()) {
      StoredObject object = state.objects.getCached(move.objectId());
      WorkerSession source = sessions.get(move.sourceIndex());
      WorkerSession destination = sessions.get(move.destinationIndex());
      if (object != null
          && source.equals(queues.findSession(object))
          && destination.isAvailable()
          && destination.hasCredit()) {
        moves.moveWithGroup(object, source, destination, plan.quota());
      }
    }
  }

  private void transferObjects(PlacementPlan plan, List<WorkerSession> sessions) {
    Map<WorkerSession, Map<WorkerSession, Integer>> countsBySource = new LinkedHashMap<>();
    int[] inflowCounts = new int[sessions.size()];
    for (PlacementPlan.Transfer transfer : plan.transfers()) {
      WorkerSession destination = sessions.get(transfer.destinationIndex());
      int objectCount =
          Math.min(
              transfer.objectCount(),
              destinations.getInflowLimit(destination) - inflowCounts[transfer.destinationIndex()]);
      if (destination.hasCredit() && objectCount > 0) {
        inflowCounts[transfer.destinationIndex()] += objectCount;
        destination.loadEstimator.addArrivals(
            objectCount, transfer.load() * objectCount / transfer.objectCount());
        countsBySource
            .computeIfAbsent(sessions.get(transfer.sourceIndex()), _ -> new LinkedHashMap<>())
            .put(destination, objectCount);
      }
    }
    countsBySource.forEach(
        (source, counts) -> {
          if (source.allowance.trend() == ExecutorState.Trend.SHEDDING) {
            source.fillBackoff.beginPeriod(term.loop.getNanoTime());
          }
          moves.transferObjects(source, counts);
        });
  }
}
