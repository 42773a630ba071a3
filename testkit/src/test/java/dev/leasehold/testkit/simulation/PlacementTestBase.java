package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** Ticking objects on several workers, which clients reach through a separate gateway. */
abstract class PlacementTestBase {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";

      export default defineObject({
        tickIntervalMs: 1000,
        init: () => ({ peer: null, count: 0 }),
        tick(ctx) {
          if (ctx.state.peer !== null) ctx.send(ctx.state.peer, "add");
        },
        methods: {
          setPeer(ctx, { peer }) { ctx.state.peer = peer === ctx.id ? null : peer; },
          add: (ctx) => ++ctx.state.count,
        },
      });
      """;

  private final SimulatedWorld world =
      new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));
  final SimulatedCluster cluster;
  private final int boxCount;

  PlacementTestBase(int workerCount, int boxCount) {
    this.boxCount = boxCount;
    cluster =
        new SimulatedCluster(
            1,
            world,
            new SimulatedCluster.Options(3, 1, workerCount, 500_000, ExecutorLimits.DEFAULT));
    cluster.startNode("gateway-0");
    cluster.runFor(Duration.ofSeconds(1));
    setPeers(box -> box);
    cluster.runFor(Duration.ofSeconds(2));
  }

  @AfterEach
  void closeWorld() {
    world.close();
  }

  /** A box that is its own peer calls none. */
  final void setPeers(IntUnaryOperator getPeer) {
    IntStream.range(0, boxCount)
        .mapToObj(
            box -> submitCall(box, "setPeer", "{\"peer\":\"box/" + getPeer.applyAsInt(box) + "\"}"))
        .toList()
        .forEach(
            reply -> assertThat(cluster.waitFor(reply)).isInstanceOf(ObjectReply.Success.class));
  }

  final CompletableFuture<ObjectReply> submitCall(int box, String method, String arguments) {
    return cluster.submitCall("box/" + box, method, arguments);
  }

  /** Calls one box after another for {@code duration}, and returns the longest call. */
  Duration measureLongestCall(Duration duration) {
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (long step = 0; step < duration.toMillis() / 20; step++) {
      long startMicros = cluster.getTimeMicros();
      latencies.add(
          submitCall(cluster.random.nextInt(boxCount), "add", "{}")
              .thenApply(
                  reply -> {
                    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
                    return cluster.getTimeMicros() - startMicros;
                  }));
      cluster.runFor(Duration.ofMillis(20));
    }
    return Duration.ofNanos(
        1000 * latencies.stream().mapToLong(cluster::waitFor).max().orElseThrow());
  }

  /** Returns the worker of each active box. */
  Map<Integer, String> findOwners() {
    Map<Integer, String> owners = new TreeMap<>();
    cluster
        .listObjects(ShardRequest.ObjectFilter.ACTIVE)
        .forEach(
            object ->
                owners.put(
                    Integer.parseInt(object.header().objectId().substring("box/".length())),
                    object.workerName()));
    return owners;
  }

  int countObjects(String workerName) {
    return Collections.frequency(findOwners().values(), workerName);
  }

  long countMoves(Runnable action) {
    long activationCount = cluster.readWorkerCounter("leasehold.activations");
    action.run();
    return cluster.readWorkerCounter("leasehold.activations") - activationCount;
  }

  void runForSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }
}
