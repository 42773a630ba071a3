package dev.leasehold.store.planner;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.planner.ExecutorState.CostlyObject;
import dev.leasehold.store.planner.ExecutorState.Trend;
import dev.leasehold.store.planner.PlacementPlan.Allowance;
import dev.leasehold.store.planner.PlacementPlan.ObjectMove;
import dev.leasehold.store.planner.PlacementPlan.Transfer;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a shard's objects run, as a pure function of its executors' states. It is a policy;
 * no promise depends on it. See journal/decisions/execution/placement-planner.md.
 *
 * <p>It evens out the executors' pressure (see {@link ExecutorModel}), and below {@link
 * #MIN_PRESSURE} their object counts. The <em>level</em> is the lowest pressure and count at which
 * all ordinary objects fit. Costly objects move one by one, from executors that they alone put
 * above the level. Ordinary ones move in bulk, once an executor is outside the tolerance; to shed
 * them, even by the lowest estimate of its load. Objects that follow their peers stay within a
 * narrower range, so that no move undoes another.
 */
public final class PlacementPlanner {
  /** A lower load is largely fixed overhead, and delays little. */
  private static final double MIN_PRESSURE = 0.5;

  /** Above this level, as while all code is cold, moves would only add to the load of all. */
  private static final double MAX_BALANCED_PRESSURE = 0.8;

  private static final double TOLERANCE = 0.15;

  // Noise carries an executor that rests just within any tolerance across it in the end. So the
  // tolerance widens once it has held for this many rounds.
  private static final int SETTLED_ROUND_COUNT = 60;
  private static final double SETTLED_TOLERANCE = 0.25;

  private static final double PEER_TOLERANCE = 0.1;
  private static final double CONVERGED_TOLERANCE = 0.02;

  /** Differences of this many objects never justify a move. */
  private static final int TOLERATED_OBJECT_COUNT = 2;

  // Per round, as shares of the mean object count. At two rounds a second, a new executor gets its
  // share over 17 s, in which it compiles its code.
  private static final double MAX_INFLOW_SHARE = 0.03;
  private static final double MAX_OUTFLOW_SHARE = 0.1;
  private static final int MIN_QUOTA = 50;

  // The cost of moving a costly object, in pressure: its pause, the noise in the measurements, and
  // the destination's time to load it.
  private static final double MIN_MOVE_COST = 0.05;
  private static final double RELATIVE_MOVE_COST = 0.2;
  private static final double MOVE_COST_PER_BYTE = 0.1 / (1 << 30);

  /** Ordinary objects can make room, so their load only breaks ties between destinations. */
  private static final double ORDINARY_LOAD_WEIGHT = 0.25;

  /** Keeps the leaders of different shards from choosing the same destination. */
  private static final double MAX_TIE_BREAK = 0.03;

  /** After a failover, a hot object has a backlog, and a script that is not compiled yet. */
  private static final double FAILOVER_LOAD_FACTOR = 1.6;

  /** The successor keeps a fifth of its objects, so that the runtime's code stays compiled. */
  private static final double MAX_RESERVE = 0.8;

  /** The share of all executors that is kept free for the failovers of hot objects, at most. */
  private static final double MAX_TOTAL_RESERVE = 0.06;

  private static final int BISECTION_COUNT = 24;

  /** The limits for every executor. */
  private record Level(double pressure, double objectCount) {
    Level scale(double factor) {
      return new Level(factor * pressure, factor * objectCount);
    }

    /**
     * Returns the ordinary objects that {@code model} may have, if its present ones cause {@code
     * load}.
     */
    double computeCapacity(ExecutorModel model, double load) {
      return Math.clamp(
          model.state.objectCount() + model.countRoom(pressure, load), 0, objectCount);
    }
  }

  private final int shardId;
  private final List<ExecutorModel> models = new ArrayList<>();
  private final double objectCount;
  private final double meanCount;
  private final boolean hasIdleExecutor;
  private final int quietRoundCount;
  private final double tolerance;

  private PlacementPlanner(
      int shardId, List<ExecutorState> executors, long unownedCount, int quietRoundCount) {
    this.quietRoundCount = quietRoundCount;
    this.shardId = shardId;
    double ownedCount = sum(executors, ExecutorState::objectCount);
    objectCount = ownedCount + unownedCount;
    meanCount = objectCount / Math.max(1, executors.size());
    hasIdleExecutor =
        executors.stream()
            .anyMatch(
                executor ->
                    executor.costlyObjects().isEmpty() && executor.load().mean() < MIN_PRESSURE);
    Map<String, ExecutorModel.Heap> heaps = createHeaps(executors);
    double dampedCount = LoadEstimator.dampCount(ownedCount, objectCount);
    ExecutorModel.Means means =
        new ExecutorModel.Means(
            meanCount,
            sum(executors, executor -> executor.load().mean()) / dampedCount,
            heaps.values().stream().mapToLong(heap -> heap.ordinaryBytes).sum() / dampedCount);
    double[] loadsPerObject =
        executors.stream()
            .mapToDouble(ExecutorState::loadPerObject)
            .filter(load -> load > 0)
            .sorted()
            .toArray();
    double typicalLoad = loadsPerObject.length == 0 ? 0 : loadsPerObject[loadsPerObject.length / 2];
    for (ExecutorState executor : executors) {
      models.add(
          new ExecutorModel(
              models.size(),
              executor,
              requireNonNull(heaps.get(executor.workerName())),
              means,
              typicalLoad));
    }
    reserveRoomForFailovers();
    tolerance =
        quietRoundCount >= SETTLED_ROUND_COUNT
                && models.stream().noneMatch(ExecutorModel::isMemoryShort)
            ? SETTLED_TOLERANCE
            : TOLERANCE;
  }

  /** Lowers the level of each executor that could not run its standby's object beside its own. */
  private void reserveRoomForFailovers() {
    double meanLoad =
        Math.max(
            MIN_PRESSURE,
            models.stream().mapToDouble(model -> model.state.load().mean()).average().orElse(0));
    ToDoubleFunction<ExecutorModel> getReserve =
        model ->
            model.state.standbyLoad() == 0
                ? 0
                : Math.clamp(
                    1 - (1 - FAILOVER_LOAD_FACTOR * model.state.standbyLoad()) / meanLoad,
                    0,
                    MAX_RESERVE);
    double budget = MAX_TOTAL_RESERVE * models.size();
    double scale = budget / Math.max(budget, models.stream().mapToDouble(getReserve).sum());
    models.forEach(model -> model.levelShare = 1 - scale * getReserve.applyAsDouble(model));
  }

  /**
   * Plans one round. Callable from any thread.
   *
   * @param unownedCount the objects that {@code executors} will get from elsewhere
   * @param quietRoundCount that of the previous plan
   */
  public static PlacementPlan createPlan(
      int shardId, List<ExecutorState> executors, long unownedCount, int quietRoundCount) {
    return new PlacementPlanner(shardId, executors, unownedCount, quietRoundCount).planRound();
  }

  private static double sum(
      List<ExecutorState> executors, ToDoubleFunction<ExecutorState> getValue) {
    return executors.stream().mapToDouble(getValue).sum();
  }

  private static Map<String, ExecutorModel.Heap> createHeaps(List<ExecutorState> executors) {
    Map<String, ExecutorModel.Heap> heaps = new HashMap<>();
    for (ExecutorState executor : executors) {
      ExecutorModel.Heap heap =
          heaps.computeIfAbsent(executor.workerName(), _ -> new ExecutorModel.Heap());
      heap.executorCount++;
      heap.costlyBytes +=
          executor.costlyObjects().stream().mapToLong(CostlyObject::heapBytes).sum();
      heap.ordinaryBytes = Math.max(heap.ordinaryBytes, executor.usedBytes());
    }
    heaps
        .values()
        .forEach(heap -> heap.ordinaryBytes = Math.max(0, heap.ordinaryBytes - heap.costlyBytes));
    return heaps;
  }

  private PlacementPlan planRound() {
    Level initialLevel = findLevel();
    List<ObjectMove> moves = planMoves(initialLevel);
    Level level = moves.isEmpty() ? initialLevel : findLevel();
    int quota = (int) Math.max(MIN_QUOTA, meanCount * MAX_INFLOW_SHARE);
    List<Allowance> allowances =
        models.stream().map(model -> createAllowance(model, level)).toList();
    List<Transfer> transfers = planTransfers(level, allowances, quota);
    return new PlacementPlan(
        moves,
        transfers,
        allowances,
        quota,
        moves.isEmpty() && transfers.isEmpty()
            ? Math.min(quietRoundCount + 1, SETTLED_ROUND_COUNT)
            : 0,
        new SuccessorTable(models.stream().map(model -> model.state).toList(), allowances));
  }

  private Level findLevel() {
    double pressure = findLeastFit(MIN_PRESSURE, value -> new Level(value, Double.MAX_VALUE));
    return new Level(
        pressure, findLeastFit(Math.max(1, meanCount), value -> new Level(pressure, value)));
  }

  /** Returns the least value from {@code minValue} on at whose level the objects fit. */
  private double findLeastFit(double minValue, DoubleFunction<Level> createLevel) {
    double low = minValue;
    double high = minValue;
    while (!models.isEmpty() && !fitsBelow(createLevel.apply(high))) {
      low = high;
      high *= 2;
    }
    for (int count = 0; count < BISECTION_COUNT && low < high; count++) {
      double middle = (low + high) / 2;
      if (fitsBelow(createLevel.apply(middle))) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return high;
  }

  private boolean fitsBelow(Level level) {
    double capacity = 0;
    for (ExecutorModel model : models) {
      capacity += computeTarget(model, level);
    }
    // Rounding must not raise the level of executors that are all equal.
    return capacity >= Math.max(1, objectCount) - 1e-3;
  }

  private static double computeTarget(ExecutorModel model, Level level) {
    return level.computeCapacity(model, model.state.load().mean());
  }

  private List<ObjectMove> planMoves(Level level) {
    List<ObjectMove> moves = new ArrayList<>();
    for (ExecutorModel source : models) {
      for (CostlyObject object : List.copyOf(source.costlyObjects)) {
        ExecutorModel destination =
            object.isMovable() ? findDestination(object, source, level) : null;
        if (destination != null) {
          destination.takeObject(object, source);
          moves.add(new ObjectMove(object.objectId(), source.index, destination.index));
        }
      }
    }
    return moves;
  }

  /** Returns the best executor on which {@code object} would be under clearly less pressure. */
  private @Nullable ExecutorModel findDestination(
      CostlyObject object, ExecutorModel source, Level level) {
    // An object relieves only the resource that it uses.
    boolean isForLoad = object.load() >= CostTracker.MIN_LOAD / 2;
    boolean isForMemory = source.getMemoryPressure(object) >= CostTracker.MIN_LOAD / 2;
    double pressure =
        Math.max(
            isForLoad ? source.getLeastFixedLoad() : 0, isForMemory ? source.getFixedMemory() : 0);
    if (pressure <= level.pressure() * (1 + tolerance)) {
      return null;
    }
    double maxPressure =
        pressure
            - Math.max(MIN_MOVE_COST, pressure * RELATIVE_MOVE_COST) * tolerance / TOLERANCE
            - object.heapBytes() * MOVE_COST_PER_BYTE;
    ExecutorModel best = null;
    double bestRank = Double.MAX_VALUE;
    for (ExecutorModel model : models) {
      double newPressure =
          Math.max(
              isForLoad ? model.predictFixedLoad(object, source) : 0,
              model.predictFixedMemory(object, source));
      double rank =
          newPressure + ORDINARY_LOAD_WEIGHT * model.state.load().mean() + computeTieBreak(model);
      if (newPressure < maxPressure
          && rank < bestRank
          && !model.equals(source)
          && model.state.load().isReliable()
          && (source.isMemoryShort() || !model.state.load().isSaturated())) {
        best = model;
        bestRank = rank;
      }
    }
    return best;
  }

  private double computeTieBreak(ExecutorModel model) {
    long hash = HashCommon.murmurHash3(((long) shardId << Integer.SIZE) + model.state.id());
    return MAX_TIE_BREAK * (hash >>> 11) * 0x1p-53;
  }

  private Allowance createAllowance(ExecutorModel model, Level level) {
    Level peerLevel = level.scale(1 + PEER_TOLERANCE);
    boolean isFull = model.countRoom(peerLevel.pressure(), model.getLowLoad()) <= 0;
    return new Allowance(
        isFull ? 0 : computeTarget(model, level) / Math.max(1, meanCount),
        computeMinCount(model, level, PEER_TOLERANCE),
        peerLevel.computeCapacity(model, model.getLowLoad()),
        (peerLevel.pressure() - model.getLoad()) / 2,
        model.getLoad(),
        findTrend(model, level));
  }

  /**
   * An executor asks for objects only up to the mean count, which has no noise. Beyond that, it
   * gets those that others must shed.
   */
  private double computeMinCount(ExecutorModel model, Level level, double allowedShare) {
    // The few objects of a hot object's successor give a poor estimate of their load.
    return new Level(level.pressure(), meanCount)
        .scale((1 - allowedShare) * (1 + model.levelShare) / 2)
        .computeCapacity(model, model.getHighLoad());
  }

  private Trend findTrend(ExecutorModel model, Level level) {
    ExecutorState state = model.state;
    int count = state.objectCount();
    // The lower bound ignores noise, but a new hot object is none.
    double load = state.load().hasCostlyLoadRisen() ? state.load().mean() : model.getLowLoad();
    double maxCount = level.scale(1 + tolerance).computeCapacity(model, load);
    double minCount = computeMinCount(model, level, tolerance);
    boolean mayShed =
        level.pressure() <= MAX_BALANCED_PRESSURE
            || !state.costlyObjects().isEmpty()
            || model.getMemoryPressure() > level.pressure()
            || (state.load().isSaturated() && hasIdleExecutor);
    if (mayShed
        && (count > maxCount + (maxCount > 0 ? TOLERATED_OBJECT_COUNT : 0)
            || (state.trend() == Trend.SHEDDING
                && count - 1 >= computeTarget(model, level.scale(1 + CONVERGED_TOLERANCE))))) {
      return Trend.SHEDDING;
    }
    return (state.mayFill()
                && state.load().isReliable()
                && count < minCount - TOLERATED_OBJECT_COUNT)
            || (state.trend() == Trend.FILLING
                && count + 1 <= computeTarget(model, level.scale(1 - CONVERGED_TOLERANCE)))
        ? Trend.FILLING
        : Trend.STEADY;
  }

  /** The objects that one executor gives or takes in this round. */
  private static final class Offer {
    final int index;
    final double distance;
    final boolean isUrgent;
    int remainingCount;

    Offer(int index, double distance, int maxCount, boolean isUrgent) {
      this.index = index;
      this.distance = distance;
      this.isUrgent = isUrgent;
      remainingCount = (int) Math.min(maxCount, Math.ceil(distance - 1e-3));
    }
  }

  /** Pairs the executors that are furthest above and below their targets. */
  private List<Transfer> planTransfers(Level level, List<Allowance> allowances, int quota) {
    int maxOutflow = (int) Math.max(2 * MIN_QUOTA, meanCount * MAX_OUTFLOW_SHARE);
    // A saturated executor gains nothing from more work, however overloaded the others are.
    boolean isMemoryShort = models.stream().anyMatch(ExecutorModel::isMemoryShort);
    List<Offer> surpluses = new ArrayList<>();
    List<Offer> deficits = new ArrayList<>();
    List<Offer> saturatedDeficits = new ArrayList<>();
    for (ExecutorModel model : models) {
      double excess = model.state.objectCount() - computeTarget(model, level);
      Trend trend = allowances.get(model.index).trend();
      if (excess > 0) {
        // The demand behind a saturation is unknown, and could saturate the destination instead.
        int maxCount =
            model.state.load().isSaturated()
                ? (int) Math.min(maxOutflow, Math.ceil(excess / 2))
                : maxOutflow;
        surpluses.add(new Offer(model.index, excess, maxCount, trend == Trend.SHEDDING));
      } else if (isMemoryShort || !model.state.load().isSaturated()) {
        deficits.add(new Offer(model.index, -excess, quota, trend == Trend.FILLING));
      } else if (!model.hasDominantObject()) {
        saturatedDeficits.add(new Offer(model.index, -excess, quota, /* isUrgent= */ false));
      }
    }
    List<Transfer> transfers = new ArrayList<>();
    matchOffers(surpluses, deficits, transfers);
    // It still makes room for a dominant object, for which callers on all executors wait.
    surpluses.removeIf(offer -> !models.get(offer.index).hasDominantObject());
    matchOffers(surpluses, saturatedDeficits, transfers);
    return transfers;
  }

  private void matchOffers(List<Offer> surpluses, List<Offer> deficits, List<Transfer> transfers) {
    ArrayDeque<Offer> sources = sortOffers(surpluses);
    ArrayDeque<Offer> destinations = sortOffers(deficits);
    while (!sources.isEmpty()
        && !destinations.isEmpty()
        && (sources.getFirst().isUrgent || destinations.getFirst().isUrgent)) {
      Offer source = sources.getFirst();
      Offer destination = destinations.getFirst();
      int count = Math.min(source.remainingCount, destination.remainingCount);
      transfers.add(
          new Transfer(
              source.index,
              destination.index,
              count,
              models.get(source.index).estimateLoad(count)));
      spendOffer(sources, count);
      spendOffer(destinations, count);
    }
  }

  private static ArrayDeque<Offer> sortOffers(List<Offer> offers) {
    return new ArrayDeque<>(
        offers.stream()
            .filter(offer -> offer.remainingCount > 0)
            .sorted(
                Comparator.<Offer, Boolean>comparing(offer -> offer.isUrgent)
                    .thenComparingDouble(offer -> offer.distance)
                    .reversed())
            .toList());
  }

  private static void spendOffer(ArrayDeque<Offer> offers, int count) {
    offers.getFirst().remainingCount -= count;
    if (offers.getFirst().remainingCount == 0) {
      offers.removeFirst();
    }
  }
}
