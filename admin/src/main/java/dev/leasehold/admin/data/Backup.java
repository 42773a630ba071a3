package dev.leasehold.admin.data;

import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.control.ControlStateMachine;
import dev.leasehold.store.migration.StoredReleases;
import dev.leasehold.store.migration.UpgradeCheck;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The storage entries of all groups in one consistent cut, from which a cluster is restored. */
public interface Backup extends AutoCloseable {
  int getFormatVersion();

  /** Returns when the cut was taken, in ISO 8601. */
  String getTime();

  ShardMap getShardMap();

  /** Passes the keys and values of one group to {@code consumer}. */
  void readEntries(int groupId, BiConsumer<byte[], byte[]> consumer) throws IOException;

  default List<TokenKey> listTokenKeys() throws IOException {
    List<TokenKey> keys = new ArrayList<>();
    readEntries(
        Frame.CONTROL_GROUP_ID,
        (key, value) -> keys.addAll(ControlStateMachine.readTokenKeys(key, value)));
    return keys;
  }

  /** Runs {@code check} if the backup has an earlier format. */
  default void checkUpgrade(UpgradeCheck check) throws IOException {
    if (getFormatVersion() < FormatVersions.BASE_VERSION) {
      List<ShardResponse.StorageEntry> entries = new ArrayList<>();
      readEntries(
          Frame.CONTROL_GROUP_ID,
          (key, value) -> entries.add(new ShardResponse.StorageEntry(key, value)));
      check.checkReleases(StoredReleases.decodeEntries(entries));
    }
  }

  @Override
  default void close() {}
}
