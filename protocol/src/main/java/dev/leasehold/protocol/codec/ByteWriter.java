package dev.leasehold.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;

/** A growable output buffer. Integers are unsigned LEB128, so a negative value takes 10 bytes. */
public final class ByteWriter {
  private static final int MAX_SHORT_STRING_LENGTH = 24;

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(128);
  }

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  public int size() {
    return size;
  }

  /** Returns the backing array, which is valid up to {@link #size} until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Discards the bytes at {@code newSize} and above. */
  public void truncate(int newSize) {
    size = Objects.checkIndex(newSize, size + 1);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  public void writeByte(int value) {
    ensureCapacity(1);
    buffer[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeInt(int value) {
    writeLong(value);
  }

  public void writeLong(long value) {
    if ((value & ~0x7FL) == 0 && size < buffer.length) {
      buffer[size++] = (byte) value;
    } else {
      writeVariableLength(value);
    }
  }

  private void writeVariableLength(long value) {
    ensureCapacity(10);
    int position = size;
    while ((value & ~0x7FL) != 0) {
      buffer[position++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    buffer[position++] = (byte) value;
    size = position;
  }

  /** Reverses the bytes, so that a value with a short mantissa has a short encoding. */
  public void writeDouble(double value) {
    writeLong(Long.reverseBytes(Double.doubleToRawLongBits(value)));
  }

  public void writeString(String value) {
    if (value.length() > MAX_SHORT_STRING_LENGTH || !tryWriteAscii(value)) {
      writeBytes(value.getBytes(UTF_8));
    }
  }

  /** Writes a short string without a temporary array, or returns false if it is not ASCII. */
  private boolean tryWriteAscii(String value) {
    int length = value.length();
    ensureCapacity(1 + length);
    int allBits = 0;
    for (int index = 0; index < length; index++) {
      char next = value.charAt(index);
      allBits |= next;
      buffer[size + 1 + index] = (byte) next;
    }
    if (allBits >= 0x80) {
      return false;
    }
    buffer[size] = (byte) length;
    size += 1 + length;
    return true;
  }

  /** Writes the length of {@code value}, then its bytes. */
  public void writeBytes(byte[] value) {
    writeInt(value.length);
    writeRaw(value, 0, value.length);
  }

  public void writeRaw(byte[] source, int offset, int length) {
    ensureCapacity(length);
    System.arraycopy(source, offset, buffer, size, length);
    size += length;
  }

  /** Writes a record's marker, if it needs one. For generated codecs; see {@link RecordLayout}. */
  public void writeAddedCount(int height, int addedCount) {
    if (addedCount > 0) {
      writeByte(0x80 | (height << RecordLayout.COUNT_BITS) | (addedCount - 1));
      writeByte(0);
    }
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, byteCount), buffer.length * 2));
    }
  }
}
