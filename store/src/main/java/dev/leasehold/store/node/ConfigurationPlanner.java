package dev.leasehold.store.node;

import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.peer.StoreMember;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next configuration by which a group's leader approaches the {@link ReplicaPlacement}.
 * A replica joins as a learner, and becomes a voter once it is up to date, in the same change that
 * removes the voter that it replaces. No step during an outage raises the quorum or removes a
 * running voter.
 *
 * @param targetNames the nodes that should have a replica
 * @param runningIds the replica ID of each running node, by name
 * @param currentIds the replicas that are up to date, including the leader
 * @param lostNames the nodes that have been down for longer than a restart takes
 */
record ConfigurationPlanner(
    ReplicaId leaderId,
    List<String> targetNames,
    Map<String, ReplicaId> runningIds,
    Set<ReplicaId> currentIds,
    Set<String> lostNames) {

  /**
   * Returns the next configuration, which equals {@code configuration} if no step is due. If it
   * lacks the leader, that must hand over instead.
   */
  GroupConfiguration planConfiguration(GroupConfiguration configuration) {
    if (targetNames.isEmpty()) {
      return configuration;
    }
    List<ReplicaId> targets =
        targetNames.stream()
            .map(name -> findReplicaId(name, configuration))
            .filter(Objects::nonNull)
            .toList();
    List<ReplicaId> voters = planVoters(configuration.voters(), targets);
    List<ReplicaId> learners = targets.stream().filter(id -> !voters.contains(id)).toList();
    return voters.equals(configuration.voters())
            && Set.copyOf(learners).equals(Set.copyOf(configuration.learners()))
        ? configuration
        : new GroupConfiguration(voters, learners);
  }

  private @Nullable ReplicaId findReplicaId(String name, GroupConfiguration configuration) {
    return Stream.of(
            Stream.ofNullable(runningIds.get(name)),
            configuration.learners().stream(),
            configuration.voters().stream())
        .flatMap(ids -> ids)
        .filter(id -> id.nodeName().equals(name))
        .findFirst()
        .orElse(null);
  }

  private List<ReplicaId> planVoters(List<ReplicaId> voters, List<ReplicaId> targets) {
    List<ReplicaId> candidates =
        targets.stream().filter(id -> !voters.contains(id) && currentIds.contains(id)).toList();
    for (ReplicaId candidate : candidates) {
      for (ReplicaId voter : voters) {
        if (voter.conflictsWith(candidate)) {
          return replaceVoter(voters, voter, List.of(candidate));
        }
      }
    }
    boolean areAllCurrent = currentIds.containsAll(voters);
    if (areAllCurrent && !candidates.isEmpty() && voters.size() < targetNames.size()) {
      return Stream.concat(voters.stream(), candidates.stream()).limit(targetNames.size()).toList();
    }
    ReplicaId leaving =
        voters.stream()
            .filter(voter -> !isTarget(voter) || isLost(voter))
            .filter(voter -> areAllCurrent || !currentIds.contains(voter))
            .min(Comparator.comparing(this::isTarget).thenComparing(leaderId::equals))
            .orElse(null);
    // A learner that stands in for a lost target would have to leave again when that returns.
    if (leaving != null
        && !candidates.isEmpty()
        && (!isTarget(leaving) || voters.size() < targetNames.size())) {
      return replaceVoter(voters, leaving, candidates.subList(0, 1));
    }
    if (leaving != null
        && !isTarget(leaving)
        && targets.size() == targetNames.size()
        && voters.containsAll(targets)
        && currentIds.containsAll(targets)) {
      return replaceVoter(voters, leaving, List.of());
    }
    return demoteLostVoters(voters);
  }

  /** Removes the lost voters if the group survives one more failure only without them. */
  private List<ReplicaId> demoteLostVoters(List<ReplicaId> voters) {
    long currentCount = voters.stream().filter(currentIds::contains).count();
    return currentCount >= StoreMember.MIN_REPLICA_COUNT && 2 * (currentCount - 1) <= voters.size()
        ? voters.stream().filter(voter -> !isLost(voter)).toList()
        : voters;
  }

  private boolean isTarget(ReplicaId id) {
    return targetNames.contains(id.nodeName());
  }

  private boolean isLost(ReplicaId id) {
    return lostNames.contains(id.nodeName());
  }

  private static List<ReplicaId> replaceVoter(
      List<ReplicaId> voters, ReplicaId removed, List<ReplicaId> added) {
    List<ReplicaId> result = new ArrayList<>(voters);
    result.remove(removed);
    result.addAll(added);
    return List.copyOf(result);
  }
}
