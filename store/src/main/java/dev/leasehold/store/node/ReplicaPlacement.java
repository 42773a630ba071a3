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

/**
 * The nodes that should hold each group. Every node computes the same placement from the same
 * members: distinct zones first, then even replica counts, then rendezvous hashing.
 */
final class ReplicaPlacement {

  private final Map<Integer, List<String>> replicaNames = new HashMap<>();

  ReplicaPlacement(List<Integer> groupIds, Collection<StoreMember> members) {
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
}
