package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import dev.leasehold.store.group.StorageWriter;
import dev.leasehold.store.log.LogRecord;
import dev.leasehold.store.log.SegmentLog;
import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.storage.CorruptDataException;
import dev.leasehold.store.storage.DatabaseOptions;
import dev.leasehold.store.storage.DurableFiles;
import dev.leasehold.store.storage.GroupDatabase;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log, vote and snapshot in one replica's directory, checked against each other when opened.
 * Opening existing files needs no free disk space.
 */
public final class ReplicaFiles implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFiles.class);
  private static final String SNAPSHOT_DIRECTORY = "snapshots";
  private static final String WORKING_DIRECTORY = "working";

  /** A peer with a full disk fails every transfer, and each verification reads all data. */
  private static final long MIN_VERIFICATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final Path directory;
  private final DatabaseOptions databaseOptions;
  final VoteStorage votes;
  final SegmentLog log;
  final RaftLogStorage logStorage;
  private volatile @Nullable SnapshotMeta snapshot;
  private volatile long snapshotFileBytes;
  private volatile long nextVerificationNanos = System.nanoTime();

  ReplicaFiles(
      Path directory,
      DatabaseOptions databaseOptions,
      Executor backgroundExecutor,
      Consumer<IOException> errorHandler)
      throws IOException {
    this.directory = directory;
    this.databaseOptions = databaseOptions;
    DurableFiles.deleteRecursively(directory.resolve(WORKING_DIRECTORY));
    votes = new VoteStorage(directory.resolve("vote"), errorHandler);
    LocalSnapshotStorage snapshots = Snapshots.openStorage(getSnapshotDirectory());
    try (SnapshotReader reader = snapshots.open()) {
      if (reader != null) {
        Snapshots.verifyMetadata(Path.of(reader.getPath()), reader.load(), databaseOptions);
        snapshot = reader.load();
      } else if (snapshots.getLastSnapshotIndex() != 0) {
        throw new CorruptDataException(getSnapshotDirectory() + " has unreadable metadata");
      }
    }
    measureSnapshot();
    Path logDirectory = directory.resolve("log");
    SnapshotMeta metadata = snapshot;
    // The directory is created before the first vote.
    if (metadata != null
        && metadata.getPeersCount() == 1
        && votes.getTerm() > 0
        && Files.notExists(logDirectory)) {
      throw new CorruptDataException(logDirectory + " is missing");
    }
    log = SegmentLog.open(logDirectory, backgroundExecutor, getSnapshotIndex());
    try {
      if (log.getFirstIndex() > snapshots.getLastSnapshotIndex() + 1) {
        throw new CorruptDataException(
            "%s has a gap: the snapshot ends at index %d and the log starts at %d"
                .formatted(directory, snapshots.getLastSnapshotIndex(), log.getFirstIndex()));
      }
      logStorage = new RaftLogStorage(log, errorHandler);
      String loss = log.describeLoss();
      if (loss != null) {
        if (getConfiguration().voters().size() == 1) {
          throw new CorruptDataException(loss);
        }
        LOGGER.warn("{}; they are copied from the other replicas", loss);
      }
    } catch (IOException error) {
      log.close();
      throw error;
    }
  }

  /**
   * Creates a new group's first replica: a snapshot of {@code initialState} at term 1 and index 1.
   */
  public static void seedReplica(
      Path directory,
      List<ReplicaId> voters,
      DatabaseOptions options,
      Consumer<StorageWriter> initialState)
      throws IOException {
    SnapshotMeta metadata =
        SnapshotMeta.newBuilder()
            .setLastIncludedTerm(1)
            .setLastIncludedIndex(1)
            .addAllPeers(voters.stream().map(voter -> PeerIds.toPeerId(voter).toString()).toList())
            .build();
    SnapshotWriter writer = Snapshots.openStorage(directory.resolve(SNAPSHOT_DIRECTORY)).create();
    if (writer == null) {
      throw new IOException("Cannot create a snapshot in " + directory);
    }
    try (GroupDatabase database =
        GroupDatabase.open(createWorkingDirectory(directory), null, options)) {
      database.writeChanges(initialState);
      Snapshots.saveSnapshot(database, metadata, writer);
    }
    writer.saveMeta(metadata);
    writer.close();
  }

  /** Returns whether {@code directory} has a snapshot, as every group's first replica does. */
  public static boolean hasSnapshot(Path directory) throws IOException {
    return !DurableFiles.listDirectory(directory.resolve(SNAPSHOT_DIRECTORY)).isEmpty();
  }

  private static Path createWorkingDirectory(Path directory) throws IOException {
    return Files.createTempDirectory(
        Files.createDirectories(directory.resolve(WORKING_DIRECTORY)), "");
  }

  Path getSnapshotDirectory() {
    return directory.resolve(SNAPSHOT_DIRECTORY);
  }

  /** Returns the directory of a snapshot that is being copied or written; JRaft's default. */
  Path getCopyDirectory() {
    return getSnapshotDirectory().resolve("temp");
  }

  /** Creates a working copy of the snapshot. */
  GroupDatabase openDatabase(SnapshotReader reader) throws IOException {
    return openDatabase(Path.of(reader.getPath()), reader.load());
  }

  private GroupDatabase openDatabase(Path snapshotPath, @Nullable SnapshotMeta metadata)
      throws IOException {
    GroupDatabase database =
        GroupDatabase.open(createWorkingDirectory(directory), snapshotPath, databaseOptions);
    try {
      Snapshots.verifyMetadata(database, snapshotPath, metadata);
      return database;
    } catch (IOException error) {
      database.close();
      throw error;
    }
  }

  /** Checks the files that a peer copies, of which the working database shares only some. */
  void verifySnapshot() throws IOException {
    SnapshotMeta metadata = snapshot;
    if (metadata == null || System.nanoTime() - nextVerificationNanos < 0) {
      return;
    }
    Path path = getSnapshotPath(metadata.getLastIncludedIndex());
    if (Files.notExists(path)) {
      return; // JRaft has yet to rename the new snapshot.
    }
    nextVerificationNanos = System.nanoTime() + MIN_VERIFICATION_INTERVAL_NANOS;
    try (GroupDatabase database = openDatabase(path, metadata)) {
      database.verifyChecksums();
      Snapshots.verifyMetadataFile(path);
    } catch (IOException error) {
      // A snapshot that was replaced meanwhile has been deleted.
      if (metadata.equals(snapshot)) {
        throw error;
      }
    }
  }

  @Nullable SnapshotMeta getSnapshot() {
    return snapshot;
  }

  /** Returns the last log index that the snapshot covers, or 0. */
  long getSnapshotIndex() {
    SnapshotMeta metadata = snapshot;
    return metadata == null ? 0 : metadata.getLastIncludedIndex();
  }

  private Path getSnapshotPath(long index) {
    return getSnapshotDirectory().resolve(SnapshotReader.JRAFT_SNAPSHOT_PREFIX + index);
  }

  /** Updates the snapshot size that {@link #isLogTooLarge} uses. */
  void measureSnapshot() {
    File[] files = getSnapshotPath(getSnapshotIndex()).toFile().listFiles();
    if (files != null) {
      snapshotFileBytes = Arrays.stream(files).mapToLong(File::length).sum();
    }
  }

  boolean isLogTooLarge(long freeDiskBytes) {
    return log.getStoredBytes()
        > CheckpointSchedule.computeMaxLogBytes(freeDiskBytes, snapshotFileBytes);
  }

  /** Frees the space of the log that the snapshot covers. Call it before JRaft starts. */
  void deleteCoveredLog() throws IOException {
    log.truncatePrefix(Math.min(getSnapshotIndex(), log.getLastIndex()));
    log.deleteUnusedFiles();
  }

  void setSnapshot(SnapshotMeta snapshot) {
    this.snapshot = snapshot;
  }

  /** Describes the stored state. Thread-safe. */
  RecoveryReport createReport() throws IOException {
    // The log is read first because entries leave it only after a snapshot has covered them.
    LogRecord lastRecord = log.readLastRecord();
    GroupConfiguration configuration = getConfiguration();
    LogPosition position = getPosition(getSnapshotOrDefault());
    if (lastRecord != null) {
      position =
          Collections.max(
              List.of(position, new LogPosition(lastRecord.term(), lastRecord.index())));
    }
    return new RecoveryReport(
        Math.max(votes.getTerm(), position.term()),
        position,
        configuration.voters(),
        configuration.oldVoters());
  }

  /** Returns the latest stored configuration. Thread-safe. */
  GroupConfiguration getConfiguration() {
    LogEntry entry = logStorage.findLastConfiguration();
    SnapshotMeta metadata = getSnapshotOrDefault();
    if (entry != null
        && new LogPosition(entry.getId().getTerm(), entry.getId().getIndex())
                .compareTo(getPosition(metadata))
            > 0) {
      return new GroupConfiguration(
          PeerIds.toReplicaIds(entry.getPeers()),
          PeerIds.toReplicaIds(entry.getOldPeers()),
          PeerIds.toReplicaIds(entry.getLearners()));
    }
    return new GroupConfiguration(
        metadata.getPeersList().stream().map(PeerIds::parsePeerId).toList(),
        metadata.getOldPeersList().stream().map(PeerIds::parsePeerId).toList(),
        metadata.getLearnersList().stream().map(PeerIds::parsePeerId).toList());
  }

  private SnapshotMeta getSnapshotOrDefault() {
    return Objects.requireNonNullElse(snapshot, SnapshotMeta.getDefaultInstance());
  }

  private static LogPosition getPosition(SnapshotMeta metadata) {
    return new LogPosition(metadata.getLastIncludedTerm(), metadata.getLastIncludedIndex());
  }

  @Override
  public void close() throws IOException {
    log.close();
  }
}
