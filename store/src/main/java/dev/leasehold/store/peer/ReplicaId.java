package dev.leasehold.store.peer;

/**
 * A member of a group's Raft configuration: one data directory of one store node. A node that
 * starts with an empty directory is therefore another member than its predecessor.
 *
 * @param directoryId chosen when the directory joins the cluster, above those of its predecessors.
 *     It is 0 in a directory that was created before format 5
 */
public record ReplicaId(String nodeName, long directoryId) {
  private static final char SEPARATOR = '@';

  /** Returns the ID that a new group's first configuration has for a node that has no data yet. */
  public static ReplicaId createPlaceholder(String nodeName) {
    return new ReplicaId(nodeName, -1);
  }

  /** Parses the result of {@link #toString}. */
  public static ReplicaId parse(String text) {
    int index = text.indexOf(SEPARATOR);
    return index < 0
        ? new ReplicaId(text, 0)
        : new ReplicaId(text.substring(0, index), Long.parseLong(text.substring(index + 1)));
  }

  /** Returns whether {@code other} is a different directory under the same node name. */
  public boolean conflictsWith(ReplicaId other) {
    return nodeName.equals(other.nodeName) && directoryId != other.directoryId;
  }

  @Override
  public String toString() {
    return directoryId == 0 ? nodeName : nodeName + SEPARATOR + directoryId;
  }
}
