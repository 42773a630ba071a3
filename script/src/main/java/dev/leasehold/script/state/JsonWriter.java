package dev.leasehold.script.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;

/** Writes the tokens of UTF-8 JSON, up to a size limit. */
public class JsonWriter {
  static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";
  static final String ESCAPE_LETTERS = "\"\\/bfnrt";

  private final int maxBytes;
  private byte[] buffer;
  private int size;

  JsonWriter() {
    this(new byte[64], Integer.MAX_VALUE);
  }

  /** Overwrites {@code initialBuffer}, which may be used again after {@link #toByteArray}. */
  JsonWriter(byte[] initialBuffer, int maxBytes) {
    this.maxBytes = maxBytes;
    this.buffer = initialBuffer.length <= maxBytes ? initialBuffer : new byte[maxBytes];
  }

  /** Returns the bytes that {@link #writeKey} writes for the first key of an object. */
  public static byte[] encodeKey(String key) {
    JsonWriter writer = new JsonWriter();
    writer.writeString(key);
    writer.writeByte(':');
    return writer.toByteArray();
  }

  public final byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  protected final void writeByte(char token) {
    ensureCapacity(1);
    buffer[size++] = (byte) token;
  }

  protected final void writeBytes(byte[] bytes) {
    ensureCapacity(bytes.length);
    System.arraycopy(bytes, 0, buffer, size, bytes.length);
    size += bytes.length;
  }

  /** Writes a comma unless the container has just begun. */
  protected final void writeSeparator() {
    if (buffer[size - 1] != '{' && buffer[size - 1] != '[') {
      writeByte(',');
    }
  }

  final void writeKey(String key) {
    writeSeparator();
    writeString(key);
    writeByte(':');
  }

  final void writeInteger(long number) {
    if (number < 0) {
      writeByte('-');
    }
    long magnitude = Math.abs(number);
    int digitCount = 1;
    for (long bound = 10; magnitude >= bound; bound *= 10) {
      digitCount++;
    }
    ensureCapacity(digitCount);
    size += digitCount;
    for (int offset = 1; offset <= digitCount; offset++, magnitude /= 10) {
      buffer[size - offset] = (byte) ('0' + magnitude % 10);
    }
  }

  protected final void writeString(String text) {
    writeByte('"');
    int index = 0;
    while (index < text.length()) {
      index = writePlainAscii(text, index);
      if (index < text.length()) {
        int codePoint = text.codePointAt(index);
        writeCodePoint(codePoint);
        index += Character.charCount(codePoint);
      }
    }
    writeByte('"');
  }

  /**
   * Copies from {@code startIndex}, and returns the index of the first character that needs several
   * bytes.
   */
  private int writePlainAscii(String text, int startIndex) {
    int length = text.length();
    ensureCapacity(length - startIndex);
    byte[] output = buffer;
    int offset = size - startIndex;
    int index = startIndex;
    for (; index < length; index++) {
      char character = text.charAt(index);
      if (character < ' ' || character >= 0x80 || character == '"' || character == '\\') {
        break;
      }
      output[offset + index] = (byte) character;
    }
    size = offset + index;
    return index;
  }

  /** Writes a code point that is not plain ASCII. UTF-8 cannot encode an unpaired surrogate. */
  private void writeCodePoint(int codePoint) {
    if (codePoint < 0x80
        || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
      writeEscape((char) codePoint);
      return;
    }
    int byteCount = codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
    ensureCapacity(byteCount);
    // The first byte starts with byteCount one bits, and each later byte holds 6 bits.
    buffer[size++] = (byte) ((0xFF00 >> byteCount) | (codePoint >> (6 * (byteCount - 1))));
    for (int shift = 6 * (byteCount - 2); shift >= 0; shift -= 6) {
      buffer[size++] = (byte) (0x80 | ((codePoint >> shift) & 0x3F));
    }
  }

  private void writeEscape(char character) {
    writeByte('\\');
    int index = ESCAPED_CHARACTERS.indexOf(character);
    if (index >= 0) {
      writeByte(ESCAPE_LETTERS.charAt(index));
    } else {
      writeByte('u');
      writeBytes(HexFormat.of().withUpperCase().toHexDigits(character).getBytes(UTF_8));
    }
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > buffer.length - size) {
      growBuffer(byteCount);
    }
  }

  private void growBuffer(int byteCount) {
    if (byteCount > maxBytes - size) {
      throw new InvalidValueException(
          "makes the JSON text larger than the limit of " + maxBytes + " bytes");
    }
    buffer =
        Arrays.copyOf(
            buffer,
            Math.clamp(
                (buffer.length < 1024 ? 4L : 2L) * buffer.length, size + byteCount, maxBytes));
  }
}
