package dev.leasehold.script.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.codec.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The value format that deltas and snapshots share. A value is a tag byte and a payload. A
 * container is its header (tag, node ID, then its keys or length) followed by its values; a sorted
 * map has each key before its value.
 */
class ValueEncoder {
  static final int NULL = 0;
  static final int UNDEFINED = 1;
  static final int FALSE = 2;
  static final int TRUE = 3;
  static final int INTEGER = 4;
  static final int DOUBLE = 5;
  static final int STRING = 6;
  static final int OBJECT = 7;
  static final int ARRAY = 8;
  static final int SORTED_MAP = 9;
  static final int BYTES = 10;

  /** The ID of a node that the reader already has. */
  static final int REFERENCE = 11;

  static final int OBJECT_WITHOUT_PROTOTYPE = 12;

  /** This tag and all higher ones stand for the integer {@code tag - SMALL_INTEGER}. */
  static final int SMALL_INTEGER = 16;

  final ByteWriter output;

  /** The decoder numbers every key list of a shareable size, also that of a private table. */
  private int keyTableCount;

  /** The numbers, from 1, of the shared key tables that were written. */
  private @Nullable Map<KeyTable, Integer> keyTableNumbers;

  boolean hasKeyListReference;

  ValueEncoder(int initialCapacity) {
    output = new ByteWriter(initialCapacity);
  }

  final void writeInt(int value) {
    output.writeInt(value);
  }

  /**
   * Writes UTF-8 or, because UTF-8 cannot hold an unpaired one, code units if there is a surrogate.
   */
  final void writeString(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        output.writeInt((text.length() << 1) | 1);
        text.chars().forEach(output::writeInt);
        return;
      }
    }
    byte[] bytes = text.getBytes(UTF_8);
    output.writeInt(bytes.length << 1);
    output.writeRaw(bytes, 0, bytes.length);
  }

  final void writePrimitive(Object value) {
    if (value instanceof Integer number) {
      if (number >= 0 && number < 256 - SMALL_INTEGER) {
        output.writeByte(SMALL_INTEGER + number);
      } else {
        output.writeByte(INTEGER);
        output.writeLong(Integer.toUnsignedLong((number << 1) ^ (number >> 31)));
      }
    } else if (value instanceof String text) {
      output.writeByte(STRING);
      writeString(text);
    } else if (value instanceof Double number) {
      output.writeByte(DOUBLE);
      output.writeDouble(number);
    } else if (value instanceof Boolean flag) {
      output.writeByte(flag ? TRUE : FALSE);
    } else {
      output.writeByte((Constant) value == Constant.NULL ? NULL : UNDEFINED);
    }
  }

  final void writeHeader(long nodeId, Node contents) {
    switch (contents) {
      case ObjectNode object -> writeObjectHeader(nodeId, object);
      case ArrayNode array -> writeHeaderFields(ARRAY, nodeId, array.size());
      case SortedMapNode map -> writeHeaderFields(SORTED_MAP, nodeId, map.size());
      case BytesNode bytes -> writeHeaderFields(BYTES, nodeId, bytes.size());
    }
  }

  final void writeHeaderFields(int tag, long nodeId, int count) {
    output.writeByte(tag);
    output.writeLong(nodeId);
    output.writeInt(count);
  }

  private void writeObjectHeader(long nodeId, ObjectNode object) {
    KeyTable keys = object.getKeys();
    int tag = object.hasPrototype ? OBJECT : OBJECT_WITHOUT_PROTOTYPE;
    if (keys.isShared()) {
      if (keyTableNumbers == null) {
        keyTableNumbers = new HashMap<>();
      }
      Integer number = keyTableNumbers.putIfAbsent(keys, keyTableCount + 1);
      if (number != null) {
        hasKeyListReference = true;
        writeHeaderFields(tag, nodeId, number);
        return;
      }
    }
    if (object.size() <= KeyTable.MAX_SHARED_KEYS) {
      keyTableCount++;
    }
    writeHeaderFields(tag, nodeId, 0);
    output.writeInt(object.size());
    for (int slot = 0; slot < keys.getSlotCount(); slot++) {
      if (object.getSlot(slot) != null) {
        writeString(keys.getKey(slot));
      }
    }
  }
}
