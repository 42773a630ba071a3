package dev.leasehold.store;

import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.store.group.StorageWriter;
import dev.leasehold.store.node.DataDirectory;
import dev.leasehold.store.peer.StoreMember;
import dev.leasehold.store.storage.DatabaseOptions;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;

/** Creates a cluster with existing state, as a restore does. */
public final class StoreSeeder {
  private StoreSeeder() {}

  /**
   * Writes the state of every group into the empty data directory of one stopped node. The
   * cluster's other store nodes start empty and copy it. {@code initialState} gets each group ID in
   * turn.
   */
  public static void seedCluster(
      StoreNodeConfig config, ShardMap shardMap, BiConsumer<Integer, StorageWriter> initialState)
      throws IOException {
    try (DataDirectory directory = DataDirectory.open(config, new FormatVersions());
        DatabaseOptions options = new DatabaseOptions()) {
      List<StoreMember> members =
          config.storeAddresses().entrySet().stream()
              .map(
                  store ->
                      new StoreMember(
                          store.getKey(),
                          store.getValue(),
                          null,
                          false,
                          0,
                          StoreMember.SEED_REPLICA_COUNT))
              .toList();
      directory.createCluster(members, shardMap, options, initialState);
    }
  }
}
