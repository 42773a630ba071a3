package dev.leasehold.store.node;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.control.ShardHosts;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.StoreServer;
import dev.leasehold.store.replication.ReplicaContext;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one {@link ReplicaSupervisor} for the control group and for each shard of the {@link
 * ShardCatalog}. A later catalog takes effect in this order: the replicas of deleted shards are
 * closed, the catalog is saved, their files are deleted, and new shards get supervisors. Methods
 * run on the transport's loop, except those of {@link ShardHosts}.
 */
final class LocalGroups implements ShardHosts {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalGroups.class);

  private final DataDirectory directory;
  private final ReplicaContext context;
  private final PlacementTracker tracker;
  private final ReplicaMetrics metrics;
  private final List<StoreServer> servers;
  private final Consumer<Throwable> fatalErrorHandler;

  /** Other threads read it. */
  private final Map<Integer, ReplicaSupervisor> supervisors = new ConcurrentSkipListMap<>();

  private final AtomicReference<ShardCatalog> latestCatalog;
  private final AtomicLong announcedMapVersion = new AtomicLong();

  /** The catalog that {@link #supervisors} follow. */
  private ShardCatalog appliedCatalog;

  private @Nullable IntFunction<GroupHost> hostFactory;
  private volatile CompletableFuture<?> directoryWrite = CompletableFuture.completedFuture(null);
  private volatile boolean hasWriteFailed;

  LocalGroups(
      DataDirectory directory,
      ReplicaContext context,
      PlacementTracker tracker,
      ReplicaMetrics metrics,
      List<StoreServer> servers,
      Consumer<Throwable> fatalErrorHandler) {
    this.directory = directory;
    this.context = context;
    this.tracker = tracker;
    this.metrics = metrics;
    this.servers = servers;
    this.fatalErrorHandler = fatalErrorHandler;
    appliedCatalog = directory.getCatalog();
    latestCatalog = new AtomicReference<>(appliedCatalog);
  }

  /** Adds the saved catalog's groups. Call it once, from any thread, before accepting peers. */
  void start(IntFunction<GroupHost> factory) {
    hostFactory = factory;
    addGroup(Frame.CONTROL_GROUP_ID);
    appliedCatalog.entries().forEach(entry -> addGroup(entry.shardId()));
    if (!appliedCatalog.isInitial()) {
      // A crash may have followed the saving of the catalog.
      startWrite(appliedCatalog);
    }
  }

  /** Returns a live view by group ID. Thread-safe. */
  Map<Integer, ReplicaSupervisor> getSupervisors() {
    return Collections.unmodifiableMap(supervisors);
  }

  List<Integer> listGroupIds() {
    return List.copyOf(supervisors.keySet());
  }

  ShardCatalog getAppliedCatalog() {
    return appliedCatalog;
  }

  /** Returns whether the supervisors follow the latest catalog. */
  boolean isCurrent() {
    return appliedCatalog.version() == getCatalog().version();
  }

  /** Returns whether the group is a shard that has not had a leader, and so has no data. */
  boolean isBeingCreated(int groupId) {
    ShardCatalog.Entry entry = appliedCatalog.findEntry(groupId);
    return entry != null && entry.isBeingCreated();
  }

  /** Takes the next step toward the latest catalog. */
  void followCatalog() {
    if (!directoryWrite.isDone()) {
      return;
    }
    if (directory.getCatalog().version() > appliedCatalog.version()) {
      applyCatalog(directory.getCatalog());
    }
    ShardCatalog latest = getCatalog();
    if (latest.version() > appliedCatalog.version()) {
      boolean areClosed = true;
      for (int shardId : listDeletedIds(latest)) {
        areClosed &= requireNonNull(supervisors.get(shardId)).retireReplica();
      }
      if (areClosed) {
        startWrite(latest);
      }
    }
  }

  /**
   * Creates the first replica of each new shard that the control group has assigned to this node.
   */
  void seedNewShards() {
    for (ShardCatalog.Entry entry : appliedCatalog.entries()) {
      ReplicaSupervisor supervisor = requireNonNull(supervisors.get(entry.shardId()));
      if (entry.isBeingCreated()
          && entry.seedNames().getFirst().equals(context.nodeName())
          && isCurrent()
          && !supervisor.isAssigned()
          && !tracker.hasConfiguration(entry.shardId())
          && !getShardMap().isProvisional()) {
        LOGGER.info("Creating shard {} on {}", entry.shardId(), entry.seedNames());
        supervisor.seedReplica(entry);
      }
    }
  }

  /** Waits for the write in progress. Must not run on a loop. */
  void awaitWrite() {
    directoryWrite.join();
  }

  private List<Integer> listDeletedIds(ShardCatalog latest) {
    return appliedCatalog.entries().stream()
        .filter(entry -> !latest.hasShard(entry))
        .map(ShardCatalog.Entry::shardId)
        .toList();
  }

  private void applyCatalog(ShardCatalog saved) {
    for (int shardId : listDeletedIds(saved)) {
      supervisors.remove(shardId);
      servers.forEach(server -> server.removeGroup(shardId));
      metrics.removeGroup(shardId);
    }
    appliedCatalog = saved;
    for (ShardCatalog.Entry entry : saved.entries()) {
      if (!supervisors.containsKey(entry.shardId())) {
        tracker.forgetGroup(entry.shardId());
        addGroup(entry.shardId());
      }
    }
  }

  private void addGroup(int groupId) {
    GroupHost host = requireNonNull(hostFactory).apply(groupId);
    servers.forEach(server -> server.addGroup(host));
    supervisors.put(groupId, new ReplicaSupervisor(context, host, directory, fatalErrorHandler));
  }

  private void startWrite(ShardCatalog catalog) {
    directoryWrite =
        CompletableFuture.runAsync(
            () -> {
              try {
                if (catalog.version() > directory.getCatalog().version()) {
                  directory.saveCatalog(catalog);
                }
                directory.deleteObsoleteReplicas();
                hasWriteFailed = false;
              } catch (IOException error) {
                if (!hasWriteFailed) {
                  LOGGER.error("Cannot save the list of shards: {}", error.toString());
                }
                hasWriteFailed = true;
              }
            },
            context.blockingExecutor());
  }

  @Override
  public ShardMap getShardMap() {
    return directory.getShardMap();
  }

  @Override
  public void adoptShardMap(ShardMap shardMap) {
    if (directory.tryRaiseShardMap(shardMap)) {
      context.blockingExecutor().execute(directory::saveShardMap);
    }
    if (announcedMapVersion.getAndAccumulate(shardMap.version(), Math::max) < shardMap.version()) {
      servers.forEach(server -> server.updateShardMap(shardMap));
    }
  }

  @Override
  public ShardCatalog getCatalog() {
    // Creating the cluster saves a catalog that no peer has sent.
    ShardCatalog saved = directory.getCatalog();
    ShardCatalog latest = requireNonNull(latestCatalog.get());
    return saved.version() > latest.version() ? saved : latest;
  }

  @Override
  public void adoptCatalog(ShardCatalog catalog) {
    latestCatalog.updateAndGet(known -> catalog.version() > known.version() ? catalog : known);
  }

  @Override
  public boolean isCatalogSaved() {
    long version = getCatalog().version();
    return directory.getCatalog().version() == version
        && context.transport().listStatuses().stream()
            .allMatch(
                peer ->
                    peer.catalog().version() >= version
                        || (peer.disk() != null && peer.disk().isLow()));
  }

  @Override
  public @Nullable String findShortage() {
    return tracker.getPlacement().findShortage();
  }

  @Override
  public List<String> listFullNodes(int shardId) {
    ReplicaPlacement placement = tracker.getPlacement();
    return placement.getReplicaNames(shardId).stream()
        .filter(placement.getInputs().fullNames()::contains)
        .toList();
  }

  @Override
  public List<String> placeShard(int shardId) {
    return tracker.getPlacement().placeNewGroup(shardId);
  }
}
