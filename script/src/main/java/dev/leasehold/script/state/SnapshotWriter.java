package dev.leasehold.script.state;

import dev.leasehold.protocol.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes the state as it was when the snapshot began, in chunks, while transactions continue
 * between them. A container is copied shallowly before its first change; a sorted map keeps only
 * the original values of its changed keys.
 */
public final class SnapshotWriter {
  private static final int MAX_INITIAL_CAPACITY = 64 << 10;

  /** One string, or the keys of one object, can exceed what a record may have. */
  private static final int MAX_CHUNK_EXCESS_BYTES = 1 << 20;

  private final StateTree tree;

  /** Nodes from this ID on are not in the snapshot. Their IDs are used again after a rollback. */
  private final long firstLaterNodeId;

  private final ValueEncoder encoder;
  private final Long2ObjectMap<Node> originalNodes = new Long2ObjectOpenHashMap<>(0);
  private final Long2ObjectMap<OriginalMap> originalMaps = new Long2ObjectOpenHashMap<>(0);
  private final ArrayDeque<Cursor> cursors = new ArrayDeque<>();

  /** The part of the encoder's output that earlier chunks have. */
  private int writtenBytes;

  /** A null value in {@code changedEntries} marks a key that did not exist. */
  private record OriginalMap(int size, NavigableMap<String, @Nullable Object> changedEntries) {}

  /** The position in a container whose header is written. */
  private static final class Cursor {
    final Node node;
    int index;
    @Nullable String lastKey;

    /** Over a sorted map's entries after {@link #lastKey}. Valid during one chunk. */
    @Nullable Iterator<Map.Entry<String, Object>> iterator;

    Cursor(Node node) {
      this.node = node;
    }
  }

  SnapshotWriter(StateTree tree) {
    this.tree = tree;
    encoder = new ValueEncoder((int) Math.min(tree.getByteSize() * 9 / 8, MAX_INITIAL_CAPACITY));
    firstLaterNodeId = tree.nextNodeId;
    encoder.output.writeLong(firstLaterNodeId);
    writeValue(tree.getState());
  }

  /**
   * Appends about {@code maxBytes} to {@code output}. A reader concatenates the chunks.
   *
   * @return whether the snapshot is complete
   */
  public boolean writeChunk(ByteWriter output, int maxBytes) {
    while (writtenBytes == 0 && !cursors.isEmpty() && encoder.output.size() < maxBytes) {
      Cursor cursor = cursors.getLast();
      if (!writeNextEntry(cursor, maxBytes - encoder.output.size())) {
        cursors.removeLast();
      }
    }
    cursors.forEach(cursor -> cursor.iterator = null);
    int length =
        (int)
            Math.min(
                encoder.output.size() - writtenBytes, (long) maxBytes + MAX_CHUNK_EXCESS_BYTES);
    output.writeRaw(encoder.output.getBuffer(), writtenBytes, length);
    writtenBytes += length;
    if (writtenBytes < encoder.output.size()) {
      return false;
    }
    writtenBytes = 0;
    encoder.output.truncate(0);
    if (cursors.isEmpty()) {
      tree.snapshot = null;
    }
    return cursors.isEmpty();
  }

  void preserveNode(Node node) {
    if (node.id >= firstLaterNodeId
        || originalNodes.containsKey(node.id)
        || originalMaps.containsKey(node.id)) {
      return;
    }
    switch (node) {
      case ObjectNode object -> originalNodes.put(node.id, object.createShallowCopy());
      case ArrayNode array -> originalNodes.put(node.id, array.createShallowCopy());
      case BytesNode bytes -> originalNodes.put(node.id, new BytesNode(bytes.bytes.clone()));
      case SortedMapNode map ->
          originalMaps.put(node.id, new OriginalMap(map.size(), new TreeMap<>()));
    }
  }

  void preserveEntry(SortedMapNode map, String key, @Nullable Object value) {
    if (map.id >= firstLaterNodeId) {
      return;
    }
    var changedEntries = originalMaps.get(map.id).changedEntries;
    if (!changedEntries.containsKey(key)) {
      changedEntries.put(key, value);
    }
  }

  private void writeValue(@Nullable Object value) {
    if (value instanceof Node node) {
      OriginalMap original = originalMaps.get(node.id);
      if (original != null) {
        encoder.writeHeaderFields(ValueEncoder.SORTED_MAP, node.id, original.size);
      } else {
        encoder.writeHeader(node.id, originalNodes.getOrDefault(node.id, node));
      }
      cursors.addLast(new Cursor(node));
    } else if (value != null) {
      encoder.writePrimitive(value);
    }
  }

  /** Returns false, and writes nothing, at the end of the container. */
  private boolean writeNextEntry(Cursor cursor, int maxBytes) {
    Node node = originalNodes.getOrDefault(cursor.node.id, cursor.node);
    if (node instanceof ObjectNode object && cursor.index < object.getKeys().getSlotCount()) {
      writeValue(object.getSlot(cursor.index++));
    } else if (node instanceof ArrayNode array && cursor.index < array.size()) {
      writeValue(array.get(cursor.index++));
    } else if (node instanceof BytesNode bytes && cursor.index < bytes.size()) {
      int count = Math.min(maxBytes, bytes.size() - cursor.index);
      encoder.output.writeRaw(bytes.bytes, cursor.index, count);
      cursor.index += count;
    } else {
      return node instanceof SortedMapNode map && writeNextMapEntry(cursor, map);
    }
    return true;
  }

  /** Merges the map's current entries with the original values of its changed keys. */
  private boolean writeNextMapEntry(Cursor cursor, SortedMapNode map) {
    String lastKey = cursor.lastKey;
    if (cursor.iterator == null) {
      cursor.iterator =
          (lastKey == null ? map.entries : map.entries.tailMap(lastKey, false))
              .entrySet()
              .iterator();
    }
    Map.Entry<String, ?> entry = cursor.iterator.hasNext() ? cursor.iterator.next() : null;
    OriginalMap original = originalMaps.get(map.id);
    if (original != null) {
      Map.Entry<String, ?> changed =
          lastKey == null
              ? original.changedEntries.firstEntry()
              : original.changedEntries.higherEntry(lastKey);
      if (changed != null && (entry == null || changed.getKey().compareTo(entry.getKey()) <= 0)) {
        entry = changed;
        cursor.iterator = null;
      }
    }
    if (entry == null) {
      return false;
    }
    cursor.lastKey = entry.getKey();
    if (entry.getValue() != null) {
      encoder.writeString(entry.getKey());
      writeValue(entry.getValue());
    }
    return true;
  }
}
