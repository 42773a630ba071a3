package dev.leasehold.protocol.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.DecodingException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one key, a list of JSON scalars, so that unsigned byte order is the order of keys: part
 * by part, with null before false, true, numbers and strings. Strings are ordered by UTF-16 code
 * unit, as by JavaScript's {@code <}.
 *
 * <p>An <b>entry</b> is a key, a zero byte and an object ID. No part begins with a zero byte, and
 * no ID contains one.
 */
public final class IndexKey {
  public static final int MAX_PART_COUNT = 8;
  public static final int MAX_BYTES = 512;

  /** Follows a zero byte within a string. It is also above the first byte of every part. */
  static final int ESCAPE = 0xFF;

  private static final int NULL = 1;
  private static final int FALSE = 2;
  private static final int TRUE = 3;
  private static final int NUMBER = 4;
  private static final int STRING = 5;

  /** Precedes the two bytes of a code unit from this value on. */
  private static final int WIDE_UNIT = 0x80;

  private IndexKey() {}

  /** Takes null, a {@code Boolean}, a finite {@code Number} or a {@code String}. */
  public static void writePart(ByteWriter output, @Nullable Object part) {
    switch (part) {
      case null -> output.writeByte(NULL);
      case Boolean value -> output.writeByte(value ? TRUE : FALSE);
      case Number number when Double.isFinite(number.doubleValue()) -> {
        // The sum turns -0 into 0.
        long bits = Double.doubleToRawLongBits(number.doubleValue() + 0.0);
        output.writeByte(NUMBER);
        writeFixedLong(output, bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
      }
      case String text -> {
        output.writeByte(STRING);
        for (int index = 0; index < text.length(); index++) {
          writeCodeUnit(output, text.charAt(index));
        }
        output.writeByte(0);
      }
      default ->
          throw new IllegalArgumentException(
              "A key's part must be null, a boolean, a finite number or a string, but is " + part);
    }
  }

  /** No charset of the JDK keeps both the order of code units and unpaired surrogates. */
  private static void writeCodeUnit(ByteWriter output, char unit) {
    if (unit == 0) {
      output.writeByte(0);
      output.writeByte(ESCAPE);
    } else if (unit < WIDE_UNIT) {
      output.writeByte(unit);
    } else {
      output.writeByte(WIDE_UNIT);
      output.writeByte(unit >>> Byte.SIZE);
      output.writeByte(unit);
    }
  }

  static void writeFixedLong(ByteWriter output, long value) {
    for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      output.writeByte((int) (value >>> shift));
    }
  }

  /**
   * Encodes the parts of {@link #writePart}.
   *
   * @throws IllegalArgumentException if they are invalid or exceed a limit
   */
  public static byte[] encodeKey(List<?> parts) {
    ByteWriter output = new ByteWriter();
    parts.forEach(part -> writePart(output, part));
    checkSize(parts.size(), output.size());
    return output.toByteArray();
  }

  /** Throws an {@code IllegalArgumentException} if a key of this size exceeds a limit. */
  public static void checkSize(int partCount, int byteCount) {
    if (partCount > MAX_PART_COUNT || byteCount > MAX_BYTES) {
      throw new IllegalArgumentException(
          "A key can have %d parts and %d bytes, but has %d and %d"
              .formatted(MAX_PART_COUNT, MAX_BYTES, partCount, byteCount));
    }
  }

  /** Returns the parts of the key of {@code entry}. Numbers are {@code Double}s. */
  public static List<@Nullable Object> decodeParts(byte[] entry) {
    List<@Nullable Object> parts = new ArrayList<>(2);
    ByteBuffer input = ByteBuffer.wrap(entry);
    for (int tag = input.get(); tag != 0; tag = input.get()) {
      switch (tag) {
        case NULL -> parts.add(null);
        case FALSE, TRUE -> parts.add(tag == TRUE);
        case NUMBER -> {
          long bits = input.getLong();
          parts.add(Double.longBitsToDouble(bits < 0 ? bits ^ Long.MIN_VALUE : ~bits));
        }
        case STRING -> parts.add(readString(input));
        default -> throw new DecodingException("An index key has the unknown tag " + tag);
      }
    }
    return parts;
  }

  private static String readString(ByteBuffer input) {
    StringBuilder text = new StringBuilder();
    for (byte next = input.get();
        next != 0 || input.get(input.position()) == (byte) ESCAPE;
        next = input.get()) {
      text.append(next == (byte) WIDE_UNIT ? input.getChar() : (char) next);
      input.position(input.position() + (next == 0 ? 1 : 0));
    }
    return text.toString();
  }

  /** Returns the object ID at the end of {@code entry}, which may have any prefix. */
  public static String decodeObjectId(byte[] entry) {
    int offset = entry.length;
    while (entry[offset - 1] != 0) {
      offset--;
    }
    return new String(entry, offset, entry.length - offset, UTF_8);
  }
}
