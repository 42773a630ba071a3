package dev.leasehold.store.node;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.peer.StoreMember;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that should hold each group. A replica stays where it is, unless its node is removed or
 * a move spreads the group over more zones or evens out the replica counts. Every node computes the
 * same placement from the same {@link Inputs}.
 */
final class ReplicaPlacement {
  private final Inputs inputs;
  private final Map<String, StoreMember> activeMembers = new TreeMap<>();
  private final Map<Integer, List<String>> replicaNames = new HashMap<>();
  private final Map<String, Integer> replicaCounts = new HashMap<>();
  private final int groupSize;

  /**
   * @param configurations each group's latest known one; none for a new group
   * @param stoppedNames the nodes that are not running
   * @param fullNames the nodes that are low on disk space
   */
  record Inputs(
      List<Integer> groupIds,
      List<StoreMember> members,
      Map<Integer, GroupConfiguration> configurations,
      Set<String> stoppedNames,
      Set<String> fullNames) {}

  private record Move(int groupId, String source, String destination) {}

  /** Places the groups of a new cluster. */
  ReplicaPlacement(List<Integer> groupIds, Collection<StoreMember> members) {
    this(new Inputs(groupIds, List.copyOf(members), Map.of(), Set.of(), Set.of()));
  }

  ReplicaPlacement(Inputs inputs) {
    this.inputs = inputs;
    inputs.members().stream()
        .filter(member -> !member.isRemoved())
        .forEach(member -> activeMembers.put(member.name(), member));
    groupSize =
        Math.min(
            activeMembers.size(),
            inputs.members().stream()
                .mapToInt(StoreMember::replicaCount)
                .reduce(StoreMember.MIN_REPLICA_COUNT, Math::max));
    // The control group does little work, so it displaces no shard.
    placeGroups(inputs.groupIds().stream().filter(id -> id != Frame.CONTROL_GROUP_ID).toList());
    placeGroups(inputs.groupIds().stream().filter(id -> id == Frame.CONTROL_GROUP_ID).toList());
  }

  Inputs getInputs() {
    return inputs;
  }

  /** Returns no name for a group that the inputs lack. */
  List<String> getReplicaNames(int groupId) {
    return Collections.unmodifiableList(replicaNames.getOrDefault(groupId, List.of()));
  }

  /** Returns the nodes for a further group. */
  List<String> placeNewGroup(int groupId) {
    // The configuration would be that of a deleted shard with this ID.
    Map<Integer, GroupConfiguration> configurations = new HashMap<>(inputs.configurations());
    configurations.remove(groupId);
    return new ReplicaPlacement(
            new Inputs(
                Stream.concat(inputs.groupIds().stream(), Stream.of(groupId)).distinct().toList(),
                inputs.members(),
                configurations,
                inputs.stoppedNames(),
                inputs.fullNames()))
        .getReplicaNames(groupId);
  }

  /** Returns why too few nodes can take a replica of a further group, or null. */
  @Nullable String findShortage() {
    List<String> stopped =
        activeMembers.keySet().stream().filter(inputs.stoppedNames()::contains).toList();
    List<String> full =
        activeMembers.keySet().stream().filter(inputs.fullNames()::contains).toList();
    int availableCount = activeMembers.size() - stopped.size() - full.size();
    return availableCount >= Math.max(1, groupSize)
        ? null
        : "a shard needs %d running store nodes with free disk space, but the cluster has %d (down: %s; low on disk space: %s)"
            .formatted(groupSize, availableCount, stopped, full);
  }

  private void placeGroups(List<Integer> groupIds) {
    groupIds.forEach(this::keepReplicas);
    groupIds.forEach(this::resizeGroup);
    if (!inputs.configurations().keySet().containsAll(inputs.groupIds())) {
      return; // The counts would be guesses.
    }
    for (Move move = findMove(groupIds); move != null; move = findMove(groupIds)) {
      removeReplica(move.groupId(), move.source());
      addReplica(move.groupId(), move.destination());
    }
  }

  /**
   * While a group has a removed voter, it also leaves the nodes that the removal would wait for.
   */
  private void keepReplicas(int groupId) {
    replicaNames.put(groupId, new ArrayList<>());
    GroupConfiguration configuration = getConfiguration(groupId);
    boolean isRemoving = !activeMembers.keySet().containsAll(configuration.listVoterNames());
    Stream.concat(configuration.voters().stream(), configuration.learners().stream())
        .map(ReplicaId::nodeName)
        .distinct()
        .filter(
            name ->
                activeMembers.containsKey(name)
                    && (!isRemoving || rankObstacle(groupId, name) == 0))
        .forEach(name -> addReplica(groupId, name));
  }

  private void resizeGroup(int groupId) {
    List<String> names = getReplicaNames(groupId);
    // A learner beyond the group's size is the destination of a move in progress.
    while (names.size() > groupSize) {
      removeReplica(
          groupId,
          Collections.max(
              names,
              Comparator.<String>comparingLong(name -> countInZone(groupId, name))
                  .thenComparing(name -> isVoter(groupId, name))
                  .thenComparingInt(this::getReplicaCount)
                  .thenComparing(inputs.stoppedNames()::contains)
                  .thenComparingInt(name -> hashReplica(groupId, name))));
    }
    while (names.size() < groupSize) {
      addReplica(
          groupId,
          activeMembers.keySet().stream()
              .filter(name -> !names.contains(name))
              .min(
                  Comparator.<String>comparingInt(name -> rankObstacle(groupId, name))
                      .thenComparing(name -> !getConfiguration(groupId).includesNode(name))
                      .thenComparingLong(name -> countInZone(groupId, name))
                      .thenComparingInt(this::getReplicaCount)
                      .thenComparingInt(name -> hashReplica(groupId, name)))
              .orElseThrow());
    }
  }

  /**
   * Returns the best move that improves the zones, or else the counts and leaves the zones alone.
   */
  private @Nullable Move findMove(List<Integer> groupIds) {
    List<Move> moves = new ArrayList<>();
    for (int groupId : groupIds) {
      List<String> names = getReplicaNames(groupId);
      for (String destination : activeMembers.keySet()) {
        if (!names.contains(destination) && rankObstacle(groupId, destination) == 0) {
          names.stream()
              .map(source -> new Move(groupId, source, destination))
              .filter(
                  move ->
                      getZoneGain(move) > 0 || (getZoneGain(move) == 0 && getCountGain(move) > 0))
              .forEach(moves::add);
        }
      }
    }
    return moves.stream()
        .max(
            Comparator.comparingLong(this::getZoneGain)
                .thenComparingInt(this::getCountGain)
                .thenComparing(move -> isVoter(move.groupId(), move.destination()))
                .thenComparing(move -> isVoter(move.groupId(), move.source()))
                .thenComparing(move -> inputs.stoppedNames().contains(move.source()))
                .thenComparingInt(move -> hashReplica(move.groupId(), move.source())))
        .orElse(null);
  }

  /** Returns by how much {@code move} lowers the number of replica pairs that share a zone. */
  private long getZoneGain(Move move) {
    return sharesZone(move.source(), move.destination())
        ? 0
        : Math.max(0, countInZone(move.groupId(), move.source()) - 1)
            - countInZone(move.groupId(), move.destination());
  }

  private int getCountGain(Move move) {
    return getReplicaCount(move.source()) - getReplicaCount(move.destination()) - 1;
  }

  private long countInZone(int groupId, String name) {
    return getReplicaNames(groupId).stream().filter(other -> sharesZone(name, other)).count();
  }

  private boolean sharesZone(String name, String otherName) {
    String zone = requireNonNull(activeMembers.get(name)).zone();
    return zone != null && zone.equals(requireNonNull(activeMembers.get(otherName)).zone());
  }

  /**
   * Returns 0 if the node can have an up-to-date replica, 1 if it lacks space and 2 if it is down.
   */
  private int rankObstacle(int groupId, String name) {
    if (inputs.stoppedNames().contains(name)) {
      return 2;
    }
    return inputs.fullNames().contains(name) && !isVoter(groupId, name) ? 1 : 0;
  }

  private GroupConfiguration getConfiguration(int groupId) {
    return inputs.configurations().getOrDefault(groupId, GroupConfiguration.EMPTY);
  }

  private boolean isVoter(int groupId, String name) {
    return getConfiguration(groupId).listVoterNames().contains(name);
  }

  private int getReplicaCount(String name) {
    return replicaCounts.getOrDefault(name, 0);
  }

  private static int hashReplica(int groupId, String name) {
    return HashCommon.murmurHash3(name.hashCode() * 8191 + groupId);
  }

  private void addReplica(int groupId, String name) {
    requireNonNull(replicaNames.get(groupId)).add(name);
    replicaCounts.merge(name, 1, Integer::sum);
  }

  private void removeReplica(int groupId, String name) {
    requireNonNull(replicaNames.get(groupId)).remove(name);
    replicaCounts.merge(name, -1, Integer::sum);
  }
}
