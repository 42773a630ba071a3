package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives numbers to objects, and counts their uses. Consecutive uses of one object share a number,
 * because the collector makes each store of a reference into a long-lived array wait for all
 * earlier stores.
 */
final class SourceTable {
  private @Nullable Object[] sources = new Object[1];
  private int[] useCounts = new int[1];
  private final IntArrayList freeNumbers = new IntArrayList();
  private int endNumber;
  private int latestNumber;

  int addUse(Object source) {
    if (!isLatest(source)) {
      latestNumber = freeNumbers.isEmpty() ? endNumber++ : freeNumbers.popInt();
      if (latestNumber == sources.length) {
        sources = Arrays.copyOf(sources, 2 * latestNumber);
        useCounts = Arrays.copyOf(useCounts, sources.length);
      }
      sources[latestNumber] = source;
    }
    useCounts[latestNumber]++;
    return latestNumber;
  }

  void removeUse(int number) {
    if (--useCounts[number] == 0) {
      sources[number] = null;
      freeNumbers.add(number);
    }
  }

  Object getSource(int number) {
    return requireNonNull(sources[number], "The number is free");
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isLatest(Object source) {
    return sources[latestNumber] == source;
  }
}
