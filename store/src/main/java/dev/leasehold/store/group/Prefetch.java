package dev.leasehold.store.group;

import org.jspecify.annotations.Nullable;

/**
 * Loads objects into the processor's cache. Java has no prefetch instruction, but the cache misses
 * of independent reads overlap, unless a branch that depends on one of them is mispredicted.
 * Callers store the results, which have no meaning, so that the JIT keeps the reads.
 */
public final class Prefetch {
  public static final Object[] NO_OBJECTS = {};

  private Prefetch() {}

  /** Reads the header of {@code object}. */
  public static int loadObject(@Nullable Object object) {
    return object instanceof Prefetch ? 1 : 0;
  }

  public static int loadObjects(Object[] objects) {
    int sum = 0;
    for (Object object : objects) {
      sum += loadObject(object);
    }
    return sum;
  }
}
