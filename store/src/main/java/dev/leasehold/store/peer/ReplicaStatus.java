package dev.leasehold.store.peer;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One replica's state as of a node's last status message.
 *
 * @param lagMillis it has stored and applied the entries that were committed this long ago
 * @param hasResigned whether it recently gave up leadership and should not be offered it
 * @param voters the names of the group's voters; only a leader with no configuration change in
 *     progress reports them
 */
public record ReplicaStatus(
    int groupId,
    long term,
    boolean isLeader,
    long lagMillis,
    boolean hasResigned,
    long lastIndex,
    List<String> voters) {
  private static final long MAX_CURRENT_LAG_MILLIS = 1_500;

  public boolean isCurrent() {
    return lagMillis < MAX_CURRENT_LAG_MILLIS;
  }

  /**
   * Returns the replica among {@code nodes} that leads the group in the highest term, if any does.
   */
  public static @Nullable ReplicaStatus findLeader(
      List<PeerMessage.NodeStatus> nodes, int groupId) {
    return nodes.stream()
        .map(node -> node.findReplica(groupId))
        .filter(Objects::nonNull)
        .filter(ReplicaStatus::isLeader)
        .max(Comparator.comparingLong(ReplicaStatus::term))
        .orElse(null);
  }
}
