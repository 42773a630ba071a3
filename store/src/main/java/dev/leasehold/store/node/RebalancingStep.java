package dev.leasehold.store.node;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The next step by which a group's leader approaches the {@link ReplicaPlacement}. */
sealed interface RebalancingStep {
  record None() implements RebalancingStep {}

  /** Adds or removes one voter. */
  record ChangeVoters(List<String> voters) implements RebalancingStep {}

  /** Hands over leadership, because the leader is the voter to remove. */
  record TransferLeadership() implements RebalancingStep {}

  /**
   * Chooses the step. Voters are added first, and removed only while all target replicas are up to
   * date, so a move never lowers the number of copies.
   *
   * @param isReachable tells whether a peer is running
   * @param isCurrent tells whether a peer's replica is up to date
   */
  static RebalancingStep chooseStep(
      String leaderName,
      List<String> voters,
      List<String> targetNames,
      Predicate<String> isReachable,
      Predicate<String> isCurrent) {
    for (String name : targetNames) {
      if (!voters.contains(name) && isReachable.test(name)) {
        return new ChangeVoters(Stream.concat(voters.stream(), Stream.of(name)).toList());
      }
    }
    if (targetNames.isEmpty()) {
      return new None();
    }
    if (voters.containsAll(targetNames)
        && targetNames.stream().allMatch(name -> name.equals(leaderName) || isCurrent.test(name))) {
      for (String name : voters) {
        if (!targetNames.contains(name)) {
          return name.equals(leaderName)
              ? new TransferLeadership()
              : new ChangeVoters(voters.stream().filter(voter -> !voter.equals(name)).toList());
        }
      }
    }
    return new None();
  }
}
