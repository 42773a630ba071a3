package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.store.storage.DurableFiles;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Imports, exports, backups and a recovery, each while ranges move. */
class DataDuringMovesClusterTest {
  private static final Path WORLD =
      Path.of(System.getProperty("leasehold.home"), "tests/system/src/test/resources/repair-world");
  private static final int OBJECT_COUNT = 4_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = LocalCluster.start(directory.resolve("cluster"), new ClusterSize(1, 3, 1), WORLD);
    runCommand("import", writeObjects("first"));
  }

  @Test
  void exportAndBackupHaveEveryObjectOnce() throws Exception {
    runCommand("shard", "add", "--count=2", "--no-wait");
    waitForMove();
    runCommand("import", writeObjects("second"));
    assertThat(runCommand("shard", "wait")).contains("[0,1,2]");
    Path expected = exportWorld("expected");
    assertThat(Files.readAllLines(expected)).hasSize(2 * OBJECT_COUNT);

    runCommand("shard", "remove", 0, 1, "--no-wait");
    waitForMove();
    runCommand("backup", directory.resolve("backup"));
    assertThat(exportWorld("moving")).hasSameBinaryContentAs(expected);
    runCommand("audit");
    assertThat(runCommand("shard", "wait")).contains("[2]");
    assertThat(exportWorld("moved")).hasSameBinaryContentAs(expected);

    cluster.close();
    Path restored = directory.resolve("restored");
    CommandResult.execute("restore", directory.resolve("backup"), "--data-dir", restored)
        .requireSuccess();
    CommandResult startup =
        CommandResult.execute(
            "cluster", "up", "--data-dir", restored, "--workers=1", "--stores=1", "--port=0");
    cluster = LocalCluster.open(restored);
    startup.requireSuccess();
    assertThat(exportWorld("restored")).hasSameBinaryContentAs(expected);
    runCommand("shard", "remove", 2);
    assertThat(exportWorld("restored-and-moved")).hasSameBinaryContentAs(expected);
  }

  @Test
  void changeContinuesFromOneSurvivingStoreNode() throws Exception {
    Path expected = exportWorld("expected");
    runCommand("shard", "add", "--count=2", "--no-wait");
    waitForMove();
    cluster.killAllNodes();
    DurableFiles.deleteRecursively(cluster.getDataDirectory("store-2"));
    DurableFiles.deleteRecursively(cluster.getDataDirectory("store-3"));

    CommandResult.execute(
            "node", "recover", cluster.getDataDirectory("store-1"), "--accept-data-loss")
        .requireSuccess();
    cluster.startMissingNodes();
    cluster.waitUntilReady();

    assertThat(runCommand("shard", "wait")).contains("[0,1,2]");
    assertThat(exportWorld("recovered")).hasSameBinaryContentAs(expected);
    runCommand("call", "account/first-1", "emitEvent");
  }

  private void waitForMove() throws Exception {
    AdminClient client = cluster.createAdminClient();
    Polling.awaitCondition(
        "a range is moving",
        () -> client.get("/v1/admin/shards/change").path("activity").asText().startsWith("moving"));
  }

  private Path writeObjects(String prefix) throws IOException {
    return Files.write(
        directory.resolve(prefix + ".jsonl"),
        IntStream.range(0, OBJECT_COUNT)
            .mapToObj(
                index ->
                    "{\"id\":\"account/%s-%d\",\"state\":{\"index\":%d},\"balances\":{\"gold\":1}}"
                        .formatted(prefix, index, index))
            .toList());
  }

  private Path exportWorld(String name) {
    Path file = directory.resolve(name + ".jsonl");
    runCommand("export", file);
    return file;
  }

  private String runCommand(Object... arguments) {
    return CommandResult.execute(
            Stream.concat(Stream.of(arguments), Stream.of("--data-dir=" + cluster.getDirectory()))
                .toArray())
        .requireSuccess();
  }
}
