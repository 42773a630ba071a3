package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the data that 0.5.0 wrote. {@code generate.js} beside the fixtures shows their content, and
 * they are never regenerated.
 */
final class StoredFormat5ClusterTest {
  private static final Path WORLD = Path.of("src/test/resources/stored-format/0.5.0");
  private static final List<String> PHASES = List.of("saved", "logged");
  private static final int ORC_COUNT = 40;
  private static final int GATE_COUNT = 12;

  @TempDir Path directory;

  @Test
  void opensDataDirectoryAndFinishesItsWork() throws Exception {
    LocalCluster.create(directory, new ClusterSize(1, 1, 2), 0);
    StoredFixtures.extractDataDirectory(WORLD.resolve("fixtures.zip"), directory);
    try (LocalCluster cluster = LocalCluster.open(directory)) {
      cluster.completeBootstrap();
      cluster.startMissingNodes();
      cluster.waitUntilReady();
      finishOpenWork(cluster);
    }
  }

  @Test
  void restoresBackupAndFinishesItsWork() throws Exception {
    try (LocalCluster cluster = restoreCluster(extractPath("backup"))) {
      finishOpenWork(cluster);
    }
  }

  @Test
  void restoresArchiveAndFinishesItsWork() throws Exception {
    Path archive = extractPath("archive");
    String firstCutOption =
        "--at=" + AdminClient.JSON.readTree(extractPath("cut.json").toFile()).path("timeMillis");
    try (LocalCluster cluster = restoreCluster(archive, "--at=latest")) {
      finishOpenWork(cluster);
    }
    assertThat(
            CommandResult.execute(
                    "inspect", "orc/7", firstCutOption, "--archive", archive, "--json")
                .requireJson()
                .path("state"))
        .hasToString("{\"hp\":7,\"mail\":[]}");
  }

  @Test
  void importsExport() throws Exception {
    Path export = extractPath("export.jsonl");
    extractPath("export.jsonl.runtime");
    try (LocalCluster cluster =
        LocalCluster.start(directory.resolve("imported"), new ClusterSize(1, 1, 1), WORLD)) {
      cluster.createAdminClient().setTicksPaused(true);
      runCommand(cluster, "import", export);
      Path secondExport = directory.resolve("second.jsonl");
      runCommand(cluster, "export", secondExport);
      assertThat(Files.readAllLines(secondExport)).containsAll(Files.readAllLines(export));
      verifyIndex(cluster, 0);
      verifySettledState(cluster, PHASES.subList(0, 1));
    }
  }

  private LocalCluster restoreCluster(Object... arguments) throws IOException {
    Path restored = directory.resolve("restored");
    CommandResult.execute(
            Stream.concat(Stream.of("restore", "--data-dir=" + restored), Stream.of(arguments))
                .toArray())
        .requireSuccess();
    CommandResult startup =
        CommandResult.execute(
            "cluster", "up", "--data-dir", restored, "--workers=1", "--stores=1", "--port=0");
    LocalCluster cluster = LocalCluster.open(restored);
    if (startup.exitCode() != 0) {
      cluster.close();
    }
    startup.requireSuccess();
    return cluster;
  }

  private void finishOpenWork(LocalCluster cluster) throws Exception {
    AdminClient client = cluster.createAdminClient();
    assertThat(cluster.readShardIds()).containsExactly(1, 2, 3);
    verifyIndex(cluster, 100);
    assertThat(runCommand(cluster, "audit").path("openExchangeCount").asInt()).isEqualTo(2);
    assertThat(listJobs(cluster, "sentCount"))
        .map(Integer::parseInt)
        .hasSameSizeAs(PHASES)
        .allMatch(sentCount -> sentCount > 0 && sentCount < ORC_COUNT);

    client.setTicksPaused(false);
    runCommand(cluster, "import", extractPath("gates.jsonl"));
    Polling.awaitCondition(
        "the bulk sends end", () -> listJobs(cluster, "status").equals(List.of("done", "done")));
    client.setTicksPaused(true);
    client.waitUntilIdle(Duration.ofSeconds(60));

    for (int index = 0; index < ORC_COUNT; index++) {
      assertThat(client.inspect("orc/" + index).at("/state/mail"))
          .map(JsonNode::asText)
          .containsExactlyInAnyOrderElementsOf(PHASES);
    }
    for (int index = 0; index < GATE_COUNT; index++) {
      JsonNode received = client.inspect("gate/" + index).at("/state/received");
      assertThat(received).hasSize((index < 2 ? 4 : 3) * PHASES.size());
      for (String phase : PHASES) {
        assertThat(received)
            .map(JsonNode::asText)
            .filteredOn(text -> text.startsWith(phase))
            .containsExactly(phase + "-1", phase + "-2", phase + "-3");
      }
    }
    for (String phase : PHASES) {
      verifyFinishedHandlers(client, "hero/" + phase);
    }
    verifySettledState(cluster, PHASES);
    assertThat(runCommand(cluster, "audit").at("/balances/gems").asInt()).isEqualTo(12);
    assertThat(runCommand(cluster, "handlers", "list").findValues("method")).isEmpty();
  }

  /** Each call is a retry, so it returns the result of the suspended handler. */
  private static void verifyFinishedHandlers(AdminClient client, String prefix) throws Exception {
    assertThat(retryCall(client, prefix + "-finder", "findAndCall", "gate/0"))
        .hasToString("[[\"orc/0\",\"orc/2\"],true]");
    assertThat(retryCall(client, prefix + "-sleeper", "undoAndSleep", 180_000)).hasToString("2");
    assertThat(
            retryCall(
                client, prefix + "-initiator", "transact", List.of(prefix + "-locked", "gate/1")))
        .hasToString("2");
    assertThat(readCount(client, prefix + "-locked")).isEqualTo(2);
    assertThat(readCount(client, prefix + "-timer")).isEqualTo(1);
  }

  private static void verifyIndex(LocalCluster cluster, int hpOffset) throws IOException {
    assertThat(runCommand(cluster, "find", "orc", "byHp").path("objects"))
        .map(JsonNode::toString)
        .containsExactlyElementsOf(
            IntStream.range(0, ORC_COUNT)
                .boxed()
                .sorted(Comparator.comparing(index -> index % 2 == 0))
                .map(
                    index ->
                        "{\"id\":\"orc/%d\",\"key\":[%b,%d,\"épée\"]}"
                            .formatted(index, index % 2 == 0, hpOffset + index))
                .toList());
  }

  private static void verifySettledState(LocalCluster cluster, List<String> phases)
      throws Exception {
    AdminClient client = cluster.createAdminClient();
    List<String> letterIds = runCommand(cluster, "dead-letters", "list").findValuesAsText("id");
    assertThat(letterIds).hasSameSizeAs(phases);
    List<String> expectedMints = new ArrayList<>();
    for (String phase : phases) {
      String prefix = "hero/" + phase;
      JsonNode holder = client.inspect(prefix + "-holder");
      assertThat(holder.at("/state/values"))
          .hasToString(
              """
              [null,true,-1.5,"épée 🗡",{"$sortedMap":[["key",{"nested":[1]}]]},{"$bytes":"AQID"}]\
              """);
      assertThat(holder.path("inventory"))
          .map(JsonNode::asText)
          .containsExactly("item/{" + phase + "}sword", "item/{" + phase + "}shield");
      assertThat(holder.at("/state/tickCount")).isEqualTo(holder.path("tickNumber"));
      assertThat(retryCall(client, prefix + "-counter", "increment", Map.of())).hasToString("1");
      assertThat(readCount(client, prefix + "-counter")).as("with the transaction").isEqualTo(2);
      assertThatThrownBy(() -> client.call("orc/" + phase, "setHp", 1, "new"))
          .hasMessageContaining("not_found");
      client.call(prefix + "-letter", "increment", Map.of(), "new");
      expectedMints.add(prefix + "-holder hero.provision provision 100");
    }
    for (String id : letterIds) {
      runCommand(cluster, "dead-letters", "retry", id);
    }
    for (String phase : phases) {
      assertThat(readCount(client, "hero/" + phase + "-letter")).isEqualTo(2);
    }
    assertThat(runCommand(cluster, "ledger").path("entries"))
        .filteredOn(entry -> entry.at("/data/currency").asText().equals("gold"))
        .map(
            entry ->
                Stream.of("/object", "/data/method", "/data/callId", "/data/amount")
                    .map(pointer -> entry.at(pointer).asText())
                    .toList())
        .map(fields -> String.join(" ", fields))
        .containsExactlyElementsOf(expectedMints);
    assertThat(runCommand(cluster, "audit").at("/balances/gold").asInt())
        .isEqualTo(100 * phases.size());
  }

  private static JsonNode retryCall(
      AdminClient client, String objectId, String method, Object arguments) throws Exception {
    return client.call(objectId, method, arguments, method).path("result");
  }

  private static int readCount(AdminClient client, String objectId) throws Exception {
    return client.inspect(objectId).at("/state/count").asInt();
  }

  private static List<String> listJobs(LocalCluster cluster, String field) throws IOException {
    return runCommand(cluster, "bulk-send", "list").findValuesAsText(field);
  }

  private static JsonNode runCommand(LocalCluster cluster, Object... arguments) throws IOException {
    return CommandResult.execute(
            Stream.concat(
                    Stream.of(arguments),
                    Stream.of("--json", "--data-dir=" + cluster.getDirectory()))
                .toArray())
        .requireJson();
  }

  private Path extractPath(String name) throws IOException {
    return StoredFixtures.extractPath(WORLD.resolve("fixtures.zip"), name, directory);
  }
}
