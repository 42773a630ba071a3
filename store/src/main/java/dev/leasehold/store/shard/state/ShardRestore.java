package dev.leasehold.store.shard.state;

import java.util.Arrays;

/** Converts a shard's backup into the storage of a restored cluster. */
public final class ShardRestore {
  private static final byte[] METADATA_KEY = StorageKeys.getFirstKey(StorageKeys.METADATA);

  private ShardRestore() {}

  /**
   * Returns the value to store for one entry. The settings record the restore from the start,
   * because turns can run before the control group has published its own.
   */
  public static byte[] convertBackupEntry(byte[] key, byte[] value, long nowMillis) {
    if (!Arrays.equals(key, METADATA_KEY)) {
      return value;
    }
    ShardMetadata metadata = ShardMetadata.decode(value);
    return metadata.withSettings(metadata.settings().withRestoreTime(nowMillis)).encode();
  }
}
