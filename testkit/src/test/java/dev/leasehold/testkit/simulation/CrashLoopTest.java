package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.script.AbandonedStepError;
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
        methods: {
          touch() {},
          runJob(ctx) { console.log("step"); ctx.setTimer("job", 100, "runJob"); },
        },
      });
      """;

  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private int deathCount;

  @Test
  void onlyTheObjectThatKeepsKillingItsWorkerIsQuarantined() {
    try (SimulatedWorld world = new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)))) {
      SimulatedCluster cluster = startCluster(world, /* shardCount= */ 3);
      IntStream.range(0, 300)
          .mapToObj(index -> cluster.submitCall("orc/" + index, "touch", "{}"))
          .toList()
          .forEach(cluster::waitFor);
      cluster.waitFor(cluster.drainWorker("worker-0"));
      startCrashingWorker(cluster, world, /* fatalLineNumber= */ 1);
      cluster.runFor(Duration.ofSeconds(40));

      assertThat(deathCount).isEqualTo(5);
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
      SimulatedCluster cluster = startCluster(world, /* shardCount= */ 1);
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
      SimulatedCluster cluster = startCluster(world, /* shardCount= */ 1);
      cluster.waitFor(cluster.submitCall("orc/1", "touch", "{}"));
      cluster.killNode("worker-0");
      SimulatedWorker first = startWorker(cluster, world, _ -> {});
      cluster.runUntil("the first failover", () -> getCount("leasehold.activations") > 0);
      first.process.kill();
      cluster.network.closeConnections(first.process);
      meters.clear();
      SimulatedWorker worker = startWorker(cluster, world, _ -> {});
      cluster.runUntil("the start of the probe", () -> getCount("leasehold.activations") > 0);

      cluster.waitFor(worker.executor.drain());

      ObjectHeader header = cluster.listObjects(ShardRequest.ObjectFilter.ALL).getFirst().header();
      assertThat(header.failureCount()).as("the next owner must probe the object").isEqualTo(2);
      assertThat(header.flags() & ObjectFlags.PROBING).isZero();
    }
  }

  @Test
  void partitionsDuringEveryProbeQuarantineNothing() {
    try (SimulatedWorld world = new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)))) {
      SimulatedCluster cluster = startCluster(world, /* shardCount= */ 1);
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

  @Test
  void ordinaryFailoverWritesNoRecordOfItsOwn() {
    try (SimulatedWorld world = new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)))) {
      SimulatedCluster cluster = startCluster(world, /* shardCount= */ 1);
      cluster.waitFor(cluster.submitCall("orc/1", "touch", "{}"));

      for (int index = 0; index < 3; index++) {
        cluster.killNode("worker-0");
        cluster.startNode("worker-0");
        cluster.runFor(Duration.ofSeconds(8));
      }

      ObjectHeader header = cluster.listObjects(ShardRequest.ObjectFilter.ALL).getFirst().header();
      assertThat(header.epoch()).isEqualTo(4);
      assertThat(header.version()).isEqualTo(1 + header.tickNumber());
    }
  }

  @Test
  void jobThatMakesProgressIsNotBlamedForDeathsDuringItsTurns() {
    try (SimulatedWorld world = new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)))) {
      SimulatedCluster cluster = startCluster(world, /* shardCount= */ 1);
      cluster.waitFor(cluster.drainWorker("worker-0"));
      startCrashingWorker(cluster, world, /* fatalLineNumber= */ 10);
      cluster.waitFor(cluster.submitCall("orc/job", "runJob", "{}"));

      cluster.runUntil("8 deaths", () -> deathCount == 8);

      assertThat(cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED)).isEmpty();
    }
  }

  @Test
  void workerThatEndsItselfQuarantinesTheCauseFirst() {
    try (SimulatedWorld world = new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)))) {
      SimulatedCluster cluster = startCluster(world, /* shardCount= */ 3);
      cluster.waitFor(cluster.submitCall("orc/1", "touch", "{}"));
      SimulatedWorker worker = cluster.workers.get("worker-0");
      ClusterRouter router = new ClusterRouter(worker.process, cluster.network, cluster.storeNames);
      router.start();

      cluster.waitFor(worker.executor.reportFatalTurn("orc/1", router));

      assertThat(cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED))
          .extracting(object -> object.header().objectId())
          .containsExactly("orc/1");
    }
  }

  private double getCount(String meterName) {
    return meters.get(meterName).functionCounter().count();
  }

  /**
   * Starts a worker that dies within the turn that writes its console line {@code fatalLineNumber},
   * and restarts 3 s later.
   */
  private void startCrashingWorker(
      SimulatedCluster cluster, SimulatedWorld world, int fatalLineNumber) {
    AtomicInteger lineCount = new AtomicInteger();
    startWorker(
        cluster,
        world,
        process -> {
          if (lineCount.incrementAndGet() == fatalLineNumber) {
            deathCount++;
            process.kill();
            cluster.network.closeConnections(process);
            cluster.scheduler.schedule(
                3 * Scheduler.SECOND, () -> startCrashingWorker(cluster, world, fatalLineNumber));
          }
        });
  }

  private SimulatedWorker startWorker(
      SimulatedCluster cluster, SimulatedWorld world, Consumer<SimulatedProcess> onConsoleOutput) {
    SimulatedProcess process = new SimulatedProcess("worker-1", cluster.scheduler, 0);
    return new SimulatedWorker(
        process,
        new ClusterRouter(process, cluster.network, cluster.storeNames),
        loop -> new ClusterRouter(loop, cluster.network, cluster.storeNames),
        cluster.network,
        cluster.random.split(),
        world,
        ExecutorLimits.DEFAULT,
        cluster.workerHeapBytes,
        new WorkerMetrics(meters),
        entry -> {
          if (!entry.level().equals(ScriptLogEntry.SCRIPT_ERROR)) {
            onConsoleOutput.accept(process);
          }
        });
  }

  private static SimulatedCluster startCluster(SimulatedWorld world, int shardCount) {
    return new SimulatedCluster(
        1, world, new SimulatedCluster.Options(3, shardCount, 1, 500_000, ExecutorLimits.DEFAULT));
  }
}
