package dev.leasehold.store.shard.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An object ID in a form that is compared without following a pointer. An ASCII ID of up to 15
 * characters is held in two words; any other ID is held as a string.
 *
 * <p>Records and messages extend this class, so that their key shares their cache line.
 */
public class ObjectKey {
  private static final int MAX_INLINE_LENGTH = 15;
  private static final int LENGTH_SHIFT = 56;
  private static final long NON_ASCII_BITS = 0x8080808080808080L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The first 8 characters, little-endian; or the hash of {@link #text}. */
  final long low;

  /** The other characters, and the length in the top byte; or -1. */
  final long high;

  final @Nullable String text;

  /** The likely result of a lookup; see {@link ObjectIndex#guessObjects}. */
  @Nullable StoredObject guess;

  /** Read ahead if the object did not seem to be in memory. */
  ObjectTable.@Nullable StoredHeader header;

  ObjectKey(long low, long high, @Nullable String text) {
    this.low = low;
    this.high = high;
    this.text = text;
  }

  ObjectKey(ObjectKey key) {
    this(key.low, key.high, key.text);
  }

  public static ObjectKey of(String objectId) {
    byte[] bytes = objectId.getBytes(UTF_8);
    return read(bytes, 0, bytes.length);
  }

  static ObjectKey read(byte[] buffer, int offset, int length) {
    if (length <= MAX_INLINE_LENGTH) {
      if (buffer.length - offset < 2 * Long.BYTES) {
        return read(Arrays.copyOfRange(buffer, offset, offset + 2 * Long.BYTES), 0, length);
      }
      long low = keepBytes((long) WORDS.get(buffer, offset), length);
      long high = keepBytes((long) WORDS.get(buffer, offset + Long.BYTES), length - Long.BYTES);
      if (((low | high) & NON_ASCII_BITS) == 0) {
        return new ObjectKey(low, high | ((long) length << LENGTH_SHIFT), null);
      }
    }
    String text = new String(buffer, offset, length, UTF_8);
    return new ObjectKey(text.hashCode(), -1, text);
  }

  private static long keepBytes(long word, int count) {
    return count >= Long.BYTES ? word : word & ((1L << (Byte.SIZE * Math.max(0, count))) - 1);
  }

  /** Returns a well-mixed hash that is never 0. */
  final int computeHash() {
    long hash = (low * 0x9E3779B97F4A7C15L) ^ Long.rotateLeft(high * 0xC2B2AE3D27D4EB4FL, 29);
    return (int) (((hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L) >>> 32) | Integer.MIN_VALUE;
  }

  public final String toObjectId() {
    if (text != null) {
      return text;
    }
    byte[] bytes = new byte[2 * Long.BYTES];
    WORDS.set(bytes, 0, low);
    WORDS.set(bytes, Long.BYTES, high);
    return new String(bytes, 0, (int) (high >>> LENGTH_SHIFT), ISO_8859_1);
  }
}
