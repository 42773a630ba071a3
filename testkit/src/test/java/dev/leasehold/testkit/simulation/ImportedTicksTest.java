package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.bulk.ImportBatch;
import dev.leasehold.object.bulk.ImportRelease;
import dev.leasehold.object.bulk.ObjectHistory;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault before an imported object's first tick delays its ticks, and loses none. */
class ImportedTicksTest {
  private static final int OBJECT_COUNT = 60;
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({ tickIntervalMs: 2000, tick() {} });
      """;

  private final SimulatedWorld world =
      new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, world, SimulatedCluster.Options.createDefault(ExecutorLimits.DEFAULT));

  @AfterEach
  void closeWorld() {
    world.close();
  }

  /** The leases outlast the shorter pause, and expire in the longer one. */
  @ParameterizedTest
  @ValueSource(ints = {900, 5000})
  void workerThatLearnsLateOfResumptionLosesNoTick(int pauseMillis) {
    cluster.waitFor(cluster.setTicksPaused(true));
    importObjects();
    cluster.runFor(Duration.ofSeconds(5));

    cluster.pauseNode("worker-0");
    cluster.waitFor(cluster.setTicksPaused(false));
    cluster.runFor(Duration.ofMillis(pauseMillis));
    cluster.resumeNode("worker-0");
    cluster.runFor(Duration.ofMillis(30_000 - pauseMillis));

    assertThat(listTickNumbers()).hasSize(OBJECT_COUNT).allMatch(number -> number >= 15);
  }

  @Test
  void failoverBeforeFirstTickLosesNoTick() {
    importObjects();
    cluster.runFor(Duration.ofMillis(500));

    cluster.workers.keySet().forEach(cluster::killNode);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.startNode("worker-0");
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(listTickNumbers()).hasSize(OBJECT_COUNT).allMatch(number -> number >= 15);
  }

  private void importObjects() {
    ReleaseManifest manifest = world.getRelease(1).manifest();
    var release = new ImportRelease(manifest).withTickClock(cluster.getSettings().getTickClock());
    for (int index = 0; index < OBJECT_COUNT; index++) {
      String objectId = "box/" + index;
      byte[] json = "{\"id\":\"%s\",\"state\":{}}".formatted(objectId).getBytes(UTF_8);
      var line = new ImportBatch.Line(json, List.of(), false, ObjectHistory.NONE);
      cluster.sendRequest(
          ShardMap.createUniform(cluster.shards.size(), false).getShardId(objectId),
          new ImportBatch(List.of(line)).buildObjects(release));
    }
  }

  private List<Long> listTickNumbers() {
    return cluster.listObjects(ShardRequest.ObjectFilter.ALL).stream()
        .map(object -> object.header().tickNumber())
        .toList();
  }
}
