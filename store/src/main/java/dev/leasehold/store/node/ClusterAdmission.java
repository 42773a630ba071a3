package dev.leasehold.store.node;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which peers belong to this node's cluster, and whether this node creates that cluster.
 */
final class ClusterAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterAdmission.class);
  private static final long WAIT_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The command repeats its request while it runs, so the permission ends with it. */
  private static final long PERMISSION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final StoreNodeConfig config;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Set<String> refusedNames = new TreeSet<>();
  private long waitLogNanos = System.nanoTime();
  private long permissionEndNanos = System.nanoTime();

  ClusterAdmission(StoreNodeConfig config, Consumer<Throwable> fatalErrorHandler) {
    this.config = config;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  /**
   * Returns whether {@code peer} is in this cluster. A node that is not serving stops if most
   * configured nodes are not.
   */
  boolean admitPeer(
      NodeStatus peer, ShardMap localMap, ShardCatalog localCatalog, boolean isServing) {
    String message = describeConflict(peer, localMap, localCatalog);
    if (message == null) {
      refusedNames.remove(peer.name());
      return true;
    }
    if (refusedNames.add(peer.name())) {
      LOGGER.error("{}", message);
      if (!isServing
          && 2 * refusedNames.stream().filter(config.storeAddresses()::containsKey).count()
              > config.storeAddresses().size()) {
        fatalErrorHandler.accept(new IOException(message));
      }
    }
    return false;
  }

  private @Nullable String describeConflict(
      NodeStatus peer, ShardMap localMap, ShardCatalog localCatalog) {
    if (!peer.clusterId().equals(config.clusterId())
        || (peer.catalog().entries().size() != config.shardCount()
            && peer.catalog().isInitial()
            && localCatalog.isInitial())
        || peer.name().equals(config.name())) {
      return "Store node %s at %s is in cluster %s with %d shards, which conflicts with this node: %s in cluster %s with %d shards"
          .formatted(
              peer.name(),
              peer.address(),
              peer.clusterId(),
              peer.catalog().entries().size(),
              config.name(),
              config.clusterId(),
              config.shardCount());
    }
    if (localMap.isOfOtherCreation(peer.shardMap())) {
      return ("Store node %s at %s and this node belong to two clusters that were created separately under the ID %s."
              + " The data in %s is kept. Give all store nodes the disks of the cluster that you want to keep")
          .formatted(peer.name(), peer.address(), config.clusterId(), config.dataDirectory());
    }
    return null;
  }

  void permitCreation() {
    permissionEndNanos = System.nanoTime() + PERMISSION_NANOS;
  }

  boolean canBootstrap() {
    return config.bootstrap() || System.nanoTime() - permissionEndNanos < 0;
  }

  /**
   * Returns whether this node creates the cluster, given running {@code peers} that are all empty.
   * It does if no configured node is missing and it has the lowest name of those that may
   * bootstrap.
   */
  boolean shouldCreateCluster(List<NodeStatus> peers) {
    Set<String> missingNames = new TreeSet<>(config.storeAddresses().keySet());
    missingNames.remove(config.name());
    peers.forEach(peer -> missingNames.remove(peer.name()));
    if (System.nanoTime() - waitLogNanos > WAIT_LOG_INTERVAL_NANOS) {
      waitLogNanos = System.nanoTime();
      LOGGER.warn(
          "The data directory is empty and no reachable store node has data; unreachable nodes: {}. If the cluster"
              + " exists, mount its disks or restore a backup. To create an empty one, run 'leasehold cluster create'",
          missingNames);
    }
    return canBootstrap()
        && missingNames.isEmpty()
        && peers.stream()
            .noneMatch(peer -> peer.canBootstrap() && peer.name().compareTo(config.name()) < 0);
  }
}
