package dev.leasehold.script.state;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Collects what the transactions of a {@link StateTree} have committed since {@link #clear}. */
public final class ChangeJournal {
  private final Predicate<Node> evictCopy;

  /** The written keys of the objects and sorted maps that have kept their set of keys. */
  private Map<Node, Set<String>> writtenKeys = new HashMap<>();

  /** The other changed nodes. */
  private Set<Node> restructuredNodes = new HashSet<>();

  /**
   * Creates a journal for {@link StateTree#setJournal}.
   *
   * @param evictCopy gets each node whose subtree has changed, and then its ancestors until it
   *     returns false
   */
  public ChangeJournal(Predicate<Node> evictCopy) {
    this.evictCopy = evictCopy;
  }

  /** Must precede {@link Change#finish}. */
  void recordCommit(List<Change> changes, Linker linker) {
    for (Change change : changes) {
      Node node = change.getNode();
      if (change.hasKeyChanges()) {
        restructuredNodes.add(node);
      } else {
        change.forEachKey(writtenKeys.computeIfAbsent(node, _ -> new HashSet<>(2))::add);
      }
      evictAncestors(node);
    }
    // The children of a stale node may have other parents, so their changes no longer reach it.
    linker.forEachStaleNode(this::evictAncestors);
  }

  private void evictAncestors(Node changed) {
    Node node = changed;
    while (node != null && evictCopy.test(node)) {
      node = node.parent;
    }
  }

  /** Returns whether a step with {@code reads} could now read anything else. */
  public boolean affects(StateReads reads) {
    Map<Node, Set<String>> readKeys = reads.keysByNode();
    if (intersects(restructuredNodes, readKeys.keySet())) {
      return true;
    }
    for (Node node : (readKeys.size() < writtenKeys.size() ? readKeys : writtenKeys).keySet()) {
      if (intersects(
          readKeys.getOrDefault(node, Set.of()), writtenKeys.getOrDefault(node, Set.of()))) {
        return true;
      }
    }
    return false;
  }

  /** Iterates over the smaller set; {@code disjoint} does so for its second argument. */
  private static <T> boolean intersects(Set<T> first, Set<T> second) {
    return first.size() < second.size()
        ? !Collections.disjoint(second, first)
        : !Collections.disjoint(first, second);
  }

  public void clear() {
    writtenKeys = new HashMap<>();
    restructuredNodes = new HashSet<>();
  }
}
