package dev.leasehold.store.planner;

import dev.leasehold.store.planner.ExecutorState.CostlyObject;
import dev.leasehold.store.planner.ExecutorState.Trend;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Executors that report their load twice a second, and carry out each plan at once. */
final class ModelCluster {
  private static final long ROUND_NANOS = 500_000_000;

  static final class Executor {
    final int index;
    final Map<String, Double> hotLoads = new LinkedHashMap<>();
    final LoadEstimator estimator = new LoadEstimator();
    final Backoff fillBackoff = new Backoff(60 * ROUND_NANOS);
    int objectCount;
    double speed = 1;
    double standbyLoad;
    long limitBytes = 1L << 40;
    Trend trend = Trend.STEADY;

    Executor(int index, int objectCount) {
      this.index = index;
      this.objectCount = objectCount;
    }
  }

  final List<Executor> executors = new ArrayList<>();
  double loadPerObject;
  long bytesPerObject;

  /** Returns the factor by which an executor's load deviates in the present round. */
  ToDoubleFunction<Executor> noise = _ -> 1;

  int round;
  private int quietRoundCount;
  private final Map<String, Backoff> rests = new HashMap<>();

  void addExecutors(int count, int objectCount) {
    for (int added = 0; added < count; added++) {
      executors.add(new Executor(executors.size(), objectCount));
    }
  }

  double getDemand(Executor executor) {
    double hotLoad = executor.hotLoads.values().stream().mapToDouble(Double::doubleValue).sum();
    return (executor.objectCount * loadPerObject + hotLoad) / executor.speed;
  }

  /** Returns the number of objects that have moved. */
  long runForSeconds(int seconds) {
    long moveCount = 0;
    for (int count = 0; count < 2 * seconds; count++) {
      round++;
      moveCount +=
          applyPlan(PlacementPlanner.createPlan(0, describeExecutors(), 0, quietRoundCount));
    }
    return moveCount;
  }

  List<ExecutorState> describeExecutors() {
    double meanCount =
        executors.stream().mapToInt(executor -> executor.objectCount).average().orElse(0);
    return executors.stream().map(executor -> describeExecutor(executor, meanCount)).toList();
  }

  private ExecutorState describeExecutor(Executor executor, double meanCount) {
    double demand = getDemand(executor);
    double load = Math.min(1, demand * noise.applyAsDouble(executor));
    List<CostlyObject> costly = new ArrayList<>();
    executor.hotLoads.forEach(
        (id, hotLoad) ->
            costly.add(
                new CostlyObject(
                    id,
                    hotLoad / executor.speed * load / demand,
                    0,
                    !getRest(id).isWaiting(round * ROUND_NANOS))));
    executor.estimator.addReport(
        load,
        costly.stream().mapToDouble(CostlyObject::load).sum(),
        !costly.isEmpty(),
        executor.objectCount);
    return new ExecutorState(
        executor.index,
        "worker-" + executor.index,
        "zone-" + executor.index % 3,
        /* isCold= */ false,
        executor.objectCount,
        executor.estimator.estimateLoad(executor.objectCount, meanCount),
        executor.estimator.getLoadPerObject(),
        executor.objectCount * bytesPerObject,
        executor.limitBytes,
        costly,
        executor.trend,
        !executor.fillBackoff.isWaiting(round * ROUND_NANOS),
        executor.standbyLoad);
  }

  private Backoff getRest(String objectId) {
    return rests.computeIfAbsent(objectId, _ -> new Backoff(8 * ROUND_NANOS));
  }

  private long applyPlan(PlacementPlan plan) {
    quietRoundCount = plan.quietRoundCount();
    executors.forEach(executor -> executor.trend = plan.allowances().get(executor.index).trend());
    for (PlacementPlan.ObjectMove move : plan.moves()) {
      Double load = executors.get(move.sourceIndex()).hotLoads.remove(move.objectId());
      executors.get(move.destinationIndex()).hotLoads.put(move.objectId(), load);
      getRest(move.objectId()).beginPeriod(round * ROUND_NANOS);
    }
    long moveCount = plan.moves().size();
    for (PlacementPlan.Transfer transfer : plan.transfers()) {
      Executor source = executors.get(transfer.sourceIndex());
      source.objectCount -= transfer.objectCount();
      executors.get(transfer.destinationIndex()).objectCount += transfer.objectCount();
      executors
          .get(transfer.destinationIndex())
          .estimator
          .addArrivals(transfer.objectCount(), transfer.load());
      if (source.trend == Trend.SHEDDING) {
        source.fillBackoff.beginPeriod(round * ROUND_NANOS);
      }
      moveCount += transfer.objectCount();
    }
    return moveCount;
  }
}
