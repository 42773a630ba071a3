package dev.leasehold.admin.archive;

import dev.leasehold.admin.data.DataRoute;
import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.storage.CorruptDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds consistent cuts of one cluster to an archive. A cut costs what has changed since the last.
 * For a shard with a new leader, it also costs one comparison of the headers and other small rows.
 */
public final class ArchiveWriter implements AutoCloseable {
  /** The uncompressed size of a response. */
  public static final int DEFAULT_PAGE_BYTES = 4 << 20;

  private final ArchiveFiles files;
  private final ArchiveStore store;
  private final ArchiveMaintenance maintenance;
  private final Retention retention;
  private final int pageBytes;
  private final Consumer<String> warningListener;

  /** By ID, the groups of the latest cut, plus what failed attempts have copied since. */
  private final Map<Integer, ArchivedCut.Group> groups = new ConcurrentHashMap<>();

  private long restoreId;

  /**
   * An archived cut.
   *
   * @param addedBytes the size of its new files
   * @param comparedShardIds the shards whose leaders did not know the previous cut
   * @param holdMillis messages between shards were delayed for at most this long
   */
  public record Result(
      long number,
      long timeMillis,
      long durationMillis,
      long addedBytes,
      long archiveBytes,
      List<Integer> comparedShardIds,
      long holdMillis) {}

  /** The cluster is not the one whose cuts the archive has. Another attempt will not help. */
  public static final class WrongClusterException extends IOException {
    private static final long serialVersionUID = 1;

    WrongClusterException(String message) {
      super(message);
    }
  }

  /** {@code backgroundExecutor} merges and verifies files, and must end before {@link #close}. */
  public ArchiveWriter(
      Path directory,
      Retention retention,
      int pageBytes,
      Executor backgroundExecutor,
      Consumer<String> warningListener)
      throws IOException {
    this.retention = retention;
    this.pageBytes = pageBytes;
    this.warningListener = warningListener;
    files = new ArchiveFiles(directory);
    store = new ArchiveStore(files, warningListener);
    maintenance = new ArchiveMaintenance(files, backgroundExecutor, warningListener);
    ArchivedCut latest = store.getLatestCut();
    if (latest != null && latest.formatVersion() == FormatVersions.LATEST_VERSION) {
      groups.putAll(latest.groups());
      restoreId = latest.restoreId();
    }
  }

  /** Returns once a new cut is on disk. After a failure, call it again. */
  public Result archiveCut(CutSource source) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    discardDamagedGroups();
    Map<Integer, Long> baseCutIds =
        groups.entrySet().stream()
            .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().cutId()));
    try (CutSource.OpenCut cut =
        source.takeCut(new DataRoute.ArchiveCutRequest(store.getIndex().archiveId(), baseCutIds))) {
      DataRoute.ArchiveCut description = cut.getDescription();
      requireSameCluster(description.clusterId());
      if (description.restoreId() != restoreId) {
        // After a loss of data, an equal header no longer implies an equal log.
        groups.clear();
        restoreId = description.restoreId();
      }
      groups.keySet().retainAll(description.cut().shardMap().listGroupIds());
      long previousBytes = store.countBytes();
      List<Integer> comparedShardIds = copyGroups(cut);
      long addedBytes = store.countBytes() - previousBytes;
      ArchivedCut archived = commitCut(description);
      maintenance.startWork(archived);
      try {
        cut.reportArchived();
      } catch (IOException error) {
        warningListener.accept("cannot report the cut to the cluster: " + error.getMessage());
      }
      return new Result(
          archived.number(),
          archived.timeMillis(),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
          addedBytes,
          store.countBytes(),
          comparedShardIds,
          description.cut().holdMillis());
    }
  }

  private void requireSameCluster(String clusterId) throws WrongClusterException {
    String expectedId = store.getIndex().clusterId();
    if (!expectedId.isEmpty() && !expectedId.equals(clusterId)) {
      throw new WrongClusterException(
          "%s is the archive of cluster %s, not of %s; a restored cluster needs a new directory"
              .formatted(files.directory(), expectedId, clusterId));
    }
  }

  private void discardDamagedGroups() throws IOException {
    for (ArchiveMaintenance.Damage damage : maintenance.takeDamages()) {
      ArchivedCut.Group group = groups.getOrDefault(damage.groupId(), ArchivedCut.Group.EMPTY);
      if (!Collections.disjoint(group.layers(), damage.layers())) {
        discardGroup(damage.groupId(), damage.message());
      }
    }
    for (Map.Entry<Integer, ArchivedCut.Group> group : groups.entrySet()) {
      try {
        for (ArchivedCut.Layer layer : group.getValue().layers()) {
          LayerStack.verifySize(files, layer);
        }
      } catch (CorruptDataException error) {
        discardGroup(group.getKey(), String.valueOf(error.getMessage()));
      }
    }
  }

  private void discardGroup(int groupId, String reason) {
    groups.remove(groupId);
    warningListener.accept(
        reason
            + ". The cuts with that file cannot be restored; the next one copies its rows again");
  }

  /** Lets every shard finish although another fails, so that the next attempt has less to do. */
  private List<Integer> copyGroups(CutSource.OpenCut cut) throws IOException, InterruptedException {
    // The control group is read after the cut, so it has every release that an object names.
    copyGroup(cut, Frame.CONTROL_GROUP_ID);
    Queue<Integer> comparedShardIds = new ConcurrentLinkedQueue<>();
    Queue<IOException> failures = new ConcurrentLinkedQueue<>();
    cut.runOnAllShards(
        shardId -> {
          try {
            if (copyGroup(cut, shardId)) {
              comparedShardIds.add(shardId);
            }
          } catch (IOException error) {
            failures.add(error);
          }
        });
    if (!failures.isEmpty()) {
      throw failures.element();
    }
    return comparedShardIds.stream().sorted().toList();
  }

  /** Returns {@link IncrementCopier#hasCompared}. */
  private boolean copyGroup(CutSource.OpenCut cut, int groupId)
      throws IOException, InterruptedException {
    ArchivedCut.Group base = groups.getOrDefault(groupId, ArchivedCut.Group.EMPTY);
    try (LayerWriter writer = new LayerWriter(files, groupId, store.getIndex().lastCut() + 1)) {
      IncrementCopier copier = new IncrementCopier(files, cut, base, writer, pageBytes);
      try {
        if (groupId == Frame.CONTROL_GROUP_ID) {
          copier.copyControlGroup();
        } else {
          copier.copyShard(groupId);
        }
      } catch (CorruptDataException error) {
        discardGroup(groupId, String.valueOf(error.getMessage()));
        throw error;
      } catch (IOException error) {
        if (copier.hasValidPrefix()) {
          addLayers(groupId, base, 0, base.callExpiryMillis(), writer.finishLayer());
        }
        throw error;
      }
      addLayers(
          groupId,
          base,
          cut.getDescription().cut().id(),
          copier.getCallExpiryMillis(),
          writer.finishLayer());
      return copier.hasCompared();
    }
  }

  private void addLayers(
      int groupId,
      ArchivedCut.Group base,
      long cutId,
      long callExpiryMillis,
      List<ArchivedCut.Layer> added) {
    store.addLayers(added);
    groups.put(
        groupId,
        new ArchivedCut.Group(
            cutId,
            callExpiryMillis,
            Stream.concat(base.layers().stream(), added.stream()).toList()));
  }

  private ArchivedCut commitCut(DataRoute.ArchiveCut description) throws IOException {
    for (LayerMerge merge : maintenance.takeMerges()) {
      store.addLayers(merge.merged());
      groups.computeIfPresent(merge.groupId(), (_, group) -> merge.replaceLayers(group));
    }
    ArchivedCut archived =
        new ArchivedCut(
            FormatVersions.LATEST_VERSION,
            store.getIndex().lastCut() + 1,
            description.timeMillis(),
            restoreId,
            description.cut().shardMap(),
            new TreeMap<>(groups));
    store.commitCut(archived, description.clusterId(), retention);
    return archived;
  }

  @Override
  public void close() throws IOException {
    store.close();
  }
}
