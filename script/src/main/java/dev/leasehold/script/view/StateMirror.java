package dev.leasehold.script.view;

import static java.util.Objects.requireNonNull;

import dev.leasehold.script.state.BytesNode;
import dev.leasehold.script.state.Constant;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.SortedMapNode;
import dev.leasehold.script.state.StateJsonWriter;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts state nodes to {@link JsonContainer}s, and keeps each until its subtree changes. A
 * change therefore costs a new container for each level above it, and the rest keeps its identity.
 */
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

  private final Map<Node, CopyReference> copies = new HashMap<>();
  private final ReferenceQueue<JsonContainer> collectedCopies = new ReferenceQueue<>();
  private long heapBytes;

  /** Returns false if there was no copy of {@code node}, and thus none of its ancestors. */
  boolean evictCopy(Node node) {
    CopyReference evicted = copies.remove(node);
    if (evicted != null) {
      heapBytes -= evicted.heapBytes;
    }
    return evicted != null;
  }

  /** Forgets the nodes whose copies no value has any more. */
  void removeCollectedCopies() {
    while (collectedCopies.poll() instanceof CopyReference collected) {
      if (copies.remove(collected.node, collected)) {
        heapBytes -= collected.heapBytes;
      }
    }
  }

  long estimateHeapBytes() {
    return heapBytes;
  }

  /** Gives {@code node} the form that it has in the result of a query. */
  JsonContainer getCopy(Node node) {
    CopyReference reference = copies.get(node);
    JsonContainer copy = reference == null ? null : reference.get();
    if (copy == null) {
      evictCopy(node);
      copy = createCopy(node);
      reference = new CopyReference(node, copy, collectedCopies);
      copies.put(node, reference);
      heapBytes += reference.heapBytes;
    }
    return copy;
  }

  private JsonContainer createCopy(Node node) {
    if (node instanceof BytesNode bytes) {
      byte[] contents = bytes.read(0, JsonContainer.requireWithinLimit(bytes.size()));
      return wrapValue(StateJsonWriter.BYTES_KEY, Base64.getEncoder().encodeToString(contents));
    }
    EntryCollector entries = new EntryCollector(node);
    node.visitEntries(entries);
    JsonContainer container =
        new JsonContainer(
            node instanceof ObjectNode ? entries.keys.toArray(String[]::new) : null,
            entries.values.toArray());
    return node instanceof SortedMapNode
        ? wrapValue(StateJsonWriter.SORTED_MAP_KEY, container)
        : container;
  }

  private static JsonContainer wrapValue(String key, Object value) {
    return new JsonContainer(new String[] {key}, new Object[] {value});
  }

  /** Stops at the size limit, however large the node is. */
  private final class EntryCollector implements Node.EntryVisitor {
    final List<String> keys = new ArrayList<>();
    final List<Object> values = new ArrayList<>();
    private final boolean isSortedMap;
    private int byteCount;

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
