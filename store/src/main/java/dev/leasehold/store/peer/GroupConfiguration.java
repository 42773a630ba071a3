package dev.leasehold.store.peer;

import java.util.List;
import java.util.stream.Stream;

/**
 * A group's Raft configuration.
 *
 * @param oldVoters the other half of a joint configuration, or empty
 * @param learners replicas that get the log, and count toward no quorum
 */
public record GroupConfiguration(
    List<ReplicaId> voters, List<ReplicaId> oldVoters, List<ReplicaId> learners) {
  public static final GroupConfiguration EMPTY = new GroupConfiguration(List.of(), List.of());

  public GroupConfiguration(List<ReplicaId> voters, List<ReplicaId> learners) {
    this(voters, List.of(), learners);
  }

  public List<String> listVoterNames() {
    return voters.stream().map(ReplicaId::nodeName).toList();
  }

  /** Returns the voters of both halves of a joint configuration. */
  public Stream<ReplicaId> streamAllVoters() {
    return Stream.concat(voters.stream(), oldVoters.stream()).distinct();
  }

  /** Returns whether a voter or a learner is on the node {@code nodeName}. */
  public boolean includesNode(String nodeName) {
    return Stream.concat(streamAllVoters(), learners.stream())
        .anyMatch(member -> member.nodeName().equals(nodeName));
  }
}
