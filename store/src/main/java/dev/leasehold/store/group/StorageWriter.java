package dev.leasehold.store.group;

import org.jspecify.annotations.Nullable;

/** Collects the changes of one checkpoint. They take effect atomically, in call order. */
public interface StorageWriter {
  /**
   * Returns the value in the previous checkpoint. This one must not have changed {@code key} yet.
   */
  byte @Nullable [] get(byte[] key);

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** Deletes {@code fromKey <= key < toKey}. A checkpoint uses only a few of these. */
  void deleteRange(byte[] fromKey, byte[] toKey);
}
