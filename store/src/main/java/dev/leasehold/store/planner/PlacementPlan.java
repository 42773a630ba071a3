package dev.leasehold.store.planner;

import java.util.List;

/**
 * The result of the {@link PlacementPlanner}. Executors are named by their index in its input.
 *
 * @param allowances one for each executor
 * @param quota how many objects an executor may get in one round beyond what its peers get
 * @param quietRoundCount how many plans in a row, up to a limit, have moved nothing
 */
public record PlacementPlan(
    List<ObjectMove> moves,
    List<Transfer> transfers,
    List<Allowance> allowances,
    int quota,
    int quietRoundCount,
    SuccessorTable successors) {

  /** Moves a costly object, with its group. */
  public record ObjectMove(String objectId, int sourceIndex, int destinationIndex) {}

  /** Moves about {@code objectCount} ordinary objects, in whole groups, with their {@code load}. */
  public record Transfer(int sourceIndex, int destinationIndex, int objectCount, double load) {}

  /**
   * What one executor may gain or lose until the next plan, without causing a move in that plan.
   *
   * @param weight its share of ordinary objects relative to the mean; 0 if it has no room for any
   * @param minObjectCount ordinary objects may leave for their peers down to this count
   * @param maxObjectCount and may arrive up to this one
   * @param spareLoad the load of a costly object that may arrive
   * @param load its expected load, in which the hottest object counts twice
   */
  public record Allowance(
      double weight,
      double minObjectCount,
      double maxObjectCount,
      double spareLoad,
      double load,
      ExecutorState.Trend trend) {
    /** Applies to an executor that no plan contains yet. */
    public static final Allowance INITIAL =
        new Allowance(1, 0, 0, 0, 0, ExecutorState.Trend.STEADY);
  }
}
