package dev.leasehold.script.state;

import dev.leasehold.protocol.codec.DecodingException;

/** Walks a delta without applying it, and throws a {@link DecodingException} if it is malformed. */
final class DeltaScanner {
  private final ValueDecoder decoder;
  private final KeyListNumbering numbering;
  private int depth;

  DeltaScanner(ValueDecoder decoder, KeyListNumbering numbering) {
    this.decoder = decoder;
    this.numbering = numbering;
  }

  void scanDelta() {
    while (decoder.hasRemaining()) {
      long nodeId = decoder.readLong();
      if (nodeId == 0) {
        numbering.addChangedNode(skipValue());
        continue;
      }
      Node node = decoder.getNode(nodeId);
      for (int code = decoder.readInt(); code != Change.END; code = decoder.readInt()) {
        if (node.skipOperands(code, decoder)) {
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
      case ValueEncoder.REFERENCE -> nodeId = decoder.readLong();
      case ValueEncoder.OBJECT, ValueEncoder.OBJECT_WITHOUT_PROTOTYPE -> {
        nodeId = decoder.readLong();
        skipEntries(readKeys(nodeId).getSlotCount(), /* hasKeys= */ false);
      }
      case ValueEncoder.ARRAY, ValueEncoder.SORTED_MAP -> {
        decoder.readLong();
        skipEntries(decoder.readInt(), tag == ValueEncoder.SORTED_MAP);
      }
      case ValueEncoder.BYTES -> {
        decoder.readLong();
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
      return numbering.resolveReference(nodeId, number, startOffset, decoder.getPosition());
    }
    KeyTable keys = decoder.readKeyList();
    numbering.addKeyList(nodeId, keys);
    return keys;
  }
}
