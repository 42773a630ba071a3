package dev.leasehold.script.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Records the parts of the state that replayed steps read, so that a later replay needs none of the
 * log before them. {@link PartialState} applies the result.
 *
 * <p>The reads of a step are the next node ID and a sequence of nodes, each with its identity, its
 * path if that was read, its keys or size, and the entries that were read. A child is only an
 * identity. A node is omitted if an earlier step of the handler has recorded the same.
 */
public final class ReadRecorder {
  private final StateTree tree;
  private final List<Node> trackedNodes = new ArrayList<>();
  private final List<NodeReads> accesses = new ArrayList<>();
  private boolean isRecording;
  private long nextNodeId;

  public ReadRecorder(StateTree tree) {
    this.tree = tree;
  }

  /** {@code heldNodes} are those that the step can reach without reading their parents. */
  public void beginStep(List<Node> heldNodes) {
    heldNodes.forEach(this::trackNode);
    trackNode(tree.root);
    nextNodeId = tree.nextNodeId;
    isRecording = true;
    // Steps get the state from a cache.
    tree.root.getSlot(0);
  }

  /** Returns the reads of the step. */
  public byte[] endStep(long handlerId) {
    isRecording = false;
    ValueEncoder encoder = new ValueEncoder(64);
    encoder.output.writeLong(nextNodeId);
    for (NodeReads reads : accesses) {
      if (reads.needsRecord(handlerId)) {
        writeNode(encoder, reads);
        reads.markRecorded(handlerId);
      }
      reads.endStep();
    }
    accesses.clear();
    return encoder.output.toByteArray();
  }

  public void releaseNodes() {
    trackedNodes.forEach(node -> node.reads = null);
    trackedNodes.clear();
  }

  boolean isRecording() {
    return isRecording;
  }

  void addAccess(NodeReads reads) {
    accesses.add(reads);
  }

  void trackNode(Node node) {
    if (node.reads == null && node.isSaved()) {
      node.reads = new NodeReads(node, this);
      trackedNodes.add(node);
    }
  }

  private static void writeNode(ValueEncoder encoder, NodeReads reads) {
    writeValue(encoder, reads.node);
    encoder.writePrimitive(requireNonNullElse(reads.path, Constant.NULL));
    Map<Object, @Nullable Object> values = reads.values;
    List<?> positions = values.keySet().stream().filter(key -> values.get(key) != null).toList();
    KeyTable keys = reads.keys;
    if (keys != null && keys.isShared()) {
      positions = IntStream.range(0, reads.size).boxed().toList();
    }
    encoder.writeInt(reads.size);
    encoder.writeInt(positions.size());
    for (Object position : positions) {
      encoder.writePrimitive(keys == null ? position : keys.getKey((Integer) position));
      if (reads.node instanceof BytesNode) {
        encoder.output.writeBytes((byte[]) requireNonNull(values.get(position)));
      } else {
        writeValue(encoder, requireNonNullElse(values.get(position), Constant.NULL));
      }
    }
  }

  private static void writeValue(ValueEncoder encoder, Object value) {
    switch (value) {
      case ObjectNode object ->
          encoder.writeHeaderFields(
              object.hasPrototype ? ValueEncoder.OBJECT : ValueEncoder.OBJECT_WITHOUT_PROTOTYPE,
              object.id,
              0);
      case ArrayNode array -> encoder.writeHeaderFields(ValueEncoder.ARRAY, array.id, 0);
      case SortedMapNode map -> encoder.writeHeaderFields(ValueEncoder.SORTED_MAP, map.id, 0);
      case BytesNode bytes -> encoder.writeHeaderFields(ValueEncoder.BYTES, bytes.id, bytes.size());
      default -> encoder.writePrimitive(value);
    }
  }
}
