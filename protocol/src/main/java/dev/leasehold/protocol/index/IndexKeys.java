package dev.leasehold.protocol.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.release.IndexManifest;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The encoding of all keys of one object. After a byte that marks placeholders, each index has its
 * ID (8 bytes), the length of its {@link IndexKey} (2 bytes) and that key. Length 0 means that the
 * index omits the object. An empty array stands for a type without indexes.
 */
public final class IndexKeys {
  public static final byte[] NONE = {};

  private static final int HEADER_BYTES = Long.BYTES + Short.BYTES;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);

  /** The offset of the first index. */
  public static final int FIRST_OFFSET = 1;

  private IndexKeys() {}

  /** Begins the keys of an object in the empty {@code output}. */
  public static void beginKeys(ByteWriter output) {
    output.writeBoolean(false);
  }

  /** Returns the offset at which the key's parts follow, for {@link #endKey}. */
  public static int beginKey(ByteWriter output, long indexId) {
    IndexKey.writeFixedLong(output, indexId);
    output.writeByte(0);
    output.writeByte(0);
    return output.size();
  }

  public static void endKey(ByteWriter output, int keyOffset) {
    SHORTS.set(output.getBuffer(), keyOffset - Short.BYTES, (short) (output.size() - keyOffset));
  }

  /** Returns the keys of an object that cannot run scripts, and is in no index until it can. */
  public static byte[] createPlaceholders(List<IndexManifest> indexes) {
    ByteWriter output = new ByteWriter();
    output.writeBoolean(true);
    indexes.forEach(index -> beginKey(output, index.id()));
    return output.toByteArray();
  }

  public static boolean hasPlaceholders(byte[] keys) {
    return keys.length > 0 && keys[0] != 0;
  }

  /** Returns whether {@code keys} were computed for that index, even if it omits the object. */
  public static boolean coversIndex(byte[] keys, long indexId) {
    for (int offset = FIRST_OFFSET; offset < keys.length; offset = getNextOffset(keys, offset)) {
      if (getIndexId(keys, offset) == indexId) {
        return true;
      }
    }
    return false;
  }

  public static long getIndexId(byte[] keys, int offset) {
    return (long) LONGS.get(keys, offset);
  }

  public static int getNextOffset(byte[] keys, int offset) {
    return offset
        + HEADER_BYTES
        + Short.toUnsignedInt((short) SHORTS.get(keys, offset + Long.BYTES));
  }

  /** Returns whether the other methods can read {@code keys}. */
  public static boolean isWellFormed(byte[] keys) {
    int offset = FIRST_OFFSET;
    while (offset + HEADER_BYTES <= keys.length) {
      offset = getNextOffset(keys, offset);
    }
    return keys.length == 0 || offset == keys.length;
  }

  /** Returns {@code prefix}, the index ID and the entry, for each index that has the object. */
  public static List<byte[]> listRows(byte prefix, String objectId, byte[] keys) {
    List<byte[]> rows = new ArrayList<>(2);
    byte[] id = objectId.getBytes(UTF_8);
    for (int offset = FIRST_OFFSET; offset < keys.length; offset = getNextOffset(keys, offset)) {
      int keyLength = getNextOffset(keys, offset) - offset - HEADER_BYTES;
      if (keyLength > 0) {
        rows.add(
            ByteBuffer.allocate(2 + Long.BYTES + keyLength + id.length)
                .put(prefix)
                .put(keys, offset, Long.BYTES)
                .put(keys, offset + HEADER_BYTES, keyLength)
                .put((byte) 0)
                .put(id)
                .array());
      }
    }
    return rows;
  }
}
