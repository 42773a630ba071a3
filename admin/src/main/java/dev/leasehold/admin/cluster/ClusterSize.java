package dev.leasehold.admin.cluster;

/** The number of processes and shards of a new local cluster. */
public record ClusterSize(int workerCount, int storeCount, int shardCount) {
  public ClusterSize {
    requireInRange("worker count", workerCount, 1000);
    requireInRange("store count", storeCount, 64);
    requireInRange("shard count", shardCount, 64);
  }

  /** Returns one shard for every three store nodes. */
  public static int getDefaultShardCount(int storeCount) {
    return Math.max(1, storeCount / 3);
  }

  private static void requireInRange(String name, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException(
          "%s (%d) must be between 1 and %d".formatted(name, value, maximum));
    }
  }
}
