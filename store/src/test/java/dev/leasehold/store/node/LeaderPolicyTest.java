package dev.leasehold.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.Reachability;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.peer.StoreMember;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderPolicyTest {
  private static NodeStatus createNode(
      String name, Reachability reachability, int ledShardCount, long lagMillis) {
    List<ReplicaStatus> replicas =
        IntStream.range(0, 4)
            .mapToObj(
                id ->
                    new ReplicaStatus(
                        id,
                        1,
                        id < ledShardCount,
                        lagMillis,
                        false,
                        1,
                        GroupConfiguration.EMPTY,
                        false))
            .toList();
    return new NodeStatus(
        "test",
        ShardMap.createUniform(4, false),
        name,
        "",
        true,
        false,
        true,
        0,
        reachability,
        List.of(),
        replicas);
  }

  @Test
  void comparesOnlyTheWorkersOfTheShard() {
    NodeStatus leader = createNode("a", countPings(8, 0, 2), 1, 0);
    NodeStatus controlReplica = createNode("b", countPings(8, 200, 2), 1, 0);
    assertThat(
            new LeaderPolicy(0, List.of(leader, controlReplica))
                .chooseTransfer(leader, List.of(controlReplica)))
        .isNull();

    NodeStatus cutOff = createNode("c", countPings(2, 200, 2), 1, 0);
    assertThat(new LeaderPolicy(0, List.of(cutOff, leader)).chooseTransfer(cutOff, List.of(leader)))
        .isEqualTo(new LeaderPolicy.Transfer("a", LeaderPolicy.Reason.WORKERS));
  }

  @Test
  void movesShardFromLeaderThatGatewaysDoNotReach() {
    NodeStatus leader = createNode("a", countPings(30, 0, 0), 1, 0);
    NodeStatus peer = createNode("b", countPings(30, 0, 2), 1, 0);
    assertThat(new LeaderPolicy(0, List.of(leader, peer)).chooseTransfer(leader, List.of(peer)))
        .isEqualTo(new LeaderPolicy.Transfer("b", LeaderPolicy.Reason.WORKERS));
  }

  /** Returns the reachability of a replica of shard 0. */
  private static Reachability countPings(int workerCount, int otherWorkerCount, int gatewayCount) {
    List<LinkMessage.Ping> pings = new ArrayList<>();
    pings.addAll(
        Collections.nCopies(
            workerCount, new LinkMessage.Ping("", NodeRole.WORKER, true, List.of(0))));
    pings.addAll(
        Collections.nCopies(
            otherWorkerCount, new LinkMessage.Ping("", NodeRole.WORKER, true, List.of(1))));
    pings.addAll(
        Collections.nCopies(
            gatewayCount, new LinkMessage.Ping("", NodeRole.GATEWAY, true, List.of(0, 1))));
    return Reachability.countPings(pings, List.of(0), 2, 4);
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
    "151, 1, 4, 2, 900, WORKERS",
    "151, 1, 3, 2, 900,",
    "100, 3, 4, 1,   0,",
    "100, 2, 5, 2,   0, LEADERS",
    " 60, 2, 5, 0,   0, LEADERS",
    " 60, 2, 4, 0,   0,",
    "  0, 2, 5, 0,   0, LEADERS",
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

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 12})
  void spreadsLeadersOverNodes(int nodeCount) {
    List<Integer> groupIds = IntStream.range(0, 24).boxed().toList();
    List<String> names = IntStream.range(0, nodeCount).mapToObj(index -> "n" + index).toList();
    ReplicaPlacement placement =
        new ReplicaPlacement(
            groupIds,
            names.stream().map(name -> new StoreMember(name, "", null, false, 1, 3)).toList());
    List<String> leaders = new ArrayList<>();
    groupIds.forEach(id -> leaders.add(Collections.min(placement.getReplicaNames(id))));
    Function<String, NodeStatus> getStatus =
        name ->
            new NodeStatus(
                "test",
                ShardMap.createUniform(24, false),
                name,
                "",
                true,
                false,
                true,
                0,
                new Reachability(1, 1, 2, 24),
                List.of(),
                groupIds.stream()
                    .filter(id -> placement.getReplicaNames(id).contains(name))
                    .map(
                        id ->
                            new ReplicaStatus(
                                id,
                                1,
                                leaders.get(id).equals(name),
                                0,
                                false,
                                1,
                                GroupConfiguration.EMPTY,
                                false))
                    .toList());

    for (int round = 0; round < 24; round++) {
      for (int id : groupIds) {
        List<NodeStatus> nodes = placement.getReplicaNames(id).stream().map(getStatus).toList();
        LeaderPolicy.Transfer transfer =
            new LeaderPolicy(id, nodes).chooseTransfer(getStatus.apply(leaders.get(id)), nodes);
        if (transfer != null) {
          leaders.set(id, transfer.successorName());
        }
      }
    }

    for (String name : names) {
      assertThat(Collections.frequency(leaders, name))
          .isBetween(24 / nodeCount - 1, 24 / nodeCount + 2);
    }
  }
}
