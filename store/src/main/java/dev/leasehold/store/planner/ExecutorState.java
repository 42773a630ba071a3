package dev.leasehold.store.planner;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's leader knows of one executor that can take objects. An object is <em>ordinary</em>
 * unless it is in {@code costlyObjects}. Counts and loads include the moves in progress.
 *
 * @param id the ID of its registration
 * @param isCold whether it started so recently that its code is not compiled yet
 * @param objectCount its ordinary objects in this shard
 * @param load all its work but {@code costlyObjects}, including that for other shards
 * @param loadPerObject the long-term load of one ordinary object, or 0 if unknown
 * @param usedBytes the size of all objects of its worker
 * @param limitBytes the size from which its worker's objects may not grow, or 0 if unknown
 * @param trend from the previous {@link PlacementPlan}
 * @param mayFill false while it must not get back the objects that it has shed
 * @param standbyLoad the load of the hottest object of which it is the reserved successor, or 0
 */
public record ExecutorState(
    long id,
    String workerName,
    @Nullable String zone,
    boolean isCold,
    int objectCount,
    Load load,
    double loadPerObject,
    long usedBytes,
    long limitBytes,
    List<CostlyObject> costlyObjects,
    Trend trend,
    boolean mayFill,
    double standbyLoad) {

  /**
   * An estimate with its lower bound, as shares of the executor's time.
   *
   * @param isReliable whether it rests on at least 2 s of reports
   * @param isSaturated whether the latest report showed no spare time
   * @param hasCostlyLoadRisen whether an object has arrived or become hot in the last 2 to 8 s
   */
  public record Load(
      double low,
      double mean,
      boolean isReliable,
      boolean isSaturated,
      boolean hasCostlyLoadRisen) {}

  /** An object that is planned by itself. It is not movable for some time after a move. */
  public record CostlyObject(String objectId, double load, long heapBytes, boolean isMovable) {}

  /** An executor that has left the tolerated range returns to its center, not only to its edge. */
  public enum Trend {
    STEADY,
    SHEDDING,
    FILLING
  }
}
