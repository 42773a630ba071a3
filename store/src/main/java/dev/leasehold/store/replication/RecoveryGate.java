package dev.leasehold.store.replication;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.peer.ReplicaId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a starting replica may take part in Raft. Its disk may be old or empty, so it may
 * have forgotten votes and acknowledgements.
 *
 * <p>Every election and commit that counted this replica involved a majority. Once the peers that
 * have reported intersect all such majorities, their highest term bounds the terms that it voted
 * in, and their most complete log bounds the entries that it helped to commit.
 *
 * <p>A peer that has lost its own files bounds nothing, so all voters must then report. If a
 * majority has lost them, a committed entry may be gone, and only an operator can open the gate.
 * The same holds for a voter whose node reports from another data directory.
 */
final class RecoveryGate {
  private final String localName;
  private final Set<String> lostNames;
  private final Map<String, RecoveryResponse> responses = new TreeMap<>();

  /** Creates a gate that does not wait for {@code lostNames}, which an operator declared lost. */
  RecoveryGate(ReplicaId localId, RecoveryReport localReport, Set<String> lostNames) {
    this.localName = localId.nodeName();
    this.lostNames = lostNames;
    responses.put(localName, new RecoveryResponse(localId, true, localReport));
  }

  void addResponse(RecoveryResponse response) {
    responses.put(response.senderId().nodeName(), response);
  }

  private Stream<RecoveryReport> streamReports() {
    return responses.values().stream().map(RecoveryResponse::report);
  }

  /** Returns the highest reported term, with the position and voters of the most complete log. */
  RecoveryReport mergeReports() {
    RecoveryReport latest =
        streamReports().max(Comparator.comparing(RecoveryReport::lastPosition)).orElseThrow();
    long term = streamReports().mapToLong(RecoveryReport::term).max().orElseThrow();
    return new RecoveryReport(term, latest.lastPosition(), latest.voters(), latest.oldVoters());
  }

  /** Returns whether the reports suffice. {@code peerNames} are all other store nodes. */
  boolean isOpen(Collection<String> peerNames) {
    RecoveryReport merged = mergeReports();
    if (merged.voters().isEmpty()) {
      return false;
    }
    if (toNames(merged.voters()).equals(List.of(localName))
        && !selectUnreported(peerNames).isEmpty()) {
      // The disk may date from before the group grew beyond this replica.
      return false;
    }
    return Stream.of(merged.voters(), merged.oldVoters())
        .allMatch(
            voters ->
                intersectsEveryMajority(voters)
                    && !hasUnacceptedLoss(voters)
                    && isFenceDurable(voters));
  }

  private boolean intersectsEveryMajority(List<ReplicaId> voters) {
    int majority = voters.size() / 2 + 1;
    return countReportingPeers(voters, voter -> !isEmptyReplica(voter)) > voters.size() - majority
        || selectUnreported(toNames(voters)).isEmpty();
  }

  /**
   * Returns whether every later gate hears from a node that has saved the local process's number,
   * and so refuses an earlier process that may still run on a copy of the directory. A quorum needs
   * as many peers with a working disk.
   */
  private boolean isFenceDurable(List<ReplicaId> voters) {
    return countReportingPeers(voters, voter -> getResponse(voter).areIncarnationsSaved())
        >= Math.min(voters.size() / 2, countReportingPeers(voters, _ -> true));
  }

  private long countReportingPeers(List<ReplicaId> voters, Predicate<ReplicaId> filter) {
    return voters.stream()
        .filter(voter -> !voter.nodeName().equals(localName) && hasReported(voter.nodeName()))
        .filter(filter)
        .count();
  }

  private boolean hasReported(String name) {
    return responses.containsKey(name);
  }

  private RecoveryResponse getResponse(ReplicaId voter) {
    return requireNonNull(responses.get(voter.nodeName()));
  }

  private boolean hasUnacceptedLoss(List<ReplicaId> voters) {
    return !hasAuthoritativeLog()
        && 2 * voters.stream().filter(this::isEmptyReplica).count() > voters.size();
  }

  /** Returns whether {@code voter} may have acknowledged entries that no reported log has. */
  private boolean isEmptyReplica(ReplicaId voter) {
    return isReplaced(voter)
        || (hasReported(voter.nodeName())
            && getResponse(voter).report().lostPosition().compareTo(mergeReports().lastPosition())
                > 0);
  }

  private boolean isReplaced(ReplicaId voter) {
    return hasReported(voter.nodeName()) && !getResponse(voter).senderId().equals(voter);
  }

  /**
   * Returns the voters that the group must be forced to have, because too few of its own are left
   * for a configuration change; or an empty list. Call it once the gate is open. These are the
   * reporting directories of the nodes that are not lost, which also replaces a new group's
   * placeholders.
   */
  List<ReplicaId> listForcedVoters() {
    RecoveryReport merged = mergeReports();
    if (!hasLostMajority(merged.voters()) && !hasLostMajority(merged.oldVoters())) {
      return List.of();
    }
    return merged.voters().stream()
        .filter(voter -> !lostNames.contains(voter.nodeName()))
        .map(voter -> isReplaced(voter) ? getResponse(voter).senderId() : voter)
        .toList();
  }

  private boolean hasLostMajority(List<ReplicaId> voters) {
    return !voters.isEmpty()
        && 2
                * voters.stream()
                    .filter(voter -> lostNames.contains(voter.nodeName()) || isReplaced(voter))
                    .count()
            >= voters.size();
  }

  private boolean hasAuthoritativeLog() {
    LogPosition lastPosition = mergeReports().lastPosition();
    return streamReports()
        .anyMatch(report -> report.isAuthoritative() && report.lastPosition().equals(lastPosition));
  }

  private List<String> selectUnreported(Collection<String> names) {
    return names.stream()
        .filter(name -> !hasReported(name) && !lostNames.contains(name))
        .sorted()
        .toList();
  }

  private static List<String> toNames(List<ReplicaId> voters) {
    return voters.stream().map(ReplicaId::nodeName).distinct().sorted().toList();
  }

  private List<ReplicaId> listVoters() {
    RecoveryReport merged = mergeReports();
    return Stream.concat(merged.voters().stream(), merged.oldVoters().stream()).toList();
  }

  boolean haveAllVotersReported() {
    return selectUnreported(toNames(listVoters())).isEmpty();
  }

  /**
   * Returns the voters that have lost their files, unless that is known to be harmless or accepted.
   */
  List<String> listEmptyVoters() {
    return hasAuthoritativeLog()
        ? List.of()
        : toNames(listVoters().stream().filter(this::isEmptyReplica).toList());
  }

  /** Explains why the gate is closed, and what an operator can do. Returns null if it is open. */
  @Nullable String describeWait(Collection<String> peerNames) {
    if (isOpen(peerNames)) {
      return null;
    }
    List<String> voters = toNames(listVoters());
    List<String> missingNames = selectUnreported(voters.size() > 1 ? voters : peerNames);
    if (voters.isEmpty()) {
      return missingNames.isEmpty()
          ? "no store node has its data; restore a backup"
          : "no reachable store node has its data, and " + missingNames + " have not reported";
    }
    if (!missingNames.isEmpty()) {
      return "store nodes " + missingNames + " have not reported. " + Replica.LOST_NODE_REMEDY;
    }
    if (!isFenceDurable(mergeReports().voters()) || !isFenceDurable(mergeReports().oldVoters())) {
      return "too few of the other store nodes can write to their data directories";
    }
    return "most of its replicas, on "
        + listEmptyVoters()
        + ", have lost their data, which may include acknowledged writes."
        + " Start those nodes with their original disks, or restore a backup. To continue from the remaining data, stop the other"
        + " store nodes, run 'leasehold node recover DIR --accept-data-loss' on each, and start them again";
  }
}
