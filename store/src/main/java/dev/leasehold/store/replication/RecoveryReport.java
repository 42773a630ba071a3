package dev.leasehold.store.replication;

import dev.leasehold.store.peer.ReplicaId;
import java.util.List;

/**
 * What a replica tells a restarted peer.
 *
 * @param oldVoters the other half of a joint configuration, or empty
 * @param lostPosition an upper bound of the entries that it acknowledged before it lost its files
 * @param isAuthoritative whether the group may continue from this log although most replicas have
 *     lost their files: it has had no write since it was created, or an operator has accepted the
 *     loss
 */
record RecoveryReport(
    long term,
    LogPosition lastPosition,
    List<ReplicaId> voters,
    List<ReplicaId> oldVoters,
    LogPosition lostPosition,
    boolean isAuthoritative) {

  static final RecoveryReport EMPTY =
      new RecoveryReport(0, LogPosition.NONE, List.of(), List.of(), LogPosition.MAX, false);

  RecoveryReport(
      long term, LogPosition lastPosition, List<ReplicaId> voters, List<ReplicaId> oldVoters) {
    this(term, lastPosition, voters, oldVoters, LogPosition.NONE, false);
  }
}
