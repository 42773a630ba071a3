package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.testkit.history.TestWorld;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change of a shard's leader must not cost workers their objects. */
class StoreElectionTest {
  private static final SimulatedWorld WORLD = new SimulatedWorld(List.of(TestWorld.getSources(1)));

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, WORLD, new SimulatedCluster.Options(3, 1, 3, 500_000, ExecutorLimits.DEFAULT));
  private int callCount;

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  @BeforeEach
  void activateObjects() {
    awaitSuccesses(submitCalls());
  }

  @Test
  void electionsCauseNoRejectedWriteAndNoReload() {
    for (int delayMicros = 0; delayMicros < 5_000; delayMicros += 500) {
      List<CompletableFuture<ObjectReply>> replies = submitCalls();
      cluster.runFor(Duration.ofNanos(delayMicros * 1_000L));
      cluster.shards.getFirst().deposeLeader(50 * Scheduler.MILLISECOND);
      awaitSuccesses(replies);
      cluster.runFor(Duration.ofMillis(500));
    }
    assertLeasesUnchanged();
  }

  @Test
  void leaderThatHearsNoWorkerHandsOverInsteadOfExpiringThem() {
    String leaderName = cluster.shards.getFirst().findLeaderName();
    cluster.network.block(
        cluster.workers.keySet().stream()
            .map(name -> new SimulatedNetwork.Direction(name, leaderName))
            .toList());
    cluster.runFor(Duration.ofSeconds(4));

    assertThat(cluster.shards.getFirst().findLeaderName()).isNotNull().isNotEqualTo(leaderName);
    awaitSuccesses(submitCalls());
    assertLeasesUnchanged();
  }

  @Test
  void recoveryLastsUntilTheWorkersOfThePreviousTermHaveAttachedOrWereReplaced() {
    SimulatedGroup shard = cluster.shards.getFirst();
    shard.deposeLeader(1);
    cluster.runFor(Duration.ofMillis(300));
    assertThat(shard.getLeaderHost().isRecovering()).isFalse();

    cluster.sendRequest(0, new ShardRequest.MoveObject("counter/0", "worker-2"));
    cluster.killNode(shard.findLeaderName());
    cluster.killNode("worker-2");
    shard.deposeLeader(1);
    cluster.runFor(Duration.ofMillis(1_500));
    assertThat(shard.getLeaderHost().isRecovering()).isTrue();

    cluster.runFor(Duration.ofSeconds(1));
    assertThat(shard.getLeaderHost().isRecovering()).isFalse();
  }

  @Test
  void newLeaderEndsTheLeasesWhoseRevocationOrGrantWasLost() {
    List<String> objectIds = List.of("counter/0", "counter/1");
    objectIds.forEach(id -> cluster.sendRequest(0, new ShardRequest.MoveObject(id, "worker-2")));
    cluster.runFor(Duration.ofMillis(300));
    SimulatedGroup shard = cluster.shards.getFirst();
    String leaderName = shard.findLeaderName();
    cluster.network.block(List.of(new SimulatedNetwork.Direction(leaderName, "worker-2")));
    // Lifting a quarantine revokes the lease. The second object then gets a new one.
    objectIds.forEach(id -> cluster.sendRequest(0, new ShardRequest.SetQuarantine(id, null)));
    cluster.sendRequest(0, new ShardRequest.MoveObject("counter/1", "worker-2"));
    assertThat(cluster.readWorkerCounter("leasehold.leases.revoked")).isZero();

    shard.restrictLeaders(name -> !name.equals(leaderName));
    shard.deposeLeader(1);
    cluster.runFor(Duration.ofMillis(500));

    assertThat(cluster.readWorkerCounter("leasehold.leases.revoked")).isEqualTo(2);
    awaitSuccesses(submitCalls());
    ShardResponse.Status status =
        (ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus());
    assertThat(status.rejectedRecordCount()).isZero();
    assertThat(status.expiredRegistrationCount()).isZero();
  }

  private List<CompletableFuture<ObjectReply>> submitCalls() {
    return IntStream.range(0, 6)
        .mapToObj(
            index ->
                cluster.submitCall(
                    "counter/" + index, "append", "{\"token\":\"" + callCount++ + "\"}"))
        .toList();
  }

  private void awaitSuccesses(List<CompletableFuture<ObjectReply>> replies) {
    replies.forEach(
        reply -> assertThat(cluster.waitFor(reply)).isInstanceOf(ObjectReply.Success.class));
  }

  private void assertLeasesUnchanged() {
    ShardResponse.Status status =
        (ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus());
    assertThat(status.rejectedRecordCount()).isZero();
    assertThat(status.expiredRegistrationCount()).isZero();
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ALL))
        .hasSize(6)
        .allMatch(object -> object.header().epoch() == 1);
  }
}
