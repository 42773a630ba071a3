package dev.leasehold.store.peer;

/**
 * The processes with which a store node has recently completed a round trip.
 *
 * @param controlledWorkerCount those of the workers that also reach the control group's leader
 * @param storeCount other store nodes
 * @param leaderCount groups that are led by one of those store nodes, or by the node itself
 */
public record Reachability(
    int workerCount, int controlledWorkerCount, int storeCount, int leaderCount) {
  public static final Reachability NONE = new Reachability(0, 0, 0, 0);
}
