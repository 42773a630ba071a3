package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.script.js.AbandonedStepError;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.worker.executor.ExecutorLimits;
import dev.leasehold.worker.executor.WorkerMetrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CrashLoopTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        tick(ctx) { if (ctx.id === "orc/7" && ctx.tickNumber === 3) console.log("crash"); },
        methods: { touch() {} },
      });
      """;

  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private int deathCount;

  @Test
  void onlyTheObjectThatKeepsKillingItsWorkerIsQuarantined() {
    try (SimulatedWorld world = new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)))) {
      SimulatedCluster cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 3, 1, 500_000, ExecutorLimits.DEFAULT));
      IntStream.range(0, 300)
          .mapToObj(index -> cluster.submitCall("orc/" + index, "touch", "{}"))
          .toList()
          .forEach(cluster::waitFor);
      cluster.waitFor(cluster.drainWorker("worker-0"));
      startCrashingWorker(cluster, world);
      cluster.runFor(Duration.ofSeconds(40));

      assertThat(deathCount).isEqualTo(4);
      assertThat(cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED))
          .extracting(object -> object.header().objectId())
          .containsExactly("orc/7");
      assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ALL))
          .filteredOn(object -> object.header().tickNumber() >= 20)
          .hasSize(299);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedStepLosesOnlyItselfAndIsHealedByARelease(boolean isResumed) {
    String script =
        """
    import { defineObject } from "leasehold";
    export default defineObject({
      init: () => ({ count: 0 }),
      methods: {
        touch: (ctx) => ++ctx.state.count,
        async run(ctx, isResumed) {
          if (isResumed) await ctx.call("orc/other", "touch");
          ctx.state.count += 10;
          console.log("stuck");
          return ctx.state.count;
        },
      },
    });
    """;
    try (SimulatedWorld world =
        new SimulatedWorld(
            List.of(
                Map.of("scripts/orc.js", script),
                Map.of("scripts/orc.js", script.replace("console.log", "String"))))) {
      SimulatedCluster cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));
      cluster.waitFor(cluster.submitCall("orc/7", "touch", "{}"));
      cluster.waitFor(cluster.drainWorker("worker-0"));
      startWorker(
          cluster,
          world,
          _ -> {
            throw new AbandonedStepError("Stopped by force");
          });

      assertThat(cluster.waitFor(cluster.submitCall("orc/7", "run", Boolean.toString(isResumed))))
          .isInstanceOfSatisfying(
              ObjectReply.Failure.class,
              failure ->
                  assertThat(failure.message())
                      .contains("quarantined", "Stopped by force", "orc.js:"));

      cluster.waitFor(cluster.deployNextRelease());
      cluster.waitUntilIdle();
      assertThat(cluster.waitFor(cluster.submitCall("orc/7", "run", "true")))
          .isInstanceOfSatisfying(
              ObjectReply.Success.class,
              success -> assertThat(success.result()).asString(UTF_8).isEqualTo("11"));
    }
  }

  @Test
  void releaseDuringAProbeDoesNotCountAsADeath() {
    try (SimulatedWorld world = new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)))) {
      SimulatedCluster cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));
      cluster.waitFor(cluster.submitCall("orc/1", "touch", "{}"));
      cluster.killNode("worker-0");
      SimulatedWorker worker = startWorker(cluster, world, _ -> {});
      cluster.runUntil(
          "the start of the probe",
          () -> meters.get("leasehold.activations").functionCounter().count() > 0);

      cluster.waitFor(worker.executor.drain());

      ObjectHeader header = cluster.listObjects(ShardRequest.ObjectFilter.ALL).getFirst().header();
      assertThat(header.failureCount()).as("the next owner must probe the object").isEqualTo(1);
      assertThat(header.flags() & ObjectFlags.PROBING).isZero();
    }
  }

  @Test
  void partitionsDuringEveryProbeQuarantineNothing() {
    try (SimulatedWorld world = new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)))) {
      SimulatedCluster cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));
      cluster.waitFor(cluster.submitCall("orc/7", "touch", "{}"));
      cluster.waitFor(cluster.drainWorker("worker-0"));
      List<SimulatedNetwork.Direction> outbound =
          cluster.storeNames.stream()
              .map(store -> new SimulatedNetwork.Direction("worker-1", store))
              .toList();
      AtomicInteger partitionCount = new AtomicInteger();
      startWorker(
          cluster,
          world,
          _ -> {
            if (partitionCount.incrementAndGet() <= 6) {
              cluster.network.block(outbound);
              cluster.scheduler.schedule(
                  3 * Scheduler.SECOND, () -> cluster.network.unblock(outbound));
            }
          });
      cluster.runFor(Duration.ofSeconds(70));

      assertThat(partitionCount).hasValue(7);
      assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ALL))
          .singleElement()
          .matches(
              object -> object.header().quarantine() == null && object.header().tickNumber() >= 35);
    }
  }

  /**
   * Starts a worker that dies within any turn that writes to the console, and restarts 3 s later.
   */
  private void startCrashingWorker(SimulatedCluster cluster, SimulatedWorld world) {
    startWorker(
        cluster,
        world,
        process -> {
          deathCount++;
          process.kill();
          cluster.network.closeConnections(process);
          cluster.scheduler.schedule(
              3 * Scheduler.SECOND, () -> startCrashingWorker(cluster, world));
        });
  }

  private SimulatedWorker startWorker(
      SimulatedCluster cluster, SimulatedWorld world, Consumer<SimulatedProcess> onConsoleOutput) {
    SimulatedProcess process = new SimulatedProcess("worker-1", cluster.scheduler, 0);
    return new SimulatedWorker(
        process,
        () -> new ClusterRouter(process, cluster.network, cluster.storeNames),
        cluster.random.split(),
        world,
        ExecutorLimits.DEFAULT,
        new WorkerMetrics(meters),
        entry -> {
          if (!entry.level().equals(ScriptLogEntry.SCRIPT_ERROR)) {
            onConsoleOutput.accept(process);
          }
        });
  }
}
