package dev.leasehold.testkit.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.testkit.simulation.SimulatedCluster;
import dev.leasehold.testkit.simulation.SimulatedWorld;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deploys a migration while plans pay out and destroy chests. */
final class DestroyedItemMigrationTest {
  private static final int PLAYER_COUNT = 24;
  private static final String PLAYER =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ rewards: [] }),
        methods: {
          create: (ctx, item) => ctx.create(item, {}, { holder: ctx.id }),
          open: (ctx, item) => ctx.exchange(() => ({
            transfers: [{ currency: "gold", amount: 10, from: item, to: ctx.id }],
            destroys: [{ item, holder: ctx.id }],
          })),
          reward(ctx, amount) { ctx.state.rewards.push(amount); },
        },
        queries: { getRewards: (ctx) => ctx.state.rewards },
      });
      """;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onGivenRunsOnMigratedState(boolean isFirstMigrationDefective) {
    var corrected = createMigratingSources("state.experience = state.xp;");
    var first = isFirstMigrationDefective ? createMigratingSources("throw 1;") : corrected;
    try (var world = new SimulatedWorld(List.of(createSources("xp", ""), first, corrected))) {
      var cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 3, 2, 500_000, ExecutorLimits.DEFAULT));
      for (int index = 0; index < PLAYER_COUNT; index++) {
        cluster.waitFor(cluster.submitCall("player/" + index, "create", formatChestId(index)));
      }
      for (int index = 0; index < PLAYER_COUNT; index++) {
        cluster.submitCall("player/" + index, "open", formatChestId(index));
        cluster.runFor(Duration.ofMillis(1));
      }

      cluster.waitFor(cluster.deployNextRelease());
      cluster.runFor(Duration.ofSeconds(1));
      cluster.waitFor(cluster.deployNextRelease());
      cluster.waitUntilIdle();

      // A chest whose migration failed before its vote has refused the first plan.
      for (int index = 0; index < PLAYER_COUNT; index++) {
        cluster.waitFor(cluster.submitCall("player/" + index, "open", formatChestId(index)));
      }
      cluster.waitUntilIdle();

      for (int index = 0; index < PLAYER_COUNT; index++) {
        assertThat(cluster.waitFor(cluster.submitCall("player/" + index, "getRewards", "{}")))
            .isInstanceOfSatisfying(
                ObjectReply.Success.class,
                reply -> assertThat(reply.result()).asString(UTF_8).isEqualTo("[5]"));
      }
      assertThat(cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED)).isEmpty();
    }
  }

  private static String formatChestId(int index) {
    return "\"chest/" + index + "\"";
  }

  private static Map<String, String> createMigratingSources(String migration) {
    return createSources(
        "experience", "stateVersion: 2, migrations: { 2(state) { %s } },".formatted(migration));
  }

  private static Map<String, String> createSources(String field, String definition) {
    return Map.of(
        "scripts/player.js",
        PLAYER,
        "scripts/chest.js",
        """
      import { defineObject } from "leasehold";
      export default defineObject({
        %2$s
        init(ctx) { ctx.balances.mint("gold", 10); return { %1$s: 5 }; },
        onGiven(ctx, leg) { ctx.send(leg.to, "reward", ctx.state.%1$s ?? 0); },
      });
      """
            .formatted(field, definition));
  }
}
