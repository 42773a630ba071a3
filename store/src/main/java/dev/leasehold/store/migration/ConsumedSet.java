package dev.leasehold.store.migration;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The sequence numbers of one channel that this shard has received. Only format version 1, which
 * recorded consumption, has left gaps; the size follows their number.
 */
final class ConsumedSet {
  /** Bounds what one message allocates. */
  private static final long MAX_GAP = 1L << 22;

  private final Long2LongOpenHashMap missingWords = new Long2LongOpenHashMap();
  private long end;

  /** Bit {@code i} of {@code bits} stands for sequence number {@code 64 * index + i}. */
  record BitmapWord(long index, long bits) {}

  /** The sequence numbers below {@code end}, without those in {@code missing}. */
  record SequenceSet(long end, List<BitmapWord> missing) {}

  ConsumedSet(SequenceSet set) {
    end = set.end();
    set.missing().forEach(word -> missingWords.put(word.index(), word.bits()));
  }

  /** Returns the number above the highest consumed one. */
  long getEnd() {
    return end;
  }

  boolean hasGaps() {
    return !missingWords.isEmpty();
  }

  void raiseEnd(long sequence) {
    end = Math.max(end, sequence);
  }

  boolean contains(long sequence) {
    return sequence < end && (missingWords.get(sequence >>> 6) & (1L << sequence)) == 0;
  }

  boolean canAdd(long sequence) {
    return !contains(sequence) && sequence - end < MAX_GAP;
  }

  /** Returns the lowest number that {@code set} lacks. */
  static long findFirstMissing(SequenceSet set) {
    return set.missing().stream()
        .mapToLong(word -> word.index() * Long.SIZE + Long.numberOfTrailingZeros(word.bits()))
        .min()
        .orElse(set.end());
  }

  /** Adds a sequence number for which {@link #canAdd} is true. */
  void add(long sequence) {
    if (sequence < end) {
      long bit = 1L << sequence;
      if (missingWords.addTo(sequence >>> 6, -bit) == bit) {
        missingWords.remove(sequence >>> 6);
      }
      return;
    }
    while (end < sequence) {
      long count = Math.min(sequence - end, Long.SIZE - (end & 63));
      missingWords.addTo(end >>> 6, (-1L >>> (Long.SIZE - count)) << end);
      end += count;
    }
    end++;
  }

  SequenceSet toSequenceSet() {
    List<BitmapWord> words = new ArrayList<>(missingWords.size());
    missingWords
        .long2LongEntrySet()
        .fastForEach(word -> words.add(new BitmapWord(word.getLongKey(), word.getLongValue())));
    return new SequenceSet(end, words);
  }
}
