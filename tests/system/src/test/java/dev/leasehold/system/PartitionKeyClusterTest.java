package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.protocol.ShardMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PartitionKeyClusterTest {
  private static final int SHARD_COUNT = 3;
  private static final int ORC_COUNT = 2_100;
  private static final String ZONE = "unit/{district7}";

  @TempDir Path directory;

  @Test
  void keepsAPartitionOnOneShardAlsoAfterARestore() throws Exception {
    Path world = Files.createDirectories(directory.resolve("world/scripts")).getParent();
    Files.writeString(
        world.resolve("scripts/unit.js"),
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ count: 0 }),
          tickIntervalMs: 60000,
          tick() {},
          methods: {
            add: (ctx) => (ctx.state.count += 1),
            async addToAll(ctx, { ids }) {
              const counts = await Promise.all(ids.map((id) => ctx.call(id, "add", {})));
              return counts.reduce((sum, count) => sum + count);
            },
          },
        });
        """);
    Path backup = directory.resolve("backup");
    try (LocalCluster cluster =
        LocalCluster.start(
            directory.resolve("original"), new ClusterSize(1, 1, SHARD_COUNT), world)) {
      callOrcs(cluster, 1);
      verifyShards(cluster);
      CommandResult.execute("backup", backup, "--data-dir", cluster.getDirectory())
          .requireSuccess();
    }
    Path restored = directory.resolve("restored");
    CommandResult.execute("restore", backup, "--data-dir", restored).requireSuccess();
    CommandResult startup =
        CommandResult.execute(
            "cluster", "up", "--data-dir", restored, "--workers=1", "--stores=1", "--port=0");
    try (LocalCluster cluster = LocalCluster.open(restored)) {
      startup.requireSuccess();
      callOrcs(cluster, 2);
      verifyShards(cluster);
    }
  }

  /**
   * Calls each orc through its zone, and one object on each shard whose ID has no partition key.
   */
  private static void callOrcs(LocalCluster cluster, int expectedCount) throws IOException {
    String token = cluster.readAdminToken();
    ShardMap map = ShardMap.createUniform(SHARD_COUNT, false);
    List<String> plainIds =
        map.getShardIds().stream()
            .map(
                shardId ->
                    IntStream.range(0, 100)
                        .mapToObj(index -> "unit/" + index)
                        .filter(id -> map.getShardId(id) == shardId)
                        .findFirst()
                        .orElseThrow())
            .toList();
    try (LeaseholdClient client =
        LeaseholdClient.builder(cluster.getClientUrls(), () -> token).build()) {
      for (int firstIndex = 0; firstIndex < ORC_COUNT; firstIndex += 100) {
        List<String> ids =
            IntStream.range(firstIndex, firstIndex + 100).mapToObj(index -> ZONE + index).toList();
        assertThat(client.call(ZONE, "addToAll", Map.of("ids", ids)).result().asInt())
            .isEqualTo(100 * expectedCount);
      }
      assertThat(client.call(ZONE, "addToAll", Map.of("ids", plainIds)).result().asInt())
          .isEqualTo(SHARD_COUNT * expectedCount);
    }
  }

  private static void verifyShards(LocalCluster cluster) throws IOException {
    JsonNode listing =
        CommandResult.execute("shard", "list", "--json", "--data-dir", cluster.getDirectory())
            .requireJson();
    int shardId = ShardMap.createUniform(SHARD_COUNT, true).getShardId(ZONE);
    assertThat(listing.path("usesPartitionKeys").asBoolean()).isTrue();
    assertThat(listing.path("shards"))
        .hasSize(SHARD_COUNT)
        .allSatisfy(
            shard -> {
              assertThat(shard.path("leader").asText()).isEqualTo("store-1");
              assertThat(shard.path("objectCount").asInt())
                  .isEqualTo(shard.path("id").asInt() == shardId ? ORC_COUNT + 2 : 1);
            });
    assertThat(listing.path("largePartitions"))
        .hasToString(
            "[{\"key\":\"district7\",\"shard\":%d,\"activeObjectCount\":%d}]"
                .formatted(shardId, ORC_COUNT + 1));
    assertThat(
            CommandResult.execute("shard", "list", "--data-dir", cluster.getDirectory())
                .requireSuccess())
        .contains("00000000-55555555", "aaaaaaab-ffffffff", "district7");
  }
}
