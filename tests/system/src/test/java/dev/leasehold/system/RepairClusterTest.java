package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.HttpClients;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.data.ImportInput;
import dev.leasehold.admin.data.ImportSession;
import dev.leasehold.admin.data.ImportSource;
import dev.leasehold.testkit.chaos.PartitionProxy;
import dev.leasehold.transport.machine.Polling;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's command that exits with 0 has lost and repeated nothing. */
final class RepairClusterTest {
  private static final Path WORLD =
      Path.of(System.getProperty("leasehold.home"), "tests/system/src/test/resources/repair-world");

  @TempDir static Path directory;

  private static LocalCluster cluster;
  private static AdminClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LocalCluster.start(directory.resolve("cluster"), new ClusterSize(1, 1, 1), WORLD);
    client = cluster.createAdminClient();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @AfterEach
  void cancelHandlersAndDiscardDeadLetters() throws Exception {
    for (JsonNode handler : client.get("/v1/admin/handlers").path("handlers")) {
      runCommand(
              "handlers",
              "cancel",
              handler.path("object").asText(),
              handler.path("handlerId"),
              "--force")
          .requireSuccess();
    }
    for (String id : client.get("/v1/admin/dead-letters").findValuesAsText("id")) {
      runCommand("dead-letters", "discard", id).requireSuccess();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"order-müller", "order-田中", " order 1 ", "order%41+"})
  void callKeepsEveryCharacterOfItsId(String callId) {
    assertThat(runCommand("call", "account/1", "getCallId", "--call-id", callId).requireSuccess())
        .isEqualToIgnoringNewLines('"' + callId + '"');
  }

  @Test
  void commandsAcceptCollidingAndLongKeys() throws Exception {
    String state =
        Stream.concat(
                IntStream.range(1024, 2048)
                    .mapToObj(
                        number ->
                            Integer.toBinaryString(number).replace("0", "Ab").replace("1", "BA")),
                Stream.of("k".repeat(60_000)))
            .map(key -> '"' + key + "\":1")
            .collect(Collectors.joining(",", "{", "}"));
    client.call("account/keys", "getCallId", Map.of(), null);

    editState("account/keys", state).requireSuccess();

    assertThat(runCommand("inspect", "account/keys", "--json").requireSuccess()).contains(state);
  }

  @Test
  void retriesHandlerWithSavedTurnOnlyWithForce() throws Exception {
    String letterId = createDeadLetter("account/saved", 2);
    client.call("account/saved", "setState", Map.of(), null);

    assertThat(runCommand("dead-letters", "retry", letterId).requireFailure())
        .contains("turns_saved");
    assertThat(client.inspect("account/saved").at("/balances/gold").asInt()).isEqualTo(1);

    runCommand("dead-letters", "retry", letterId, "--force").requireSuccess();
    assertThat(client.inspect("account/saved").at("/balances/gold").asInt()).isEqualTo(2);
  }

  @Test
  void refusesRetryAfterAnEarlierRetryHasSavedATurn() throws Exception {
    String letterId = createDeadLetter("account/retried", 1);
    assertThat(runCommand("dead-letters", "retry", letterId).requireFailure())
        .contains("first_turn");
    client.call("account/retried", "setState", Map.of("failedTurn", 2), null);
    assertThat(runCommand("dead-letters", "retry", letterId).requireFailure())
        .contains("second_turn");

    assertThat(runCommand("dead-letters", "retry", letterId).requireFailure())
        .contains("turns_saved");
    assertThat(client.inspect("account/retried").at("/balances/gold").asInt()).isEqualTo(1);
  }

  @Test
  void refusesEditWhileAHandlerIsSuspended() throws Exception {
    client.call("account/busy", "sendMessage", Map.of("method", "suspendHandler"), null);
    Polling.awaitCondition(
        "the handler is suspended",
        () -> client.inspect("account/busy").path("suspendedHandlerCount").asInt() == 1);

    assertThat(editState("account/busy", "{}").requireFailure()).contains("handlers_suspended");

    cancelHandlersAndDiscardDeadLetters();
    editState("account/busy", "{}").requireSuccess();
  }

  @Test
  void editRepairsObjectAboveTheStateVersionOfItsType() throws Exception {
    Path laterWorld = deployWithMethod("unusedMethod() {}");
    Path script = laterWorld.resolve("scripts/vault.js");
    Files.writeString(
        script,
        Files.readString(script)
            .replace("init:", "stateVersion: 2, migrations: { 2() {} }, init:"));
    client.deploy(laterWorld);
    client.call("vault/1", "setState", Map.of("coins", 1), null);
    runCommand("rollback", "--force");
    assertThat(runCommand("call", "vault/1", "getCallId").requireFailure())
        .contains("reverseMigrations");

    assertThat(editState("vault/1", "{}").requireFailure()).contains("--state-version");
    assertThat(editState("vault/1", "{}", "--state-version=3").requireFailure())
        .contains("stateVersion (3)");
    editState("vault/1", "{\"gold\":1}", "--state-version=1").requireSuccess();

    runCommand("call", "vault/1", "getCallId").requireSuccess();
    assertThat(client.inspect("vault/1").path("state")).hasToString("{\"gold\":1}");
  }

  private static String createDeadLetter(String objectId, int failedTurn) throws Exception {
    client.call(objectId, "setState", Map.of("failedTurn", failedTurn), null);
    client.call(objectId, "sendMessage", Map.of("method", "receiveReward"), null);
    client.waitUntilIdle(Duration.ofSeconds(60));
    return client.get("/v1/admin/dead-letters").at("/deadLetters/0/id").asText();
  }

  @Test
  void importRefusesExistingFeedUnlessItsLineCreatedIt() throws Exception {
    client.call("account/publisher", "publishEntry", Map.of(), null);
    Path file = directory.resolve("feed.jsonl");
    runCommand("export", file).requireSuccess();

    assertThat(runCommand("import", file).requireFailure()).contains("leasehold-feed/news");

    String line = "{\"id\":\"leasehold-feed/imported\",\"state\":{\"tail\":[ENTRY]}}";
    Path first = Files.writeString(directory.resolve("first.jsonl"), line.replace("ENTRY", "1"));
    Path second = Files.writeString(directory.resolve("second.jsonl"), line.replace("ENTRY", "2"));
    runCommand("import", first).requireSuccess();
    runCommand("import", first).requireSuccess();
    assertThat(runCommand("import", second).requireFailure()).contains("leasehold-feed/imported");
  }

  @Test
  void importRefusesObjectsThatNoImportHasCreated() throws Exception {
    client.call("account/called", "setState", Map.of("count", 1), null);
    importLine("{'id':'account/spent','state':{}}", () -> {});
    client.call("account/spent", "destroyObject", Map.of(), null);
    client.waitUntilIdle(Duration.ofSeconds(60));
    Path file =
        Files.write(
            directory.resolve("overlap.jsonl"),
            Stream.of("added", "spent", "called")
                .map("{\"id\":\"account/%s\",\"state\":{}}"::formatted)
                .toList());

    assertThat(runCommand("import", file, "--dry-run").requireFailure()).contains("line 3");
    assertThat(runCommand("import", file).requireFailure()).contains("line 3", "account/called");
    assertThatThrownBy(() -> client.inspect("account/added")).hasMessageContaining("not_found");

    assertThat(runCommand("import", file, "--skip-existing").requireSuccess())
        .contains(
            "Imported 1 objects",
            "1 already existed and were left unchanged: account/called",
            "1 were destroyed and stay so: account/spent");
    assertThat(client.inspect("account/called").at("/state/count").asInt()).isOne();
  }

  @Test
  void importsLineOfOver100Mebibytes() throws Exception {
    // Each of these characters takes six bytes in JSON.
    int length = 17 << 20;
    Path file = directory.resolve("long.jsonl");
    try (var output = Files.newBufferedWriter(file)) {
      output.write("{\"id\":\"account/long\",\"state\":{\"text\":\"");
      for (int index = 0; index < length >> 10; index++) {
        output.write("\\u0001".repeat(1 << 10));
      }
      output.write("\"}}");
    }

    runCommand("import", file).requireSuccess();

    assertThat(client.call("account/long", "removeText", Map.of(), null).path("result").asInt())
        .isEqualTo(length);
  }

  @Test
  void rollbackRefusesToRemoveMethodOfPendingTimer() throws Exception {
    deployWithMethod("unusedMethod() {}");
    deployWithMethod(
        "switchAlarm: (ctx, isSet) => isSet ? ctx.setTimer('alarm', 3_600_000, 'switchAlarm') : ctx.cancelTimer('alarm')");
    client.call("account/alarm", "switchAlarm", true, null);

    assertThat(runCommand("rollback").requireFailure()).contains("pending timer of account/alarm");

    client.call("account/alarm", "switchAlarm", false, null);
    runCommand("rollback").requireSuccess();
  }

  @Test
  void deployRefusesToRemoveMethodOfQueuedMessage() throws Exception {
    Path world = deployWithMethod("unusedMethod() {}");
    deployWithMethod("relay: (ctx, target) => target && ctx.send(target, 'relay', false)");
    // Messages to absent objects wait while an import checks its file.
    try (ImportSession _ = new ImportSession(client)) {
      client.call("account/sender", "relay", "account/absent", null);
      assertThat(runCommand("deploy", world, "--dry-run").requireFailure())
          .contains("account.relay", "queued message from account/sender to account/absent");
    } finally {
      client.waitUntilIdle(Duration.ofSeconds(60));
    }
    runCommand("deploy", world, "--dry-run").requireSuccess();
  }

  @Test
  void deployRefusesToRemoveMethodOfAnUndecidedExchangesCall() throws Exception {
    Path world = deployWithMethod("unusedMethod() {}");
    deployWithMethod(
        "visit(ctx, call) { ctx.exchange(() => ({ calls: [call] })).catch(() => {}); }, admit() {}");
    client.call("account/host", "getCallId", Map.of(), null);
    // The call waits for its absent object while an import checks its file.
    try (ImportSession _ = new ImportSession(client)) {
      client.call(
          "account/host", "visit", Map.of("object", "account/tower", "method", "admit"), null);
      assertThat(runCommand("deploy", world, "--dry-run").requireFailure())
          .contains("account.admit", "queued message from account/host to account/tower");
    } finally {
      client.waitUntilIdle(Duration.ofSeconds(60));
    }
  }

  @Test
  void deployRefusesToRemoveMethodOfMessageThatWaitsForACreation() throws Exception {
    Path world = deployWithMethod("unusedMethod() {}");
    deployWithMethod(
        """
        greet(ctx, holder) {
          if (!holder) return;
          ctx.create('account/guest', {}, { holder });
          ctx.send('account/guest', 'greet', false);
        }""");
    client.call("account/host", "getCallId", Map.of(), null);
    // The creation waits for its absent holder while an import checks its file.
    try (ImportSession _ = new ImportSession(client)) {
      client.call("account/host", "greet", "account/inn", null);
      assertThat(runCommand("deploy", world, "--dry-run").requireFailure())
          .contains("queued message from account/host to account/guest");
    } finally {
      client.waitUntilIdle(Duration.ofSeconds(60));
    }
  }

  private static Path deployWithMethod(String method) throws Exception {
    Path world = Files.createTempDirectory(directory, "world");
    Path scripts = Files.createDirectory(world.resolve("scripts"));
    String source = Files.readString(WORLD.resolve("scripts/account.js"));
    Files.writeString(scripts.resolve("bank.js"), source);
    Files.writeString(scripts.resolve("vault.js"), source);
    Files.writeString(
        scripts.resolve("account.js"), source.replace("methods: {", "methods: {" + method + ","));
    client.deploy(world);
    client.call("account/sender", "getCallId", Map.of(), null);
    return world;
  }

  @Test
  void deploymentDuringImportSkipsNoMigration() throws Exception {
    Path world = deployWithMethod("unusedMethod() {}");
    Path script = world.resolve("scripts/bank.js");
    Files.writeString(
        script,
        Files.readString(script)
            .replace(
                "init:",
                "stateVersion: 2, migrations: { 2(state) { state.isMigrated = true; } }, reverseMigrations: { 2() {} }, init:"));

    importLine(
        "{'id':'bank/imported','state':{}}", () -> runCommand("deploy", world).requireSuccess());

    client.call("bank/imported", "getCallId", Map.of(), null);
    JsonNode state = client.inspect("bank/imported").path("state");
    runCommand("rollback").requireSuccess();
    assertThat(state.has("isMigrated")).isTrue();
  }

  /** Runs {@code action} after the check of {@code line}, and before it is written. */
  private static void importLine(String line, Runnable action) throws Exception {
    try (ImportSession session = new ImportSession(client)) {
      session.importSources(createSources(line, action), _ -> {});
    }
  }

  private static List<ImportSource> createSources(String line, Runnable action) {
    AtomicInteger readCount = new AtomicInteger();
    return List.of(
        new ImportSource(
            "input",
            () -> {
              if (readCount.incrementAndGet() == 2) {
                action.run();
              }
              return new ByteArrayInputStream(
                  line.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
            }));
  }

  @Test
  void importKeepsExportedObjectAboveTheActiveStateVersion() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("unreversed.jsonl"),
            "{'id':'account/unreversed','state':{'level':1},'stateVersion':2,'needsRuntimeFile':true}"
                .replace('\'', '"'));

    CommandResult result = runCommand("import", file, "--skip-runtime-check");

    result.requireSuccess();
    assertThat(result.error()).contains("warning: stateVersion (2)");
    runCommand("call", "account/unreversed", "getCallId").requireFailure();
    assertThat(client.inspect("account/unreversed").at("/state/level").asInt()).isOne();
    editState("account/unreversed", "{}", "--state-version=1").requireSuccess();
  }

  @Test
  void importAcceptsTheStateVersionOfACanary() throws Exception {
    Path world = deployWithMethod("unusedMethod() {}");
    Path script = world.resolve("scripts/bank.js");
    Files.writeString(
        script,
        Files.readString(script)
            .replace(
                "init:",
                "stateVersion: 2, migrations: { 2() {} }, reverseMigrations: { 2() {} }, init:"));
    runCommand("deploy", world, "--canary=99").requireSuccess();
    try {
      importLine("{'id':'bank/canary','state':{},'stateVersion':2}", () -> {});
      assertThat(client.inspect("bank/canary").path("stateVersion").asInt()).isEqualTo(2);
    } finally {
      runCommand("rollback").requireSuccess();
    }
  }

  @Test
  void importFailsIfAnObjectWasCreatedWhileItsPhaseHadExpired() throws Exception {
    try (PartitionProxy proxy = new PartitionProxy();
        ImportSession session = new ImportSession(connectThrough(proxy))) {
      // The worker sees what it would after a kill, and the call waits until the phase has expired.
      proxy.refuseConnections("import", "worker");
      client.call("account/early", "getCallId", Map.of(), null);
      proxy.unblockAll();
      assertThatThrownBy(
              () ->
                  session.importObjects(
                      new ImportInput(
                          createSources("{'id':'account/early','state':{}}", () -> {}),
                          null,
                          /* skipsRuntimeCheck= */ false,
                          /* skipsExisting= */ true),
                      _ -> {}))
          .hasMessageContainingAll("expired", "account/early");
    }
  }

  private static AdminClient connectThrough(PartitionProxy proxy) {
    int port = proxy.getPort("import", "worker", client.getUrls().getFirst().getPort());
    return new AdminClient(
        HttpClients.createBuilder(null).build(),
        List.of(URI.create("http://127.0.0.1:" + port)),
        client.getToken());
  }

  @Test
  void importDoesNotSkipAnUndecidedCreation() throws Exception {
    importLine(
        "{'id':'account/buyer','state':{}}",
        () -> {
          runCommand(
                  "call",
                  "account/smith",
                  "sendMessage",
                  "{'method':'sellItem','args':{'item':'account/sword','buyer':'account/buyer'}}"
                      .replace('\'', '"'))
              .requireSuccess();
          assertThatThrownBy(
                  () -> {
                    Polling.awaitCondition(
                        "the plan waits for the buyer",
                        () -> client.get("/v1/admin/idle").path("openWorkCount").asInt() == 2);
                    importLine("{'id':'account/sword','state':{}}", () -> {});
                  })
              .hasMessageContainingAll("account/sword", "undecided");
        });
    client.waitUntilIdle(Duration.ofSeconds(60));
  }

  @Test
  void cancelledImportKeepsItsFeedReserved() throws Exception {
    String line =
        """
        {'id':'leasehold-feed/cancelled','state':{}}
        {'id':'leasehold-segment/leasehold-feed:cancelled:0','state':{}}
        {'id':'leasehold-segment/leasehold-feed:other:0','state':{}}
        """;
    assertThatThrownBy(
            () ->
                importLine(
                    line,
                    () -> {
                      throw new IllegalStateException("interrupted");
                    }))
        .hasStackTraceContaining("interrupted");

    assertThat(runCommand("import", "--cancel").requireSuccess())
        .contains("leasehold-feed/cancelled", "leasehold-feed:cancelled:0")
        .doesNotContain("leasehold-feed:other:0");

    importLine(line, () -> {});
  }

  @Test
  void inspectPrintsWhatEditAccepts() throws Exception {
    String state = "{\"Ann\\ud83d\":\"\\ud83d\"}";
    client.call("account/text", "getCallId", Map.of(), null);

    editState("account/text", state).requireSuccess();

    assertThat(runCommand("inspect", "account/text", "--json").requireSuccess()).contains(state);
    editState("account/text", "{\"gold\":1e999}").requireFailure();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'method':'SetState'", "'method':'setState','args':[1234567890123456789]"})
  void importRefusesTimerThatCannotRun(String members) {
    String line =
        "{'id':'account/timer','state':{},'timers':[{'name':'a','dueTimeMs':9e12,"
            + members
            + "}]}";
    assertThatThrownBy(() -> importLine(line, () -> {})).hasMessageContainingAll("line 1", "timer");
  }

  @Test
  void importReportsHolderThatIsDestroyedAfterTheCheck() throws Exception {
    client.call("account/chest", "getCallId", Map.of(), null);

    assertThatThrownBy(
            () ->
                importLine(
                    "{'id':'account/ring','state':{},'holder':'account/chest'}",
                    () -> {
                      assertThat(
                              runCommand("call", "account/chest", "destroyObject").requireFailure())
                          .contains("not_empty");
                      runCommand("import", "--cancel").requireSuccess();
                      runCommand("call", "account/chest", "destroyObject").requireSuccess();
                    }))
        .hasMessageContaining("account/chest was destroyed");

    runCommand("audit").requireSuccess();
    runCommand("call", "account/ring", "destroyObject").requireSuccess();
  }

  @Test
  void importReleasesItsHolders() throws Exception {
    client.call("account/bag", "getCallId", Map.of(), null);
    importLine("{'id':'account/coin','state':{},'holder':'account/bag'}", () -> {});

    runCommand("call", "account/coin", "destroyObject").requireSuccess();
    runCommand("call", "account/bag", "destroyObject").requireSuccess();
  }

  @Test
  void importWaitsForAnUndecidedDestructionOfItsHolder() throws Exception {
    deployWithMethod(
        "scrapItem: (ctx, { item, payer }) => ctx.exchange(() => ({ destroys: [{ item, holder: ctx.id }], transfers: [{ currency: 'gold', amount: 1, from: payer, to: ctx.id }] }))");
    client.call("account/owner", "createItem", "account/sack", null);
    FutureTask<Throwable> itemImport =
        new FutureTask<>(
            () ->
                catchThrowable(
                    () ->
                        importLine(
                            "{'id':'account/pearl','state':{},'holder':'account/sack'}",
                            () -> {})));
    // The plan is undecided until its payer is imported.
    importLine(
        "{'id':'account/payer','state':{},'balances':{'gold':1}}",
        () ->
            assertThatCode(
                    () -> {
                      client.call(
                          "account/owner",
                          "sendMessage",
                          Map.of(
                              "method",
                              "scrapItem",
                              "args",
                              Map.of("item", "account/sack", "payer", "account/payer")),
                          null);
                      Polling.awaitCondition(
                          "the sack has voted",
                          () -> client.get("/v1/admin/idle").path("openWorkCount").asInt() == 2);
                      long epoch = client.inspect("account/sack").path("epoch").asLong();
                      Thread.startVirtualThread(itemImport);
                      Polling.awaitCondition(
                          "the import has reserved the sack",
                          () -> client.inspect("account/sack").path("epoch").asLong() > epoch);
                    })
                .doesNotThrowAnyException());

    assertThat(itemImport.get()).hasMessageContaining("holder account/sack was destroyed");
    runCommand("import", "--cancel").requireSuccess();
    assertThat(runCommand("inspect", "account/pearl").requireFailure()).contains("not_found");
  }

  @Test
  void importLeavesNoItemWithoutItsHolder() throws Exception {
    client.call("account/crate", "getCallId", Map.of(), null);

    // Either the import or the destruction may be refused.
    Throwable importFailure =
        catchThrowable(
            () ->
                importLine(
                    "{'id':'account/gem','state':{},'holder':'account/crate'}",
                    () -> runCommand("call", "account/crate", "destroyObject")));

    CommandResult inspection = runCommand("inspect", "account/gem", "--json");
    if (importFailure == null) {
      assertThat(inspection.requireSuccess()).contains("account/crate");
    } else {
      inspection.requireFailure();
    }
  }

  @Test
  void stalledImportStillCreatesTheObjectOfItsLine() throws Exception {
    try (ImportSession session = new ImportSession(client)) {
      // This lock stalls the renewals. The call may time out, but must not create the object.
      synchronized (session) {
        runCommand("call", "account/stalled", "getCallId");
      }
      assertThatCode(
              () ->
                  session.importSources(
                      createSources("{'id':'account/stalled','state':{'gold':5}}", () -> {}),
                      _ -> {}))
          .doesNotThrowAnyException();
    }
    assertThat(client.inspect("account/stalled").at("/state/gold").asInt()).isEqualTo(5);
  }

  private static CommandResult editState(String objectId, String... arguments) throws Exception {
    String versionOption = "--expected-version=" + client.inspect(objectId).path("version");
    return runCommand(
        Stream.concat(Stream.of("object", "edit", objectId, versionOption), Stream.of(arguments))
            .toArray());
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.execute(
        Stream.concat(Stream.of(arguments), Stream.of("--data-dir=" + cluster.getDirectory()))
            .toArray());
  }
}
