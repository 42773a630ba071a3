package dev.leasehold.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.Reachability;
import dev.leasehold.store.peer.ReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs the {@link LeaderPolicy} on a model of three store nodes and three workers, for every set of
 * failed links and every initial choice of leaders.
 */
class FailedLinksTest {
  private static final List<String> STORE_NAMES = List.of("store-1", "store-2", "store-3");
  private static final int NODES_PER_ROLE = 3;
  private static final List<Integer> GROUP_IDS = List.of(Frame.CONTROL_GROUP_ID, 0, 1);
  private static final int MAX_TRANSFER_COUNT = 10;

  /** The index of the store node that leads each group. */
  private final Map<Integer, Integer> leaders = new TreeMap<>();

  /** Bit {@code NODES_PER_ROLE * worker + store} is set if that link has failed. */
  private int failedWorkerLinks;

  private boolean hasFailedStoreLink;

  @Test
  void endsWithConnectedLeadersThatWorkersReach() {
    // Bit mask 511, with which no worker reaches any store node, is left out.
    for (boolean isFailed : List.of(false, true)) {
      hasFailedStoreLink = isFailed;
      for (failedWorkerLinks = 0; failedWorkerLinks < 511; failedWorkerLinks++) {
        for (int choice = 0; choice < 27; choice++) {
          leaders.putAll(
              Map.of(Frame.CONTROL_GROUP_ID, choice % 3, 0, choice / 3 % 3, 1, choice / 9));
          assertRecovery();
        }
      }
    }
  }

  private void assertRecovery() {
    String scenario =
        "failedWorkerLinks "
            + failedWorkerLinks
            + ", hasFailedStoreLink "
            + hasFailedStoreLink
            + ", leaders "
            + leaders;
    int transferCount = 0;
    while (GROUP_IDS.stream().anyMatch(this::tryTransfer)) {
      assertThat(++transferCount).as(scenario).isLessThan(MAX_TRANSFER_COUNT);
    }
    assertThat(leaders.values())
        .as(scenario)
        .allMatch(store -> countCommonWorkers(store, store) > 0, "reached by a worker")
        .allMatch(
            store -> leaders.values().stream().allMatch(peer -> areConnected(store, peer)),
            "connected to all leaders");
  }

  private boolean tryTransfer(int groupId) {
    int leader = leaders.get(groupId);
    NodeStatus leaderStatus = createStatus(leader);
    List<NodeStatus> nodes = listConnectedStores(leader).mapToObj(this::createStatus).toList();
    List<NodeStatus> successors =
        nodes.stream().filter(node -> !node.name().equals(leaderStatus.name())).toList();
    LeaderPolicy.Transfer transfer =
        new LeaderPolicy(groupId, nodes, nodes, LeaderPolicy.Demand.NONE)
            .chooseTransfer(leaderStatus, successors);
    if (transfer != null) {
      leaders.put(groupId, STORE_NAMES.indexOf(transfer.successorName()));
    }
    return transfer != null;
  }

  /** The link that can fail is the one between store-1 and store-3. */
  private boolean areConnected(int store, int peer) {
    return !hasFailedStoreLink || Math.abs(store - peer) < 2;
  }

  private IntStream listConnectedStores(int store) {
    return IntStream.range(0, NODES_PER_ROLE).filter(peer -> areConnected(store, peer));
  }

  private int countCommonWorkers(int store, int peer) {
    int requiredLinks = (1 << store) | (1 << peer);
    return (int)
        IntStream.range(0, NODES_PER_ROLE)
            .filter(
                worker -> ((failedWorkerLinks >> (NODES_PER_ROLE * worker)) & requiredLinks) == 0)
            .count();
  }

  private NodeStatus createStatus(int store) {
    int controlLeader = leaders.get(Frame.CONTROL_GROUP_ID);
    Reachability reachability =
        new Reachability(
            countCommonWorkers(store, store),
            countCommonWorkers(store, controlLeader),
            (int) listConnectedStores(store).count() - 1,
            (int) leaders.values().stream().filter(peer -> areConnected(store, peer)).count());
    List<ReplicaStatus> replicas =
        GROUP_IDS.stream()
            .map(
                id ->
                    new ReplicaStatus(
                        id,
                        1,
                        leaders.get(id) == store,
                        0,
                        false,
                        1,
                        GroupConfiguration.EMPTY,
                        false))
            .toList();
    return new NodeStatus(
        "test",
        ShardMap.createUniform(2, false),
        STORE_NAMES.get(store),
        "",
        true,
        false,
        true,
        0,
        reachability,
        List.of(),
        replicas);
  }
}
