package dev.leasehold.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.JvmOptions;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.NodeCommandLines;
import dev.leasehold.admin.data.DataClient;
import dev.leasehold.admin.data.DataRoute;
import dev.leasehold.admin.data.ImportSession;
import dev.leasehold.admin.data.ImportSource;
import dev.leasehold.admin.data.RuntimeFile;
import dev.leasehold.object.bulk.ImportBatch;
import dev.leasehold.object.bulk.ObjectHistory;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.testkit.chaos.CheckedLoad;
import dev.leasehold.testkit.chaos.LoadOptions;
import dev.leasehold.testkit.history.CheckReport;
import dev.leasehold.testkit.history.TestWorld;
import dev.leasehold.transport.machine.Polling;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * Import, export, backup, restore, audit and history on real processes. Later tests continue on the
 * cluster that an earlier one built.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class DataClusterTest {
  private static final Path DATA_WORLD = Path.of("src/test/resources/data-world");
  private static final Path SAMPLE_FILE = DATA_WORLD.resolve("objects.jsonl");
  private static final int TRADER_COUNT = 6;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir static Path directory;
  private static Path world;
  private static LocalCluster cluster;
  private static AdminClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    world = TestWorld.writeTo(directory.resolve("world"), 1);
    for (String script : List.of("scripts/vault.js", "scripts/clock.js")) {
      Files.copy(DATA_WORLD.resolve(script), world.resolve(script));
    }
    cluster = LocalCluster.create(directory.resolve("original"), new ClusterSize(1, 1, 3), 0);
    // The only cluster of the tests with C2 and the production thread layout: several executors and
    // gateway threads, a thread per shard, and a separate one for the store's clients.
    NodeCommandLines commandLines = cluster.getCommandLines();
    commandLines.assumeMachine(new JvmOptions(/* coreCount= */ 15, /* memoryMebibytes= */ 12_288));
    commandLines.setExtraArguments(
        node -> node.role() == NodeRole.WORKER ? List.of("--gateway-threads=2") : List.of());
    commandLines.setExtraJvmOptions(
        _ -> List.of("-XX:CICompilerCount=2", "-XX:ParallelGCThreads=2"));
    cluster.startWorld(world);
    client = cluster.createAdminClient();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Order(1)
  void importBuildsInventoriesAndCanBeRepeated() throws Exception {
    Path file =
        writeLines(
            "\uFEFF" + Files.readString(SAMPLE_FILE).replace("\n", "\r\n\r\n"),
            "{\"id\":\"clock/running\",\"state\":{},\"tickNumber\":100}");

    assertThat(runCommand("import", file).requireJson().path("importedCount").asInt()).isEqualTo(6);
    assertThat(runCommand("import", file).requireJson().path("existingCount").asInt()).isEqualTo(6);
    runCommand("import", writeLines(formatItem("vault/axe", "vault/bank"))).requireSuccess();

    assertThat(client.inspect("vault/bank").path("inventory"))
        .map(JsonNode::asText)
        .containsExactly("vault/sword", "vault/bag", "vault/axe");
    Polling.requireWithin(
        TIMEOUT,
        "the clock ticks",
        () -> client.inspect("clock/running").at("/state/lastTick").asInt() > 100);
    assertThat(client.inspect("clock/stopped").path("tickNumber").asInt()).isEqualTo(7);
  }

  @Test
  @Order(2)
  void badLineIsNamedAndNothingIsImported() throws Exception {
    Map<String, String> causesByLine =
        Map.of(
            "{\"id\":\"ghost/1\",\"state\":{}}",
            "no type 'ghost'",
            "{\"id\":\"phantom/1\",\"state\":{},\"stateVersion\":1}",
            "no type 'phantom'",
            "{\"id\":\"vault/new\",\"state\":{},\"stateVersion\":2}",
            "stateVersion (2)",
            "{\"id\":\"vault/new\",\"state\":{\"a\":{\"$bytes\":\"?\"}}}",
            "base64",
            formatItem("vault/valid", "vault/bank"),
            "also on line 1",
            formatItem("vault/new", "vault/absent"),
            "neither in the file nor in the cluster",
            formatItem("vault/new", "vault/new"),
            "containment cycle",
            formatItem("vault/sword", "vault/valid"),
            "already exists");
    for (Map.Entry<String, String> bad : causesByLine.entrySet()) {
      Path file = writeLines("{\"id\":\"vault/valid\",\"state\":{}}", "", bad.getKey());
      assertThat(runCommand("import", file).requireFailure()).contains("line 3: ", bad.getValue());
    }

    assertThat(runCommand("inspect", "vault/valid").requireFailure()).contains("not_found");
  }

  @Test
  @Order(3)
  void interruptedImportIsCompletedByTheNextRun() throws Exception {
    List<String> lines = new ArrayList<>(List.of("{\"id\":\"vault/chest\",\"state\":{}}"));
    IntStream.range(0, 400)
        .forEach(index -> lines.add(formatItem("vault/coin-" + index, "vault/chest")));
    byte[] firstPart = String.join("\n", lines.subList(0, 201)).getBytes(UTF_8);
    // A stream that cannot be reopened is empty in the second pass, which ends the import halfway.
    ByteArrayInputStream secondPart =
        new ByteArrayInputStream(String.join("\n", lines.subList(201, 401)).getBytes(UTF_8));
    try (ImportSession session = new ImportSession(client)) {
      List<ImportSource> sources =
          List.of(
              new ImportSource("first", () -> new ByteArrayInputStream(firstPart)),
              new ImportSource("second", () -> secondPart));
      assertThatThrownBy(() -> session.importSources(sources, _ -> {}))
          .hasMessageContaining("the file changed");
    }
    JsonNode cancellation = runCommand("import", "--cancel").requireJson();
    assertThat(cancellation.path("releasedCount").asInt()).isEqualTo(200);
    assertThat(cancellation.path("reservedHolders"))
        .map(JsonNode::asText)
        .containsExactly("vault/chest");
    CompletableFuture<CommandResult> earlyCall =
        CompletableFuture.supplyAsync(
            () -> runCommand("call", "vault/chest", "stop"), Thread.ofPlatform()::start);
    Polling.requireWithin(
        TIMEOUT,
        "an input is queued",
        () -> client.get("/v1/admin/idle").path("queuedInputCount").asInt() > 0);

    JsonNode result = runCommand("import", writeLines(lines.toArray(String[]::new))).requireJson();

    assertThat(result.path("existingCount").asInt()).isEqualTo(200);
    earlyCall.join().requireSuccess();
    assertThat(client.inspect("vault/chest").path("state")).hasToString("{\"isStopped\":true}");
    assertThat(client.inspect("vault/chest").path("inventory")).hasSize(400);
    runCommand("import", writeLines(lines.toArray(String[]::new))).requireSuccess();
    runCommand("audit").requireSuccess();
  }

  @Test
  @Order(4)
  void cutsUnderLoadAreConsistentAndFailNoCall() throws Exception {
    for (int index = 0; index < TRADER_COUNT; index++) {
      Map<String, String> arguments =
          Map.of("item", "vault/item-" + index, "peer", "vault/peer-" + index);
      client.call(arguments.get("peer"), "stop", Map.of(), null);
      client.call("vault/trader-" + index, "provision", arguments, null);
      client.call("vault/trader-" + index, "trade", arguments, null);
    }
    try (CheckedLoad load = CheckedLoad.start(cluster, LoadOptions.createSmall("backup"))) {
      load.runFault(
          "backup",
          "all",
          () -> {
            runCommand("backup", directory.resolve("backup")).requireSuccess();
            int openExchangeCount = 0;
            for (int round = 0; round < 5; round++) {
              JsonNode audit = runCommand("audit").requireJson();
              assertThat(audit.at("/balances/gems").asInt()).isEqualTo(TRADER_COUNT);
              openExchangeCount += audit.path("openExchangeCount").asInt();
            }
            assertThat(openExchangeCount).isPositive();
          });
      stopTraders();
      load.runFault(
          "export",
          "all",
          () -> runCommand("export", directory.resolve("live.jsonl")).requireSuccess());
      CheckReport report = CheckReport.check(load.finish());
      report.requirePassed();
      assertThat(report.errorCounts()).doesNotContainKeys("unavailable", "outcome_unknown");
    }
  }

  @Test
  @Order(5)
  void damagedBackupAndExistingDataAreRefused() throws Exception {
    Path backup = directory.resolve("backup");
    Path target = directory.resolve("unused");
    assertThat(runCommand("backup", backup).requireFailure()).contains("not empty");
    assertThat(runCommand("restore", backup).requireFailure()).contains("not empty");
    for (String name : List.of("shard-1.data", "control.data", "manifest.json")) {
      Path file = backup.resolve(name);
      byte[] original = Files.readAllBytes(file);
      byte[] flipped = original.clone();
      flipped[original.length / 2] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, original.length / 2))) {
        Files.write(file, damaged);
        assertThat(CommandResult.execute("restore", backup, "--data-dir", target).requireFailure())
            .containsAnyOf("damaged", "not a complete backup");
      }
      Files.delete(file);
      assertThat(CommandResult.execute("restore", backup, "--data-dir", target).requireFailure())
          .contains("not a complete backup");
      Files.write(file, original);
    }
    assertThat(target).doesNotExist();
  }

  @Test
  @Order(6)
  void restoredClusterFinishesOpenTrades() throws Exception {
    Path restored = directory.resolve("restored");
    String originalClusterId = cluster.getClusterId();
    String originalToken = client.getToken();
    client.call("vault/speaker", "announce", Map.of(), null);
    cluster.close();
    CommandResult.execute("restore", directory.resolve("backup"), "--data-dir", restored)
        .requireSuccess();
    CommandResult startup =
        CommandResult.execute("cluster", "up", "--data-dir", restored, "--workers", 1, "--port", 0);
    cluster = LocalCluster.open(restored);
    startup.requireSuccess();
    client = cluster.createAdminClient();

    runCommand("audit").requireSuccess();
    assertThatThrownBy(
            () ->
                cluster
                    .createAdminClient(cluster.getWorkers(), originalToken)
                    .inspect("vault/bank"))
        .hasMessageContaining("unauthenticated");

    assertThat(readEventPosition()).as("above the event that followed the backup").isGreaterThan(1);
    Path unsettled = directory.resolve("unsettled.jsonl");
    assertThat(runCommand("export", unsettled).requireFailure()).contains("would lose them");
    runCommand("export", unsettled, "--omit-open-work").requireSuccess();
    stopTraders();
    client.setTicksPaused(true);
    client.waitUntilIdle(TIMEOUT);

    assertThat(cluster.getClusterId()).isNotEqualTo(originalClusterId);
    assertThat(runCommand("audit").requireJson().at("/balances/gems").asInt())
        .isEqualTo(TRADER_COUNT);
    for (int index = 0; index < TRADER_COUNT; index++) {
      JsonNode trader = client.inspect("vault/trader-" + index).path("state");
      JsonNode history = runCommand("history", "vault/item-" + index).requireJson();
      assertThat(trader.path("startedCount").asInt())
          .isPositive()
          .isEqualTo(trader.path("finishedCount").asInt())
          .isEqualTo(history.path("moveCount").asInt());
      assertThat(history.path("moves"))
          .map(move -> move.path("to"))
          .endsWith(history.path("holder"));
    }
  }

  @Test
  @Order(7)
  void exportRoundTripsIntoAnotherShardCount() throws Exception {
    Path first = directory.resolve("first.jsonl");
    Path second = directory.resolve("second.jsonl");
    client.call("vault/gone", "destroy", Map.of(), null);
    client.call("vault/speaker", "announce", Map.of(), "announcement-1");
    runCommand("quarantine", "add", "vault/peer-0", "--reason", "under review").requireSuccess();
    runCommand("method", "disable", "vault.trade").requireSuccess();
    runCommand("export", first).requireSuccess();
    long eventPosition = readEventPosition();
    JsonNode history = runCommand("history", "vault/item-0").requireJson();
    JsonNode version = client.inspect("vault/trader-0").path("version");
    Files.delete(world.resolve("scripts/clock.js"));
    assertThat(runCommand("export", first).requireFailure()).contains("already exists");
    cluster.close();
    cluster = LocalCluster.start(directory.resolve("imported"), new ClusterSize(1, 1, 2), world);
    client = cluster.createAdminClient();
    client.setTicksPaused(true);

    byte[] runtimeBytes = Files.readAllBytes(RuntimeFile.getDefaultPath(first));
    Path truncated =
        Files.write(
            directory.resolve("truncated"), Arrays.copyOf(runtimeBytes, runtimeBytes.length - 1));
    assertThat(runCommand("import", first, "--runtime-file", truncated).requireFailure())
        .contains("damaged");
    Path copy = writeLines("\uFEFF" + Files.readString(first).replace("\n", "\r\n\r\n"));
    Path otherRuntimeFile = RuntimeFile.getDefaultPath(directory.resolve("unsettled.jsonl"));
    assertThat(runCommand("import", copy).requireFailure()).contains(".runtime file is missing");
    assertThat(runCommand("import", first, "--runtime-file", otherRuntimeFile).requireFailure())
        .contains("belongs to another export");
    runCommand("import", copy, "--skip-runtime-check", "--dry-run").requireSuccess();
    CommandResult imported =
        runCommand("import", copy, "--runtime-file", RuntimeFile.getDefaultPath(first));
    imported.requireSuccess();
    assertThat(imported.error()).contains("no type 'clock'");
    assertThat(runCommand("history", "vault/item-0").requireJson()).isEqualTo(history);
    assertThat(client.inspect("vault/trader-0").path("version")).isEqualTo(version);
    runCommand("export", second).requireSuccess();

    assertThat(Files.readAllLines(second))
        .isEqualTo(Files.readAllLines(first))
        .containsAll(Files.readAllLines(SAMPLE_FILE));
    assertThat(runCommand("call", "vault/peer-0", "stop").requireFailure())
        .contains("until an operator lifts the quarantine: under review");
    assertThat(runCommand("call", "vault/trader-1", "trade").requireFailure()).contains("disabled");
    assertThat(runCommand("call", "vault/gone", "stop").requireFailure()).contains("not_found");
    long importedEventPosition = readEventPosition();
    assertThat(importedEventPosition).isGreaterThan(eventPosition);
    // Offsets are whole milliseconds in microseconds, so the remainder is the event count.
    assertThat(importedEventPosition % 1000).isEqualTo(eventPosition % 1000);
    client.call("vault/speaker", "announce", Map.of(), "announcement-1");
    assertThat(readEventPosition()).isEqualTo(importedEventPosition);
    assertThat(
            runCommand("call", "vault/speaker", "stop", "--call-id", "announcement-1")
                .requireFailure())
        .contains("call_id_conflict");
    assertThat(client.inspect("vault/bank").path("inventory"))
        .map(JsonNode::asText)
        .containsExactly("vault/sword", "vault/bag", "vault/axe");
  }

  @Test
  @Order(8)
  void auditFindsAPlantedDuplicate() throws Exception {
    runCommand("audit").requireSuccess();
    // The importer refuses this inventory, so the test sends the batch itself.
    ImportBatch.Line line =
        new ImportBatch.Line(
            "{\"id\":\"vault/copy\",\"state\":{}}".getBytes(UTF_8),
            List.of(new ImportBatch.HeldItem("vault/sword", 4)),
            false,
            ObjectHistory.NONE);
    byte[] body = DataRoute.IMPORT_LINES.requestCodec().encode(new ImportBatch(List.of(line)));
    client
        .openStream(
            "POST",
            DataClient.PATH_PREFIX + DataRoute.IMPORT_LINES.name(),
            BodyPublishers.ofByteArray(body),
            TIMEOUT)
        .close();

    CommandResult audit = runCommand("audit");

    assertThat(audit.exitCode()).isEqualTo(1);
    assertThat(audit.output())
        .contains("duplicate_item", "vault/sword", "vault/bank", "vault/copy");
  }

  private static long readEventPosition() throws Exception {
    try (var events =
        new BufferedReader(
            new InputStreamReader(
                client.openStream(
                    "GET", "/v1/objects/vault/speaker/events", BodyPublishers.noBody(), TIMEOUT),
                UTF_8))) {
      return Long.parseLong(events.readLine().substring("id: ".length()));
    }
  }

  private static void stopTraders() throws Exception {
    for (int index = 0; index < TRADER_COUNT; index++) {
      client.call("vault/trader-" + index, "stop", Map.of(), null);
    }
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.execute(
        Stream.concat(
                Stream.of(arguments), Stream.of("--json", "--data-dir=" + cluster.getDirectory()))
            .toArray());
  }

  private static Path writeLines(String... lines) throws IOException {
    return Files.write(Files.createTempFile(directory, "import", ".jsonl"), List.of(lines));
  }

  private static String formatItem(String item, String holder) {
    return "{\"id\":\"%s\",\"state\":{},\"holder\":\"%s\"}".formatted(item, holder);
  }
}
