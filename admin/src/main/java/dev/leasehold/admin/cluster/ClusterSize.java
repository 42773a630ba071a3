package dev.leasehold.admin.cluster;

/** The number of processes and shards of a new local cluster. */
public record ClusterSize(int workerCount, int storeCount, int shardCount, int gatewayCount) {
  public ClusterSize {
    requireInRange("worker count", workerCount, 1, 1000);
    requireInRange("gateway count", gatewayCount, 0, 1000);
    requireInRange("store count", storeCount, 1, 64);
    requireInRange("shard count", shardCount, 1, 64);
  }

  /** Describes a cluster whose clients use the workers' embedded gateways. */
  public ClusterSize(int workerCount, int storeCount, int shardCount) {
    this(workerCount, storeCount, shardCount, 0);
  }

  /** Returns one shard for every three store nodes. */
  public static int getDefaultShardCount(int storeCount) {
    return Math.max(1, storeCount / 3);
  }

  private static void requireInRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s (%d) must be between %d and %d".formatted(name, value, minimum, maximum));
    }
  }
}
