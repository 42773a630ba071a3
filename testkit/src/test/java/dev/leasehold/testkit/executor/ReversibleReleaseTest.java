package dev.leasehold.testkit.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.release.Canary;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.testkit.simulation.SimulatedCluster;
import dev.leasehold.testkit.simulation.SimulatedWorld;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReversibleReleaseTest {
  private static final List<String> OBJECT_IDS =
      IntStream.range(0, 16).mapToObj(index -> "wallet/" + index).toList();
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        DEFINITION
        init: () => ({ FIELD: 0 }),
        methods: {
          async add(ctx, { peer }) {
            await ctx.call(peer, "wait");
            ctx.state.FIELD = ctx.state.FIELD.valueOf() + 1;
          },
          wait: (ctx) => ctx.sleep(50),
        },
        queries: { FIELD: (ctx) => ctx.state.FIELD },
      });
      """;
  private static final Map<String, String> VERSION_1 =
      Map.of("scripts/wallet.js", SCRIPT.replace("FIELD", "gold").replace("DEFINITION", ""));
  private static final Map<String, String> VERSION_2 =
      Map.of(
          "scripts/wallet.js",
          SCRIPT
              .replace("FIELD", "coins")
              .replace(
                  "DEFINITION",
                  """
      stateVersion: 2,
      migrations: { 2(state) { state.coins = state.gold; delete state.gold; } },
      reverseMigrations: { 2(state) { state.gold = state.coins; delete state.coins; } },
      """));
  private static final Map<String, String> IRREVERSIBLE_VERSION_2 =
      Map.of(
          "scripts/wallet.js",
          VERSION_2.get("scripts/wallet.js").replace("reverseMigrations", "//"));

  @AutoClose private static final SimulatedWorld WORLD = new SimulatedWorld(List.of(VERSION_1));

  private SimulatedCluster cluster;

  @BeforeAll
  static void addReleases() {
    addRelease(VERSION_2, new Canary(1, 30, List.of()), Map.of());
    addRelease(VERSION_2, new Canary(1, 70, List.of()), Map.of());
    addRelease(VERSION_1, null, Map.of("wallet", new Release.Reversal(3, 1)));
    addRelease(IRREVERSIBLE_VERSION_2, null, Map.of());
    addRelease(VERSION_1, null, Map.of("wallet", new Release.Reversal(5, 1)));
    addRelease(VERSION_2, null, Map.of());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepsEveryWriteAcrossCanariesRollbacksAndWorkerKills(long seed) {
    cluster =
        new SimulatedCluster(
            seed, WORLD, SimulatedCluster.Options.createDefault(ExecutorLimits.DEFAULT));
    SplittableRandom random = new SplittableRandom(seed);
    for (int number = 2; number <= 5; number++) {
      List<CompletableFuture<ObjectReply>> replies = new ArrayList<>(submitAdditions(random));
      cluster.runFor(Duration.ofMillis(random.nextInt(100)));
      CompletableFuture<?> deployment = cluster.deployNextRelease();
      replies.addAll(submitAdditions(random));
      cluster.runFor(Duration.ofMillis(random.nextInt(100)));
      String worker = "worker-" + random.nextInt(1, 3);
      cluster.killNode(worker);
      cluster.startNode(worker);
      cluster.waitFor(deployment);
      assertThat(replies.stream().map(cluster::waitFor))
          .hasOnlyElementsOfType(ObjectReply.Success.class);
      assertBalances(2 * (number - 1));
      if (number == 2) {
        assertThat(OBJECT_IDS.stream().map(WORLD.getRelease(2)::selectRelease)).containsOnly(1, 2);
        // Executors close unused releases every 30 s, and must keep the base.
        cluster.runFor(Duration.ofSeconds(31));
      }
    }

    cluster.waitFor(cluster.deployNextRelease());
    assertThat(cluster.waitFor(cluster.submitCall("wallet/0", "gold", "{}")))
        .isInstanceOfSatisfying(
            ObjectReply.Failure.class,
            failure -> assertThat(failure.message()).contains("reverseMigrations.2 is missing"));
    cluster.waitFor(cluster.deployNextRelease());
    assertBalances(8);
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED)).isEmpty();
  }

  private List<CompletableFuture<ObjectReply>> submitAdditions(SplittableRandom random) {
    return OBJECT_IDS.stream()
        .map(
            objectId ->
                cluster.submitCall(
                    objectId,
                    "add",
                    "{\"peer\":\"" + OBJECT_IDS.get(random.nextInt(OBJECT_IDS.size())) + "\"}"))
        .toList();
  }

  /**
   * Each version has its own query, so this also checks the release that gateway and executor
   * select.
   */
  private void assertBalances(int expectedBalance) {
    Release active = WORLD.getRelease(cluster.getSettings().activeRelease());
    for (String objectId : OBJECT_IDS) {
      String query =
          WORLD.getRelease(active.selectRelease(objectId)).sources().equals(VERSION_1)
              ? "gold"
              : "coins";
      assertThat(cluster.waitFor(cluster.submitCall(objectId, query, "{}")))
          .isInstanceOfSatisfying(
              ObjectReply.Success.class,
              reply ->
                  assertThat(reply.result())
                      .asString(UTF_8)
                      .isEqualTo(Integer.toString(expectedBalance)));
    }
  }

  private static void addRelease(
      Map<String, String> sources, Canary canary, Map<String, Release.Reversal> reversals) {
    WORLD.addRelease(
        number -> new Release(number, sources, ScriptEngine.validate(sources), canary, reversals));
  }
}
