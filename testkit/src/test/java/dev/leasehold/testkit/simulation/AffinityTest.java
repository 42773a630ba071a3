package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Objects that keep calling one peer move to its executor, within limits. */
class AffinityTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";

      export default defineObject({
        tickIntervalMs: 500,
        init: () => ({ peers: [], sentCount: 0, receivedCount: 0 }),
        async tick(ctx) {
          const { peers } = ctx.state;
          if (peers.length > 0) await ctx.call(peers[ctx.state.sentCount++ % peers.length], "receive");
        },
        methods: {
          setPeers: (ctx, { peers }) => void (ctx.state.peers = peers.map((box) => `box/${box}`)),
          receive: (ctx) => void ctx.state.receivedCount++,
          stop: (ctx) => ctx.stopTicks(),
        },
        queries: { getBalance: ({ state }) => state.sentCount - state.receivedCount },
      });
      """;

  private static final int BOX_COUNT = 120;
  private static final int WORKER_COUNT = 3;

  private static final SimulatedWorld WORLD =
      new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          WORLD,
          new SimulatedCluster.Options(3, 1, WORKER_COUNT, 200_000, ExecutorLimits.DEFAULT));

  AffinityTest() {
    setPeers(_ -> List.of());
    cluster.runFor(Duration.ofSeconds(2));
  }

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  @Test
  void movesCallersToTheirPeersAndLosesNoCall() {
    setPeers(box -> box % 4 == 0 ? List.of() : List.of(box / 4 * 4));
    assertThat(measureLocalShare()).isLessThan(0.6);

    cluster.runFor(Duration.ofSeconds(15));

    assertThat(measureLocalShare()).isGreaterThan(0.85);
    assertEveryCallArrivedOnce();
  }

  @Test
  void joinsPeersAgainAfterAWorkerIsKilledAndLosesNoCall() {
    setPeers(box -> box % 4 == 0 ? List.of() : List.of(box / 4 * 4));
    // Moves are still in progress at the kill.
    assertThat(countMoves(Duration.ofSeconds(2))).as("moves before the kill").isPositive();

    cluster.killNode("worker-1");
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(measureLocalShare()).isGreaterThan(0.85);
    assertThat(countMoves(Duration.ofSeconds(5))).as("moves after convergence").isZero();
    assertEveryCallArrivedOnce();
  }

  @Test
  void saturatedExecutorsMoveNothingUntilTheyRecover() {
    setTurnCost(40 * Scheduler.MILLISECOND);
    cluster.runFor(Duration.ofSeconds(6));
    setPeers(box -> box % 4 == 0 ? List.of() : List.of(box / 4 * 4));

    assertThat(countMoves(Duration.ofSeconds(10))).as("moves while saturated").isZero();

    setTurnCost(0);
    cluster.runFor(Duration.ofSeconds(25));
    assertThat(measureLocalShare()).isGreaterThan(0.85);
  }

  @Test
  void limitsTheRateOfMoves() {
    setPeers(box -> box % 4 == 0 ? List.of() : List.of(box / 4 * 4));

    long moveCount = countMoves(Duration.ofSeconds(3));

    assertThat(moveCount)
        .as("moves")
        .isBetween(1L, cluster.readWorkerCounter("leasehold.object.messages") / 14);
  }

  @Test
  void keepsExecutorsBalancedAroundOnePopularPeer() {
    setPeers(box -> box == 0 ? List.of() : List.of(0));

    assertThat(countMoves(Duration.ofSeconds(10)))
        .as("moves")
        .isBetween(1L, (long) BOX_COUNT / WORKER_COUNT / 5);
  }

  @Test
  void movesNoObjectWithoutADominantPeer() {
    setPeers(box -> box < 9 ? List.of() : List.of(0, 3, 6, 1, 4, 7, 2, 5, 8));

    assertThat(countMoves(Duration.ofSeconds(10))).as("moves").isZero();
  }

  @Test
  void movesNoObjectThatOthersCall() {
    // Each box calls only the next one, and is called by the previous one.
    setPeers(box -> List.of((box + 1) % BOX_COUNT));

    assertThat(countMoves(Duration.ofSeconds(10))).as("moves").isZero();
  }

  @Test
  void joinsObjectsThatCallEachOther() {
    setPeers(box -> List.of(box ^ 1));

    cluster.runFor(Duration.ofSeconds(15));

    assertThat(measureLocalShare()).isGreaterThan(0.85);
  }

  private void assertEveryCallArrivedOnce() {
    callAll("stop", _ -> "{}");
    cluster.waitUntilIdle();
    assertThat(callAll("getBalance", _ -> "{}").mapToLong(Long::parseLong).sum()).isZero();
  }

  private void setTurnCost(long costNanos) {
    cluster.workers.values().forEach(worker -> worker.executorThread.setTurnCostNanos(costNanos));
  }

  private double measureLocalShare() {
    long localCount = cluster.getLocalMessageCount();
    long callCount = cluster.readWorkerCounter("leasehold.object.messages");
    cluster.runFor(Duration.ofSeconds(1));
    return (cluster.getLocalMessageCount() - localCount)
        / (2.0 * (cluster.readWorkerCounter("leasehold.object.messages") - callCount));
  }

  private long countMoves(Duration duration) {
    long activationCount = cluster.readWorkerCounter("leasehold.activations");
    cluster.runFor(duration);
    return cluster.readWorkerCounter("leasehold.activations") - activationCount;
  }

  private void setPeers(IntFunction<List<Integer>> peers) {
    callAll("setPeers", box -> "{\"peers\":" + peers.apply(box) + "}");
  }

  private Stream<String> callAll(String method, IntFunction<String> arguments) {
    return IntStream.range(0, BOX_COUNT)
        .mapToObj(
            box -> cluster.waitFor(cluster.submitCall("box/" + box, method, arguments.apply(box))))
        .map(reply -> new String(((ObjectReply.Success) reply).result(), UTF_8))
        .toList()
        .stream();
  }
}
