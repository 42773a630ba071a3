package dev.leasehold.store.node;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.peer.StoreMember;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The nodes that should hold each group. Every node computes the same placement from the same
 * members: distinct zones first, then even replica counts, then rendezvous hashing.
 */
final class ReplicaPlacement {

  private final Map<Integer, List<String>> replicaNames = new HashMap<>();
  private final List<Integer> groupIds;
  private final List<StoreMember> members;

  ReplicaPlacement(List<Integer> groupIds, Collection<StoreMember> members) {
    this.groupIds = groupIds;
    this.members = List.copyOf(members);
    int replicaCount =
        members.stream()
            .mapToInt(StoreMember::replicaCount)
            .reduce(StoreMember.MIN_REPLICA_COUNT, Math::max);
    Map<String, Integer> replicaCounts = new HashMap<>();
    for (int groupId : groupIds) {
      List<StoreMember> candidates =
          new ArrayList<>(members.stream().filter(member -> !member.isRemoved()).toList());
      List<String> names = new ArrayList<>();
      List<String> zones = new ArrayList<>();
      while (names.size() < replicaCount && !candidates.isEmpty()) {
        StoreMember chosen =
            Collections.min(
                candidates,
                Comparator.<StoreMember>comparingInt(
                        member -> Collections.frequency(zones, member.zone()))
                    .thenComparingInt(member -> replicaCounts.getOrDefault(member.name(), 0))
                    .thenComparingInt(
                        member -> HashCommon.murmurHash3(member.name().hashCode() * 8191 + groupId))
                    .thenComparing(StoreMember::name));
        candidates.remove(chosen);
        names.add(chosen.name());
        replicaCounts.merge(chosen.name(), 1, Integer::sum);
        if (chosen.zone() != null) {
          zones.add(chosen.zone());
        }
      }
      replicaNames.put(groupId, List.copyOf(names));
    }
  }

  List<String> getReplicaNames(int groupId) {
    return requireNonNull(replicaNames.get(groupId));
  }

  /**
   * Returns the voters that the group should have next. While it has a removed voter, they are
   * chosen among the running nodes if there are enough, so that the removal waits for no other
   * node. Those for which {@code hasSpace} holds are preferred in the same way.
   */
  List<String> chooseTargetNames(
      int groupId, List<String> voters, Predicate<String> isRunning, Predicate<String> hasSpace) {
    List<String> names = getReplicaNames(groupId);
    if (members.stream()
        .noneMatch(member -> member.isRemoved() && voters.contains(member.name()))) {
      return names;
    }
    for (Predicate<String> isUsable : List.of(isRunning.and(hasSpace), isRunning)) {
      if (names.stream().allMatch(isUsable)) {
        return names;
      }
      List<String> usableNames =
          new ReplicaPlacement(
                  groupIds,
                  members.stream().filter(member -> isUsable.test(member.name())).toList())
              .getReplicaNames(groupId);
      if (usableNames.size() == names.size()) {
        return usableNames;
      }
    }
    return names;
  }
}
