package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.forwarding.SessionRegistry;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions after {@code node recover}. */
class RecoveredSessionTest extends SessionTestBase {
  /** Includes players of both shards, because the gateway object's ID is random. */
  private static final List<String> PLAYERS =
      IntStream.range(0, 6).mapToObj(index -> "box/" + index).toList();

  RecoveredSessionTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ disconnectCount: 0 }),
          onDisconnect: (ctx) => void ctx.state.disconnectCount++,
          methods: {
            countSessions: (ctx) => [ctx.sessions.length, ctx.state.disconnectCount],
            setDailyTimer(ctx) { ctx.setTimer("daily", 86_400_000, "setDailyTimer"); },
          },
        });
        """);
    cluster =
        new SimulatedCluster(
            1, world, new SimulatedCluster.Options(3, 2, 1, 500_000, ExecutorLimits.DEFAULT));
    assertThat(PLAYERS)
        .map(player -> ShardMap.createUniform(2, false).getShardId(player))
        .contains(0, 1);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "0, false", "1, false"})
  void endsSessionWhoseDetachmentIsLost(int lostShardId, boolean losesAttachment) {
    PLAYERS.forEach(this::countSessions);
    var survivor = new SimulatedBackup(cluster).takeBackup().get(lostShardId);
    var attachments = PLAYERS.stream().map(player -> attach("worker-0", player, "phone")).toList();
    // An attachment that is still in the other shard's outbox would be sent again, and not be lost.
    cluster.runFor(Duration.ofSeconds(1));
    if (!losesAttachment) {
      cluster.runFor(Duration.ofMillis(ExecutorLimits.DEFAULT.idleTimeoutMillis() + 1_000));
      survivor = new SimulatedBackup(cluster).takeBackup().get(lostShardId);
      attachments.forEach(SessionRegistry.Attachment::close);
      cluster.runFor(Duration.ofSeconds(1));
    }
    var shards = new ArrayList<>(new SimulatedBackup(cluster).takeBackup());
    shards.set(lostShardId, survivor);
    cluster.isDataLossAccepted = true;
    cluster = cluster.restoreBackup(shards);
    cluster.runFor(Duration.ofSeconds(30));

    for (String player : PLAYERS) {
      boolean isSessionLost =
          losesAttachment && ShardMap.createUniform(2, false).getShardId(player) == lostShardId;
      assertThat(countSessions(player)).isEqualTo(isSessionLost ? "[0,0]" : "[0,1]");
    }
    assertThat(listDeadLetters()).isEmpty();
  }

  /** The recovery follows the attachments at once, so the other shard may send them again. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void endsSessionWhoseLostAttachmentIsResent(int lostShardId) {
    PLAYERS.forEach(this::countSessions);
    var survivor = new SimulatedBackup(cluster).takeBackup().get(lostShardId);
    PLAYERS.forEach(player -> attach("worker-0", player, "phone"));
    var shards = new ArrayList<>(new SimulatedBackup(cluster).takeBackup());
    shards.set(lostShardId, survivor);
    cluster.isDataLossAccepted = true;
    cluster = cluster.restoreBackup(shards);
    cluster.runFor(Duration.ofSeconds(30));

    for (String player : PLAYERS) {
      if (ShardMap.createUniform(2, false).getShardId(player) == lostShardId) {
        assertThat(countSessions(player)).isIn("[0,0]", "[0,1]");
      } else {
        assertThat(countSessions(player)).isEqualTo("[0,1]");
      }
    }
    assertThat(listDeadLetters()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void endsSessionOfInactiveObjectWithAnotherTimer(int lostShardId) {
    PLAYERS.forEach(player -> callMethod(player, "setDailyTimer", "{}"));
    endsSessionWhoseDetachmentIsLost(lostShardId, /* losesAttachment= */ false);
  }

  @Test
  void keepsSessionWhoseConnectionIsOpen() {
    var attachments = PLAYERS.stream().map(player -> attach("worker-0", player, "phone")).toList();
    cluster.isDataLossAccepted = true;
    cluster.shards.forEach(shard -> shard.deposeLeader(1));
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(PLAYERS).map(this::countSessions).containsOnly("[1,0]");
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(PLAYERS).map(this::countSessions).containsOnly("[1,0]");

    attachments.forEach(SessionRegistry.Attachment::close);
    cluster.runFor(Duration.ofSeconds(12));
    assertThat(PLAYERS).map(this::countSessions).containsOnly("[0,1]");
  }

  private String countSessions(String player) {
    return callMethod(player, "countSessions", "{}");
  }
}
