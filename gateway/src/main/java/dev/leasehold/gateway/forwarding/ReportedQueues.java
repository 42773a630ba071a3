package dev.leasehold.gateway.forwarding;

import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.GatewayMessage.QueueReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The standing queues that leaders have reported to one loop. */
final class ReportedQueues {
  /** Covers an executor's interval and a leader's, which are not aligned. */
  private static final long VALIDITY_NANOS = 3_000_000L * QueueReport.INTERVAL_MILLIS;

  private final Map<ChainRoot, Long> timesByFunction = new HashMap<>();
  private final Map<Integer, Long> timesByShardId = new HashMap<>();

  void addReport(int shardId, QueueReport report, long nowNanos) {
    timesByFunction.values().removeIf(timeNanos -> nowNanos - timeNanos >= VALIDITY_NANOS);
    report.functions().forEach(function -> timesByFunction.put(function, nowNanos));
    if (report.isLeaderOverloaded()) {
      timesByShardId.put(shardId, nowNanos);
    }
  }

  /**
   * Returns whether the leader of {@code shardId}, or any executor for one of these, has a queue.
   */
  boolean hasQueue(int shardId, List<ChainRoot> typeRoots, long nowNanos) {
    boolean hasQueue = isValid(timesByShardId.get(shardId), nowNanos);
    for (ChainRoot root : typeRoots) {
      hasQueue |= isValid(timesByFunction.get(root), nowNanos);
    }
    return hasQueue;
  }

  private static boolean isValid(@Nullable Long timeNanos, long nowNanos) {
    return timeNanos != null && nowNanos - timeNanos < VALIDITY_NANOS;
  }
}
