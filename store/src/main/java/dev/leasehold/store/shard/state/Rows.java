package dev.leasehold.store.shard.state;

import java.nio.LongBuffer;

import java.util.Arrays;

/**
 * Rows of 64-bit words in one array. A field is a whole word or one of its halves.
 *
 * <p>The collector neither scans nor moves a large array of primitives, and a row's address follows
 * from its number alone, so the cache misses of many rows can overlap.
 */
public final class Rows {
  /** A large array starts a heap region. Its 16-byte header and these words fill a cache line. */
  private static final int ALIGNMENT_WORDS = 6;

  private final int wordsPerRow;
  private long[] words = new long[ALIGNMENT_WORDS];

  public Rows(int wordsPerRow) {
    this.wordsPerRow = wordsPerRow;
  }

  /** Adds rows of zeros until there are {@code rowCount}. */
  public void ensureCapacity(int rowCount) {
    int length = Math.addExact(ALIGNMENT_WORDS, Math.multiplyExact(rowCount, wordsPerRow));
    if (length > words.length) {
      words = Arrays.copyOf(words, length);
    }
  }

  public long getLong(int row, int word) {
    return words[getIndex(row, word)];
  }

  public void setLong(int row, int word, long value) {
    words[getIndex(row, word)] = value;
  }

  /** {@code half} is twice the word's number, plus 1 for its upper half. */
  public int getInt(int row, int half) {
    return (int) (getLong(row, half / 2) >> (half % 2 * Integer.SIZE));
  }

  public void setInt(int row, int half, int value) {
    int shift = half % 2 * Integer.SIZE;
    int index = getIndex(row, half / 2);
    words[index] = (words[index] & ~(0xFFFFFFFFL << shift)) | (Integer.toUnsignedLong(value) << shift);
  }

  public void addInt(int row, int half, int difference) {
    setInt(row, half, getInt(row, half) + difference);
  }

  public void clearRow(int row) {
    Arrays.fill(words, getIndex(row, 0), getIndex(row + 1, 0), 0);
  }

  void writeRow(int row, LongBuffer target) {
    target.put(words, getIndex(row, 0), wordsPerRow);
  }

  void readRow(int row, LongBuffer source) {
    source.get(words, getIndex(row, 0), wordsPerRow);
  }

  private int getIndex(int row, int word) {
    return ALIGNMENT_WORDS + row * wordsPerRow + word;
  }
}
