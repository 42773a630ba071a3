package dev.leasehold.store.replication;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
 */
final class RecoveryGate {
  private final String localName;
  private final Set<String> lostNames;
  private final Map<String, RecoveryReport> reports = new TreeMap<>();

  /** Creates a gate that does not wait for {@code lostNames}, which an operator declared lost. */
  RecoveryGate(String localName, RecoveryReport localReport, Set<String> lostNames) {
    this.localName = localName;
    this.lostNames = lostNames;
    reports.put(localName, localReport);
  }

  void addReport(String peerName, RecoveryReport report) {
    reports.put(peerName, report);
  }

  /** Returns the highest reported term, with the position and voters of the most complete log. */
  RecoveryReport mergeReports() {
    RecoveryReport latest =
        Collections.max(reports.values(), Comparator.comparing(RecoveryReport::lastPosition));
    long term = reports.values().stream().mapToLong(RecoveryReport::term).max().orElseThrow();
    return new RecoveryReport(term, latest.lastPosition(), latest.voters(), latest.oldVoters());
  }

  /** Returns whether the reports suffice. {@code peerNames} are all other store nodes. */
  boolean isOpen(Collection<String> peerNames) {
    RecoveryReport merged = mergeReports();
    if (merged.voters().isEmpty()) {
      return false;
    }
    if (merged.voters().equals(List.of(localName)) && !selectUnreported(peerNames).isEmpty()) {
      // The disk may date from before the group grew beyond this replica.
      return false;
    }
    return Stream.of(merged.voters(), merged.oldVoters())
        .allMatch(voters -> intersectsEveryMajority(voters) && !hasUnacceptedLoss(voters));
  }

  private boolean intersectsEveryMajority(List<String> voters) {
    long reportCount =
        voters.stream()
            .filter(
                name ->
                    !name.equals(localName) && reports.containsKey(name) && !isEmptyReplica(name))
            .count();
    int majority = voters.size() / 2 + 1;
    return reportCount > voters.size() - majority || selectUnreported(voters).isEmpty();
  }

  private boolean hasUnacceptedLoss(List<String> voters) {
    return 2 * voters.stream().filter(listEmptyVoters()::contains).count() > voters.size();
  }

  /** Returns whether {@code name} may have acknowledged entries that no reported log has. */
  private boolean isEmptyReplica(String name) {
    RecoveryReport report = reports.get(name);
    LogPosition lastPosition = mergeReports().lastPosition();
    return report != null && report.lostPosition().compareTo(lastPosition) > 0;
  }

  private boolean hasAuthoritativeLog() {
    LogPosition lastPosition = mergeReports().lastPosition();
    return reports.values().stream()
        .anyMatch(report -> report.isAuthoritative() && report.lastPosition().equals(lastPosition));
  }

  private List<String> selectUnreported(Collection<String> names) {
    return names.stream()
        .filter(name -> !reports.containsKey(name) && !lostNames.contains(name))
        .sorted()
        .toList();
  }

  private List<String> listVoters() {
    RecoveryReport merged = mergeReports();
    return Stream.concat(merged.voters().stream(), merged.oldVoters().stream())
        .distinct()
        .sorted()
        .toList();
  }

  boolean haveAllVotersReported() {
    return selectUnreported(listVoters()).isEmpty();
  }

  /**
   * Returns the voters that have lost their files, unless that is known to be harmless or accepted.
   */
  List<String> listEmptyVoters() {
    return hasAuthoritativeLog()
        ? List.of()
        : listVoters().stream().filter(this::isEmptyReplica).toList();
  }

  /** Explains why the gate is closed, and what an operator can do. Returns null if it is open. */
  @Nullable String describeWait(Collection<String> peerNames) {
    if (isOpen(peerNames)) {
      return null;
    }
    List<String> voters = listVoters();
    List<String> missingNames = selectUnreported(voters.size() > 1 ? voters : peerNames);
    if (voters.isEmpty()) {
      return missingNames.isEmpty()
          ? "no store node has its data; restore a backup"
          : "no reachable store node has its data, and " + missingNames + " have not reported";
    }
    if (!missingNames.isEmpty()) {
      return "store nodes " + missingNames + " have not reported. " + Replica.LOST_NODE_REMEDY;
    }
    return "most of its replicas, on "
        + listEmptyVoters()
        + ", have lost their data, which may include acknowledged writes."
        + " Start those nodes with their original disks, or restore a backup. To continue from the remaining data, stop the other"
        + " store nodes, run 'leasehold node recover DIR --accept-data-loss' on each, and start them again";
  }
}
