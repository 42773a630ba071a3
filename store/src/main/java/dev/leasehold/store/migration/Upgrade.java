package dev.leasehold.store.migration;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.control.ControlStateMachine;
import dev.leasehold.store.node.DataDirectory;
import dev.leasehold.store.replication.ReplicaFiles;
import dev.leasehold.store.replication.StoppedReplica;
import dev.leasehold.store.storage.CorruptDataException;
import dev.leasehold.store.storage.DurableFiles;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an {@link UpgradeCheck} before a store node opens data of an earlier format. */
public final class Upgrade {
  private static final Logger LOGGER = LoggerFactory.getLogger(Upgrade.class);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

  private Upgrade() {}

  /**
   * Returns when the node may start. Until then the earlier version can still open its data. A node
   * that cannot read the releases itself waits until another store node runs, and so has passed the
   * check. It must not wait for the control group, which may need its report to start.
   */
  public static void checkDataDirectory(
      StoreNodeConfig config, NettyNetwork network, UpgradeCheck check) throws IOException {
    if (!DataDirectory.hasEarlierFormat(config.dataDirectory())) {
      return;
    }
    StoredReleases releases = readReleases(config);
    if (releases != null) {
      check.checkReleases(releases);
    } else {
      awaitPeer(config, network);
    }
  }

  /** Returns null if the node has no intact replica of the control group. */
  private static @Nullable StoredReleases readReleases(StoreNodeConfig config) throws IOException {
    Path directory =
        DataDirectory.resolveReplicaDirectory(config.dataDirectory(), Frame.CONTROL_GROUP_ID);
    if (!ReplicaFiles.hasSnapshot(directory)) {
      return null;
    }
    Path copyDirectory = DataDirectory.createTemporaryDirectory(config.dataDirectory());
    try {
      return StoppedReplica.readState(
          directory,
          copyDirectory,
          (_, _) -> {},
          view ->
              new ControlStateMachine(
                  ShardMap.createProvisional(config.shardCount()),
                  () -> {
                    throw new IllegalStateException("A stopped replica cannot lead");
                  },
                  () -> false,
                  view),
          Upgrade::listReleases);
    } catch (CorruptDataException error) {
      LOGGER.warn("Cannot read the releases in {}: {}", directory, error.getMessage());
      return null;
    } finally {
      DurableFiles.deleteRecursively(copyDirectory);
    }
  }

  private static StoredReleases listReleases(ControlStateMachine machine) {
    List<ShardResponse.StorageEntry> entries = new ArrayList<>();
    for (var page = machine.readEntries(new byte[0]);
        !page.isEmpty();
        page = machine.readEntries(page.getLast().key())) {
      entries.addAll(page);
    }
    return StoredReleases.decodeEntries(entries);
  }

  private static void awaitPeer(StoreNodeConfig config, NettyNetwork network) throws IOException {
    Map<String, String> addresses = new HashMap<>(config.storeAddresses());
    DataDirectory.readMembers(config.dataDirectory()).stream()
        .filter(member -> !member.isRemoved())
        .forEach(member -> addresses.putIfAbsent(member.name(), member.address()));
    addresses.remove(config.name());
    if (addresses.isEmpty()) {
      return;
    }
    try (NettyEventLoop loop = new NettyEventLoop("upgrade");
        ClusterRouter router = new ClusterRouter(loop, network, List.copyOf(addresses.values()))) {
      router.acceptProvisionalMap();
      router.start();
      do {
        LOGGER.info("Waiting for a store node with a replica of the control group to be upgraded");
      } while (!Polling.waitUntil(LOG_INTERVAL, () -> router.getCluster() != null));
    }
  }
}
