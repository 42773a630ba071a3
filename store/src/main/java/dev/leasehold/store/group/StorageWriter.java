package dev.leasehold.store.group;

/** Collects the changes of one checkpoint. They take effect atomically, in call order. */
public interface StorageWriter {
  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** Deletes {@code fromKey <= key < toKey}. A checkpoint uses only a few of these. */
  void deleteRange(byte[] fromKey, byte[] toKey);
}
