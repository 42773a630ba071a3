package dev.leasehold.admin.archive;

import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.store.storage.CorruptDataException;
import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An archive that is locked for its one writer, who adds cuts and removes the expired ones. */
final class ArchiveStore implements AutoCloseable {
  private static final String LOCK_NAME = "follower.lock";

  /** What a directory may hold before it has an index. A new file system has the last. */
  private static final Set<String> INITIAL_NAMES =
      Set.of(LOCK_NAME, ArchiveFiles.INDEX_NAME + ".tmp", "lost+found");

  private final ArchiveFiles files;
  private final FileChannel lock;
  private final NavigableMap<Long, Long> cutTimes = new TreeMap<>();

  /** Every layer's file, and the number of the last cut that has it, or 0. */
  private final Map<ArchivedCut.Layer, Long> lastUses = new HashMap<>();

  private final Consumer<String> warningListener;
  private boolean hasReportedSizeLimit;
  private ArchiveFiles.Index index;
  private @Nullable ArchivedCut latestCut;

  /** Creates the archive if its directory is absent or empty, and removes what a crash has left. */
  ArchiveStore(ArchiveFiles files, Consumer<String> warningListener) throws IOException {
    this.files = files;
    this.warningListener = warningListener;
    Path directory = files.directory();
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new IOException(directory + " exists and is not a directory");
    }
    if (!DurableFiles.listDirectory(directory).stream()
            .allMatch(file -> INITIAL_NAMES.contains(file.getFileName().toString()))
        && !files.hasIndex()) {
      throw new IOException(
          "%s is not empty and has no %s; existing data is never overwritten"
              .formatted(directory, ArchiveFiles.INDEX_NAME));
    }
    PrivateFiles.createDirectories(directory);
    lock = lockDirectory(directory);
    try {
      if (!files.hasIndex()) {
        files.writeIndex(
            new ArchiveFiles.Index(
                FormatVersions.LATEST_VERSION, new SecureRandom().nextLong(), "", 1, 0));
        DurableFiles.syncPath(directory.resolve(".."));
      }
      index = files.readIndex();
      PrivateFiles.createDirectories(files.getCutDirectory());
      PrivateFiles.createDirectories(files.getLayerDirectory());
      DurableFiles.syncPath(directory);
      readCuts();
    } catch (IOException error) {
      lock.close();
      throw error;
    }
  }

  private static FileChannel lockDirectory(Path directory) throws IOException {
    FileChannel channel =
        FileChannel.open(
            directory.resolve(LOCK_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    boolean isLocked = false;
    try {
      isLocked = channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      // This process holds the lock.
    } finally {
      if (!isLocked) {
        channel.close();
      }
    }
    if (!isLocked) {
      throw new IOException("another 'backup --follow' is writing to " + directory);
    }
    return channel;
  }

  private void readCuts() throws IOException {
    cutTimes.putAll(files.listCutTimes(index));
    Set<Path> used = new HashSet<>();
    long readCount = 0;
    for (Map.Entry<Long, Long> time : cutTimes.entrySet()) {
      used.add(files.getCutPath(time.getKey(), time.getValue()));
      try {
        ArchivedCut cut = files.readCut(time.getKey(), time.getValue());
        cut.streamLayers().forEach(layer -> lastUses.put(layer, cut.number()));
        latestCut = cut;
        readCount++;
      } catch (CorruptDataException error) {
        warningListener.accept(error.getMessage());
      }
    }
    lastUses.keySet().forEach(layer -> used.add(files.getLayerPath(layer)));
    for (Path file : DurableFiles.listDirectory(files.getCutDirectory())) {
      if (!used.contains(file)) {
        Files.delete(file);
      }
    }
    for (Path file : DurableFiles.listDirectory(files.getLayerDirectory())) {
      if (used.contains(file)) {
        continue;
      }
      if (readCount > index.lastCut() - index.firstCut()) {
        Files.delete(file);
      } else {
        // It may belong to a manifest that the operator can still repair.
        lastUses.put(
            new ArchivedCut.Layer(file.getFileName().toString(), Files.size(file), ""),
            index.lastCut());
      }
    }
  }

  ArchiveFiles.Index getIndex() {
    return index;
  }

  /** Returns the last cut whose manifest is intact. */
  @Nullable ArchivedCut getLatestCut() {
    return latestCut;
  }

  long countBytes() {
    return lastUses.keySet().stream().mapToLong(ArchivedCut.Layer::byteCount).sum();
  }

  /** Takes over new files, which are deleted unless the next cut has them. */
  synchronized void addLayers(Collection<ArchivedCut.Layer> layers) {
    layers.forEach(layer -> lastUses.put(layer, 0L));
  }

  /** Returns once {@code cut} is durable, and the cuts that it makes expire are deleted. */
  void commitCut(ArchivedCut cut, String clusterId, Retention retention) throws IOException {
    Long uncommittedTime = cutTimes.remove(cut.number());
    if (uncommittedTime != null) {
      Files.deleteIfExists(files.getCutPath(cut.number(), uncommittedTime));
    }
    cutTimes.put(cut.number(), cut.timeMillis());
    cut.streamLayers().forEach(layer -> lastUses.put(layer, cut.number()));
    files.writeCut(cut);
    long maxBytes =
        retention.maxBytes() == Retention.HALF_OF_DISK
            ? Files.getFileStore(files.directory()).getTotalSpace() / 2
            : retention.maxBytes();
    long firstRecentCut = findFirstRecentCut(retention);
    long firstCut = Math.max(firstRecentCut, findFirstFittingCut(maxBytes));
    if (firstCut > firstRecentCut && !hasReportedSizeLimit) {
      hasReportedSizeLimit = true;
      warningListener.accept(
          "the archive has reached %d MiB, so its cuts are deleted before the retention ends; use a larger disk, or --max-size-mib"
              .formatted(maxBytes >> 20));
    }
    ArchiveFiles.Index next =
        new ArchiveFiles.Index(
            FormatVersions.LATEST_VERSION, index.archiveId(), clusterId, firstCut, cut.number());
    files.writeIndex(next);
    index = next;
    latestCut = cut;
    while (cutTimes.firstKey() < firstCut) {
      Files.deleteIfExists(files.getCutPath(cutTimes.firstKey(), cutTimes.firstEntry().getValue()));
      cutTimes.pollFirstEntry();
    }
    for (Map.Entry<ArchivedCut.Layer, Long> use : List.copyOf(lastUses.entrySet())) {
      if (use.getValue() < firstCut) {
        Files.deleteIfExists(files.getLayerPath(use.getKey()));
        lastUses.remove(use.getKey());
      }
    }
  }

  /**
   * A cut expires when its successor is older than the retention period. Enough cuts for that
   * period stay in any case, so neither an outage nor a jump of the clock empties the archive.
   */
  private long findFirstRecentCut(Retention retention) {
    long oldestMillis = cutTimes.lastEntry().getValue() - retention.period().toMillis();
    long lastExpiring = cutTimes.lastKey() - retention.period().dividedBy(retention.interval());
    long firstCut = index.firstCut();
    for (Map.Entry<Long, Long> time : cutTimes.headMap(lastExpiring, true).entrySet()) {
      if (time.getValue() <= oldestMillis) {
        firstCut = Math.max(firstCut, time.getKey());
      }
    }
    return firstCut;
  }

  /** The last cut stays whatever its size. */
  private long findFirstFittingCut(long maxBytes) {
    long byteCount = 0;
    for (Map.Entry<ArchivedCut.Layer, Long> use :
        lastUses.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList()) {
      byteCount += use.getKey().byteCount();
      if (byteCount > maxBytes) {
        return Math.min(cutTimes.lastKey(), use.getValue() + 1);
      }
    }
    return 0;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
