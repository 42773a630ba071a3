package dev.leasehold.script.state;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a read-only step has read of the state. The step depends on the keys or length of each node,
 * on every element of an array or byte array, and on the values of the keys that it has read.
 * Unlike a {@link ReadRecorder}, this keeps no value.
 */
public final class StateReads {
  private List<NodeKeys> trackedNodes = new ArrayList<>();
  private Map<Node, NodeKeys> keysByNode = Map.of();
  private int entryCount;

  /** Begins to record the reads of {@code tree}. {@link #endStep} must follow. */
  public void includeTree(StateTree tree) {
    trackValue(tree.root);
    // Steps get the state from a cache.
    tree.root.getSlot(0);
  }

  public void endStep() {
    keysByNode = HashMap.newHashMap(trackedNodes.size());
    for (NodeKeys keys : trackedNodes) {
      keys.node.reads = null;
      if (keys.isAccessed) {
        keys.node.isReadByView = true;
        keysByNode.put(keys.node, keys);
        entryCount += 1 + keys.countStoredKeys();
      }
    }
    trackedNodes = List.of();
  }

  /** Returns the number of nodes, and of the keys that take memory of their own. */
  public int countEntries() {
    return entryCount;
  }

  Map<Node, NodeKeys> getKeysByNode() {
    return keysByNode;
  }

  private void trackValue(@Nullable Object value) {
    if (value instanceof Node node && node.reads == null && node.isSaved()) {
      NodeKeys keys = new NodeKeys(node);
      node.reads = keys;
      trackedNodes.add(keys);
    }
  }

  /** The keys that were read of one node. An object's slots are valid until its keys change. */
  final class NodeKeys extends ReadObserver {
    private final Node node;
    private boolean isAccessed;
    private long lowSlots;
    private @Nullable IntOpenHashSet highSlots;
    private @Nullable Set<Object> mapKeys;

    private NodeKeys(Node node) {
      this.node = node;
    }

    /** Requires that the node's keys have not changed since the step. */
    boolean containsAny(Set<String> keys) {
      if (node instanceof ObjectNode object) {
        KeyTable table = object.peekKeys();
        return keys.stream().mapToInt(table::findSlot).anyMatch(this::containsSlot);
      }
      return mapKeys != null && ChangeJournal.intersects(mapKeys, keys);
    }

    private boolean containsSlot(int slot) {
      return slot < Long.SIZE
          ? slot >= 0 && (lowSlots & (1L << slot)) != 0
          : highSlots != null && highSlots.contains(slot);
    }

    private int countStoredKeys() {
      return (highSlots == null ? 0 : highSlots.size()) + (mapKeys == null ? 0 : mapKeys.size());
    }

    @Override
    boolean recordAccess() {
      isAccessed = true;
      return true;
    }

    @Override
    void recordSlot(int slot, @Nullable Object value) {
      if (slot < Long.SIZE) {
        lowSlots |= 1L << slot;
      } else {
        if (highSlots == null) {
          highSlots = new IntOpenHashSet(2);
        }
        highSlots.add(slot);
      }
      recordElement(slot, value);
    }

    @Override
    void recordElement(int index, @Nullable Object value) {
      isAccessed = true;
      trackValue(value);
    }

    @Override
    void recordEntry(Object position, @Nullable Object value) {
      if (mapKeys == null) {
        mapKeys = HashSet.newHashSet(2);
      }
      mapKeys.add(position);
      recordElement(0, value);
    }
  }
}
