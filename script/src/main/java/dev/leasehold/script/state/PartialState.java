package dev.leasehold.script.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.DecodingException;
import java.util.Arrays;

/**
 * Gives the nodes of a tree the contents that a {@link ReadRecorder} has recorded, until the tree
 * loads its snapshot. The nodes have no parents meanwhile. An entry that was not read is null in an
 * array or a small object, and otherwise absent.
 */
final class PartialState {
  private final StateTree tree;

  /** Records nothing. Its nodes have recorded paths. */
  private final ReadRecorder paths;

  PartialState(StateTree tree) {
    this.tree = tree;
    paths = new ReadRecorder(tree);
  }

  void applyReads(byte[] reads) {
    paths.releaseNodes();
    ValueDecoder decoder = new ValueDecoder(reads, requireNonNull(tree.nodesById));
    tree.nextNodeId = decoder.readLong();
    while (decoder.hasRemaining()) {
      Node node = (Node) readValue(decoder);
      if (readValue(decoder) instanceof String path) {
        paths.trackNode(node);
        requireNonNull(node.reads).path = path;
      }
      int size = decoder.readInt();
      int entryCount = decoder.readLength();
      switch (node) {
        case ObjectNode object -> readObject(decoder, object, size, entryCount);
        case ArrayNode array -> readArray(decoder, array, size, entryCount);
        case SortedMapNode map -> readMap(decoder, map, size, entryCount);
        case BytesNode bytes -> readBlocks(decoder, bytes, entryCount);
      }
    }
  }

  void releaseNodes() {
    paths.releaseNodes();
  }

  private void readObject(ValueDecoder decoder, ObjectNode object, int size, int entryCount) {
    String[] keys = new String[entryCount];
    Object[] values = new Object[entryCount];
    for (int slot = 0; slot < entryCount; slot++) {
      keys[slot] = (String) readValue(decoder);
      values[slot] = readValue(decoder);
    }
    KeyTable table = KeyTable.create(keys);
    object.replaceContents(
        size > KeyTable.MAX_SHARED_KEYS ? table.createPrivateCopy() : table, values);
  }

  private void readArray(ValueDecoder decoder, ArrayNode array, int size, int entryCount) {
    Object[] elements = new Object[checkSize(size, ArrayNode.MAX_LENGTH)];
    Arrays.fill(elements, Constant.NULL);
    for (int count = 0; count < entryCount; count++) {
      elements[(Integer) readValue(decoder)] = readValue(decoder);
    }
    array.replaceContents(elements);
  }

  private void readMap(ValueDecoder decoder, SortedMapNode map, int size, int entryCount) {
    map.clearEntries();
    map.omittedCount = size - entryCount;
    for (int count = 0; count < entryCount; count++) {
      map.entries.put((String) readValue(decoder), readValue(decoder));
    }
  }

  private void readBlocks(ValueDecoder decoder, BytesNode bytes, int blockCount) {
    for (int count = 0; count < blockCount; count++) {
      int offset = (Integer) readValue(decoder) * NodeReads.BLOCK_BYTES;
      byte[] block = decoder.readBytes();
      System.arraycopy(block, 0, bytes.bytes, offset, block.length);
    }
  }

  private Object readValue(ValueDecoder decoder) {
    int tag = decoder.readTag();
    return switch (tag) {
      case ValueEncoder.OBJECT,
          ValueEncoder.OBJECT_WITHOUT_PROTOTYPE,
          ValueEncoder.ARRAY,
          ValueEncoder.SORTED_MAP,
          ValueEncoder.BYTES ->
          getOrCreateNode(tag, decoder.readLong(), decoder.readInt());
      default -> decoder.readPayload(tag);
    };
  }

  private Node getOrCreateNode(int tag, long nodeId, int byteCount) {
    Node node = requireNonNull(tree.nodesById).get(nodeId);
    if (node == null) {
      node =
          switch (tag) {
            case ValueEncoder.ARRAY -> new ArrayNode(new Object[0]);
            case ValueEncoder.SORTED_MAP -> new SortedMapNode();
            case ValueEncoder.BYTES ->
                new BytesNode(new byte[checkSize(byteCount, StateTree.MAX_BYTES)]);
            default -> {
              ObjectNode object = new ObjectNode(new String[0], new Object[0]);
              object.hasPrototype = tag == ValueEncoder.OBJECT;
              yield object;
            }
          };
      node.id = nodeId;
      tree.nodesById.put(nodeId, node);
    }
    return node;
  }

  private static int checkSize(int size, int maxSize) {
    if (size < 0 || size > maxSize) {
      throw new DecodingException(
          "A recorded container has size " + size + "; the limit is " + maxSize);
    }
    return size;
  }
}
