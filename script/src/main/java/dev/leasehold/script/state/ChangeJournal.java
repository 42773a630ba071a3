package dev.leasehold.script.state;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Collects what the transactions of a {@link StateTree} have committed since {@link #clear}. */
public final class ChangeJournal {
  private final Consumer<Node> onChange;

  /** The written keys of the objects and sorted maps that have kept their set of keys. */
  private Map<Node, Set<String>> writtenKeys = new HashMap<>();

  /** The other changed nodes. */
  private Set<Node> restructuredNodes = new HashSet<>();

  /**
   * Creates a journal for {@link StateTree#setJournal}.
   *
   * @param onChange gets each node whose own entries have changed, or that has become stale
   */
  public ChangeJournal(Consumer<Node> onChange) {
    this.onChange = onChange;
  }

  /** Must precede {@link Change#finish}. */
  void recordCommit(List<Change> changes, Linker linker) {
    for (Change change : changes) {
      Node node = change.getNode();
      if (node.isReadByView) {
        recordChange(change);
      }
      onChange.accept(node);
    }
    // The children of a stale node may have other parents, so their changes no longer reach it.
    linker.forEachStaleNode(onChange);
  }

  private void recordChange(Change change) {
    if (change.hasKeyChanges()) {
      restructuredNodes.add(change.getNode());
    } else {
      change.forEachKey(writtenKeys.computeIfAbsent(change.getNode(), _ -> new HashSet<>(2))::add);
    }
  }

  /**
   * Returns whether a step with {@code reads} could now read anything else. The step must precede
   * the collected commits.
   */
  public boolean affects(StateReads reads) {
    Map<Node, StateReads.NodeKeys> readKeys = reads.getKeysByNode();
    if (intersects(restructuredNodes, readKeys.keySet())) {
      return true;
    }
    for (Node node : (readKeys.size() < writtenKeys.size() ? readKeys : writtenKeys).keySet()) {
      StateReads.NodeKeys read = readKeys.get(node);
      if (read != null && read.containsAny(writtenKeys.getOrDefault(node, Set.of()))) {
        return true;
      }
    }
    return false;
  }

  /** Iterates over the smaller set; {@code disjoint} does so for its second argument. */
  static boolean intersects(Set<?> first, Set<?> second) {
    return first.size() < second.size()
        ? !Collections.disjoint(second, first)
        : !Collections.disjoint(first, second);
  }

  public void clear() {
    writtenKeys = new HashMap<>();
    restructuredNodes = new HashSet<>();
  }
}
