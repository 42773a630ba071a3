package dev.leasehold.script.state;

import dev.leasehold.protocol.codec.DecodingException;

/** Walks a delta without applying it, and throws a {@link DecodingException} if it is malformed. */
final class DeltaScanner {
  private final ValueDecoder decoder;
  private final Visitor visitor;
  private int depth;

  /** See {@link Node#skipOperands}. */
  interface OperandSkipper {
    boolean skipOperands(int code, ValueDecoder decoder);
  }

  /** Receives the nodes and key lists of a delta. */
  interface Visitor {
    default OperandSkipper beginOperations(long nodeId, ValueDecoder decoder) {
      return decoder.getNode(nodeId)::skipOperands;
    }

    default void addReference(long nodeId) {}

    default void addDefinition(long nodeId, int tag) {}

    default void addChangedNode(long nodeId) {}

    void addKeyList(long nodeId, KeyTable keys);

    KeyTable resolveReference(long nodeId, int number, int startOffset, int endOffset);
  }

  DeltaScanner(ValueDecoder decoder, Visitor visitor) {
    this.decoder = decoder;
    this.visitor = visitor;
  }

  void scanDelta() {
    while (decoder.hasRemaining()) {
      long nodeId = decoder.readLong();
      if (nodeId == 0) {
        visitor.addChangedNode(skipValue());
        continue;
      }
      OperandSkipper skipper = visitor.beginOperations(nodeId, decoder);
      for (int code = decoder.readInt(); code != Change.END; code = decoder.readInt()) {
        if (skipper.skipOperands(code, decoder)) {
          skipValue();
        }
      }
    }
  }

  /** Returns the node ID of an object or reference, and otherwise 0. */
  private long skipValue() {
    if (++depth > StateTree.MAX_DEPTH + 1) {
      throw new DecodingException(
          "The delta is nested more than " + StateTree.MAX_DEPTH + " levels deep");
    }
    int tag = decoder.readTag();
    long nodeId = 0;
    switch (tag) {
      case ValueEncoder.REFERENCE -> {
        nodeId = decoder.readLong();
        visitor.addReference(nodeId);
      }
      case ValueEncoder.OBJECT, ValueEncoder.OBJECT_WITHOUT_PROTOTYPE -> {
        nodeId = decoder.readLong();
        visitor.addDefinition(nodeId, tag);
        skipEntries(readKeys(nodeId).getSlotCount(), /* hasKeys= */ false);
      }
      case ValueEncoder.ARRAY, ValueEncoder.SORTED_MAP -> {
        visitor.addDefinition(decoder.readLong(), tag);
        skipEntries(decoder.readInt(), tag == ValueEncoder.SORTED_MAP);
      }
      case ValueEncoder.BYTES -> {
        visitor.addDefinition(decoder.readLong(), tag);
        decoder.readBytes();
      }
      default -> decoder.readPayload(tag);
    }
    depth--;
    return nodeId;
  }

  private void skipEntries(int count, boolean hasKeys) {
    for (int index = 0; index < count; index++) {
      if (hasKeys) {
        decoder.readString();
      }
      skipValue();
    }
  }

  private KeyTable readKeys(long nodeId) {
    int startOffset = decoder.getPosition();
    int number = decoder.readInt();
    if (number > 0) {
      return visitor.resolveReference(nodeId, number, startOffset, decoder.getPosition());
    }
    KeyTable keys = decoder.readKeyList();
    visitor.addKeyList(nodeId, keys);
    return keys;
  }
}
