package dev.leasehold.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.peer.StoreMember;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final Map<String, String> ADDRESSES =
      Stream.of("a", "b", "c", "d", "e")
          .collect(Collectors.toMap(name -> name, name -> name + ":1"));

  private static Membership createMembership(
      String name, Integer replicaCount, StoreMember... savedMembers) {
    return new Membership(
        new StoreNodeConfig(
            name, Path.of(name), "test", 1, ADDRESSES, "", null, true, 1, replicaCount),
        1 << 30,
        List.of(savedMembers));
  }

  private static StoreMember createMember(int replicaCount) {
    return new StoreMember("a", "a:1", null, false, 0, replicaCount);
  }

  @Test
  void defaultsToFiveReplicasOnlyInNewOrRestoredCluster() {
    StoreMember seed = createMember(StoreMember.SEED_REPLICA_COUNT);
    assertThat(createMembership("a", null, seed).getReplicaCount()).isEqualTo(5);
    assertThat(createMembership("a", 3, seed).getReplicaCount()).isEqualTo(3);
    assertThat(createMembership("a", null, createMember(0)).getReplicaCount()).isEqualTo(3);
    assertThat(createMembership("a", null).getReplicaCount()).isEqualTo(3);
  }

  @Test
  void heapOfPeerCountsUntilItLeavesTheVotersOrReportsAnotherSize() {
    StoreMember small = createMembership("a", 3).listMembers().getFirst().withHeapBytes(100);
    Membership peer =
        createMembership("b", 3, small, new StoreMember("c", "c:1", null, false, 1, 3));
    List<String> voters = List.of("a", "b", "c", "d");
    assertThat(StoreMember.getMinHeapBytes(peer.listMembers(), voters)).isEqualTo(100);
    assertThat(StoreMember.getMinHeapBytes(peer.listMembers(), List.of("b", "c", "d")))
        .isEqualTo(1 << 30);

    peer.mergeMembers(createMembership("a", 3, small).listMembers());
    peer.mergeMembers(List.of(small));

    assertThat(StoreMember.getMinHeapBytes(peer.listMembers(), voters)).isEqualTo(1 << 30);
  }

  @Test
  void removedNodesDialEachOther() {
    Membership removed = createMembership("b", 3, createMember(3).markRemoved());
    assertThat(removed.getPeerAddresses(_ -> false)).doesNotContainKey("a");
    removed.removeMember("b");
    assertThat(removed.getPeerAddresses(_ -> false)).containsKey("a");
  }

  @Test
  void adoptsHighestReplicaCountOfAnyMember() {
    Membership raised = createMembership("a", 5, createMember(3));
    Membership peer = createMembership("b", 3, createMember(3));

    raised.mergeMembers(peer.listMembers());
    peer.mergeMembers(raised.listMembers());

    assertThat(raised.getReplicaCount()).isEqualTo(5);
    assertThat(peer.listMembers()).extracting(StoreMember::replicaCount).containsExactly(5, 5);
  }
}
