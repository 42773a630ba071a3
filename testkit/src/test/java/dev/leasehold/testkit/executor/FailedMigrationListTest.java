package dev.leasehold.testkit.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.ShardRequest.ObjectFilter;
import dev.leasehold.testkit.simulation.SimulatedCluster;
import dev.leasehold.testkit.simulation.SimulatedWorld;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FailedMigrationListTest {
  @Test
  void listsIdleObjectUntilAReleaseCorrectsItsMigration() {
    var failing = createSources("stateVersion: 2, migrations: { 2() { throw new Error(); } },");
    var corrected = createSources("stateVersion: 2, migrations: { 2() {} },");
    try (SimulatedWorld world =
        new SimulatedWorld(List.of(createSources(""), failing, failing, corrected))) {
      var cluster =
          new SimulatedCluster(
              1, world, SimulatedCluster.Options.createDefault(ExecutorLimits.DEFAULT));
      cluster.waitFor(cluster.submitCall("player/ann", "logIn", "{}"));
      cluster.waitFor(cluster.deployNextRelease());
      cluster.waitFor(cluster.submitCall("player/ann", "logIn", "{}"));

      for (int expectedCount : List.of(1, 0)) {
        cluster.runFor(Duration.ofSeconds(40));
        assertThat(cluster.listObjects(ObjectFilter.ACTIVE)).isEmpty();
        cluster.waitFor(cluster.deployNextRelease());
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(cluster.listObjects(ObjectFilter.QUARANTINED)).hasSize(expectedCount);
      }
    }
  }

  private static Map<String, String> createSources(String members) {
    return Map.of(
        "scripts/player.js",
        "import { defineObject } from 'leasehold'; export default defineObject({ %s methods: { logIn() {} } });"
            .formatted(members));
  }
}
