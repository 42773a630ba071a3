package dev.leasehold.store.group;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, ordered key-value map: one group's state as of one checkpoint. Thread-safe and
 * reference-counted.
 */
public interface StorageView extends AutoCloseable {
  byte @Nullable [] get(byte[] key);

  /**
   * Visits the entries with {@code fromKey <= key < toKey} in unsigned byte order, until {@code
   * visitor} returns false.
   */
  void scan(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor);

  /** As {@link #scan}, in descending order. */
  void scanBackward(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor);

  /** Adds a reference, which one more {@link #close} removes. */
  StorageView retain();

  @Override
  void close();
}
