package dev.leasehold.store;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.peer.StoreMember;
import dev.leasehold.transport.netty.NettyNetwork;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one store node.
 *
 * @param shardCount the number of shards with which the cluster was or will be created
 * @param storeAddresses the {@code host:port} of store nodes by name. It includes this node; other
 *     members are learned from the listed ones
 * @param listenAddress the address to bind, which may differ from the one that peers use
 * @param bootstrap allows creating the cluster once all of {@code storeAddresses} have reported an
 *     empty data directory
 * @param checkpointLogBytes the log growth, over all shards, between checkpoints. The log occupies
 *     up to about twice this size, and a restart replays up to this much
 * @param replicaCount the replicas per group, which an existing cluster can only raise. If null, a
 *     cluster that five or more nodes create has 5, and any other 3
 */
public record StoreNodeConfig(
    String name,
    Path dataDirectory,
    String clusterId,
    int shardCount,
    Map<String, String> storeAddresses,
    String listenAddress,
    @Nullable String zone,
    boolean bootstrap,
    long checkpointLogBytes,
    @Nullable Integer replicaCount) {
  public static final long DEFAULT_CHECKPOINT_LOG_BYTES = 3L << 29;

  public StoreNodeConfig {
    storeAddresses = Collections.unmodifiableMap(new TreeMap<>(storeAddresses));
    dataDirectory = dataDirectory.toAbsolutePath();
    storeAddresses.forEach(
        (storeName, address) -> {
          if (!storeName.matches("[A-Za-z][A-Za-z0-9._-]{0,62}")) {
            throw new IllegalArgumentException(
                "store name '"
                    + storeName
                    + "' must be a letter followed by at most 62 letters, digits, '.', '_' or '-'");
          }
          NettyNetwork.parseAddress(address);
        });
    if (!storeAddresses.containsKey(name)) {
      throw new IllegalArgumentException(
          "name '%s' must be one of the store nodes %s".formatted(name, storeAddresses.keySet()));
    }
    if (shardCount < 1 || shardCount > Frame.MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "shardCount (%d) must be from 1 to %d".formatted(shardCount, Frame.MAX_SHARD_COUNT));
    }
    if (replicaCount != null) {
      requireValidReplicaCount(replicaCount);
    }
    if (checkpointLogBytes < 1) {
      throw new IllegalArgumentException(
          "checkpointLogBytes (%d) must be positive".formatted(checkpointLogBytes));
    }
  }

  public StoreNodeConfig(
      String name,
      Path dataDirectory,
      String clusterId,
      int shardCount,
      Map<String, String> storeAddresses,
      String listenAddress,
      @Nullable String zone,
      boolean bootstrap) {
    this(
        name,
        dataDirectory,
        clusterId,
        shardCount,
        storeAddresses,
        listenAddress,
        zone,
        bootstrap,
        DEFAULT_CHECKPOINT_LOG_BYTES,
        null);
  }

  public static void requireValidReplicaCount(int replicaCount) {
    if (replicaCount != StoreMember.MIN_REPLICA_COUNT
        && replicaCount != StoreMember.MAX_REPLICA_COUNT) {
      throw new IllegalArgumentException("--replicas (%d) must be 3 or 5".formatted(replicaCount));
    }
  }

  /** Returns the address at which peers reach this node. */
  public String getAddress() {
    return requireNonNull(storeAddresses.get(name));
  }
}
