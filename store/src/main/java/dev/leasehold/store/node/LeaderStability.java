package dev.leasehold.store.node;

import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;

/** Tells whether every group's leader has lasted long enough to commit its first entries. */
final class LeaderStability {
  /** A leader that cannot commit for 1.5 s is no longer current. */
  private static final long MIN_DURATION_NANOS = 3_000_000_000L;

  /** The terms of the leaders in the order of their group IDs; empty unless all have one. */
  private List<Long> terms = List.of();

  private long startNanos;

  void reset() {
    terms = List.of();
  }

  /** Returns whether the calls of the last 3 s have found the same current leaders. */
  boolean checkLeaders(List<Integer> groupIds, List<NodeStatus> nodes, long nowNanos) {
    List<Long> latestTerms = new ArrayList<>();
    for (int groupId : groupIds) {
      ReplicaStatus leader = ReplicaStatus.findLeader(nodes, groupId);
      if (leader == null || !leader.isCurrent()) {
        reset();
        return false;
      }
      latestTerms.add(leader.term());
    }
    if (!latestTerms.equals(terms)) {
      terms = latestTerms;
      startNanos = nowNanos;
    }
    return nowNanos - startNanos >= MIN_DURATION_NANOS;
  }
}
