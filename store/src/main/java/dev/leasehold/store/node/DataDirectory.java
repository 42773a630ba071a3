package dev.leasehold.store.node;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.group.StorageWriter;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.peer.StoreMember;
import dev.leasehold.store.replication.ReplicaFiles;
import dev.leasehold.store.shard.state.ShardMetadata;
import dev.leasehold.store.storage.CorruptDataException;
import dev.leasehold.store.storage.DatabaseOptions;
import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store node's locked data directory: its identity, its list of members and its replicas'
 * directories.
 */
public final class DataDirectory implements AutoCloseable {
  private static final String IDENTITY_FILE = "identity";

  /** Earlier programs must decode {@link #IDENTITY_FILE} to refuse its format version by name. */
  private static final String HEAP_SIZES_FILE = "heap-sizes";

  private static final String INCARNATIONS_FILE = "incarnations";
  private static final String SHARD_MAP_FILE = "shard-map";
  private static final String DIRECTORY_ID_FILE = "directory-id";
  private static final String LOST_NODES_FILE = "lost-nodes";
  private static final String GROUPS_DIRECTORY = "groups";
  private static final int RANDOM_BIT_COUNT = 16;
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final Codec<Identity> IDENTITY_CODEC = Codec.of(Identity.class);
  private static final Codec<HeapSizes> HEAP_SIZES_CODEC = Codec.of(HeapSizes.class);
  private static final Codec<SavedIncarnations> INCARNATIONS_CODEC =
      Codec.of(SavedIncarnations.class);
  private static final Codec<ShardMap> SHARD_MAP_CODEC = Codec.of(ShardMap.class);
  private static final Codec<DirectoryId> DIRECTORY_ID_CODEC = Codec.of(DirectoryId.class);
  private static final Codec<LostNodes> LOST_NODES_CODEC = Codec.of(LostNodes.class);

  private final StoreNodeConfig config;
  private final FormatVersions versions;
  private final Path root;
  private final FileChannel lock;
  private final CorruptCopies corruptCopies;
  private final List<StoreMember> savedMembers;
  private final Set<String> lostNames;
  private volatile boolean isDataLossAccepted;
  private volatile long directoryId;
  private final AtomicReference<ShardMap> shardMap;
  private final GroupDirectories groups;

  record Identity(
      String clusterId,
      int shardCount,
      String nodeName,
      List<StoreMember> members,
      @Added int formatVersion) {}

  record HeapSize(String nodeName, long byteCount) {}

  record HeapSizes(List<HeapSize> sizes) {}

  record SavedIncarnation(String nodeName, long number) {}

  record SavedIncarnations(List<SavedIncarnation> incarnations) {}

  record DirectoryId(long value) {}

  record LostNodes(List<String> names) {}

  private DataDirectory(StoreNodeConfig config, FormatVersions versions, FileChannel lock)
      throws IOException {
    this.versions = versions;
    this.config = config;
    this.root = config.dataDirectory();
    this.lock = lock;
    corruptCopies = new CorruptCopies(root.resolve("corrupt"));
    Identity identity = readIdentity(root);
    GroupDirectories savedGroups =
        new GroupDirectories(root.resolve(GROUPS_DIRECTORY), config.shardCount());
    if (identity != null
        && !(identity.clusterId().equals(config.clusterId())
            && (identity.shardCount() == config.shardCount()
                || !savedGroups.getCatalog().isInitial())
            && identity.nodeName().equals(config.name()))) {
      throw new IOException(
          "%s belongs to node %s of cluster %s with %d shards, not to node %s of cluster %s with %d shards"
              .formatted(
                  root,
                  identity.nodeName(),
                  identity.clusterId(),
                  identity.shardCount(),
                  config.name(),
                  config.clusterId(),
                  config.shardCount()));
    }
    if (identity == null && Files.exists(root.resolve(GROUPS_DIRECTORY))) {
      if (config.storeAddresses().size() == 1) {
        throw new CorruptDataException(
            root + " has replicas but no valid identity file; restore a backup");
      }
      LOGGER.error(
          "{} has no valid identity file; its replicas were moved to {} and are rebuilt from the other store nodes",
          root,
          corruptCopies.addCopy(root.resolve(GROUPS_DIRECTORY)));
    }
    if (identity == null) {
      raiseDirectoryId(System.currentTimeMillis() << RANDOM_BIT_COUNT);
    } else {
      directoryId = readDirectoryId(root);
    }
    shardMap = new AtomicReference<>(readShardMap());
    groups = savedGroups;
    savedMembers = identity == null ? List.of() : readHeapSizes(identity.members());
    if (identity != null) {
      if (identity.formatVersion() > versions.getLatestVersion()) {
        throw new IOException(
            "%s has format version %d, but this program reads up to version %d; upgrade Leasehold"
                .formatted(root, identity.formatVersion(), versions.getLatestVersion()));
      }
      if (savedMembers.size() == 1 && config.storeAddresses().size() == 1) {
        requireEveryReplica();
      }
      raiseFormatVersion(identity.formatVersion());
    }
    byte[] lostNodes = DurableFiles.readChecked(root.resolve(LOST_NODES_FILE));
    isDataLossAccepted = lostNodes != null;
    lostNames =
        lostNodes == null ? Set.of() : Set.copyOf(LOST_NODES_CODEC.decode(lostNodes).names());
    DurableFiles.deleteRecursively(getTemporaryDirectory(root));
  }

  /**
   * Locks the directory, and refuses one that is in use, has a newer format or belongs to another
   * node or cluster.
   */
  public static DataDirectory open(StoreNodeConfig config, FormatVersions versions)
      throws IOException {
    if (Files.notExists(config.dataDirectory())) {
      DurableFiles.createDirectories(config.dataDirectory());
    }
    FileChannel lock = lockDirectory(config.dataDirectory());
    try {
      return new DataDirectory(config, versions, lock);
    } catch (IOException | RuntimeException error) {
      lock.close();
      throw error;
    }
  }

  /**
   * Makes the stopped node in {@code root} continue from its data at its next start, without {@code
   * lostNames} and even if its peers are empty.
   */
  public static void declareNodesLost(Path root, List<String> lostNames) throws IOException {
    Identity identity = readIdentity(root);
    if (identity == null) {
      throw new IOException(root + " is not the data directory of a store node");
    }
    List<String> peerNames =
        identity.members().stream()
            .map(StoreMember::name)
            .filter(name -> !name.equals(identity.nodeName()))
            .toList();
    if (!peerNames.containsAll(lostNames)) {
      throw new IllegalArgumentException(
          "lost nodes %s must be among the peers %s".formatted(lostNames, peerNames));
    }
    try (FileChannel _ = lockDirectory(root)) {
      DurableFiles.writeChecked(
          root.resolve(LOST_NODES_FILE), LOST_NODES_CODEC.encode(new LostNodes(lostNames)));
    }
  }

  private void requireEveryReplica() throws IOException {
    for (int groupId : getShardMap().listGroupIds()) {
      if (!ReplicaFiles.hasSnapshot(getReplicaDirectory(groupId))) {
        throw new CorruptDataException(
            getReplicaDirectory(groupId)
                + " is missing or has no snapshot; there is no other replica, so restore a backup");
      }
    }
  }

  private static @Nullable Identity readIdentity(Path root) throws IOException {
    try {
      byte[] content =
          DurableFiles.readChecked(root.resolve(GROUPS_DIRECTORY).resolve(IDENTITY_FILE));
      // The replicas are of no use without their ID.
      readDirectoryId(root);
      return content == null ? null : IDENTITY_CODEC.decode(content);
    } catch (CorruptDataException error) {
      LOGGER.error("{}", error.getMessage());
      return null;
    }
  }

  /** Replicas and peers repeat the map of a missing or damaged file. */
  private ShardMap readShardMap() {
    try {
      byte[] content =
          DurableFiles.readChecked(root.resolve(GROUPS_DIRECTORY).resolve(SHARD_MAP_FILE));
      if (content != null) {
        return SHARD_MAP_CODEC.decode(content);
      }
    } catch (IOException error) {
      LOGGER.warn("Cannot read {}: {}", SHARD_MAP_FILE, error.toString());
    }
    return ShardMap.createProvisional(config.shardCount());
  }

  /**
   * Returns whether {@code newMap} is later than the known one, which it then replaces in memory.
   */
  boolean tryRaiseShardMap(ShardMap newMap) {
    return shardMap
            .getAndUpdate(known -> newMap.version() > known.version() ? newMap : known)
            .version()
        < newMap.version();
  }

  /** Saves the map if the node has joined its cluster. Joining saves it too. */
  synchronized void saveShardMap() {
    try {
      if (Files.exists(root.resolve(GROUPS_DIRECTORY))) {
        writeShardMap(root.resolve(GROUPS_DIRECTORY));
      }
    } catch (IOException error) {
      LOGGER.warn("Cannot save {}: {}", SHARD_MAP_FILE, error.toString());
    }
  }

  private void writeShardMap(Path directory) throws IOException {
    DurableFiles.writeChecked(
        directory.resolve(SHARD_MAP_FILE), SHARD_MAP_CODEC.encode(getShardMap()));
  }

  /**
   * Returns whether {@code root} has a node's data that no program of the current format has
   * opened.
   */
  public static boolean hasEarlierFormat(Path root) throws IOException {
    Identity identity = readIdentity(root);
    return identity != null && identity.formatVersion() < FormatVersions.BASE_VERSION;
  }

  /** Returns the shards that the node in {@code root} has saved, or else the initial ones. */
  public static List<Integer> readShardIds(Path root, int initialShardCount) {
    return new GroupDirectories(root.resolve(GROUPS_DIRECTORY), initialShardCount)
        .getCatalog().entries().stream().map(ShardCatalog.Entry::shardId).toList();
  }

  /** Returns the saved members of the stopped node in {@code root}. */
  public static List<StoreMember> readMembers(Path root) throws IOException {
    Identity identity = readIdentity(root);
    return identity == null ? List.of() : identity.members();
  }

  /**
   * Returns the directory of a replica of one of the first groups of the stopped node in {@code
   * root}.
   */
  public static Path resolveReplicaDirectory(Path root, int groupId) {
    return root.resolve(GROUPS_DIRECTORY).resolve(formatGroupName(groupId));
  }

  /** Returns the latest map that this node knows. Thread-safe. */
  public ShardMap getShardMap() {
    return requireNonNull(shardMap.get());
  }

  /** Returns the catalog that this node has saved. Thread-safe. */
  public ShardCatalog getCatalog() {
    return groups.getCatalog();
  }

  /** Saves {@code catalog}. The replicas of the shards that it lacks must be closed. */
  synchronized void saveCatalog(ShardCatalog catalog) throws IOException {
    // A sole node refuses to start if its map has a shard without a replica.
    if (Files.exists(root.resolve(GROUPS_DIRECTORY))) {
      writeShardMap(root.resolve(GROUPS_DIRECTORY));
    }
    groups.saveCatalog(catalog);
  }

  /** Deletes the replicas of the shards that the saved catalog lacks. */
  void deleteObsoleteReplicas() throws IOException {
    for (Path replica : groups.listObsoleteDirectories()) {
      deleteReplica(replica);
      LOGGER.info("Deleted {}, whose shard was removed", replica);
    }
  }

  private static long readDirectoryId(Path root) throws IOException {
    byte[] content =
        DurableFiles.readChecked(root.resolve(GROUPS_DIRECTORY).resolve(DIRECTORY_ID_FILE));
    return content == null ? 0 : DIRECTORY_ID_CODEC.decode(content).value();
  }

  /** Returns the {@link ReplicaId#directoryId} of this node's replicas. Thread-safe. */
  long getDirectoryId() {
    return directoryId;
  }

  /** Makes the ID exceed {@code predecessorId}. Call it only before the node joins its cluster. */
  void raiseDirectoryId(long predecessorId) {
    if (directoryId <= predecessorId) {
      directoryId = predecessorId + ThreadLocalRandom.current().nextInt(1, 1 << RANDOM_BIT_COUNT);
    }
  }

  /** Returns {@code members} with their saved heap sizes. Peers repeat those of a damaged file. */
  private List<StoreMember> readHeapSizes(List<StoreMember> members) throws IOException {
    Map<String, Long> sizes = new HashMap<>();
    try {
      byte[] content =
          DurableFiles.readChecked(root.resolve(GROUPS_DIRECTORY).resolve(HEAP_SIZES_FILE));
      if (content != null) {
        HEAP_SIZES_CODEC
            .decode(content)
            .sizes()
            .forEach(size -> sizes.put(size.nodeName(), size.byteCount()));
      }
    } catch (CorruptDataException error) {
      LOGGER.warn("{}", error.getMessage());
    }
    return members.stream()
        .map(member -> member.withHeapBytes(sizes.getOrDefault(member.name(), 0L)))
        .toList();
  }

  /** Returns the saved numbers of {@link Incarnations}. Peers repeat those of a damaged file. */
  Map<String, Long> readIncarnations() {
    Map<String, Long> numbers = new HashMap<>();
    try {
      byte[] content =
          DurableFiles.readChecked(root.resolve(GROUPS_DIRECTORY).resolve(INCARNATIONS_FILE));
      if (content != null) {
        INCARNATIONS_CODEC
            .decode(content)
            .incarnations()
            .forEach(saved -> numbers.put(saved.nodeName(), saved.number()));
      }
    } catch (IOException error) {
      LOGGER.warn("Cannot read {}: {}", INCARNATIONS_FILE, error.toString());
    }
    return numbers;
  }

  void saveIncarnations(Map<String, Long> numbers) throws IOException {
    DurableFiles.writeChecked(
        root.resolve(GROUPS_DIRECTORY).resolve(INCARNATIONS_FILE),
        INCARNATIONS_CODEC.encode(
            new SavedIncarnations(
                numbers.entrySet().stream()
                    .map(entry -> new SavedIncarnation(entry.getKey(), entry.getValue()))
                    .toList())));
  }

  private static FileChannel lockDirectory(Path root) throws IOException {
    FileChannel channel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException error) {
      LOGGER.debug("{} is locked by this process", root, error);
    }
    channel.close();
    throw new IOException(root + " is in use by another store node");
  }

  /** Returns the members saved before this start; none if the node has never joined its cluster. */
  List<StoreMember> getSavedMembers() {
    return savedMembers;
  }

  Set<String> getLostNames() {
    return lostNames;
  }

  boolean isDataLossAccepted() {
    return isDataLossAccepted;
  }

  /** Ends the effect of {@link #declareNodesLost} for later starts. */
  void deleteLostNames() throws IOException {
    Files.deleteIfExists(root.resolve(LOST_NODES_FILE));
    isDataLossAccepted = false;
  }

  /**
   * Saves that the cluster uses {@code version} or a later one, so that earlier programs refuse the
   * directory.
   */
  public synchronized void raiseFormatVersion(int version) throws IOException {
    versions.raiseActiveVersion(version);
    Identity identity = readIdentity(root);
    if (identity != null && identity.formatVersion() < versions.getActiveVersion()) {
      saveMembers(readHeapSizes(identity.members()));
    }
  }

  synchronized void saveMembers(List<StoreMember> members) throws IOException {
    if (Files.exists(root.resolve(GROUPS_DIRECTORY))) {
      writeIdentity(root.resolve(GROUPS_DIRECTORY), members);
    } else {
      publishGroups(createTemporaryDirectory(root), members);
    }
  }

  /** Atomically creates the first replica of every group, each with this node among its voters. */
  public synchronized void createCluster(
      List<StoreMember> members,
      ShardMap initialMap,
      DatabaseOptions options,
      BiConsumer<Integer, StorageWriter> initialState)
      throws IOException {
    if (Files.exists(root.resolve(GROUPS_DIRECTORY))) {
      throw new IOException(root + " already holds a cluster's data");
    }
    shardMap.set(initialMap);
    groups.saveCatalog(ShardCatalog.createInitial(initialMap));
    Path staging = createTemporaryDirectory(root);
    ReplicaPlacement placement = new ReplicaPlacement(getShardMap().listGroupIds(), members);
    for (int groupId : getShardMap().listGroupIds()) {
      List<String> voters = new ArrayList<>(placement.getReplicaNames(groupId));
      if (!voters.contains(config.name())) {
        voters.set(voters.size() - 1, config.name());
      }
      ReplicaFiles.seedReplica(
          staging.resolve(formatGroupName(groupId)),
          listFirstVoters(voters),
          options,
          writer -> initialState.accept(groupId, writer));
    }
    publishGroups(staging, members);
  }

  /** Atomically creates the first replica of a new shard, which owns no range yet. */
  void seedShard(ShardCatalog.Entry entry, DatabaseOptions options) throws IOException {
    Path staging = createTemporaryDirectory(root);
    ReplicaFiles.seedReplica(
        staging,
        listFirstVoters(entry.seedNames()),
        options,
        ShardMetadata.createInitial(getShardMap())::writeTo);
    DurableFiles.moveAtomically(staging, getReplicaDirectory(entry.shardId()));
  }

  private List<ReplicaId> listFirstVoters(List<String> names) {
    return names.stream()
        .map(
            name ->
                name.equals(config.name())
                    ? new ReplicaId(name, directoryId)
                    : ReplicaId.createPlaceholder(name))
        .toList();
  }

  private void publishGroups(Path staging, List<StoreMember> members) throws IOException {
    DurableFiles.writeChecked(
        staging.resolve(DIRECTORY_ID_FILE),
        DIRECTORY_ID_CODEC.encode(new DirectoryId(directoryId)));
    writeIdentity(staging, members);
    DurableFiles.moveAtomically(staging, root.resolve(GROUPS_DIRECTORY));
  }

  private void writeIdentity(Path directory, List<StoreMember> members) throws IOException {
    writeShardMap(directory);
    groups.writeCatalog(directory);
    DurableFiles.writeChecked(
        directory.resolve(HEAP_SIZES_FILE),
        HEAP_SIZES_CODEC.encode(
            new HeapSizes(
                members.stream()
                    .map(member -> new HeapSize(member.name(), member.heapBytes()))
                    .toList())));
    DurableFiles.writeChecked(
        directory.resolve(IDENTITY_FILE),
        IDENTITY_CODEC.encode(
            new Identity(
                config.clusterId(),
                config.shardCount(),
                config.name(),
                members.stream().map(member -> member.withHeapBytes(0)).toList(),
                versions.getActiveVersion())));
  }

  static String formatGroupName(int groupId) {
    return groupId == Frame.CONTROL_GROUP_ID ? "control" : "shard-" + groupId;
  }

  Path getReplicaDirectory(int groupId) {
    return groups.getDirectory(groupId);
  }

  /** Deletes a closed replica, leaving all of it or none after a crash. */
  void deleteReplica(Path replica) throws IOException {
    if (Files.exists(replica)) {
      Path deletionDirectory = createTemporaryDirectory(root);
      DurableFiles.moveAtomically(replica, deletionDirectory.resolve("replica"));
      DurableFiles.deleteRecursively(deletionDirectory);
    }
  }

  CorruptCopies getCorruptCopies() {
    return corruptCopies;
  }

  private static Path getTemporaryDirectory(Path root) {
    return root.resolve("staging");
  }

  /**
   * The result is accessible only to its owner, which protects the token keys in the control
   * group's files.
   */
  public static Path createTemporaryDirectory(Path root) throws IOException {
    return Files.createTempDirectory(Files.createDirectories(getTemporaryDirectory(root)), "");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
