package dev.leasehold.testkit.simulation;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.time.Duration;
import java.util.List;

/** Detects that a {@link SimulatedCluster} has no open message, handler or exchange. */
final class IdleWorld {
  private IdleWorld() {}

  /** Runs until all shards are idle in two consecutive polls, with no message between them. */
  static void waitUntilIdle(SimulatedCluster cluster, Duration timeout) {
    long deadlineNanos = cluster.scheduler.getNanoTime() + timeout.toNanos();
    List<Long> previousCounts = List.of();
    while (true) {
      List<ShardResponse.Status> statuses =
          cluster.sendToAllShards(new ShardRequest.GetStatus(), ShardResponse.Status.class);
      List<Long> counts =
          statuses.stream()
              .filter(ShardResponse.Status::isIdle)
              .map(ShardResponse.Status::sentMessageCount)
              .toList();
      if (counts.size() == statuses.size() && counts.equals(previousCounts)) {
        return;
      }
      if (cluster.scheduler.getNanoTime() > deadlineNanos) {
        throw new IllegalStateException(
            "The world did not become idle: "
                + statuses
                + " "
                + cluster.listObjects(ShardRequest.ObjectFilter.OPEN_WORK));
      }
      previousCounts = counts;
      cluster.runFor(Duration.ofMillis(100));
    }
  }
}
