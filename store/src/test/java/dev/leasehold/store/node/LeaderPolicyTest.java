package dev.leasehold.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.Reachability;
import dev.leasehold.store.peer.ReplicaStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderPolicyTest {
  private static NodeStatus createNode(
      String name, Reachability reachability, int ledShardCount, long lagMillis) {
    List<ReplicaStatus> replicas =
        IntStream.range(0, 4)
            .mapToObj(
                id -> new ReplicaStatus(id, 1, id < ledShardCount, lagMillis, false, 1, List.of()))
            .toList();
    return new NodeStatus(
        "test", 4, name, "", true, false, true, 0, reachability, List.of(), replicas);
  }

  @Test
  void movesShardToWorkersThatReachControlLeader() {
    NodeStatus leader = createNode("a", new Reachability(50, 0, 2, 4), 1, 0);
    NodeStatus peer = createNode("b", new Reachability(50, 50, 2, 4), 1, 0);

    assertThat(new LeaderPolicy(0, List.of(leader, peer)).chooseTransfer(leader, List.of(peer)))
        .isEqualTo(new LeaderPolicy.Transfer("b", LeaderPolicy.Reason.WORKERS));
  }

  /**
   * The leader is reached by 100 workers, reaches 2 store nodes and 4 leaders, and leads 2 shards.
   */
  @ParameterizedTest
  @CsvSource({
    "101, 2, 4, 1,   0,",
    "151, 1, 3, 2, 900, WORKERS",
    "100, 3, 4, 1,   0,",
    "100, 2, 5, 2,   0, LEADERS",
    " 60, 2, 5, 0,   0,",
    "100, 2, 4, 0,   0, BALANCE",
    "100, 2, 4, 0, 900,",
    "100, 1, 4, 0,   0,",
    "100, 2, 3, 0,   0,"
  })
  void transfersOnlyToClearlyBetterNode(
      int workerCount,
      int storeCount,
      int leaderCount,
      int ledShardCount,
      long lagMillis,
      LeaderPolicy.Reason expectedReason) {
    NodeStatus leader = createNode("b", new Reachability(100, 0, 2, 4), 2, 0);
    NodeStatus peer =
        createNode(
            "a",
            new Reachability(workerCount, 0, storeCount, leaderCount),
            ledShardCount,
            lagMillis);

    assertThat(new LeaderPolicy(0, List.of(leader, peer)).chooseTransfer(leader, List.of(peer)))
        .isEqualTo(expectedReason == null ? null : new LeaderPolicy.Transfer("a", expectedReason));
  }
}
