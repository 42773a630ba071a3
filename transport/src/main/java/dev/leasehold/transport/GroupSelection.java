package dev.leasehold.transport;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The groups to which a {@link ClusterRouter} keeps links. It belongs to the router's loop. */
final class GroupSelection {
  /** How long a link stays open after a request. */
  private static final long REQUEST_LINGER_NANOS = 30_000_000_000L;

  /** Null selects every group. */
  private @Nullable Set<Integer> selectedIds;

  /** For each group that a request has needed, until when its link stays open. */
  private final Map<Integer, Long> requestEndNanos = new TreeMap<>();

  boolean isRestricted() {
    return selectedIds != null;
  }

  /** Returns whether the router's listeners get the group's link. */
  boolean isSelected(int groupId) {
    return selectedIds == null || selectedIds.contains(groupId);
  }

  boolean needsLink(int groupId) {
    return isSelected(groupId) || requestEndNanos.containsKey(groupId);
  }

  void selectGroups(Set<Integer> groupIds) {
    selectedIds = Set.copyOf(groupIds);
  }

  /** Returns whether the group has not needed a link until now. */
  boolean addRequest(int groupId, long deadlineNanos) {
    boolean isNew = !needsLink(groupId);
    requestEndNanos.merge(
        groupId,
        deadlineNanos + REQUEST_LINGER_NANOS,
        (earlier, later) -> later - earlier > 0 ? later : earlier);
    return isNew;
  }

  void expireRequests(long nowNanos) {
    requestEndNanos.values().removeIf(endNanos -> nowNanos - endNanos > 0);
  }
}
