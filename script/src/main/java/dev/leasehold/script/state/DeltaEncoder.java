package dev.leasehold.script.state;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a transaction, before the {@link Linker} changes any parent pointer.
 *
 * <p>A delta is a sequence of {@code nodeId, operations, END} and of {@code 0, value}. It refers by
 * ID only to nodes that were attached when the transaction began. Any other node is written in
 * full, because the reader may have started from a snapshot that lacks it. The bytes depend only on
 * the logical state and on what the script did, so replay can compare them.
 */
final class DeltaEncoder extends ValueEncoder {
  /**
   * Has no effect on the state. It begins each delta that {@link KeyListRepair} could mistake for
   * one of version 0.1.0.
   */
  private static final byte[] NUMBERING_MARKER = {0, NULL};

  private static final int INITIAL_CAPACITY = 36;

  private final StateTree tree;
  private final Linker linker;
  private final UnaryOperator<Object> importer;
  private final long firstNewId;
  private @Nullable LongOpenHashSet rewrittenIds;
  private int depth;

  DeltaEncoder(StateTree tree, Linker linker, UnaryOperator<Object> importer) {
    super(INITIAL_CAPACITY);
    this.tree = tree;
    this.linker = linker;
    this.importer = importer;
    this.firstNewId = tree.nextNodeId;
  }

  static boolean hasNumberingMarker(byte[] delta) {
    int length = NUMBERING_MARKER.length;
    return delta.length >= length && Arrays.equals(delta, 0, length, NUMBERING_MARKER, 0, length);
  }

  static int getContentOffset(byte[] delta) {
    return hasNumberingMarker(delta) ? NUMBERING_MARKER.length : 0;
  }

  byte[] toByteArray() {
    if (rewrittenIds == null || !hasKeyListReference) {
      return output.toByteArray();
    }
    byte[] delta = Arrays.copyOf(NUMBERING_MARKER, NUMBERING_MARKER.length + output.size());
    System.arraycopy(output.getBuffer(), 0, delta, NUMBERING_MARKER.length, output.size());
    return delta;
  }

  void writeChange(Change change) {
    Node node = change.getNode();
    int start = output.size();
    try {
      if (!node.isAttached()) {
        output.writeLong(0);
        writeNode(node);
        // All values are converted and written now. Only the side effects of encode are needed.
        int end = output.size();
        change.encode(this);
        output.truncate(end);
        return;
      }
      output.writeLong(node.id);
      int operationsStart = output.size();
      change.encode(this);
      if (output.size() == operationsStart) {
        output.truncate(start);
      } else {
        output.writeByte(Change.END);
      }
    } catch (InvalidValueException error) {
      throw error.prependPath(node.findPath());
    }
  }

  /** Converts what a script wrote into an entry of {@code container} to a state value. */
  Object importEntry(Node container, @Nullable String key, int index, @Nullable Object written) {
    if (written instanceof Integer) {
      return written;
    }
    try {
      if (written == null) {
        throw new InvalidValueException("is a hole in an array, which cannot be saved");
      }
      Object value = importer.apply(written);
      if (value == Constant.UNDEFINED && !(container instanceof ObjectNode)) {
        throw new InvalidValueException(
            "is undefined, which cannot be saved in an array or SortedMap");
      }
      return value;
    } catch (InvalidValueException error) {
      throw error.prependEntry(key, index);
    }
  }

  void writeEntryValue(@Nullable String key, int index, Object value) {
    try {
      if (value instanceof Node node) {
        writeNode(node);
      } else {
        writePrimitive(value);
      }
      if (output.size() > StateTree.MAX_BYTES) {
        throw new InvalidValueException(
            "makes the changes of one turn larger than " + StateTree.MAX_BYTES + " bytes");
      }
    } catch (InvalidValueException error) {
      throw error.prependEntry(key, index);
    }
  }

  private void writeNode(Node node) {
    if (!node.isSaved()) {
      assignId(node);
    } else if (node.id >= firstNewId || node.isAttached() || !markRewritten(node)) {
      output.writeByte(REFERENCE);
      output.writeLong(node.id);
      return;
    }
    Linker.checkDepth(++depth);
    writeHeader(node.id, node);
    if (node instanceof BytesNode bytes) {
      output.writeRaw(bytes.bytes, 0, bytes.size());
    }
    node.visitEntries(
        (key, index, written) -> {
          Object value = importEntry(node, key, index, written);
          if (key != null && node instanceof SortedMapNode) {
            writeString(key);
          }
          writeEntryValue(key, index, value);
          return value;
        });
    depth--;
  }

  private void assignId(Node node) {
    linker.saveLinks(node);
    node.id = tree.nextNodeId++;
    if (tree.nodesById != null) {
      tree.nodesById.put(node.id, node);
    }
    if (node instanceof ObjectNode object) {
      object.compact();
    }
  }

  private boolean markRewritten(Node node) {
    if (rewrittenIds == null) {
      rewrittenIds = new LongOpenHashSet();
    }
    return rewrittenIds.add(node.id);
  }
}
