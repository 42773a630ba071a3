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
 */
@SuppressWarnings("ReferenceEquality") // Nodes and references have identity.
final class StateMirror {
  private static final int HEAP_BYTES_PER_COPY = 192;
  private static final int HEAP_BYTES_PER_ENTRY = 16;

  /** A sorted map's entry is a container of its own. */
  private static final int HEAP_BYTES_PER_PAIR = 64;

  /** Refers to a copy while a value of a view has it. A copy keeps those of its descendants. */
  private static final class CopyReference extends WeakReference<JsonContainer> {
    final Node node;
    final int heapBytes;

    CopyReference(Node node, JsonContainer copy, ReferenceQueue<JsonContainer> queue) {
      super(copy, queue);
      this.node = node;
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

  /** Returns false if there was no copy of {@code node}, and thus none of its ancestors. */
  boolean evictCopy(Node node) {
    CopyReference evicted = findReference(node);
    if (evicted != null) {
      copies.set(node.copyIndex, null);
      freeIndexes.add(node.copyIndex);
      heapBytes -= evicted.heapBytes;
    }
    return evicted != null;
  }

  /** Forgets the nodes whose copies no value has any more. */
  void removeCollectedCopies() {
    while (collectedCopies.poll() instanceof CopyReference collected) {
      if (findReference(collected.node) == collected) {
        evictCopy(collected.node);
      }
    }
  }

  long estimateHeapBytes() {
    return heapBytes;
  }

  /** Gives {@code node} the form that it has in the result of a query. */
  JsonContainer getCopy(Node node) {
    CopyReference reference = findReference(node);
    JsonContainer copy = reference == null ? null : reference.get();
    if (copy == null) {
      evictCopy(node);
      copy = createCopy(node);
      reference = new CopyReference(node, copy, collectedCopies);
      if (freeIndexes.isEmpty()) {
        freeIndexes.add(copies.size());
        copies.add(null);
      }
      node.copyIndex = freeIndexes.popInt();
      copies.set(node.copyIndex, reference);
      heapBytes += reference.heapBytes;
    }
    return copy;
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
    JsonContainer container =
        new JsonContainer(
            node instanceof ObjectNode ? entries.keys.toArray(String[]::new) : null,
            entries.values.toArray(),
            entries.byteCount);
    return node instanceof SortedMapNode
        ? wrapValue(StateJsonWriter.SORTED_MAP_KEY, container)
        : container;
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
      values[slot] = stored instanceof Node child ? getCopy(child) : stored;
      byteCount =
          JsonContainer.requireWithinLimit(
              byteCount + JsonContainer.measureEntry(keys[slot], values[slot]));
    }
    return new JsonContainer(keys, values, byteCount);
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
              : stored instanceof Node child ? getCopy(child) : requireNonNull(stored);
      if (key == null) {
        addEntry(null, value);
      } else if (isSortedMap) {
        addEntry(null, new JsonContainer(null, new Object[] {key, value}));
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
