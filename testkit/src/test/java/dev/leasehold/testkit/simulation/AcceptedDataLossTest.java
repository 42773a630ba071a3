package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard continues from an older log than the other, as after {@code node recover}. */
class AcceptedDataLossTest extends ScriptedClusterTestBase {
  private static final String SENDER = findObjectId(0);
  private static final String RECEIVER = findObjectId(1);

  AcceptedDataLossTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ received: [] }),
          methods: {
            post(ctx, { to, token }) { ctx.send(to, "receive", token); },
            publish(ctx, length) { ctx.publish("news", "x".repeat(length)); },
            ask: (ctx, { to, token }) => ctx.call(to, "echoLater", token),
            async echoLater(ctx, token) { await ctx.sleep(8_000); return token; },
            async store(ctx, request) { ctx.state.received.push(await ctx.call(ctx.id, "ask", request)); },
            start(ctx, request) { ctx.send(ctx.id, "store", request); },
            async askAfterSleep(ctx, to) {
              await ctx.sleep(5_000);
              const token = Math.random();
              ctx.state.received.push((await ctx.call(to, "echoLater", token)) === token);
            },
            receive(ctx, token) { ctx.state.received.push(token); },
          },
          queries: { listReceived: (ctx) => ctx.state.received },
        });
        """);
    cluster =
        new SimulatedCluster(
            1, world, new SimulatedCluster.Options(3, 2, 1, 500_000, ExecutorLimits.DEFAULT));
  }

  @ParameterizedTest
  @CsvSource({"0, '[1,2,3,4,5,6]'", "1, '[1,5,6]'"})
  void deliversEverySendThatIsSavedAfterTheLoss(int lostShardId, String expectedTokens) {
    postTokens(1);
    List<ShardResponse.StorageEntry> survivor =
        new SimulatedBackup(cluster).takeBackup().get(lostShardId);
    postTokens(2, 3);
    recoverShard(lostShardId, survivor);
    postTokens(4);
    cluster.runFor(Duration.ofSeconds(1));
    // This survivor has missed the first recovery too.
    recoverShard(lostShardId, survivor);
    postTokens(5);
    cluster.storeNames.forEach(cluster::killNode);
    cluster.storeNames.forEach(cluster::startNode);
    postTokens(6);
    assertThat(callMethod(RECEIVER, "listReceived", "{}")).isEqualTo(expectedTokens);
  }

  @Test
  void feedReportsASegmentThatAnotherShardHasLostAsAGap() {
    String feedId = "leasehold-feed/news";
    int lostShardId = 1 - ShardMap.createUniform(2, false).getShardId(feedId);
    var survivor = new SimulatedBackup(cluster).takeBackup().get(lostShardId);
    List<Boolean> isLost =
        IntStream.range(0, 4)
            .mapToObj(
                slot ->
                    ShardMap.createUniform(2, false)
                            .getShardId("leasehold-segment/leasehold-feed:news:" + slot)
                        == lostShardId)
            .toList();
    assertThat(isLost).contains(true, false);
    isLost.forEach(_ -> callMethod(SENDER, "publish", "270000"));
    cluster.waitUntilIdle();
    recoverShard(lostShardId, survivor);

    callMethod(feedId, "claim", "{'group':'all'}");
    for (int offset = 0; offset < isLost.size(); offset++) {
      assertThat(callMethod(feedId, "read", "{'from':%d,'to':%d}".formatted(offset, offset + 1)))
          .startsWith(isLost.get(offset) ? "null" : "[");
    }
  }

  @Test
  void newHandlerDoesNotGetTheResponseToALostOne() {
    var survivor = new SimulatedBackup(cluster).takeBackup().getFirst();
    callMethod(SENDER, "start", "{'to':'%s','token':'lost'}".formatted(RECEIVER));
    cluster.runFor(Duration.ofSeconds(1));
    recoverShard(0, survivor);

    callMethod(SENDER, "start", "{'to':'%s','token':'new'}".formatted(RECEIVER));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(callMethod(SENDER, "listReceived", "{}")).isEqualTo("['new']");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivingHandlerDoesNotGetTheResponseToItsLostStep(boolean isReloaded) {
    submitCall(SENDER, "askAfterSleep", "'" + RECEIVER + "'");
    cluster.runFor(Duration.ofMillis(500));
    var survivor = new SimulatedBackup(cluster).takeBackup().getFirst();
    cluster.runFor(Duration.ofSeconds(5));
    recoverShard(0, survivor);
    cluster.runFor(Duration.ofSeconds(1));
    if (isReloaded) {
      // The call of the repeated step stays valid under a later offset.
      cluster = cluster.restoreBackup(new SimulatedBackup(cluster).takeBackup());
    }
    cluster.runFor(Duration.ofSeconds(14));
    assertThat(callMethod(SENDER, "listReceived", "{}")).isEqualTo("[true]");
  }

  private void restartWithAcceptedLoss() {
    cluster.isDataLossAccepted = true;
    cluster.storeNames.forEach(cluster::killNode);
    cluster.storeNames.forEach(cluster::startNode);
    cluster.runFor(Duration.ofSeconds(2));
  }

  @Test
  void shardRaisesItsRestoreIdWithoutTheControlGroup() {
    restartWithAcceptedLoss();
    var status = (ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus());
    assertThat(status.settings().getRestoreId()).isPositive();
  }

  @Test
  void settingsFromBeforeTheLossDoNotLowerTheRestoreId() {
    restartWithAcceptedLoss();
    var recovered =
        ((ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus())).settings();
    cluster.sendRequest(
        0,
        new ShardRequest.SetSettings(recovered.withEventNumberOffset(0).withTicksPaused(true, 1)));

    var status = (ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus());
    assertThat(status.settings().ticksPaused()).isTrue();
    assertThat(status.settings().getRestoreId()).isEqualTo(recovered.getRestoreId());
  }

  private void recoverShard(int shardId, List<ShardResponse.StorageEntry> survivor) {
    var shards = new ArrayList<>(new SimulatedBackup(cluster).takeBackup());
    shards.set(shardId, survivor);
    cluster.isDataLossAccepted = true;
    cluster = cluster.restoreBackup(shards);
  }

  private void postTokens(int... tokens) {
    for (int token : tokens) {
      assertThat(callMethod(SENDER, "post", "{'to':'%s','token':%d}".formatted(RECEIVER, token)))
          .isEqualTo("null");
    }
    cluster.waitUntilIdle();
  }

  private static String findObjectId(int shardId) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "box/" + index)
        .filter(id -> ShardMap.createUniform(2, false).getShardId(id) == shardId)
        .findFirst()
        .orElseThrow();
  }
}
