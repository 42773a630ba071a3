package dev.leasehold.script;

import org.jspecify.annotations.Nullable;

/**
 * Supports the methods that load a group of objects into the processor's cache.
 *
 * <p>Java has no prefetch instruction, so they read fields and return a meaningless sum, which the
 * caller must store. The processor overlaps the cache misses of a loop's iterations only if the
 * body is short, and has no unpredictable branch on a value that is still being loaded. So each
 * method has several loops that must not be merged. See
 * journal/decisions/execution/executor-cost.md.
 */
public final class Prefetch {
  private Prefetch() {}

  /** Loads the header of {@code object}. The comparison is always false, and so is predicted. */
  public static int loadHeader(@Nullable Object object) {
    return object instanceof Prefetch ? 1 : 0;
  }
}
