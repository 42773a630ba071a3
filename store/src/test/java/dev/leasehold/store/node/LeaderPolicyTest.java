package dev.leasehold.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.Reachability;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.peer.RoundTrip;
import dev.leasehold.store.peer.StoreMember;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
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
                id ->
                    new ReplicaStatus(
                        id,
                        1,
                        id < ledShardCount,
                        lagMillis,
                        /* hasResigned= */ id == 3 && name.endsWith("resigned"),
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

  private static LeaderPolicy createPolicy(List<NodeStatus> nodes) {
    return new LeaderPolicy(0, nodes, nodes, LeaderPolicy.Demand.NONE);
  }

  /** Each argument has the round trips, in ms, that one node measures to a, b and c. a leads. */
  @ParameterizedTest
  @CsvSource({
    "0 600 600, 600   0   1, 600   1   0, b",
    "0   1   1,  55   0   1,  55   1   0, b",
    "0  15  15,  15   0   1,  15   1   0,",
    "0 600   1, 600   0   1,   1   1   0,",
    "0   1 600,   1   0 600, 600 600   0,",
    "0 600 600, 600   0 300, 600 300   0,"
  })
  void transfersFromLeaderThatIsFarSlowerThanItsPeers(
      String fromA, String fromB, String fromC, String expectedName) {
    assertTransfer(
        expectedName,
        createTimedNode("a", 1, fromA),
        createTimedNode("b", 1, fromB),
        createTimedNode("c", 1, fromC));
  }

  /** As above, with the losses that each node has counted on fast links. */
  @ParameterizedTest
  @CsvSource({
    "0 2 1, 1 0 0, 2 0 0, b",
    "0 0 0, 2 0 0, 2 0 0,",
    "0 4 0, 4 0 0, 0 0 0,",
    "0 2 2, 2 0 2, 2 2 0,"
  })
  void transfersFromLeaderThatLosesPackets(
      String fromA, String fromB, String fromC, String expectedName) {
    assertTransfer(
        expectedName,
        createTimedNode("a", 1, "0 1 1", fromA, 0),
        createTimedNode("b", 1, "1 0 1", fromB, 0),
        createTimedNode("c", 1, "1 1 0", fromC, 0));
  }

  /** No status has met a loss yet. */
  @ParameterizedTest
  @CsvSource({"30, 1, 1, b", "15, 0, 0,", "1, 40, 1,", "30, 25, 28,"})
  void transfersFromLeaderWhoseMachineResendsManySegments(
      int permilleA, int permilleB, int permilleC, String expectedName) {
    assertTransfer(
        expectedName,
        createTimedNode("a", 1, "0 1 1", "0 0 0", 0, permilleA),
        createTimedNode("b", 1, "1 0 1", "0 0 0", 0, permilleB),
        createTimedNode("c", 1, "1 1 0", "0 0 0", 0, permilleC));
  }

  /** The first case has the steal times of a run on virtual machines. */
  @ParameterizedTest
  @CsvSource({"620, 470, 50, c", "300, 0, 0,", "620, 500, 550,", "0, 800, 0,"})
  void transfersFromLeaderThatGetsFarLessProcessorTime(
      int stallA, int stallB, int stallC, String expectedName) {
    assertTransfer(
        expectedName,
        createTimedNode("a", 1, "0 1 1", "0 0 0", stallA),
        createTimedNode("b", 1, "1 0 1", "0 0 0", stallB),
        createTimedNode("c", 1, "1 1 0", "0 0 0", stallC));
  }

  @ParameterizedTest
  @CsvSource({
    "0 600 600, 0 3 3, 800, LATENCY",
    "0 1 1, 0 3 3, 800, THROTTLING",
    "0 1 1, 0 3 3, 500, PACKET_LOSS",
    "0 1 1, 0 0 0, 500, SLOW_PROCESSOR",
    "0 1 1, 0 0 0, 100,"
  })
  void namesTheSymptomThatLoadIsLeastLikelyToCause(
      String roundTrips, String losses, int stallPermille, LeaderPolicy.Symptom expected) {
    NodeStatus leader = createTimedNode("a", 1, roundTrips, losses, stallPermille);
    LeaderPolicy policy =
        createPolicy(
            List.of(leader, createTimedNode("b", 1, "1 0 1"), createTimedNode("c", 1, "1 1 0")));
    assertThat(policy.findSymptom(leader)).isEqualTo(expected);
  }

  /** The first of {@code nodes} leads. */
  private static void assertTransfer(String expectedName, NodeStatus... nodes) {
    assertThat(createPolicy(List.of(nodes)).chooseTransfer(nodes[0], List.of(nodes[1], nodes[2])))
        .isEqualTo(
            expectedName == null
                ? null
                : new LeaderPolicy.Transfer(expectedName, LeaderPolicy.Reason.SPEED));
  }

  /** The leader is in zone x, and the peer in zone y. Each letter is a worker's zone. */
  @ParameterizedTest
  @CsvSource({"yyx, 0, ZONE", "yyx, 1,", "yx, 0,", "xyz, 0,", "xxy, 0,"})
  void prefersTheZoneOfMostWorkersIfThatKeepsTheBalance(
      String workerZones, int peerShardCount, LeaderPolicy.Reason expectedReason) {
    List<LinkMessage.Ping> pings =
        workerZones
            .chars()
            .mapToObj(
                zone ->
                    new LinkMessage.Ping(
                        "", NodeRole.WORKER, Character.toString(zone), true, List.of(0)))
            .toList();
    NodeStatus leader =
        createNode("a", Reachability.countPings(pings, "x", List.of(0), 2, 4), 1, 0);
    NodeStatus peer =
        createNode("b", Reachability.countPings(pings, "y", List.of(0), 2, 4), peerShardCount, 0);
    assertThat(createPolicy(List.of(leader, peer)).chooseTransfer(leader, List.of(peer)))
        .isEqualTo(expectedReason == null ? null : new LeaderPolicy.Transfer("b", expectedReason));
  }

  @Test
  void waitsForLaterStatusesBeforeATransferToASlowNode() {
    NodeStatus leader = createTimedNode("a", 1, "0 1 600");
    LeaderPolicy policy =
        createPolicy(
            List.of(
                leader, createTimedNode("b", 1, "1 0 600"), createTimedNode("c", 0, "600 600 0")));
    assertThat(
            policy.countConfirmationRounds(
                leader, new LeaderPolicy.Transfer("b", LeaderPolicy.Reason.LEADERS)))
        .isLessThan(10);
    // An election, and two round trips of 600 ms.
    assertThat(
            policy.countConfirmationRounds(
                leader, new LeaderPolicy.Transfer("c", LeaderPolicy.Reason.LEADERS)))
        .isGreaterThan(20);
  }

  @Test
  void doesNotBalanceTowardSlowNode() {
    List<NodeStatus> nodes =
        List.of(
            createTimedNode("a", 2, "0 1 600"),
            createTimedNode("b", 2, "1 0 600"),
            createTimedNode("c", 0, "600 600 0"));
    assertThat(createPolicy(nodes).chooseTransfer(nodes.getFirst(), nodes.subList(1, 3))).isNull();
  }

  @Test
  void doesNotBalanceTowardNodeThatHasResignedAnotherGroup() {
    NodeStatus leader = createTimedNode("a", 3, "0 0 0");
    NodeStatus resigned = createTimedNode("b-resigned", 0, "0 0 0");
    assertThat(createPolicy(List.of(leader, resigned)).chooseTransfer(leader, List.of(resigned)))
        .isNull();
  }

  @Test
  void electsAColdNodeLastAndDoesNotBalanceTowardIt() {
    NodeStatus leader = createTimedNode("c", 3, "0 0 0");
    NodeStatus cold = createTimedNode("a-cold", 0, "0 0 0");
    NodeStatus warm = createTimedNode("b", 0, "0 0 0");
    LeaderPolicy policy = createPolicy(List.of(leader, cold, warm));

    assertThat(policy.rankNodes()).containsExactly("b", "c", "a-cold");
    assertThat(policy.chooseTransfer(leader, List.of(cold))).isNull();
    assertThat(policy.chooseTransfer(leader, List.of(cold, warm)))
        .isEqualTo(new LeaderPolicy.Transfer("b", LeaderPolicy.Reason.BALANCE));
  }

  private static NodeStatus createTimedNode(
      String name, int ledShardCount, String roundTripMillis) {
    return createTimedNode(name, ledShardCount, roundTripMillis, "0 0 0", 0);
  }

  private static NodeStatus createTimedNode(
      String name,
      int ledShardCount,
      String roundTripMillis,
      String lossCounts,
      int stallPermille) {
    return createTimedNode(name, ledShardCount, roundTripMillis, lossCounts, stallPermille, 0);
  }

  private static NodeStatus createTimedNode(
      String name,
      int ledShardCount,
      String roundTripMillis,
      String lossCounts,
      int stallPermille,
      int retransmissionPermille) {
    NodeStatus node = createNode(name, new Reachability(1, 1, 2, 4), ledShardCount, 0);
    String[] counts = lossCounts.split(" +", -1);
    String[] values = roundTripMillis.split(" +", -1);
    List<RoundTrip> roundTrips =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    new RoundTrip(
                        Character.toString('a' + index),
                        1000 * Long.parseLong(values[index]),
                        Integer.parseInt(counts[index])))
            .toList();
    return new NodeStatus(
        "test",
        node.shardMap(),
        name,
        "",
        true,
        false,
        true,
        0,
        node.reachability(),
        List.of(),
        node.replicas(),
        null,
        false,
        1,
        List.of(),
        0,
        roundTrips,
        ShardCatalog.createInitial(ShardMap.createUniform(1, true)),
        stallPermille,
        0,
        retransmissionPermille,
        /* isCold= */ name.endsWith("cold"));
  }

  @Test
  void comparesOnlyTheWorkersOfTheShard() {
    NodeStatus leader = createNode("a", countPings(8, 0, 2), 1, 0);
    NodeStatus controlReplica = createNode("b", countPings(8, 200, 2), 1, 0);
    assertThat(
            createPolicy(List.of(leader, controlReplica))
                .chooseTransfer(leader, List.of(controlReplica)))
        .isNull();

    NodeStatus cutOff = createNode("c", countPings(2, 200, 2), 1, 0);
    assertThat(createPolicy(List.of(cutOff, leader)).chooseTransfer(cutOff, List.of(leader)))
        .isEqualTo(new LeaderPolicy.Transfer("a", LeaderPolicy.Reason.WORKERS));
  }

  @Test
  void movesShardFromLeaderThatGatewaysDoNotReach() {
    NodeStatus leader = createNode("a", countPings(30, 0, 0), 1, 0);
    NodeStatus peer = createNode("b", countPings(30, 0, 2), 1, 0);
    assertThat(createPolicy(List.of(leader, peer)).chooseTransfer(leader, List.of(peer)))
        .isEqualTo(new LeaderPolicy.Transfer("b", LeaderPolicy.Reason.WORKERS));
  }

  /** Returns the reachability of a replica of shard 0. */
  private static Reachability countPings(int workerCount, int otherWorkerCount, int gatewayCount) {
    List<LinkMessage.Ping> pings = new ArrayList<>();
    pings.addAll(
        Collections.nCopies(
            workerCount, new LinkMessage.Ping("", NodeRole.WORKER, null, true, List.of(0))));
    pings.addAll(
        Collections.nCopies(
            otherWorkerCount, new LinkMessage.Ping("", NodeRole.WORKER, null, true, List.of(1))));
    pings.addAll(
        Collections.nCopies(
            gatewayCount, new LinkMessage.Ping("", NodeRole.GATEWAY, null, true, List.of(0, 1))));
    return Reachability.countPings(pings, null, List.of(0), 2, 4);
  }

  @Test
  void movesShardToWorkersThatReachControlLeader() {
    NodeStatus leader = createNode("a", new Reachability(50, 0, 2, 4), 1, 0);
    NodeStatus peer = createNode("b", new Reachability(50, 50, 2, 4), 1, 0);

    assertThat(createPolicy(List.of(leader, peer)).chooseTransfer(leader, List.of(peer)))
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

    assertThat(createPolicy(List.of(leader, peer)).chooseTransfer(leader, List.of(peer)))
        .isEqualTo(expectedReason == null ? null : new LeaderPolicy.Transfer("a", expectedReason));
  }

  @ParameterizedTest
  @CsvSource({"3, 24", "4, 24", "5, 24", "6, 24", "12, 24", "9, 9", "11, 11", "16, 32", "23, 23"})
  void spreadsLeadersOverNodes(int nodeCount, int shardCount) {
    List<Integer> groupIds = IntStream.range(0, shardCount).boxed().toList();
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
                ShardMap.createUniform(shardCount, false),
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
                                new GroupConfiguration(
                                    placement.getReplicaNames(id).stream()
                                        .map(ReplicaId::parse)
                                        .toList(),
                                    List.of()),
                                false))
                    .toList());

    int lastTransferRound = 0;
    for (int round = 0; round < 24; round++) {
      for (int id : groupIds) {
        List<NodeStatus> nodes = placement.getReplicaNames(id).stream().map(getStatus).toList();
        LeaderPolicy.Transfer transfer =
            new LeaderPolicy(
                    id, nodes, names.stream().map(getStatus).toList(), LeaderPolicy.Demand.NONE)
                .chooseTransfer(getStatus.apply(leaders.get(id)), nodes);
        if (transfer != null) {
          leaders.set(id, transfer.successorName());
          lastTransferRound = round;
        }
      }
    }

    assertThat(lastTransferRound).isLessThan(12);
    for (String name : names) {
      assertThat(Collections.frequency(leaders, name))
          .isBetween(shardCount / nodeCount, Math.ceilDiv(shardCount, nodeCount));
    }
  }
}
