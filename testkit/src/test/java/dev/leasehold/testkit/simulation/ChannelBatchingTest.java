package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An object of shard 0 sends to an object of each other shard. */
class ChannelBatchingTest {
  private static final int SHARD_COUNT = 25;
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ count: 0 }),
        methods: {
          add: (ctx) => void ctx.state.count++,
          sendToAll: (ctx, { ids }) => ids.forEach((id) => ctx.send(id, "add")),
        },
        queries: { getCount: (ctx) => ctx.state.count },
      });
      """;

  private final SimulatedWorld world =
      new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          world,
          new SimulatedCluster.Options(3, SHARD_COUNT, 1, 500_000, ExecutorLimits.DEFAULT));
  private long transferCount;

  @AfterEach
  void closeWorld() {
    world.close();
  }

  @Test
  void busyLeaderSendsFewerTransfersPerEntryThanThereAreShards() {
    List<String> targets = IntStream.range(1, SHARD_COUNT).mapToObj(this::findObjectId).toList();
    String arguments = targets.stream().collect(joining("\",\"", "{\"ids\":[\"", "\"]}"));
    String sender = findObjectId(0);
    cluster.waitFor(cluster.submitCall(sender, "sendToAll", arguments));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.shards.getFirst().addCommitDelay(3 * Scheduler.MILLISECOND);
    cluster.shards.forEach(shard -> shard.proposalListener = this::countTransfers);
    int initialEntryCount = cluster.shards.getFirst().getCommittedCount();

    for (int index = 0; index < 100; index++) {
      var _ = cluster.submitCall(sender, "sendToAll", arguments);
      cluster.runFor(Duration.ofMillis(1));
    }
    cluster.runFor(Duration.ofMillis(20));

    int entryCount = cluster.shards.getFirst().getCommittedCount() - initialEntryCount;
    assertThat(transferCount).as("transfers").isLessThan((long) entryCount * SHARD_COUNT / 2);
    assertThat(targets).map(this::readCount).containsOnly("101");
  }

  private void countTransfers(byte[] entry) {
    transferCount +=
        Command.Entry.CODEC.decode(entry).commands().stream()
            .filter(Command.Receive.class::isInstance)
            .count();
  }

  private String findObjectId(int shardId) {
    ShardMap map = ShardMap.createUniform(SHARD_COUNT, false);
    return IntStream.range(0, 10_000)
        .mapToObj(index -> "box/" + index)
        .filter(objectId -> map.getShardId(objectId) == shardId)
        .findFirst()
        .orElseThrow();
  }

  private String readCount(String objectId) {
    ObjectReply reply = cluster.waitFor(cluster.submitCall(objectId, "getCount", "{}"));
    return new String(((ObjectReply.Success) reply).result(), UTF_8);
  }
}
