package dev.leasehold.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.migration.Upgrade;
import dev.leasehold.store.migration.UpgradeCheck;
import dev.leasehold.store.node.DataDirectory;
import dev.leasehold.store.storage.DurableFiles;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades three store nodes of 0.4.0 whose snapshots and logs differ; see {@code generate.js}
 * beside the archive.
 */
final class UpgradeClusterTest {
  private static final Path ARCHIVE =
      Path.of("src/test/resources/stored-format/0.4.0-replicas/fixtures.zip");
  private static final List<String> RELAYS =
      IntStream.range(0, 12).mapToObj(index -> "relay/{group}" + index).toList();

  @TempDir Path directory;

  @BeforeEach
  void extractCluster() throws IOException {
    LocalCluster.create(directory, new ClusterSize(1, 3, 3), 0);
    StoredFixtures.extractDataDirectory(ARCHIVE, directory);
  }

  @Test
  void losesNothingIfAllNodesAreKilledDuringTheUpgrade() throws Exception {
    try (LocalCluster cluster = LocalCluster.open(directory)) {
      cluster.completeBootstrap();
      for (String logText : List.of("Upgrading shard", "Upgraded shard")) {
        cluster.startMissingNodes();
        assertThat(
                Polling.waitUntil(
                    Duration.ofSeconds(60),
                    Duration.ofMillis(2),
                    () -> hasStoreLogged(cluster, logText)))
            .as(logText)
            .isTrue();
        cluster.killAllNodes();
      }
      cluster.startMissingNodes();
      verifyWorld(cluster);
    }
  }

  @Test
  void nodeWithoutControlReplicaConvertsNothingBeforeAnotherNodeRuns() throws Exception {
    Path store = directory.resolve("store-1");
    DurableFiles.deleteRecursively(
        DataDirectory.resolveReplicaDirectory(store, Frame.CONTROL_GROUP_ID));
    Map<Path, Integer> hashes = hashFiles(store);
    try (LocalCluster cluster = LocalCluster.open(directory)) {
      cluster.completeBootstrap();
      cluster.startNode("store-1");
      Polling.awaitCondition(
          "store-1 waits", () -> hasStoreLogged(cluster, "Waiting for a store node"));
      assertThat(hashFiles(store)).isEqualTo(hashes);
      cluster.startMissingNodes();
      verifyWorld(cluster);
    }
  }

  /** The release is only in the control group's log. */
  @Test
  void checkSeesTheStoredReleasesAndItsFailureChangesNoFile() throws Exception {
    Path store = directory.resolve("store-2");
    Map<Path, Integer> hashes = hashFiles(store);
    var config =
        new StoreNodeConfig(
            "store-2",
            store,
            "test",
            3,
            Map.of("store-2", "127.0.0.1:1"),
            "127.0.0.1:1",
            null,
            false);
    UpgradeCheck check =
        stored -> {
          throw new IOException(
              stored.activeNumber() + " " + stored.releases().getLast().sources().keySet());
        };

    assertThatThrownBy(() -> Upgrade.checkDataDirectory(config, null, check))
        .hasMessageStartingWith("1 ")
        .hasMessageContaining("scripts/relay.js");
    assertThat(hashFiles(store)).isEqualTo(hashes);
  }

  private void verifyWorld(LocalCluster cluster) throws Exception {
    cluster.waitUntilReady();
    AdminClient client = cluster.createAdminClient();
    assertThat(client.get("/v1/admin/shards").path("usesPartitionKeys")).hasToString("false");
    JsonNode deposits =
        new ObjectMapper()
            .readTree(StoredFixtures.extractPath(ARCHIVE, "deposits.json", directory).toFile());
    Map<String, Integer> depositCounts = new HashMap<>();
    // Newest first: a lost call that ran again would have another result.
    for (JsonNode deposit : deposits.valueStream().toList().reversed()) {
      String objectId = deposit.path("object").asText();
      JsonNode result =
          client
              .call(objectId, "deposit", Map.of(), deposit.path("callId").asText())
              .path("result");
      if (deposit.has("result")) {
        assertThat(result).as(deposit.toString()).isEqualTo(deposit.path("result"));
      }
      depositCounts.merge(objectId, 1, Integer::sum);
    }
    for (String relay : RELAYS) {
      client.call(relay, "stop", Map.of(), null);
    }
    client.waitUntilIdle(Duration.ofSeconds(60));
    Map<String, JsonNode> states = new HashMap<>();
    for (String relay : RELAYS) {
      states.put(relay, client.inspect(relay).path("state"));
    }
    states.forEach(
        (relay, state) -> {
          assertThat(state.path("depositCount").asInt())
              .as(relay)
              .isEqualTo(depositCounts.get(relay));
          assertThat(state.path("misorderedCount").asInt()).as(relay).isZero();
          states.forEach(
              (sender, senderState) ->
                  assertThat(state.path("receivedCounts").path(sender).asInt())
                      .as("%s to %s", sender, relay)
                      .isPositive()
                      .isEqualTo(senderState.path("sentCount").asInt()));
        });
  }

  private static boolean hasStoreLogged(LocalCluster cluster, String text) throws IOException {
    for (LocalNode store : cluster.getStores()) {
      Path file = cluster.getLogFile(store.name());
      if (Files.exists(file) && new String(Files.readAllBytes(file), UTF_8).contains(text)) {
        return true;
      }
    }
    return false;
  }

  private static Map<Path, Integer> hashFiles(Path root) throws IOException {
    Map<Path, Integer> hashes = new HashMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }
}
