package dev.leasehold.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.cli.Installation;
import dev.leasehold.testkit.chaos.CheckedLoad;
import dev.leasehold.testkit.chaos.LoadOptions;
import dev.leasehold.testkit.history.CheckReport;
import dev.leasehold.testkit.history.TestWorld;
import dev.leasehold.testkit.history.WorkloadOptions;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the operator commands on 3 store and 3 worker processes, under a load whose history is
 * checked at the end.
 */
class OperatorClusterTest {
  private static final String PROBE_SCRIPT =
      """
      import { defineObject, refuse } from "leasehold";
      export default defineObject({
        init: () => ({ count: 0, isOpen: false }),
        methods: {
          add(ctx) { console.log("adding to", ctx.state.count); return ++ctx.state.count; },
          async relay(ctx, { target }) {
            while (!ctx.state.isOpen) await ctx.sleep(500);
            return ctx.call(target, "receive");
          },
          open(ctx) { ctx.state.isOpen = true; },
          mint: (ctx, { amount }) => void ctx.balances.mint("tokens", amount),
          burn: (ctx, { amount }) => void ctx.balances.burn("tokens", amount),
          startRelay: (ctx) => void ctx.send(ctx.id, "relay", { target: ctx.id }),
          spawn(ctx, { count }) {
            for (let index = 0; index < count; index++) ctx.send("probe/temporary-" + index, "expire", { index });
          },
          expire: (ctx, { index }) => void ctx.setTimer("expiry", 2000 + 10 * index, "destroy", {}),
          destroy: (ctx) => ctx.destroy(),
          addTomorrow(ctx) { ctx.setTimer("add", 86400000, "add", {}); },
          post(ctx, { to }) { ctx.send(to, "receive", {}); },
          receive(ctx) {
            if (!ctx.state.isOpen) throw new Error("receiver is closed");
            ctx.state.count += 1;
          },
          async poll(ctx, { target }) { while (await ctx.call(target, "getCountSlowly") === 0); },
          async buyWithRefund(ctx, { delayMs }) {
            let isDelivered = false;
            ctx.state.openCount = (ctx.state.openCount ?? 0) + 1;
            try {
              isDelivered = await ctx.call("probe/shop", "deliverItem", { delayMs });
              await ctx.atomic(() => {
                ctx.balances.mint("tokens", 1);
                refuse("bag_full");
              });
            } finally {
              ctx.state.openCount -= 1;
              if (!isDelivered) ctx.balances.mint("tokens", 30);
            }
          },
          deliverItem: (ctx, { delayMs }) => ctx.sleep(delayMs).then(() => true),
        },
        queries: {
          getCount: (ctx) => ctx.state.count,
          getCountSlowly(ctx) {
            let sum = 0;
            for (let index = 0; index < 20000; index++) sum += index;
            return Math.min(sum, ctx.state.count);
          },
          getLabel: () => "LABEL",
          getCaller: (ctx) => ctx.caller,
        },
        playerAccess: { receive: "any" },
      });
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static LocalCluster cluster;
  private static CheckedLoad load;

  @BeforeAll
  static void startCluster() throws Exception {
    CommandResult result =
        CommandResult.execute(
            "cluster",
            "up",
            "--data-dir",
            directory.resolve("data"),
            "--port",
            0,
            "--world",
            writeWorld("first", PROBE_SCRIPT));
    cluster = LocalCluster.open(directory.resolve("data"));
    result.requireSuccess();
    load =
        CheckedLoad.start(cluster, LoadOptions.createSmall("operator").withoutTickScheduleCheck());
  }

  @AfterAll
  static void checkHistoryAndStopCluster() throws Exception {
    try (CheckedLoad finishing = load) {
      CheckReport.check(finishing.finish()).requirePassed();
    } finally {
      runCommand("cluster", "down").requireSuccess();
    }
  }

  @Test
  void deploysRefusesAndRollsBackReleases() throws Exception {
    int releaseCount = readJson("releases").path("releases").size();
    Path second = writeWorld("second", PROBE_SCRIPT);
    assertThat(runCommand("deploy", second, "--dry-run").requireSuccess())
        .contains("changed  scripts/probe.js");
    assertThat(runCommand("deploy", writeWorld("broken", "\n\nexport default {{")).requireFailure())
        .contains("scripts/probe.js:3");
    assertLabelOnEveryWorker("first");

    runCommand("deploy", second).requireSuccess();
    assertLabelOnEveryWorker("second");
    runCommand("rollback").requireSuccess();
    assertLabelOnEveryWorker("first");

    assertThat(readJson("releases").findValuesAsText("status"))
        .hasSize(releaseCount + 2)
        .endsWith("superseded", "rolled back", "active");
  }

  @Test
  void rollsBackTwiceAndListsHandlersOfRolledBackRelease() throws Exception {
    int goodRelease = readJson("deploy", writeWorld("good", PROBE_SCRIPT)).path("release").asInt();
    int badRelease = readJson("deploy", writeWorld("bad", PROBE_SCRIPT)).path("release").asInt();
    startRelay("probe/looping");
    String expectedRow = "probe/looping +\\d+ +relay +" + badRelease;

    assertThat(runCommand("rollback").requireSuccess())
        .contains("the scripts of release " + goodRelease)
        .containsPattern(expectedRow);
    assertThat(runCommand("rollback").requireSuccess()).containsPattern(expectedRow);
    assertLabelOnEveryWorker("first");
    assertThat(runCommand("releases").requireSuccess()).containsPattern(expectedRow);

    runCommand("call", "probe/looping", "open").requireSuccess();
    Polling.awaitCondition(
        "no handler is listed",
        () -> readJson("releases").at("/rolledBackHandlers/count").asInt(-1) == 0);
  }

  @Test
  void keepsLedgerCompleteAcrossRollbackAndCanary() throws Exception {
    Path world = writeWorld("ledger", PROBE_SCRIPT);
    Files.writeString(world.resolve("leasehold.json"), "{\"publishLedger\": true}");

    runCommand("deploy", world).requireSuccess();
    runCommand("call", "probe/bank", "mint", "{\"amount\":1}").requireSuccess();
    runCommand("rollback").requireSuccess();
    runCommand("call", "probe/bank", "mint", "{\"amount\":20}").requireSuccess();
    runCommand("deploy", directory.resolve("first"), "--canary", 99).requireSuccess();
    runCommand("call", "probe/bank", "mint", "{\"amount\":300}").requireSuccess();
    runCommand("call", "probe/bank", "burn", "{\"amount\":321}").requireSuccess();
    assertThat(runCommand("promote").requireSuccess())
        .contains("World settings that change: publishLedger");

    List<Integer> amounts = new ArrayList<>();
    Polling.awaitCondition(
        "the burn is in the ledger",
        () -> {
          consumeLedgerBatch().stream()
              .filter(entry -> entry.path("object").asText().equals("probe/bank"))
              .forEach(entry -> amounts.add(entry.at("/data/amount").asInt()));
          return amounts.contains(321);
        });
    assertThat(amounts).containsExactly(1, 20, 300, 321);
  }

  @Test
  void reportsRemovalOfMethodThatSuspendedHandlerMayUse() throws Exception {
    startRelay("probe/waiting");

    assertThat(
            runCommand("deploy", writeWorld("renamed", PROBE_SCRIPT.replace("receive", "accept")))
                .requireFailure())
        .contains("handler relay of probe/waiting", "removed method probe.receive");
    assertThat(
            runCommand(
                    "deploy",
                    writeWorld("unnamed", PROBE_SCRIPT.replace("getCaller", "getSubject")),
                    "--dry-run")
                .requireSuccess())
        .contains("removes probe.getCaller, which handlers of earlier releases may still use");
    runCommand("call", "probe/waiting", "open").requireSuccess();
  }

  @Test
  void acceptsMigrationWhileObjectsAreBeingDestroyed() throws Exception {
    // The loop lets objects be destroyed between their listing and the reading of their page.
    Path world =
        writeWorld(
            "migrating",
            PROBE_SCRIPT.replace(
                "init:",
                "stateVersion: 2, migrations: { 2(state) { for (let index = 0; index < 5000; index++) state.count.toFixed(); } }, init:"));
    runCommand("call", "probe/spawner", "spawn", "{\"count\":300}").requireSuccess();
    String listingPath = "/v1/admin/objects?prefix=probe/temporary-";
    AdminClient client = cluster.createAdminClient();
    Polling.awaitCondition(
        "objects exist", () -> !client.get(listingPath).path("objects").isEmpty());

    Polling.awaitCondition(
        "all objects are destroyed",
        () -> {
          runCommand("deploy", world, "--dry-run").requireSuccess();
          return client.get(listingPath).path("objects").isEmpty();
        });
  }

  @Test
  void refusesReleasesThatWouldBreakStoredObjects() throws Exception {
    callForInteger("probe/timer", "addTomorrow");
    Path world =
        writeWorld(
            "breaking",
            PROBE_SCRIPT
                .replace("add(ctx)", "increment(ctx)")
                .replace(
                    "init:",
                    "stateVersion: 2, migrations: { 2(state) { state.bag.size = 1; } }, init:"));
    Files.delete(world.resolve("scripts/trader.js"));
    JsonNode expectedReleases = readJson("releases").path("releases");

    for (String option : List.of("--dry-run", "--check-all")) {
      assertThat(runCommand("deploy", world, option).requireFailure())
          .contains(
              "type trader would be removed",
              "probe.add would be removed, but a pending timer of probe/timer",
              "cannot be migrated from stateVersion 1 to 2",
              "scripts/probe.js:3");
    }
    assertThat(runCommand("deploy", world, "--canary", 100).requireFailure()).contains("1 to 99");
    assertThat(runCommand("promote").requireFailure()).contains("no canary");
    assertThat(readJson("releases").path("releases")).isEqualTo(expectedReleases);
  }

  @Test
  void rollsBackStateVersionWithoutReverseMigrationsUnlessAnObjectHasMigrated() throws Exception {
    String script =
        PROBE_SCRIPT.replace(
            "init:", "stateVersion: 2, migrations: { 2(state) { state.bag.size = 1; } }, init:");
    assertThat(callForInteger("probe/unmigrated", "add")).isOne();
    runCommand("deploy", writeWorld("throwing", script), "--force").requireSuccess();
    assertThat(runCommand("call", "probe/unmigrated", "add").requireFailure())
        .contains("cannot be migrated");
    int throwingRelease = readJson("rollback").path("previousRelease").asInt();
    assertThat(callForInteger("probe/unmigrated", "add")).isEqualTo(2);

    int originalRelease =
        readJson("rollback", throwingRelease, "--force").path("previousRelease").asInt();
    assertThat(callForInteger("probe/created-in-2", "add")).isOne();
    assertThat(runCommand("rollback").requireFailure())
        .contains("probe/created-in-2", "lacks the reverseMigrations");
    runCommand(
            "deploy",
            writeWorld(
                "reversible",
                script.replace(
                    "init:", "reverseMigrations: { 2(state) { state.count += 10; } }, init:")))
        .requireSuccess();
    runCommand("rollback", originalRelease).requireSuccess();
    assertThat(callForInteger("probe/created-in-2", "add")).isEqualTo(12);
  }

  /** The load's handlers fail on state of another version, and its history shows any lost write. */
  @Test
  void promotesCanaryAndReversesItsMigrationUnderLoad() throws Exception {
    Path world = writeWorld("canary", PROBE_SCRIPT);
    Files.writeString(
        world.resolve("scripts/lib/revision.js"), "export const REVISION = 1, STATE_VERSION = 2;");
    Path logScript = world.resolve("scripts/lib/log.js");
    Files.writeString(
        logScript,
        Files.readString(logScript)
            + """
    logDefinition.reverseMigrations = {
      2(state) {
        state.digest1 = state.digest2;
        delete state.digest2;
        state.stateVersions = [1];
      },
    };
    """);

    JsonNode canary = readJson("deploy", world, "--canary", 50);
    assertThat(canary.path("checkedObjectCount").asInt()).isPositive();
    assertThat(runCommand("deploy", world, "--canary", 10).requireFailure())
        .contains("roll back first");
    load.waitForSuccesses(50);
    assertThat(listCounterStateVersions()).containsOnly(1, 2);
    JsonNode releases = readJson("releases");
    assertThat(releases.findValuesAsText("status")).endsWith("active 50%", "canary 50%");
    assertThat(
            releases
                .path("comparison")
                .valueStream()
                .filter(
                    row ->
                        row.path("callCount").asInt() > 0
                            && row.path("p99Millis").asDouble() > 0
                            && row.path("turnsPerSecond").asDouble() > 0)
                .map(row -> row.path("release")))
        .containsOnly(canary.path("previousRelease"), canary.path("release"));

    runCommand("promote").requireSuccess();
    Polling.awaitCondition(
        "all counters have migrated", () -> !listCounterStateVersions().contains(1));
    assertThat(readJson("rollback").path("checkedObjectCount").asInt()).isPositive();
    Polling.awaitCondition(
        "all counters have returned", () -> !listCounterStateVersions().contains(2));
    load.waitForSuccesses(50);
    assertLabelOnEveryWorker("first");
  }

  @Test
  void editsStateOnlyAtExpectedVersion() throws Exception {
    long version = readJson("call", "probe/edit", "add").path("version").asLong();

    assertThat(
            runCommand(
                    "object",
                    "edit",
                    "probe/edit",
                    "{\"count\":7}",
                    "--expected-version",
                    version + 1000)
                .requireFailure())
        .contains("version_mismatch");
    JsonNode unchanged = readJson("inspect", "probe/edit");
    assertThat(unchanged.at("/state/count").asInt()).isEqualTo(1);
    runCommand(
            "object",
            "edit",
            "probe/edit",
            "{\"count\":40}",
            "--expected-version",
            unchanged.path("version"))
        .requireSuccess();

    assertThat(callForInteger("probe/edit", "add")).isEqualTo(41);
  }

  @Test
  void callsOnBehalfOfAnotherCaller() throws Exception {
    callForInteger("probe/caller", "add");

    assertThat(
            readJson("call", "probe/caller", "getCaller", "--caller", "player/zoë+1")
                .path("result")
                .asText())
        .isEqualTo("player/zoë+1");
  }

  @Test
  void tellsPlayerWhyAnObjectIsAbsentButNotWhyAScriptFailed() throws Exception {
    Path token = directory.resolve("player.token");
    runCommand("token", "create", "--role=player", "--subject=probe/player", "--output", token)
        .requireSuccess();

    assertThat(
            runCommand("call", "probe/absent", "receive", "--token-file", token).requireFailure())
        .contains("a player token creates only its own object");
    assertThat(
            runCommand("call", "probe/player", "receive", "--token-file", token).requireFailure())
        .contains("script_error")
        .doesNotContain("receiver is closed", "probe.js");
  }

  @Test
  void importsAndBacksUpUnderLoad() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("one.jsonl"), "{\"id\":\"probe/imported\",\"state\":{\"count\":8}}");

    runCommand("import", file).requireSuccess();

    assertThat(callForInteger("probe/imported", "add")).isEqualTo(9);
    assertThat(readJson("backup", directory.resolve("backup")).path("byteCount").asLong())
        .isPositive();
  }

  @Test
  void firesEachAlertOnItsSymptom() throws Exception {
    Path tests = Installation.getHomeDirectory().resolve("deploy/prometheus/alerts.test.yml");
    Process promtool =
        new ProcessBuilder("promtool", "test", "rules", tests.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);

    assertThat(promtool.waitFor()).as(output).isZero();
  }

  @Test
  void movesObjectToEachWorker() throws Exception {
    callForInteger("probe/move", "add");
    for (LocalNode worker : cluster.getWorkers()) {
      runCommand("object", "move", "probe/move", worker.name()).requireSuccess();
      assertThat(readJson("inspect", "probe/move").path("worker").asText())
          .isEqualTo(worker.name());
    }
    assertThat(runCommand("object", "move", "probe/move", "worker-99").requireFailure())
        .contains("worker-99");
  }

  @Test
  void disablesAndEnablesMethod() throws Exception {
    assertThat(runCommand("method", "disable", "probe.ad").requireFailure())
        .contains("no method or query");
    runCommand("method", "disable", "probe.add").requireSuccess();
    CommandResult refusal = runCommand("call", "probe/disable", "add");
    runCommand("method", "enable", "probe.add").requireSuccess();

    assertThat(refusal.requireFailure()).contains("disabled");
    assertThat(callForInteger("probe/disable", "add")).isEqualTo(1);
  }

  @Test
  void pausesAndResumesTicks() throws Exception {
    runCommand("ticks", "pause").requireSuccess();
    long tickNumber = readTickNumber();
    Thread.sleep(1200);
    long laterTickNumber = readTickNumber();
    runCommand("ticks", "resume").requireSuccess();

    assertThat(laterTickNumber).isEqualTo(tickNumber);
    Polling.awaitCondition("ticks resume", () -> readTickNumber() > tickNumber);
  }

  @Test
  void undoesFailedAtomicBlockAndRefundsNoDelivery() throws Exception {
    assertThat(
            runCommand("call", "probe/refused", "buyWithRefund", "{\"delayMs\":1}")
                .requireFailure())
        .contains("bag_full");

    assertRefund("probe/refused", 0);
  }

  @Test
  void refusesHandlerThatKeepsChangeOfflineAndAtDeployment() throws Exception {
    Path world = directory.resolve("kept-changes");
    Path script = Files.createDirectories(world.resolve("scripts")).resolve("hero.js");
    String source =
        """
        import { defineObject } from "leasehold";
        export default defineObject({ methods: { async upgrade(ctx) {
          await ctx.sleep(1);
          ctx.state.level = 2;
          ctx.balances.burn("gold", 12);
        } } });
        """;
    Files.writeString(script, source);
    for (CommandResult result :
        List.of(
            CommandResult.execute("validate", world),
            runCommand("deploy", world, "--dry-run", "--force"))) {
      assertThat(result.requireFailure())
          .contains("scripts/hero.js:5", "ctx.atomic", "//! keep-changes");
    }

    Files.writeString(script, source.replace("= 2;", "= 2; //! keep-changes"));
    CommandResult.execute("validate", world).requireSuccess();
    runCommand("deploy", world, "--dry-run", "--force").requireSuccess();
  }

  @Test
  void refundsOnceAfterCancelledDelivery() throws Exception {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      var call =
          threads.submit(
              () ->
                  runCommand("call", "probe/cancelled", "buyWithRefund", "{\"delayMs\":3600000}"));
      assertThat(cancelHandler("probe/cancelled")).contains("waits for a response");
      assertThat(cancelHandler("probe/shop")).contains("was cancelled");
      assertThat(call.get().requireFailure()).contains("cancelled the handler");
    }

    assertRefund("probe/cancelled", 30);
    runCommand("call", "probe/cancelled", "burn", "{\"amount\":30}").requireSuccess();
  }

  private void assertRefund(String objectId, int expectedAmount) throws Exception {
    JsonNode object = readJson("inspect", objectId);
    assertThat(object.at("/state/openCount").asInt(-1)).isZero();
    assertThat(object.at("/balances/tokens").asInt()).isEqualTo(expectedAmount);
    assertThat(readJson("dead-letters", "list").path("deadLetters")).isEmpty();
  }

  @Test
  void keepsDeadLetterUntilRetrySucceedsAndAppliesItOnce() throws Exception {
    for (int index = 0; index < 2; index++) {
      runCommand("call", "probe/sender", "post", "{\"to\":\"probe/receiver\"}").requireSuccess();
    }
    Polling.awaitCondition(
        "two dead letters exist",
        () -> readJson("dead-letters", "list").path("deadLetters").size() == 2);
    List<String> ids = readJson("dead-letters", "list").findValuesAsText("id");
    assertThat(runCommand("dead-letters", "retry", ids.getFirst()).requireFailure())
        .contains("receiver is closed");

    runCommand("call", "probe/receiver", "open").requireSuccess();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      IntStream.range(0, 3)
          .forEach(_ -> threads.execute(() -> runCommand("dead-letters", "retry", ids.getFirst())));
    }
    runCommand("dead-letters", "discard", ids.getLast()).requireSuccess();

    assertThat(callForInteger("probe/receiver", "getCount")).isEqualTo(1);
    assertThat(readJson("dead-letters", "list").path("deadLetters")).isEmpty();
  }

  @Test
  void quarantinesAndReleasesObject() throws Exception {
    callForInteger("probe/suspect", "add");
    runCommand("quarantine", "add", "probe/suspect", "--reason", "under review").requireSuccess();

    runCommand("deploy", directory.resolve("first")).requireSuccess();
    Object[] order = {"call", "probe/suspect", "add", "--call-id", "order-1"};
    assertThat(runCommand(order).requireFailure()).contains("quarantined", "a retry is safe");
    assertThat(runCommand("quarantine", "list").requireSuccess())
        .contains("probe/suspect", "under review");
    runCommand("quarantine", "release", "probe/suspect").requireSuccess();
    assertThat(runCommand(order).requireSuccess().strip()).isEqualTo("2");
  }

  @Test
  void terminatesSuspendedHandler() throws Exception {
    runCommand("call", "probe/target", "open").requireSuccess();
    CompletableFuture<CommandResult> call =
        CompletableFuture.supplyAsync(
            () -> runCommand("call", "probe/poller", "poll", "{\"target\":\"probe/target\"}"),
            Thread.ofPlatform()::start);

    cancelHandler("probe/poller", "--force");

    assertThat(call.join().requireFailure()).contains("terminated");
    JsonNode letter = readJson("dead-letters", "list").at("/deadLetters/0");
    assertThat(letter.path("reason").asText()).isEqualTo("handler_terminated");
    assertThat(letter.path("error").asText()).contains("call(probe/target, getCountSlowly)");
    runCommand("dead-letters", "discard", letter.path("id").asText()).requireSuccess();
  }

  private static String cancelHandler(String objectId, String... options) throws Exception {
    List<JsonNode> handlers = new ArrayList<>();
    Polling.awaitCondition(
        "the handler is listed",
        () ->
            handlers.addAll(
                readJson("handlers", "list")
                    .path("handlers")
                    .valueStream()
                    .filter(row -> row.path("object").asText().equals(objectId))
                    .toList()));

    var arguments =
        Stream.of("handlers", "cancel", objectId, handlers.getFirst().path("handlerId"));
    return runCommand(Stream.concat(arguments, Stream.of(options)).toArray()).requireSuccess();
  }

  @Test
  void tagsConsoleOutputWithObjectAndCall() throws Exception {
    runCommand("call", "probe/log", "add", "--call-id", "logged-call").requireSuccess();

    assertThat(runCommand("logs", "--object", "probe/log").requireSuccess())
        .contains("probe/log add call=logged-call: adding to 0");
    List<JsonNode> lines = new ArrayList<>();
    for (LocalNode node : cluster.getNodes()) {
      String log = Files.readString(cluster.getLogFile(node.name()));
      assertThat(log)
          .doesNotContain(
              cluster.readAdminToken(),
              PrivateFiles.read(cluster.getCredentialsDirectory().resolve("cluster.secret")));
      for (String line : log.lines().toList()) {
        lines.add(new ObjectMapper().readTree(line));
      }
    }
    assertThat(lines)
        .anyMatch(
            line ->
                line.path("callId").asText().equals("logged-call")
                    && line.path("object").asText().equals("probe/log"));
  }

  @Test
  void tracesCallAcrossWorkerKillAndHotSwap() throws Exception {
    assertThat(runCommand("call", "probe/traced", "add", "--trace").error())
        .containsPattern("probe/traced +add +worker-.* ok");
    runCommand("object", "move", "probe/traced", "worker-2").requireSuccess();
    CompletableFuture<CommandResult> call =
        CompletableFuture.supplyAsync(
            () ->
                runCommand(
                    "call",
                    "probe/traced",
                    "relay",
                    "{\"target\":\"probe/closed\"}",
                    "--call-id",
                    "traced call&1"),
            Thread.ofPlatform()::start);
    Polling.awaitCondition(
        "the handler sleeps",
        () -> readJson("inspect", "probe/traced").path("suspendedHandlerCount").asInt() == 1);
    int oldRelease = readJson("releases").path("activeRelease").asInt();
    load.runFault(
        "kill",
        "worker-2",
        () -> {
          cluster.killNode("worker-2");
          runCommand("cluster", "up").requireSuccess();
        });
    int newRelease = readJson("deploy", directory.resolve("first")).path("release").asInt();
    runCommand("call", "probe/traced", "open").requireSuccess();
    assertThat(call.join().requireFailure()).containsPattern("outcome_unknown|receiver is closed");

    Polling.awaitCondition(
        "the failed turns have committed",
        () ->
            readJson("trace", "traced call&1")
                    .path("turns")
                    .valueStream()
                    .filter(
                        turn ->
                            turn.path("outcome").asText().equals("script_error")
                                && turn.path("committingMillis").asDouble() > 0)
                    .count()
                == 2);
    assertThat(readJson("trace", "traced call&1").path("turns"))
        .allMatch(turn -> turn.path("runningMillis").asDouble() > 0)
        .extracting(
            turn ->
                turn.path("object").asText()
                    + " "
                    + turn.path("method").asText()
                    + " "
                    + turn.path("release"))
        .endsWith("probe/closed receive " + newRelease, "probe/traced relay " + oldRelease);
    assertThat(readJson("trace", "--limit", 1000).findValuesAsText("callId"))
        .contains("traced call&1");
    assertThat(readJson("logs", "--call-id", "traced call&1").findValuesAsText("object"))
        .containsExactlyInAnyOrder("probe/closed", "probe/traced");
    assertThat(readJson("top", "--limit", 100).path("latencies").findValuesAsText("name"))
        .contains("probe.open");
    assertThat(runCommand("trace", "unknown").requireFailure())
        .contains("no live worker has a trace");
  }

  @Test
  void keepsSecretsReadableOnlyByOwner() throws Exception {
    for (Path path :
        List.of(
            cluster.getAdminTokenFile(),
            cluster.getCredentialsDirectory().resolve("cluster.secret"),
            cluster.getDataDirectory("store-1"))) {
      assertThat(Files.getPosixFilePermissions(path))
          .as(path.toString())
          .allMatch(permission -> permission.name().startsWith("OWNER"));
    }
  }

  @Test
  void listsObjectsInPagesAndByCost() throws Exception {
    JsonNode firstPage = readJson("objects", "--type", "counter", "--limit", 7);
    List<String> ids = new ArrayList<>(firstPage.findValuesAsText("id"));
    ids.addAll(
        readJson("objects", "--type", "counter", "--after", firstPage.path("next").asText())
            .findValuesAsText("id"));

    assertThat(ids)
        .isEqualTo(
            IntStream.range(0, WorkloadOptions.createSmall("operator").counterCount())
                .mapToObj(index -> "counter/operator-" + index)
                .sorted()
                .toList());
    Polling.awaitCondition(
        "top lists the ticks",
        () -> readJson("top", "--limit", 100).findValuesAsText("name").contains("counter.tick"));
  }

  @Test
  void drainsWorkerAndStoreNode() throws Exception {
    for (String name :
        List.of("worker-3", readJson("cluster", "status").at("/shards/0/leader").asText())) {
      load.runFault(
          "drain",
          name,
          () -> {
            runCommand("node", "drain", name).requireSuccess();
            JsonNode status = readJson("cluster", "status");
            cluster.stopNode(name);
            runCommand("cluster", "up").requireSuccess();

            assertThat(findNode(status, name).path("activeObjectCount").asInt(-1)).isZero();
            assertThat(status.findValuesAsText("leader")).doesNotContain(name, "null");
          });
    }
  }

  @Test
  void reportsPausedWorkerAsDown() throws Exception {
    load.runFault(
        "pause",
        "worker-1",
        () -> {
          cluster.pauseNode("worker-1");
          try {
            JsonNode status = readJson("cluster", "status");
            assertThat(findNode(status, "worker-1").path("up").asBoolean(true)).isFalse();
            assertThat(status.path("shards"))
                .isNotEmpty()
                .allMatch(
                    shard ->
                        shard.path("leader").asText().startsWith("store-")
                            && shard.path("replicas").size() == 3);
          } finally {
            cluster.resumeNode("worker-1");
            cluster.waitUntilReady("worker-1");
          }
        });
  }

  @Test
  void exposesEveryMetricOfAlertRulesToPrometheus() throws Exception {
    runCommand("call", "probe/failing", "receive").requireFailure();
    Path rulesFile = Installation.getHomeDirectory().resolve("deploy/prometheus/alerts.yml");
    List<String> metrics =
        Pattern.compile("leasehold_\\w+")
            .matcher(Files.readString(rulesFile))
            .results()
            .map(MatchResult::group)
            .toList();

    try (PrometheusProcess prometheus =
        PrometheusProcess.start(directory.resolve("prometheus"), cluster, rulesFile)) {
      Polling.awaitCondition(
          "every node is scraped",
          () -> prometheus.evaluateQuery("up == 1").size() == cluster.getNodes().size());
      assertThat(metrics)
          .isNotEmpty()
          .allSatisfy(
              metric -> assertThat(prometheus.evaluateQuery(metric)).as(metric).isNotEmpty());
      assertThat(prometheus.readData("rules").findValuesAsText("health")).containsOnly("ok");
      assertThat(
              prometheus.evaluateQuery(
                  "sum by (release) (leasehold_script_errors_total{release!=''}) > 0"))
          .isNotEmpty();
    }
  }

  @Test
  void aggregatesRatesAndLatenciesOfAllWorkers() throws Exception {
    Polling.awaitCondition(
        "every statistic is positive",
        () -> {
          JsonNode statistics = cluster.createAdminClient().get("/v1/admin/statistics");
          return Stream.of(
                  "/ratesPerSecond/calls",
                  "/ratesPerSecond/ticks",
                  "/callLatency/p50Millis",
                  "/tickLateness/p50Millis")
              .allMatch(pointer -> statistics.at(pointer).asDouble() > 0);
        });
  }

  private static Path writeWorld(String label, String probeScript) throws IOException {
    Path world = TestWorld.writeTo(directory.resolve(label), 1);
    Files.writeString(world.resolve("scripts/probe.js"), probeScript.replace("LABEL", label));
    return world;
  }

  /** Starts a handler that sleeps until {@code open} is called. */
  private static void startRelay(String objectId) throws Exception {
    runCommand("call", objectId, "startRelay").requireSuccess();
    Polling.awaitCondition(
        "the handler sleeps",
        () -> readJson("inspect", objectId).path("suspendedHandlerCount").asInt() == 1);
  }

  private static List<JsonNode> consumeLedgerBatch() throws IOException {
    String feedId = "leasehold-feed/ledger";
    List<JsonNode> entries = new ArrayList<>();
    for (JsonNode range :
        readJson("call", feedId, "claim", "{\"group\":\"audit\"}").at("/result/ranges")) {
      for (JsonNode text : readJson("call", feedId, "read", range).path("result")) {
        entries.add(new ObjectMapper().readTree(text.asText()));
      }
      runCommand("call", feedId, "acknowledge", ((ObjectNode) range).put("group", "audit"))
          .requireSuccess();
    }
    return entries;
  }

  private static void assertLabelOnEveryWorker(String expectedLabel) throws Exception {
    callForInteger("probe/label", "add");
    for (URI url : cluster.getWorkerUrls()) {
      assertThat(
              CommandResult.execute(
                      "call",
                      "probe/label",
                      "getLabel",
                      "--url",
                      url,
                      "--token-file",
                      cluster.getAdminTokenFile())
                  .requireJson()
                  .asText())
          .isEqualTo(expectedLabel);
    }
  }

  private static JsonNode findNode(JsonNode status, String name) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("name").asText().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static List<Integer> listCounterStateVersions() throws IOException {
    List<Integer> versions = new ArrayList<>();
    for (String objectId : readJson("objects", "--type", "counter").findValuesAsText("id")) {
      versions.add(readJson("inspect", objectId).path("stateVersion").asInt());
    }
    return versions;
  }

  private static long readTickNumber() throws IOException {
    return readJson("inspect", "counter/operator-0").path("tickNumber").asLong();
  }

  private static int callForInteger(String objectId, String method) throws IOException {
    return readJson("call", objectId, method).path("result").asInt(-1);
  }

  private static JsonNode readJson(Object... arguments) throws IOException {
    return runCommand(Stream.concat(Arrays.stream(arguments), Stream.of("--json")).toArray())
        .requireJson();
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.execute(
        Stream.concat(Arrays.stream(arguments), Stream.of("--data-dir", directory.resolve("data")))
            .toArray());
  }
}
