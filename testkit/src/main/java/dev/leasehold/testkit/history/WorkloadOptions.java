package dev.leasehold.testkit.history;

/**
 * The size and mix of a {@link Workload}.
 *
 * @param keyPrefix begins every object key and token, so that several workloads can share a cluster
 * @param counterCount the number of ticking objects
 */
public record WorkloadOptions(
    String keyPrefix, Mix mix, int counterCount, int traderCount, int containersPerTrader) {
  /** Which operations a workload generates. */
  public enum Mix {
    /** Every kind of operation; counters tick every 500 ms and call a peer from some ticks. */
    ALL,
    /** No trades. Counters tick every 2 s, and no operation reaches the upper half of them. */
    CREATURES,
    /** Only A -> B -> A purchases from and by trader 0. */
    AUCTION
  }

  public WorkloadOptions {
    if (!keyPrefix.matches("[A-Za-z0-9_-]+")) {
      throw new IllegalArgumentException(
          "keyPrefix (%s) must match [A-Za-z0-9_-]+".formatted(keyPrefix));
    }
    if (counterCount < 2 || traderCount < 2 || containersPerTrader < 1) {
      throw new IllegalArgumentException(
          "counterCount (%d) and traderCount (%d) must be at least 2, and containersPerTrader (%d) at least 1"
              .formatted(counterCount, traderCount, containersPerTrader));
    }
  }

  /** Returns few objects under every kind of operation, which maximizes contention. */
  public static WorkloadOptions createSmall(String keyPrefix) {
    return new WorkloadOptions(keyPrefix, Mix.ALL, 18, 6, 2);
  }
}
