package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exchanges that are open while {@code node recover} takes one shard back to an older log. */
class RecoveredExchangeTest extends ScriptedClusterTestBase {
  private static final List<String> BOXES =
      IntStream.range(0, 12).mapToObj(index -> "box/" + index).toList();

  RecoveredExchangeTest() {
    super(
        """
        import { defineObject } from "leasehold";
        const pay = (ctx, from, to) => ({ transfers: [{ currency: "gold", amount: 1, from, to }] });
        export default defineObject({
          init: () => ({ isRunning: false, errors: [], openCount: 0 }),
          canReceive: (ctx) => Number(ctx.id.slice(4)) % 2 === 0 || ctx.balances.get("gold") < 1e6,
          methods: {
            fund(ctx) { ctx.balances.mint("gold", 3); },
            start(ctx) { ctx.state.isRunning = true; ctx.send(ctx.id, "repeat"); },
            stop(ctx) { ctx.state.isRunning = false; },
            async repeat(ctx) {
              const pick = () => "box/" + Math.floor(Math.random() * 12);
              const [from, to] = [pick(), pick()];
              const item = "box/item-" + Math.floor(Math.random() * 1e12) * 2;
              ctx.state.openCount++;
              try {
                if (Math.random() < 0.2) await ctx.create(item, null, { holder: to });
                else if (from !== to) await ctx.exchange(() => pay(ctx, from, to));
              } catch (error) {
                if (error.reason !== "insufficient_funds") ctx.state.errors.push(error.message);
              }
              ctx.state.openCount--;
              if (ctx.state.isRunning) ctx.setTimer("repeat", 10, "repeat");
            },
            async give(ctx, to) {
              ctx.balances.mint("gold", 1);
              await ctx.exchange(() => pay(ctx, ctx.id, to));
            },
          },
          queries: {
            getReserved: (ctx) => ctx.balances.getReserved("gold"),
            getBalance: (ctx) => ctx.balances.get("gold"),
            getOpenCount: (ctx) => ctx.state.openCount,
            listErrors: (ctx) => ctx.state.errors,
          },
        });
        """);
    cluster =
        new SimulatedCluster(
            1, world, new SimulatedCluster.Options(3, 2, 1, 500_000, ExecutorLimits.DEFAULT));
    assertThat(BOXES).map(box -> ShardMap.createUniform(2, false).getShardId(box)).contains(0, 1);
    BOXES.forEach(box -> callMethod(box, "fund", "{}"));
    BOXES.forEach(box -> callMethod(box, "start", "{}"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void leavesNoObjectReservedOrQuarantined(int lostShardId) {
    cluster.isDataLossAccepted = true;
    for (int round = 0; round < 2; round++) {
      BOXES.forEach(box -> callMethod(box, "start", "{}"));
      List<ShardResponse.StorageEntry> survivor =
          new SimulatedBackup(cluster).takeBackup().get(lostShardId);
      var shards = new ArrayList<>(new SimulatedBackup(cluster).takeBackup());
      shards.set(lostShardId, survivor);
      cluster = cluster.restoreBackup(shards);
      stopExchanges();

      for (String box : BOXES) {
        assertThat(callMethod(box, "getReserved", "{}")).as(box).isEqualTo("0");
        assertThat(callMethod(box, "getOpenCount", "{}")).as("handlers of " + box).isEqualTo("0");
        String giver = box.equals("box/0") ? "box/1" : "box/0";
        var reply = submitCall(giver, "give", "'" + box + "'");
        cluster.runFor(Duration.ofMillis(300));
        assertThat(reply).as("a transfer to " + box).isDone();
        assertThat(awaitOutcome(reply)).isEqualTo("null");
      }
    }
  }

  @Test
  void failsNoExchangeAndConservesBalancesIfNothingIsLost() {
    for (int round = 0; round < 2; round++) {
      cluster = cluster.restoreBackup(new SimulatedBackup(cluster).takeBackup());
    }
    cluster.isDataLossAccepted = true;
    cluster.shards.forEach(shard -> shard.deposeLeader(1));
    stopExchanges();
    cluster.waitUntilIdle();

    assertThat(BOXES).map(box -> callMethod(box, "listErrors", "{}")).containsOnly("[]");
    assertThat(BOXES).map(box -> callMethod(box, "getOpenCount", "{}")).containsOnly("0");
    assertThat(
            BOXES.stream()
                .mapToInt(box -> Integer.parseInt(callMethod(box, "getBalance", "{}")))
                .sum())
        .isEqualTo(3 * BOXES.size());
  }

  private void stopExchanges() {
    BOXES.forEach(box -> assertThat(callMethod(box, "stop", "{}")).isEqualTo("null"));
    cluster.runFor(Duration.ofSeconds(2));
  }
}
