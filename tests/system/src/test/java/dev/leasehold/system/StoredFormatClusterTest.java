package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a committed data directory, so that a change of any stored format is noticed. {@code
 * generate.sh} wrote it.
 */
final class StoredFormatClusterTest {
  private static final Path RESOURCES = Path.of("src/test/resources");

  @Test
  void opensFormatVersion1AndFinishesItsTrade(@TempDir Path directory) throws Exception {
    LocalCluster.create(directory, new ClusterSize(1, 1, 2), 0);
    extractArchive(RESOURCES.resolve("stored-format/version-1.zip"), directory);
    try (LocalCluster cluster = LocalCluster.open(directory)) {
      cluster.completeBootstrap();
      cluster.startMissingNodes();
      cluster.waitUntilReady();
      AdminClient client = cluster.createAdminClient();
      client.call("vault/trader", "stop", Map.of(), null);
      client.waitUntilIdle(Duration.ofSeconds(60));

      JsonNode trader = client.inspect("vault/trader").path("state");
      assertThat(trader.path("startedCount").asInt())
          .isPositive()
          .isEqualTo(trader.path("finishedCount").asInt())
          .isEqualTo(client.get("/v1/admin/history?id=vault/item").path("moveCount").asInt());
      Path export = directory.resolve("export.jsonl");
      CommandResult.execute("audit", "--data-dir", directory).requireSuccess();
      CommandResult.execute("export", export, "--data-dir", directory).requireSuccess();
      assertThat(Files.readAllLines(export))
          .containsAll(Files.readAllLines(RESOURCES.resolve("data-world/objects.jsonl")));
    }
  }

  /**
   * Takes the store's files and the cluster ID from the archive, and keeps the free ports of the
   * new cluster.
   */
  private static void extractArchive(Path archive, Path directory) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        Stream<Path> paths = Files.walk(zip.getPath("store-1"))) {
      for (Path source : paths.toList()) {
        Files.copy(source, directory.resolve(source.toString()));
      }
      String clusterId =
          new ObjectMapper()
              .readTree(Files.readString(zip.getPath("cluster.json")))
              .path("clusterId")
              .asText();
      Path layout = directory.resolve("cluster.json");
      Files.writeString(
          layout,
          Files.readString(layout).replace(LocalCluster.open(directory).getClusterId(), clusterId));
    }
  }
}
