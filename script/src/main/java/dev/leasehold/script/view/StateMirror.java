package dev.leasehold.script.view;

import static java.util.Objects.requireNonNull;

import dev.leasehold.script.state.BytesNode;
import dev.leasehold.script.state.Constant;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.SortedMapNode;
import dev.leasehold.script.state.StateJsonWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts state nodes to {@link JsonContainer}s, and keeps each until its subtree changes. A
 * change therefore costs a new container for each level above it, and the rest keeps its identity.
 * Of a wide container above it, only the array is cloned.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and references have identity.
final class StateMirror {
  private static final int HEAP_BYTES_PER_COPY = 192;
  private static final int HEAP_BYTES_PER_ENTRY = 16;

  /** A sorted map's entry is a container of its own. */
  private static final int HEAP_BYTES_PER_PAIR = 64;

  private static final int MIN_PATCHED_ENTRY_COUNT = 16;

  /** Refers to a copy while a value of a view has it. A copy keeps those of its descendants. */
  private static final class CopyReference extends WeakReference<JsonContainer> {
    final Node node;
    final int heapBytes;

    /** Its index in the latest copy that has taken it as an entry, or -1. */
    int entryIndex = -1;

    /** How many more children may change before a new copy is cheaper than a patched one. */
    int remainingPatchCount;

    /** Null while the copy is current. Otherwise the only entries that are out of date. */
    @Nullable List<CopyReference> changedChildren;

    CopyReference(Node node, JsonContainer copy, ReferenceQueue<JsonContainer> queue) {
      super(copy, queue);
      this.node = node;
      int entryCount = getEntries(node, copy).values.length;
      remainingPatchCount = entryCount < MIN_PATCHED_ENTRY_COUNT ? 0 : entryCount / 4;
      heapBytes =
          HEAP_BYTES_PER_COPY
              + switch (node) {
                case BytesNode bytes -> 2 * bytes.size();
                case SortedMapNode map -> HEAP_BYTES_PER_PAIR * map.size();
                default -> HEAP_BYTES_PER_ENTRY * copy.values.length;
              };
    }
  }

  /** By {@link Node#copyIndex}. A zone replaces most of them in each frame, so it needs no hash. */
  private final List<@Nullable CopyReference> copies = new ArrayList<>();

  private final IntArrayList freeIndexes = new IntArrayList();
  private final ReferenceQueue<JsonContainer> collectedCopies = new ReferenceQueue<>();
  private long heapBytes;

  /** Follows a change of the entries of {@code changed}, and outdates its ancestors' copies too. */
  void invalidateCopies(Node changed) {
    CopyReference child = null;
    for (Node node = changed; node != null; node = node.getParent()) {
      CopyReference reference = findReference(node);
      if (reference == null) {
        return;
      }
      boolean wasCurrent = reference.changedChildren == null;
      if (child == null || reference.remainingPatchCount-- == 0) {
        removeReference(reference);
      } else {
        if (reference.changedChildren == null) {
          reference.changedChildren = new ArrayList<>(2);
        }
        reference.changedChildren.add(child);
      }
      if (!wasCurrent) {
        // Without a current copy of a node, no ancestor has one.
        return;
      }
      child = reference;
    }
  }

  private void removeReference(CopyReference reference) {
    copies.set(reference.node.copyIndex, null);
    freeIndexes.add(reference.node.copyIndex);
    heapBytes -= reference.heapBytes;
  }

  /** Forgets the nodes whose copies no value has any more. */
  void removeCollectedCopies() {
    while (collectedCopies.poll() instanceof CopyReference collected) {
      if (findReference(collected.node) == collected) {
        removeReference(collected);
      }
    }
  }

  long estimateHeapBytes() {
    return heapBytes;
  }

  /** Gives {@code node} the form that it has in the result of a query. */
  JsonContainer getCopy(Node node) {
    return getCopy(node, -1);
  }

  /** {@code entryIndex} is the index of the result in its parent's copy, or -1 if none is built. */
  private JsonContainer getCopy(Node node, int entryIndex) {
    CopyReference reference = findReference(node);
    JsonContainer copy = reference == null ? null : reference.get();
    if (reference == null || copy == null || reference.changedChildren != null) {
      if (reference != null) {
        removeReference(reference);
        copy =
            copy == null ? null : patchCopy(node, copy, requireNonNull(reference.changedChildren));
      }
      copy = copy == null ? createCopy(node) : copy;
      reference = addReference(node, copy);
    }
    if (entryIndex >= 0) {
      reference.entryIndex = entryIndex;
    }
    return copy;
  }

  private CopyReference addReference(Node node, JsonContainer copy) {
    var reference = new CopyReference(node, copy, collectedCopies);
    if (freeIndexes.isEmpty()) {
      freeIndexes.add(copies.size());
      copies.add(null);
    }
    node.copyIndex = freeIndexes.popInt();
    copies.set(node.copyIndex, reference);
    heapBytes += reference.heapBytes;
    return reference;
  }

  /**
   * Returns {@code outdated} with new copies of {@code changedChildren}. Returns null if one of
   * them is not at its index, as after another view has copied it, or if the size limit is passed.
   */
  private @Nullable JsonContainer patchCopy(
      Node node, JsonContainer outdated, List<CopyReference> changedChildren) {
    JsonContainer entries = getEntries(node, outdated);
    Object[] values = entries.values.clone();
    long entryBytes = entries.getEntryBytes();
    for (CopyReference child : changedChildren) {
      int index = child.entryIndex;
      if (index < 0 || index >= values.length || entryBytes > JsonContainer.MAX_BYTES) {
        return null;
      }
      Object previous = values[index];
      Object[] pair = node instanceof SortedMapNode ? ((JsonContainer) previous).values : null;
      if ((pair == null ? previous : pair[1]) != child.get()) {
        return null;
      }
      JsonContainer next = getCopy(child.node, index);
      values[index] = pair == null ? next : createPair(pair[0], next);
      entryBytes +=
          JsonContainer.measureValue(values[index]) - JsonContainer.measureValue(previous);
    }
    return wrapEntries(node, new JsonContainer(entries.keys, values, entryBytes));
  }

  private @Nullable CopyReference findReference(Node node) {
    CopyReference reference = node.copyIndex < copies.size() ? copies.get(node.copyIndex) : null;
    return reference != null && reference.node == node ? reference : null;
  }

  private JsonContainer createCopy(Node node) {
    JsonContainer record =
        node instanceof ObjectNode object && object.hasSharedKeys() ? copyRecord(object) : null;
    if (record != null) {
      return record;
    }
    if (node instanceof BytesNode bytes) {
      byte[] contents = bytes.read(0, JsonContainer.requireWithinLimit(bytes.size()));
      return wrapValue(StateJsonWriter.BYTES_KEY, Base64.getEncoder().encodeToString(contents));
    }
    EntryCollector entries = new EntryCollector(node);
    node.visitEntries(entries);
    return wrapEntries(
        node,
        new JsonContainer(
            node instanceof ObjectNode ? entries.keys.toArray(String[]::new) : null,
            entries.values.toArray(),
            entries.byteCount));
  }

  /** The copy shares the object's keys. Returns null if a value is undefined. */
  private @Nullable JsonContainer copyRecord(ObjectNode object) {
    String[] keys = object.getKeys().getSharedKeys();
    Object[] values = new Object[keys.length];
    int byteCount = 0;
    for (int slot = 0; slot < keys.length; slot++) {
      Object stored = object.getSlot(slot);
      if (stored == null || stored == Constant.UNDEFINED) {
        return null;
      }
      values[slot] = stored instanceof Node child ? getCopy(child, slot) : stored;
      byteCount =
          JsonContainer.requireWithinLimit(
              byteCount + JsonContainer.measureEntry(keys[slot], values[slot]));
    }
    return new JsonContainer(keys, values, byteCount);
  }

  private static JsonContainer wrapEntries(Node node, JsonContainer entries) {
    return node instanceof SortedMapNode
        ? wrapValue(StateJsonWriter.SORTED_MAP_KEY, entries)
        : entries;
  }

  /** The inverse of {@link #wrapEntries}. */
  private static JsonContainer getEntries(Node node, JsonContainer copy) {
    return node instanceof SortedMapNode ? (JsonContainer) copy.values[0] : copy;
  }

  private static JsonContainer createPair(Object key, Object value) {
    return new JsonContainer(null, new Object[] {key, value});
  }

  private static JsonContainer wrapValue(String key, Object value) {
    return new JsonContainer(new String[] {key}, new Object[] {value});
  }

  /** Stops at the size limit, however large the node is. */
  private final class EntryCollector implements Node.EntryVisitor {
    final List<String> keys = new ArrayList<>();
    final List<Object> values = new ArrayList<>();
    private final boolean isSortedMap;
    int byteCount;

    EntryCollector(Node node) {
      isSortedMap = node instanceof SortedMapNode;
    }

    @Override
    public @Nullable Object visit(@Nullable String key, int index, @Nullable Object stored) {
      boolean isUndefined = stored == null || stored == Constant.UNDEFINED;
      Object value =
          isUndefined
              ? Constant.NULL
              : stored instanceof Node child
                  ? getCopy(child, values.size())
                  : requireNonNull(stored);
      if (key == null) {
        addEntry(null, value);
      } else if (isSortedMap) {
        addEntry(null, createPair(key, value));
      } else if (!isUndefined) {
        keys.add(key);
        addEntry(key, value);
      }
      return stored;
    }

    private void addEntry(@Nullable String key, Object value) {
      byteCount =
          JsonContainer.requireWithinLimit(byteCount + JsonContainer.measureEntry(key, value));
      values.add(value);
    }
  }
}
