package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large objects on workers whose simulated heap has 128 MiB. */
class WorkerMemoryTest extends ScriptedClusterTestBase {
  WorkerMemoryTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ pages: [] }),
          methods: {
            grow(ctx, { pageCount }) {
              for (let index = 0; index < pageCount; index++) ctx.state.pages.push("x".repeat(1e6));
              return ctx.state.pages.length;
            },
            rewrite(ctx, { index }) { ctx.state.pages[index] = Array(100).fill("y".repeat(1e4)); },
            wait: (ctx) => ctx.sleep(600000),
          },
        });
        """);
    cluster =
        new SimulatedCluster(
            1, world, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));
  }

  @Test
  void releasesIdleObjectsInsteadOfRefusingGrowth() {
    // Each counts as 10 MB, and growth is limited from 47 MB.
    for (int index = 0; index < 4; index++) {
      assertThat(growBox(index, 5)).isEqualTo("5");
    }
    cluster.runFor(Duration.ofMillis(2200));

    assertThat(growBox(4, 5)).isEqualTo("5");
    cluster.runFor(Duration.ofMillis(1200));
    assertThat(cluster.workers.get("worker-0").executor.getStatus().activeObjectCount())
        .isLessThan(2);
    assertThat(growBox(0, 0)).isEqualTo("5");
  }

  @Test
  void releasesIdleObjectsToLoadOthers() {
    // Together they count as 1.6 times the heap. More than the credit covers are loaded last.
    int objectCount = 100;
    for (int index = 0; index < objectCount; index++) {
      assertThat(growBox(index, 1)).isEqualTo("1");
      cluster.runFor(Duration.ofMillis(200));
    }
    cluster.runFor(Duration.ofSeconds(35));

    long startMicros = cluster.getTimeMicros();
    assertThat(IntStream.range(0, objectCount).mapToObj(index -> growBox(index, 0)))
        .containsOnly("1");

    assertThat(cluster.getTimeMicros() - startMicros)
        .as("microseconds for the sweep")
        .isLessThan(6_000_000);
  }

  @Test
  void movesGrowingObjectsToTheLargerHeap() {
    cluster.workerHeapBytes = 512 << 20;
    startWorker("worker-1");

    // 120 MB in the end, of which half would exceed the smaller heap's limit.
    for (int round = 1; round <= 6; round++) {
      for (int index = 0; index < 10; index++) {
        assertThat(growBox(index, 1)).isEqualTo(Integer.toString(round));
        submitCall("box/" + index, "wait", "{}");
      }
      cluster.runFor(Duration.ofSeconds(2));
    }
  }

  @Test
  void completesSnapshotBeforeReleasingIdleObject() {
    for (int index = 1; index < 4; index++) {
      assertThat(growBox(index, 5)).isEqualTo("5");
      submitCall("box/" + index, "wait", "{}");
    }
    // The snapshot takes seconds, like that of a larger state. A late write begins it.
    SimulatedThread thread = getExecutorThread();
    thread.setTurnCostNanos(20_000_000);
    for (int index = 0; index < 12; index++) {
      assertThat(callMethod("box/0", "rewrite", "{'index':" + index % 5 + "}")).isEqualTo("null");
    }

    // Growth at the limit requests the release of idle objects.
    for (int index = 0; index < 5; index++) {
      growBox(1, 5);
      cluster.runFor(Duration.ofMillis(800));
    }
    thread.setTurnCostNanos(0);
    cluster.runFor(Duration.ofSeconds(2));

    String description =
        awaitOutcome(cluster.submitRequest("box/0", CallMode.READ, new ObjectRequest.Inspect()));
    assertThat(description.substring(description.lastIndexOf("logBytes")))
        .as("a log below twice the state's 5 MB")
        .matches("logBytes':\\d{7}}");
  }

  @Test
  void readsAtMostAnEighthOfTheHeapAtOnceAfterFailover() {
    for (int index = 0; index < 5; index++) {
      assertThat(growBox(index, 4)).isEqualTo("4");
      submitCall("box/" + index, "wait", "{}");
    }
    List<Long> loadingBytes = new ArrayList<>();
    startWorker("worker-1").heapProbe = (_, addedBytes) -> !loadingBytes.add(addedBytes);
    cluster.killNode("worker-0");

    assertThat(IntStream.range(0, 5).mapToObj(index -> growBox(index, 0))).containsOnly("4");
    assertThat(loadingBytes)
        .anyMatch(bytes -> bytes > 8 << 20)
        .allMatch(bytes -> bytes <= 16 << 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void objectThatDoesNotFitMovesToAnotherWorker(boolean hasRoomForLog) {
    assertThat(growBox(0, 4)).isEqualTo("4");
    startWorker("worker-1").heapProbe =
        (recentBytes, addedBytes) -> !hasRoomForLog || recentBytes > addedBytes;
    cluster.killNode("worker-0");

    var reply = submitCall("box/0", "grow", "{'pageCount':1}");
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(growBox(1, 0)).as("a small object").isEqualTo("0");
    assertThat(reply).isNotDone();

    startWorker("worker-2");
    cluster.runUntil(
        "the object has moved",
        () -> cluster.workers.get("worker-2").executor.getStatus().activeObjectCount() == 1);
    assertThat(awaitOutcome(reply)).isEqualTo("5");
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callToObjectThatFitsNoWorkerFailsWithTheCause(boolean hasRoomForLog) {
    assertThat(growBox(0, 4)).isEqualTo("4");
    SimulatedWorker worker = startWorker("worker-1");
    worker.heapProbe = (recentBytes, addedBytes) -> !hasRoomForLog || recentBytes > addedBytes;
    cluster.killNode("worker-0");

    List<String> outcomes = new ArrayList<>();
    for (int attempt = 0; attempt < 4; attempt++) {
      outcomes.add(growBox(0, 1));
    }
    assertThat(outcomes.subList(1, 4))
        .allMatch(outcome -> outcome.contains("no room to load box/0"));

    worker.heapProbe = (_, _) -> false;
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(growBox(0, 0)).as("the pages after the failed calls").isEqualTo("4");
  }

  @Test
  void successfulLoadRestartsTheWaitForAWorkerWithRoom() {
    assertThat(growBox(0, 4)).isEqualTo("4");
    SimulatedWorker worker = startWorker("worker-1");
    cluster.killNode("worker-0");

    for (int round = 0; round < 2; round++) {
      worker.heapProbe = (recentBytes, addedBytes) -> recentBytes > addedBytes;
      var reply = submitCall("box/0", "grow", "{'pageCount':0}");
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(reply).isNotDone();
      worker.heapProbe = (_, _) -> false;
      assertThat(awaitOutcome(reply)).isEqualTo("4");
      cluster.runFor(Duration.ofMillis(ExecutorLimits.DEFAULT.idleTimeoutMillis() + 6000));
    }
  }

  private SimulatedWorker startWorker(String name) {
    cluster.startNode(name);
    cluster.runFor(Duration.ofSeconds(1));
    return cluster.workers.get(name);
  }

  private String growBox(int index, int pageCount) {
    return callMethod("box/" + index, "grow", "{'pageCount':" + pageCount + "}");
  }
}
