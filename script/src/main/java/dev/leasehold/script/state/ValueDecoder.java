package dev.leasehold.script.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.DecodingException;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Reads the format of {@link ValueEncoder}. */
final class ValueDecoder {
  private static final int VALUE_HEAP_BYTES = 64;

  private final LongConsumer allocationListener;
  private final byte[] buffer;
  private final ByteReader input;
  private final Long2ObjectMap<Node> nodesById;
  private final List<KeyTable> keyTables = new ArrayList<>();
  private int depth;
  long maxNodeId;

  ValueDecoder(byte[] buffer, Long2ObjectMap<Node> nodesById) {
    this(buffer, nodesById, _ -> {});
  }

  /** {@code allocationListener} gets the approximate heap of each decoded value and key. */
  ValueDecoder(byte[] buffer, Long2ObjectMap<Node> nodesById, LongConsumer allocationListener) {
    this.allocationListener = allocationListener;
    this.buffer = buffer;
    this.input = new ByteReader(buffer);
    this.nodesById = nodesById;
  }

  boolean hasRemaining() {
    return input.hasRemaining();
  }

  int getPosition() {
    return input.getPosition();
  }

  int readInt() {
    return input.readInt();
  }

  int readLength() {
    return input.readLength();
  }

  long readLong() {
    return input.readLong();
  }

  byte[] readBytes() {
    return input.readBytes();
  }

  String readString() {
    int header = input.readInt();
    int length = header >>> 1;
    if ((header & 1) == 0) {
      input.skipBytes(length);
      allocationListener.accept(length);
      return new String(buffer, input.getPosition() - length, length, UTF_8);
    }
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < length; index++) {
      text.append((char) input.readInt());
    }
    return text.toString();
  }

  Node getNode(long nodeId) {
    Node node = nodesById.get(nodeId);
    if (node == null) {
      throw new DecodingException("The object log refers to the unknown node " + nodeId);
    }
    return node;
  }

  Object readValue() {
    allocationListener.accept(VALUE_HEAP_BYTES);
    return readPayload(readTag());
  }

  int readTag() {
    return input.readByte();
  }

  Object readPayload(int tag) {
    if (tag >= ValueEncoder.SMALL_INTEGER) {
      return tag - ValueEncoder.SMALL_INTEGER;
    }
    return switch (tag) {
      case ValueEncoder.NULL -> Constant.NULL;
      case ValueEncoder.UNDEFINED -> Constant.UNDEFINED;
      case ValueEncoder.FALSE -> false;
      case ValueEncoder.TRUE -> true;
      case ValueEncoder.INTEGER -> {
        int zigzag = (int) input.readLong();
        yield (zigzag >>> 1) ^ -(zigzag & 1);
      }
      case ValueEncoder.DOUBLE -> readFiniteNumber();
      case ValueEncoder.STRING -> readString();
      case ValueEncoder.REFERENCE -> getNode(readChildId());
      default -> readNode(tag);
    };
  }

  /**
   * A known ID keeps its Java object, which a replayed handler may hold, and gets the new contents.
   */
  private Node readNode(int tag) {
    if (++depth > StateTree.MAX_DEPTH) {
      throw new DecodingException(
          "Saved state is nested more than " + StateTree.MAX_DEPTH + " levels deep");
    }
    long nodeId = readChildId();
    Node result =
        switch (tag) {
          case ValueEncoder.OBJECT, ValueEncoder.OBJECT_WITHOUT_PROTOTYPE -> {
            KeyTable keys = readKeyTable();
            Object[] values = new Object[keys.getSlotCount()];
            ObjectNode object = (ObjectNode) registerNode(nodeId, new ObjectNode(keys, values));
            object.hasPrototype = tag == ValueEncoder.OBJECT;
            object.replaceContents(keys, readValues(values));
            yield object;
          }
          case ValueEncoder.ARRAY -> {
            Object[] values = new Object[input.readLength()];
            ArrayNode array = (ArrayNode) registerNode(nodeId, new ArrayNode(values));
            array.replaceContents(readValues(values));
            yield array;
          }
          case ValueEncoder.SORTED_MAP -> {
            SortedMapNode map = (SortedMapNode) registerNode(nodeId, new SortedMapNode());
            map.clearEntries();
            for (int count = input.readLength(); count > 0; count--) {
              map.entries.put(readString(), readValue());
            }
            yield map;
          }
          case ValueEncoder.BYTES -> {
            byte[] contents = input.readBytes();
            allocationListener.accept(contents.length);
            BytesNode bytes = (BytesNode) registerNode(nodeId, new BytesNode(contents));
            System.arraycopy(contents, 0, bytes.bytes, 0, contents.length);
            yield bytes;
          }
          default -> throw new DecodingException("Unknown value tag " + tag);
        };
    depth--;
    return result;
  }

  private double readFiniteNumber() {
    double number = input.readDouble();
    if (!Double.isFinite(number)) {
      throw new DecodingException("Saved state contains the number " + number);
    }
    return number;
  }

  /** A root with a parent would make the chain of ancestors a cycle. */
  private long readChildId() {
    long nodeId = input.readLong();
    if (nodeId == Node.ROOT_ID) {
      throw new DecodingException("The object log uses the root node as a value");
    }
    return nodeId;
  }

  private Object[] readValues(Object[] values) {
    for (int index = 0; index < values.length; index++) {
      values[index] = readValue();
    }
    return values;
  }

  private Node registerNode(long nodeId, Node created) {
    created.id = nodeId;
    maxNodeId = Math.max(maxNodeId, nodeId);
    Node known = nodesById.putIfAbsent(nodeId, created);
    if (known == null) {
      return created;
    }
    known.recordChange();
    known.markStale();
    known.forEachChild(
        child -> {
          if (child.parent == known) {
            child.parent = null;
          }
        });
    return known;
  }

  private KeyTable readKeyTable() {
    int number = input.readInt();
    if (number > 0) {
      return keyTables.get(number - 1);
    }
    KeyTable table = readKeyList();
    if (table.isShared()) {
      keyTables.add(table);
    }
    return table;
  }

  KeyTable readKeyList() {
    String[] keys = new String[input.readLength()];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = readString();
    }
    return KeyTable.create(keys);
  }
}
