package dev.leasehold.store.replication;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides when a starting replica may take part in Raft. Its disk may be old or empty, so it may
 * have forgotten votes and acknowledgements.
 *
 * <p>Every election and commit that counted this replica involved a majority. Once the peers that
 * have reported intersect all such majorities, their highest term bounds the terms that it voted
 * in, and their most complete log bounds the entries that it helped to commit.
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
    if (merged.voters().equals(List.of(localName))
        && !peerNames.stream()
            .allMatch(name -> reports.containsKey(name) || lostNames.contains(name))) {
      // The disk may date from before the group grew beyond this replica.
      return false;
    }
    return intersectsEveryMajority(merged.voters()) && intersectsEveryMajority(merged.oldVoters());
  }

  private boolean intersectsEveryMajority(List<String> voters) {
    List<String> peers =
        voters.stream()
            .filter(name -> !name.equals(localName) && !lostNames.contains(name))
            .toList();
    long reportCount = peers.stream().filter(reports::containsKey).count();
    int majority = voters.size() / 2 + 1;
    return reportCount >= Math.min(voters.size() - majority + 1, peers.size());
  }

  /** Explains why the gate is closed. */
  String describeWait(Collection<String> peerNames) {
    List<String> missingNames =
        peerNames.stream().filter(name -> !reports.containsKey(name)).sorted().toList();
    return (mergeReports().voters().isEmpty() ? "no reachable node has its data; " : "")
        + "store nodes that have not reported: "
        + missingNames;
  }
}
