package dev.leasehold.store.peer;

/**
 * The processes with which a store node has recently completed a round trip.
 *
 * @param storeCount other store nodes
 * @param leaderCount groups that are led by one of those store nodes, or by the node itself
 */
public record Reachability(int workerCount, int storeCount, int leaderCount) {
  public static final Reachability NONE = new Reachability(0, 0, 0);
}
