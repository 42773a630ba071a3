package dev.leasehold.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.peer.StoreMember;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@link ReplicaPlacement} and {@link ConfigurationPlanner} on a model of a cluster. */
class RebalancingTest {
  private static final int MAX_ROUND_COUNT = 60;

  private static final class ClusterModel {
    final List<StoreMember> members = new ArrayList<>();
    final Set<String> stoppedNames = new HashSet<>();
    final Map<Integer, GroupConfiguration> configurations = new HashMap<>();
    final List<Integer> groupIds;
    final int zoneCount;
    final int groupSize;
    final Random random;
    final List<String> copyDestinations = new ArrayList<>();

    ClusterModel(int nodeCount, int shardCount, int zoneCount, int groupSize, long seed) {
      this.zoneCount = zoneCount;
      this.groupSize = groupSize;
      random = new Random(seed);
      groupIds = ShardMap.createUniform(shardCount, false).listGroupIds();
      IntStream.range(0, nodeCount).forEach(_ -> addNode());
      ReplicaPlacement placement = new ReplicaPlacement(groupIds, members);
      groupIds.forEach(
          id ->
              configurations.put(
                  id, new GroupConfiguration(toIds(placement.getReplicaNames(id)), List.of())));
    }

    static List<ReplicaId> toIds(List<String> names) {
      return names.stream().map(ReplicaId::parse).toList();
    }

    void addNode() {
      int index = members.size();
      members.add(
          new StoreMember(
              "n" + index,
              "",
              zoneCount == 0 ? null : "z" + index % zoneCount,
              false,
              1,
              groupSize));
    }

    /**
     * In each round, the leaders act in a random order, and on a placement that may be outdated.
     */
    void runUntilStable() {
      for (int round = 0; round < MAX_ROUND_COUNT; round++) {
        Map<Integer, GroupConfiguration> previous = Map.copyOf(configurations);
        List<Integer> order = new ArrayList<>(groupIds);
        Collections.shuffle(order, random);
        ReplicaPlacement placement = createPlacement();
        for (int groupId : order) {
          changeGroup(groupId, placement.getReplicaNames(groupId));
          placement = random.nextInt(4) == 0 ? createPlacement() : placement;
        }
        if (configurations.equals(previous)) {
          return;
        }
      }
      throw new AssertionError("The configurations keep changing: " + configurations);
    }

    ReplicaPlacement createPlacement() {
      return new ReplicaPlacement(
          new ReplicaPlacement.Inputs(
              groupIds, members, Map.copyOf(configurations), stoppedNames, Set.of()));
    }

    void changeGroup(int groupId, List<String> targetNames) {
      GroupConfiguration old = configurations.get(groupId);
      List<String> runningNames =
          members.stream()
              .map(StoreMember::name)
              .filter(name -> !stoppedNames.contains(name))
              .toList();
      GroupConfiguration next =
          new ConfigurationPlanner(
                  new ReplicaId("none", 0),
                  targetNames,
                  runningNames.stream().collect(Collectors.toMap(name -> name, ReplicaId::parse)),
                  Set.copyOf(toIds(runningNames.stream().filter(old::includesNode).toList())),
                  stoppedNames)
              .planConfiguration(old);
      assertThat(countSpareVoters(next))
          .as("%s after %s", next, old)
          .isGreaterThanOrEqualTo(countSpareVoters(old));
      if (groupId != Frame.CONTROL_GROUP_ID) {
        next.learners().stream()
            .map(ReplicaId::nodeName)
            .filter(name -> !old.includesNode(name))
            .forEach(copyDestinations::add);
      }
      configurations.put(groupId, next);
    }

    long countSpareVoters(GroupConfiguration configuration) {
      return configuration.listVoterNames().stream()
              .filter(name -> !stoppedNames.contains(name))
              .count()
          - (configuration.voters().size() / 2 + 1);
    }

    long countReplicas(String name) {
      return configurations.values().stream().filter(group -> group.includesNode(name)).count();
    }
  }

  @ParameterizedTest
  @CsvSource({"9, 9, 0, 3", "12, 32, 3, 3", "32, 32, 0, 3", "30, 64, 3, 5"})
  void copiesOnlyTheReplicasThatANewNodeGets(
      int nodeCount, int shardCount, int zoneCount, int groupSize) {
    ClusterModel cluster = new ClusterModel(nodeCount, shardCount, zoneCount, groupSize, 1);
    cluster.runUntilStable();
    cluster.copyDestinations.clear();
    cluster.addNode();
    cluster.runUntilStable();
    assertThat(cluster.copyDestinations)
        .containsOnly("n" + nodeCount)
        .hasSizeBetween(
            shardCount * groupSize / (nodeCount + 3),
            Math.ceilDiv(shardCount * groupSize, nodeCount));
  }

  @Test
  void convergesAfterRandomAdditionsRemovalsAndOutages() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed * 7919L);
      int groupSize = random.nextBoolean() ? 3 : 5;
      ClusterModel cluster =
          new ClusterModel(
              groupSize + random.nextInt(6),
              1 + random.nextInt(8),
              random.nextInt(4),
              groupSize,
              seed);
      for (int step = 0; step < 5; step++) {
        int stoppedCount = random.nextInt(groupSize / 2 + 1);
        for (int count = 0; count < stoppedCount; count++) {
          cluster.stoppedNames.add("n" + random.nextInt(cluster.members.size()));
        }
        cluster.addNode();
        if (random.nextBoolean()) {
          int index = random.nextInt(cluster.members.size());
          cluster.members.set(index, cluster.members.get(index).markRemoved());
        }
        cluster.runUntilStable();
        cluster.stoppedNames.clear();
        cluster.runUntilStable();
        for (GroupConfiguration group : cluster.configurations.values()) {
          assertThat(group.voters()).as("seed %d", seed).hasSize(groupSize);
          assertThat(group.learners()).as("seed %d", seed).isEmpty();
        }
        assertThat(cluster.members)
            .as("seed %d", seed)
            .filteredOn(StoreMember::isRemoved)
            .allMatch(member -> cluster.countReplicas(member.name()) == 0);
      }
    }
  }
}
