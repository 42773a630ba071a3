package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.client.CallOptions;
import dev.leasehold.client.FindOptions;
import dev.leasehold.client.LeaseholdClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Indexes and bulk sends through the command line, the client libraries and the console. */
class IndexClusterTest {
  private static final int ORC_COUNT = 600;
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      const ZONE_COUNT = 3;
      export default defineObject({
        indexes: {
          byZone: (state) => [state.number % ZONE_COUNT, state.number],
          byMailCount: (state) => state.mailCount,
        },
        methods: { receiveMail: (ctx) => ++ctx.state.mailCount, ignore() {} },
      });
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static LocalCluster cluster;
  @AutoClose static LeaseholdClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"), new ClusterSize(2, 1, 2), writeWorld(SCRIPT));
    String token = cluster.readAdminToken();
    client = LeaseholdClient.builder(cluster.getWorkerUrls(), () -> token).build();
    Path lines = directory.resolve("orcs.jsonl");
    Files.write(
        lines,
        IntStream.range(0, ORC_COUNT)
            .mapToObj(
                number ->
                    "{\"id\":\"orc/%d\",\"state\":{\"number\":%d,\"mailCount\":0}}"
                        .formatted(number, number))
            .toList());
    execute("import", lines).requireSuccess();
  }

  private static Path writeWorld(String script) throws IOException {
    Path world = directory.resolve("world");
    Files.writeString(Files.createDirectories(world.resolve("scripts")).resolve("orc.js"), script);
    return world;
  }

  private static CommandResult execute(Object... arguments) {
    return CommandResult.execute(
        Stream.concat(Stream.of(arguments), Stream.of("--data-dir", cluster.getDirectory()))
            .toArray());
  }

  private static int countOrcs(String index, int firstPart) {
    return client
        .find("orc", index, FindOptions.DEFAULTS.withPrefix(List.of(firstPart)).withLimit(1_000))
        .objects()
        .size();
  }

  @Test
  void followsADeploymentAndItsRollback() throws Exception {
    assertThat(countOrcs("byZone", 0)).isEqualTo(ORC_COUNT / 3);
    Path world = writeWorld(SCRIPT.replace("= 3", "= 2"));
    assertThat(execute("deploy", world, "--canary", 10).requireFailure())
        .contains("a canary cannot change or remove an index", "orc.byZone");
    CommandResult deployment = execute("deploy", world);
    assertThat(deployment.requireSuccess() + deployment.error())
        .contains("until they are built: orc.byZone.");
    assertThat(countOrcs("byZone", 0)).isEqualTo(ORC_COUNT / 2);
    execute("rollback").requireSuccess();
    assertThat(countOrcs("byZone", 0)).isEqualTo(ORC_COUNT / 3);
    assertThat(
            execute("find", "orc", "byZone", "--from", "[2]", "--to", "[2, 6]", "--reverse")
                .requireSuccess())
        .isEqualToIgnoringWhitespace("ID KEY orc/5 [2,5] orc/2 [2,2]");
  }

  @Test
  void sendsOnceWhileAWorkerDiesAndAShardIsAdded() throws Exception {
    String jobId =
        client.sendToType("orc", "receiveMail", null, ORC_COUNT / 4, CallOptions.DEFAULTS);
    execute("shard", "add", "--no-wait").requireSuccess();
    cluster.killNode("worker-2");
    cluster.startNode("worker-2");
    cluster.waitUntilReady("worker-2");
    execute("bulk-send", "start", "orc", "receiveMail", "--rate", ORC_COUNT / 5, "--wait")
        .requireSuccess();
    execute("shard", "wait").requireSuccess();
    execute("wait-idle").requireSuccess();

    assertThat(execute("bulk-send", "list").requireSuccess())
        .containsPattern(jobId + " +orc +receiveMail +done +" + ORC_COUNT);
    assertThat(countOrcs("byMailCount", 2)).isEqualTo(ORC_COUNT);
    assertThat(execute("bulk-send", "cancel", jobId).requireSuccess()).contains("done");
  }

  @Test
  void servesTypeScriptClientAndConsole() throws Exception {
    assertThat(countOrcs("byZone", 1)).isEqualTo(ORC_COUNT / 3);
    new ClientPrograms(cluster, directory).runNodeTest("indexes.test.js");
  }
}
