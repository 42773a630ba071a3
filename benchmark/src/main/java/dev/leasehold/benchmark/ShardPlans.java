package dev.leasehold.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.access.ClusterApi;
import dev.leasehold.benchmark.load.RecoveryMeter;
import dev.leasehold.transport.machine.Polling;
import java.time.Duration;
import java.util.List;

/**
 * Plans the phases that add and remove shards. Their figure is the time until the change has ended.
 * The phase's slowest command and latest tick show the pauses as clients see them.
 */
record ShardPlans(ClusterApi api) {
  private static final int ADDED_SHARD_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  PhasePlan planAddition() {
    int shardCount = listShardIds().size();
    return planChange(
        shardCount,
        shardCount + ADDED_SHARD_COUNT,
        () -> api.addShards(shardCount + ADDED_SHARD_COUNT));
  }

  PhasePlan planRemoval() {
    List<Integer> shardIds = listShardIds();
    return planChange(
        shardIds.size(), 1, () -> api.removeShards(shardIds.subList(1, shardIds.size())));
  }

  private List<Integer> listShardIds() {
    return api.getShardChange()
        .required("finalShards")
        .valueStream()
        .map(JsonNode::intValue)
        .toList();
  }

  private PhasePlan planChange(int initialCount, int finalCount, Runnable startChange) {
    return new PhasePlan(
        statistics -> {
          long startNanos = System.nanoTime();
          startChange.run();
          if (!Polling.waitUntil(
              TIMEOUT,
              POLL_INTERVAL,
              () -> !api.getShardChange().required("resizing").booleanValue())) {
            throw new IllegalStateException(
                "The change of shards has not ended after %d s: %s"
                    .formatted(TIMEOUT.toSeconds(), api.getShardChange()));
          }
          long endNanos = System.nanoTime();
          RecoveryMeter meter = statistics.getRecoveryMeter();
          meter.markSignal(
              "%d to %d shards, longest pause %d ms"
                  .formatted(
                      initialCount,
                      finalCount,
                      api.getShardChange().required("maxPauseMillis").longValue()),
              startNanos);
          meter.markAvailable("moved", endNanos);
        });
  }
}
