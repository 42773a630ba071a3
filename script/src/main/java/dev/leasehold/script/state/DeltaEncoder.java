package dev.leasehold.script.state;

import dev.leasehold.protocol.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a transaction, before the {@link Linker} changes any parent pointer.
 *
 * <p>A delta is a sequence of {@code nodeId, operations, END} and of {@code 0, value}. It refers by
 * ID to the nodes that were attached when the latest snapshot began, or were written since. Any
 * other node is written in full, because the reader may have started from that snapshot. A replay
 * takes this choice from the logged delta. The bytes otherwise depend only on the logical state and
 * on what the script did, so replay can compare them.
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
  private final byte @Nullable [] loggedDelta;
  private @Nullable Long2ObjectMap<Node> rewrittenNodes;
  private int depth;
  int maxBytes = StateTree.MAX_BYTES;

  /** If not null, receives the earlier nodes that the delta names. */
  @Nullable Long2ObjectMap<Node> namedNodes;

  DeltaEncoder(StateTree tree, Linker linker, UnaryOperator<Object> importer) {
    super(INITIAL_CAPACITY);
    this.tree = tree;
    this.linker = linker;
    this.importer = importer;
    this.firstNewId = tree.nextNodeId;
    this.loggedDelta = tree.replayedDelta;
  }

  static boolean hasNumberingMarker(byte[] delta) {
    int length = NUMBERING_MARKER.length;
    return delta.length >= length && Arrays.equals(delta, 0, length, NUMBERING_MARKER, 0, length);
  }

  static int getContentOffset(byte[] delta) {
    return hasNumberingMarker(delta) ? NUMBERING_MARKER.length : 0;
  }

  byte[] toByteArray() {
    if (rewrittenNodes == null || !hasKeyListReference) {
      return output.toByteArray();
    }
    byte[] delta = Arrays.copyOf(NUMBERING_MARKER, NUMBERING_MARKER.length + output.size());
    System.arraycopy(output.getBuffer(), 0, delta, NUMBERING_MARKER.length, output.size());
    return delta;
  }

  /** Lists the nodes that were saved before this transaction, and that it wrote in full. */
  Collection<Node> listRewrittenNodes() {
    return rewrittenNodes == null ? List.of() : rewrittenNodes.values();
  }

  void writeChange(Change change) {
    Node node = change.getNode();
    int start = output.size();
    addNamedNode(node);
    try {
      if (isRewritten(node) || needsContents(node, /* isChange= */ true)) {
        change.isWrittenInFull = true;
        writeDefinition(node);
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

  void writeDefinition(Node node) {
    output.writeLong(0);
    writeNode(node);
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
      if (output.size() > maxBytes) {
        throw new InvalidValueException(
            "makes the changes of one turn larger than " + maxBytes + " bytes");
      }
    } catch (InvalidValueException error) {
      throw error.prependEntry(key, index);
    }
  }

  private void writeNode(Node node) {
    if (!node.isSaved()) {
      assignId(node);
    } else if (node.id >= firstNewId
        || isRewritten(node)
        || !needsContents(node, /* isChange= */ false)) {
      addNamedNode(node);
      output.writeByte(REFERENCE);
      output.writeLong(node.id);
      return;
    } else {
      markRewritten(node);
    }
    Linker.checkDepth(++depth);
    writeHeader(node.id, node);
    if (node instanceof BytesNode bytes) {
      output.writeRaw(bytes.getContents(), 0, bytes.size());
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

  private void addNamedNode(Node node) {
    if (namedNodes != null && node.id < firstNewId) {
      namedNodes.put(node.id, node);
    }
  }

  private void assignId(Node node) {
    linker.saveLinks(node);
    node.id = tree.nextNodeId++;
    node.loggedGeneration = tree.generation;
    if (tree.nodesById != null) {
      tree.nodesById.put(node.id, node);
    }
    if (node instanceof ObjectNode object) {
      object.compact();
    }
  }

  /**
   * Returns whether the saved {@code node} is written in full at this position.
   *
   * @param isChange whether a change of the node begins here, instead of a value
   */
  private boolean needsContents(Node node, boolean isChange) {
    if (loggedDelta == null) {
      return !node.isLoggedIn(tree.generation);
    }
    int offset = getContentOffset(loggedDelta) + output.size();
    int tagOffset = isChange ? offset + 1 : offset;
    if (tagOffset >= loggedDelta.length
        || (isChange && loggedDelta[offset] != 0)
        || loggedDelta[tagOffset] == REFERENCE) {
      return false;
    }
    // A change without effect is omitted, so the logged one may be of another node.
    ByteWriter idBytes = new ByteWriter();
    idBytes.writeLong(node.id);
    int idOffset = tagOffset + 1;
    return Arrays.equals(
        idBytes.toByteArray(),
        Arrays.copyOfRange(loggedDelta, idOffset, idOffset + idBytes.size()));
  }

  private boolean isRewritten(Node node) {
    return rewrittenNodes != null && rewrittenNodes.containsKey(node.id);
  }

  private void markRewritten(Node node) {
    if (rewrittenNodes == null) {
      rewrittenNodes = new Long2ObjectOpenHashMap<>();
    }
    rewrittenNodes.put(node.id, node);
  }
}
