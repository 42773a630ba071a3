package dev.leasehold.store.shard.archive;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.Codec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Keys in ascending unsigned order, each with a number. They are packed into three arrays, so that
 * the collector need not copy one object per key.
 */
public final class KeyList {
  private static final Codec<Encoded> CODEC = Codec.of(Encoded.class);

  private final ByteWriter keyBytes = new ByteWriter();
  private final IntArrayList endOffsets = new IntArrayList();
  private final LongArrayList numbers = new LongArrayList();

  private record Entry(byte[] key, long number) {}

  private record Encoded(List<Entry> entries) {}

  public int size() {
    return numbers.size();
  }

  /** Throws {@link IllegalArgumentException} unless {@code key} is above all others. */
  public void addKey(byte[] key, long number) {
    if (size() > 0 && compareKey(size() - 1, key) >= 0) {
      throw new IllegalArgumentException("key %d is not above its predecessor".formatted(size()));
    }
    appendKey(key, 0, key.length, number);
  }

  public byte[] getKey(int index) {
    return Arrays.copyOfRange(keyBytes.getBuffer(), getOffset(index), endOffsets.getInt(index));
  }

  long getNumber(int index) {
    return numbers.getLong(index);
  }

  long countBytes() {
    return keyBytes.size() + (long) size() * (Integer.BYTES + Long.BYTES);
  }

  int compareKey(int index, byte[] key) {
    return Arrays.compareUnsigned(
        keyBytes.getBuffer(), getOffset(index), endOffsets.getInt(index), key, 0, key.length);
  }

  /** Returns the index of the first key that is not below {@code key}, or {@link #size}. */
  int findCeiling(byte[] key) {
    int low = 0;
    int high = size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareKey(middle, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the keys above {@code afterKey}. */
  public KeyList copyKeysAfter(byte[] afterKey) {
    KeyList copy = new KeyList();
    for (int index = 0; index < size(); index++) {
      if (compareKey(index, afterKey) > 0) {
        copy.appendKeyOf(this, index, getNumber(index));
      }
    }
    return copy;
  }

  /** Returns the union with {@code other}. A key of both gets the lower number. */
  KeyList mergeKeys(KeyList other) {
    KeyList merged = new KeyList();
    int index = 0;
    for (int otherIndex = 0; otherIndex < other.size(); otherIndex++) {
      byte[] key = other.getKey(otherIndex);
      long number = other.getNumber(otherIndex);
      for (; index < size() && compareKey(index, key) < 0; index++) {
        merged.appendKeyOf(this, index, getNumber(index));
      }
      if (index < size() && compareKey(index, key) == 0) {
        number = Math.min(number, getNumber(index++));
      }
      merged.appendKey(key, 0, key.length, number);
    }
    for (; index < size(); index++) {
      merged.appendKeyOf(this, index, getNumber(index));
    }
    return merged;
  }

  public byte[] encode() {
    List<Entry> entries = new ArrayList<>(size());
    for (int index = 0; index < size(); index++) {
      entries.add(new Entry(getKey(index), getNumber(index)));
    }
    return ArchiveRows.compressBytes(CODEC.encode(new Encoded(entries)));
  }

  static KeyList decode(byte[] bytes) {
    KeyList keys = new KeyList();
    CODEC
        .decode(ArchiveRows.decompressBytes(bytes))
        .entries()
        .forEach(entry -> keys.addKey(entry.key(), entry.number()));
    return keys;
  }

  private int getOffset(int index) {
    return index == 0 ? 0 : endOffsets.getInt(index - 1);
  }

  private void appendKeyOf(KeyList source, int index, long number) {
    int offset = source.getOffset(index);
    appendKey(
        source.keyBytes.getBuffer(), offset, source.endOffsets.getInt(index) - offset, number);
  }

  private void appendKey(byte[] source, int offset, int length, long number) {
    keyBytes.writeRaw(source, offset, length);
    endOffsets.add(keyBytes.size());
    numbers.add(number);
  }
}
