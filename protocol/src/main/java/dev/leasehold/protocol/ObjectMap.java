package dev.leasehold.protocol;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A map by object ID that can prefetch the entries of a batch of IDs.
 *
 * <p>A lookup in a large map is a chain of cache misses, each waiting for the previous one. Reading
 * one link of all the chains at a time lets the processor overlap them.
 */
@SuppressWarnings("serial")
public final class ObjectMap<V> extends Object2ObjectOpenHashMap<String, V> {
  /** Low enough that most entries are in their first slot, the only one that is prefetched. */
  private static final float LOAD_FACTOR = 0.3f;

  private static final int GROUP_SIZE = 32;

  private final ToLongFunction<V> valueReader;
  private final int[] slots = new int[GROUP_SIZE];

  @SuppressWarnings("UnusedVariable") // Keeps the JIT from removing the reads.
  private long sink;

  /** {@code valueReader} reads the fields of a value that should be in the cache. */
  public ObjectMap(ToLongFunction<V> valueReader) {
    super(DEFAULT_INITIAL_SIZE, LOAD_FACTOR);
    this.valueReader = valueReader;
  }

  /** Brings the entry for the ID of each element into the processor's cache. */
  public <T> void prefetchEntries(List<T> elements, Function<T, String> idReader) {
    for (int start = 0; start < elements.size(); start += GROUP_SIZE) {
      int count = Math.min(GROUP_SIZE, elements.size() - start);
      for (int index = 0; index < count; index++) {
        slots[index] =
            HashCommon.mix(idReader.apply(elements.get(start + index)).hashCode()) & mask;
      }
      prefetchSlots(count);
    }
  }

  /** Returns the entry that most likely has an ID with {@code idHash}, without reading any ID. */
  public @Nullable V guessEntry(int idHash) {
    return value[HashCommon.mix(idHash) & mask];
  }

  private void prefetchSlots(int count) {
    Object[] keys = key;
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += (keys[slots[index]] == null ? 0 : 1) + (value[slots[index]] == null ? 0 : 1);
    }
    for (int index = 0; index < count; index++) {
      if (keys[slots[index]] instanceof String objectId) {
        sum += objectId.hashCode() + (value[slots[index]].getClass() == Object.class ? 0 : 1);
      }
    }
    for (int index = 0; index < count; index++) {
      if (keys[slots[index]] instanceof String objectId) {
        sum += objectId.length() + valueReader.applyAsLong(value[slots[index]]);
      }
    }
    sink = sum;
  }
}
