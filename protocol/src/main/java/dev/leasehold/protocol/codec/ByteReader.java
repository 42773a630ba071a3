package dev.leasehold.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. Malformed input throws {@link DecodingException}. */
public final class ByteReader {
  private static final byte[] EMPTY = {};
  private final byte[] buffer;
  private final int limit;
  private int position;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = Objects.checkFromIndexSize(offset, length, buffer.length);
    this.limit = offset + length;
  }

  public int getPosition() {
    return position;
  }

  /** Returns the bytes that were read from {@code startPosition} on. */
  public byte[] copyBytesSince(int startPosition) {
    return Arrays.copyOfRange(buffer, startPosition, position);
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Returns an unsigned byte. */
  public int readByte() {
    if (position >= limit) {
      throw new DecodingException("Input ends at offset " + position);
    }
    return buffer[position++] & 0xFF;
  }

  /** Returns the next unsigned byte without consuming it. */
  public int peekByte() {
    int value = readByte();
    position--;
    return value;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    long value = readLong();
    if ((int) value != value) {
      throw new DecodingException("Value " + value + " exceeds 32 bits");
    }
    return (int) value;
  }

  public long readLong() {
    return position < limit && buffer[position] >= 0 ? buffer[position++] : readVariableLength();
  }

  private long readVariableLength() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        if (next == 0) {
          throw new DecodingException(
              "The record before offset " + position + " has added fields; this program knows 0");
        }
        return value;
      }
    }
    throw new DecodingException("Integer before offset " + position + " exceeds 64 bits");
  }

  public double readDouble() {
    return Double.longBitsToDouble(Long.reverseBytes(readLong()));
  }

  /** Reads a byte or element count, which cannot exceed the number of remaining bytes. */
  public int readLength() {
    return checkLength(readInt());
  }

  public void skipBytes(int length) {
    position += checkLength(length);
  }

  public String readString() {
    int length = readLength();
    position += length;
    return new String(buffer, position - length, length, UTF_8);
  }

  public byte[] readBytes() {
    int length = readLength();
    position += length;
    return length == 0 ? EMPTY : Arrays.copyOfRange(buffer, position - length, position);
  }

  /**
   * Returns the number of added components in the record that begins here, and consumes its marker.
   * For generated codecs; see {@link RecordLayout}.
   */
  public int readAddedCount(int height, int knownCount) {
    if (limit - position < 2
        || ((buffer[position] & 0xFF) ^ 0x80) >> RecordLayout.COUNT_BITS != height
        || buffer[position + 1] != 0) {
      return 0;
    }
    int addedCount = (buffer[position] & ((1 << RecordLayout.COUNT_BITS) - 1)) + 1;
    if (addedCount > knownCount) {
      throw new DecodingException(
          "The record at offset %d has %d added fields; this program knows %d"
              .formatted(position, addedCount, knownCount));
    }
    position += 2;
    return addedCount;
  }

  private int checkLength(int length) {
    if (length < 0 || length > limit - position) {
      throw new DecodingException(
          "Length " + length + " is outside the remaining " + (limit - position) + " bytes");
    }
    return length;
  }
}
