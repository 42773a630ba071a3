package dev.leasehold.testkit.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.Canary;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.Quarantine;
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
import org.junit.jupiter.api.Test;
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

  @Test
  void substituteOfLostReleaseDoesNotReverseItsObjects() {
    try (SimulatedWorld world = new SimulatedWorld(List.of(VERSION_1, VERSION_2))) {
      world.addRelease(
          number ->
              new Release(
                  number,
                  VERSION_1,
                  world.getRelease(1).manifest(),
                  null,
                  Map.of("wallet", new Release.Reversal(2, 1))));
      world.addRelease(world.getRelease(2)::withNumber);
      world.addRelease(world.getRelease(3).createSubstitute()::withNumber);
      cluster =
          new SimulatedCluster(
              1, world, SimulatedCluster.Options.createDefault(ExecutorLimits.DEFAULT));
      for (String objectId : List.of("wallet/surviving", "wallet/lost")) {
        cluster.waitFor(cluster.deployNextRelease());
        assertThat(cluster.waitFor(cluster.submitCall(objectId, "wait", "{}")))
            .isInstanceOf(ObjectReply.Success.class);
        cluster.runFor(Duration.ofMillis(2 * ExecutorLimits.DEFAULT.idleTimeoutMillis()));
        cluster.waitFor(cluster.deployNextRelease());
      }

      assertThat(cluster.waitFor(cluster.submitCall("wallet/surviving", "gold", "{}")))
          .isInstanceOf(ObjectReply.Success.class);
      assertThat(cluster.waitFor(cluster.submitCall("wallet/lost", "gold", "{}")))
          .isInstanceOfSatisfying(
              ObjectReply.Failure.class,
              failure -> assertThat(failure.message()).contains("keeps its state"));
    }
  }

  @Test
  void substituteOfLostReleaseRunsNothingOnMigratedObjectWithSuspendedHandler() {
    String script =
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          %s
          init: () => ({ count: 0 }),
          methods: { add: (ctx) => (ctx.state.count += %d), wait: (ctx) => ctx.sleep(600000) },
        });
        """;
    var surviving = Map.of("scripts/wallet.js", script.formatted("", 1));
    var lost =
        Map.of(
            "scripts/wallet.js", script.formatted("stateVersion: 2, migrations: { 2() {} },", 100));
    try (SimulatedWorld world = new SimulatedWorld(List.of(surviving, lost, lost))) {
      cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));
      cluster.waitFor(cluster.deployNextRelease());
      cluster.waitFor(cluster.submitCall("wallet/0", "add", "{}"));
      cluster.submitCall("wallet/0", "wait", "{}");
      cluster.runFor(Duration.ofSeconds(1));
      cluster.killNode("worker-0");
      world.replaceRelease(world.getRelease(1).createSubstitute().withNumber(2));
      cluster.startNode("worker-0");
      cluster.runFor(Duration.ofSeconds(3));

      assertThat(cluster.waitFor(cluster.submitCall("wallet/0", "add", "{}")))
          .isInstanceOfSatisfying(
              ObjectReply.Failure.class,
              failure -> assertThat(failure.message()).contains("keeps its state"));
      cluster.waitFor(cluster.deployNextRelease());
      assertThat(cluster.waitFor(cluster.submitCall("wallet/0", "add", "{}")))
          .isInstanceOfSatisfying(
              ObjectReply.Success.class,
              reply -> assertThat(reply.result()).asString(UTF_8).isEqualTo("200"));
    }
  }

  @Test
  void substituteOfLostReleaseRunsNothingOnAnotherFormatWithItsStateVersion() {
    var redefined =
        Map.of("scripts/wallet.js", VERSION_2.get("scripts/wallet.js").replace("coins", "cents"));
    try (SimulatedWorld world = new SimulatedWorld(List.of(VERSION_2))) {
      var reversals = Map.of("wallet", new Release.Reversal(1, 1));
      world.addRelease(
          number ->
              new Release(number, VERSION_1, ScriptEngine.validate(VERSION_1), null, reversals));
      world.addRelease(number -> new Release(number, redefined, ScriptEngine.validate(redefined)));
      cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));
      world.addRelease(world.getRelease(3)::withNumber);
      assertSuccess("wallet/surviving", "wait");
      cluster.runFor(Duration.ofMillis(2 * ExecutorLimits.DEFAULT.idleTimeoutMillis()));
      cluster.waitFor(cluster.deployNextRelease());
      assertSuccess("wallet/reversed", "wait");
      cluster.runFor(Duration.ofMillis(2 * ExecutorLimits.DEFAULT.idleTimeoutMillis()));
      cluster.waitFor(cluster.deployNextRelease());
      assertSuccess("wallet/0", "wait");
      importObject("wallet/imported", "{\"cents\":0}");

      // The second restart shows that running the copy does not block an object.
      for (int restartCount = 0; restartCount < 2; restartCount++) {
        loseReleases(world, 1);
        assertBlocked("wallet/0", "coins");
        assertBlocked("wallet/imported", "coins");
        for (String objectId : List.of("wallet/surviving", "wallet/reversed", "wallet/new")) {
          assertSuccess(objectId, "wait");
        }
      }
      assertThat(cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED)).hasSize(2);

      cluster.waitFor(cluster.deployNextRelease());
      assertThat(assertSuccess("wallet/0", "cents")).isEqualTo("0");
      assertThat(assertSuccess("wallet/imported", "cents")).isEqualTo("0");
      assertThat(cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED)).isEmpty();
    }
  }

  @Test
  void importedObjectReversesUnlessLostReleaseMayHaveDefinedItsVersion() {
    try (SimulatedWorld world = new SimulatedWorld(List.of(VERSION_2))) {
      var reversals = Map.of("wallet", new Release.Reversal(1, 1));
      world.addRelease(
          number ->
              new Release(number, VERSION_1, ScriptEngine.validate(VERSION_1), null, reversals));
      world.addRelease(world.getRelease(1)::withNumber);
      world.addRelease(world.getRelease(1)::withNumber);
      cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));
      cluster.waitFor(cluster.deployNextRelease());
      // An import that was checked before the rollback can deliver objects after it.
      importObject("wallet/late", "{\"coins\":5}");
      assertThat(assertSuccess("wallet/late", "gold")).isEqualTo("5");
      cluster.waitFor(cluster.deployNextRelease());
      importObject("wallet/lost", "{\"coins\":7}");
      loseReleases(world, 2);

      assertBlocked("wallet/lost", "gold");
      cluster.waitFor(cluster.deployNextRelease());
      assertThat(assertSuccess("wallet/lost", "coins")).isEqualTo("7");
    }
  }

  @Test
  void editOfQuarantinedObjectRecordsTheReleaseOfItsNewStateVersion() {
    cluster =
        new SimulatedCluster(
            1, WORLD, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));
    long version =
        ((ObjectReply.Success) cluster.waitFor(cluster.submitCall("wallet/0", "wait", "{}")))
            .version();
    cluster.sendRequest(
        0,
        new ShardRequest.SetQuarantine(
            "wallet/0", new Quarantine(1, "test", 0, false, Quarantine.Origin.OPERATOR)));
    for (int number = 2; number <= 5; number++) {
      cluster.waitFor(cluster.deployNextRelease());
    }

    var edit = new ObjectRequest.Edit(version, "{\"coins\":7}".getBytes(UTF_8), 2);
    assertThat(
            cluster.waitFor(cluster.submitRequest("wallet/0", GatewayMessage.CallMode.WRITE, edit)))
        .isInstanceOf(ObjectReply.Success.class);

    // A deployment's checks take an object's stateVersion from this release.
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ALL))
        .extracting(object -> object.header().release())
        .containsExactly(5);
    assertThat(hasEditedVersion()).isTrue();

    cluster.sendRequest(0, new ShardRequest.SetQuarantine("wallet/0", null));
    assertThat(hasEditedVersion()).isTrue();
    assertSuccess("wallet/0", "wait");
    assertThat(hasEditedVersion()).isFalse();
  }

  private boolean hasEditedVersion() {
    int flags = cluster.listObjects(ShardRequest.ObjectFilter.ALL).getFirst().header().flags();
    return (flags & ObjectFlags.VERSION_EDITED) != 0;
  }

  @Test
  void substituteOfCanaryRunsObjectsOfLostPromotion() {
    try (SimulatedWorld world = new SimulatedWorld(List.of(VERSION_1))) {
      var manifest = world.getRelease(1).manifest();
      world.addRelease(
          number ->
              new Release(number, VERSION_1, manifest, new Canary(1, 1, List.of()), Map.of()));
      world.addRelease(world.getRelease(1)::withNumber);
      cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));
      cluster.waitFor(cluster.deployNextRelease());
      cluster.waitFor(cluster.deployNextRelease());
      assertThat(world.getRelease(2).selectRelease("wallet/0")).isEqualTo(1);
      assertSuccess("wallet/0", "wait");
      loseReleases(world, 2);

      assertSuccess("wallet/0", "wait");
    }
  }

  /** Restarts the only worker with copies of {@code survivingNumber} as the later releases. */
  private void loseReleases(SimulatedWorld world, int survivingNumber) {
    cluster.killNode("worker-0");
    Release substitute = world.getRelease(survivingNumber).createSubstitute();
    IntStream.rangeClosed(survivingNumber + 1, cluster.getSettings().activeRelease())
        .forEach(number -> world.replaceRelease(substitute.withNumber(number)));
    cluster.startNode("worker-0");
    cluster.runFor(Duration.ofSeconds(3));
  }

  /** Imports an object of {@code stateVersion} 2. */
  private void importObject(String objectId, String stateJson) {
    ObjectLog log = ObjectLog.createEmpty(objectId);
    log.getScript().setStateJson(stateJson.getBytes(UTF_8), 2);
    cluster.sendRequest(
        0,
        new ShardRequest.ImportObjects(
            List.of(
                new ShardRequest.ImportedObject(
                    objectId, ObjectFlags.EXISTS, 0, 0, log.encodeChanges(), null, null))));
  }

  /** Returns the JSON result. */
  private String assertSuccess(String objectId, String method) {
    CompletableFuture<ObjectReply> reply = cluster.submitCall(objectId, method, "{}");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(reply.getNow(null)).isInstanceOf(ObjectReply.Success.class);
    return new String(((ObjectReply.Success) reply.join()).result(), UTF_8);
  }

  private void assertBlocked(String objectId, String method) {
    assertThat(cluster.waitFor(cluster.submitCall(objectId, method, "{}")))
        .isInstanceOfSatisfying(
            ObjectReply.Failure.class,
            failure -> assertThat(failure.message()).contains("keeps its state"));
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
