package dev.leasehold.store.planner;

import dev.leasehold.store.planner.PlacementPlan.Allowance;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Maps a group to the executor that takes it when its owner fails or drains. A worker's groups are
 * spread over the other workers by weight. A cold JVM would be the last to finish a failover, so it
 * gets none if most are warm. Immutable.
 */
public final class SuccessorTable {
  public static final int NO_EXECUTOR = -1;

  private static final int MAX_DRAW_COUNT = 32;

  // Added to a candidate's load. A zone can fail as a whole.
  private static final double COLD_PENALTY = 0.6;
  private static final double SAME_ZONE_PENALTY = 0.2;

  private final List<ExecutorState> executors;
  private final List<Allowance> allowances;

  /** The number of warm executors minus that of cold ones: by worker, and in total. */
  private final Object2IntOpenHashMap<String> warmMajorities = new Object2IntOpenHashMap<>();

  private final int warmMajority;

  SuccessorTable(List<ExecutorState> executors, List<Allowance> allowances) {
    this.executors = executors;
    this.allowances = allowances;
    executors.forEach(
        executor -> warmMajorities.addTo(executor.workerName(), executor.isCold() ? -1 : 1));
    warmMajority = warmMajorities.values().intStream().sum();
  }

  /**
   * Returns the index of the successor of {@code groupKey} on {@code workerName}, or {@link
   * #NO_EXECUTOR}. It takes constant time on average. A change in one executor's weight or
   * availability changes the result for no other executor's groups.
   */
  public int findSuccessor(int groupKey, String workerName, IntPredicate isAvailable) {
    boolean skipsCold = warmMajority - warmMajorities.getInt(workerName) > 0;
    for (int draw = 0; draw < MAX_DRAW_COUNT && !executors.isEmpty(); draw++) {
      long hash = HashCommon.murmurHash3(((long) groupKey << Integer.SIZE) + draw);
      int index = (int) (((hash >>> Integer.SIZE) * executors.size()) >>> Integer.SIZE);
      ExecutorState executor = executors.get(index);
      if (Integer.toUnsignedLong((int) hash) * 0x1p-32 < allowances.get(index).weight()
          && !(skipsCold && executor.isCold())
          && !executor.workerName().equals(workerName)
          && isAvailable.test(index)) {
        return index;
      }
    }
    return findIdleSuccessor(workerName, null, isAvailable, _ -> 0);
  }

  /**
   * Returns the index of the best successor for a costly object on {@code workerName} in {@code
   * zone}, or {@link #NO_EXECUTOR}.
   *
   * @param getReservedLoad returns the load of the objects that already have an index as successor
   */
  public int findIdleSuccessor(
      String workerName,
      @Nullable String zone,
      IntPredicate isAvailable,
      IntToDoubleFunction getReservedLoad) {
    int bestIndex = NO_EXECUTOR;
    double bestRank = Double.MAX_VALUE;
    for (int index = 0; index < executors.size(); index++) {
      ExecutorState executor = executors.get(index);
      if (executor.workerName().equals(workerName) || !isAvailable.test(index)) {
        continue;
      }
      double rank =
          allowances.get(index).load()
              + getReservedLoad.applyAsDouble(index)
              + (allowances.get(index).weight() == 0 ? 1 : 0)
              + (executor.isCold() ? COLD_PENALTY : 0)
              + (zone != null && Objects.equals(zone, executor.zone()) ? SAME_ZONE_PENALTY : 0);
      if (rank < bestRank) {
        bestIndex = index;
        bestRank = rank;
      }
    }
    return bestIndex;
  }
}
