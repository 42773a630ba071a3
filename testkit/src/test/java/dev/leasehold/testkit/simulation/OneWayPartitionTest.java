package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OneWayPartitionTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({ tick() {}, methods: { touch() {} } });
      """;

  @Test
  void objectsLeaveAWorkerThatHearsNoStoreWithinThreeSeconds() {
    try (SimulatedWorld world = new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)))) {
      SimulatedCluster cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 3, 3, 500_000, ExecutorLimits.DEFAULT));
      IntStream.range(0, 60)
          .mapToObj(index -> cluster.submitCall("orc/" + index, "touch", "{}"))
          .toList()
          .forEach(cluster::waitFor);
      assertThat(listOwners(cluster)).contains("worker-0");

      cluster.network.block(
          cluster.storeNames.stream()
              .map(store -> new SimulatedNetwork.Direction(store, "worker-0"))
              .toList());
      cluster.runFor(Duration.ofMillis(2_800));

      assertThat(listOwners(cluster)).hasSize(60).doesNotContain("worker-0");
    }
  }

  private static List<String> listOwners(SimulatedCluster cluster) {
    return cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE).stream()
        .map(ShardResponse.ObjectSummary::workerName)
        .toList();
  }
}
