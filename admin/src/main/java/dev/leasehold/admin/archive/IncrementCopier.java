package dev.leasehold.admin.archive;

import static java.util.Objects.requireNonNull;

import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.archive.ArchiveRows;
import dev.leasehold.store.shard.archive.KeyList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes, as one layer, how one group in a cut differs from its archived rows. */
final class IncrementCopier {
  /** Each fingerprint in a request takes about as many bytes as this. */
  private static final int PAGE_BYTES_PER_KEY = 128;

  private final ArchiveFiles files;
  private final CutSource.OpenCut cut;
  private final ArchivedCut.Group base;
  private final LayerWriter writer;
  private final int pageBytes;
  private long callExpiryMillis;
  private boolean hasCompared;
  private boolean isAwaitingResponse;
  private boolean hasValidPrefix;

  /** The last row, which further segments may follow. */
  private @Nullable LayerEntry pending;

  IncrementCopier(
      ArchiveFiles files,
      CutSource.OpenCut cut,
      ArchivedCut.Group base,
      LayerWriter writer,
      int pageBytes) {
    this.files = files;
    this.cut = cut;
    this.base = base;
    this.writer = writer;
    this.pageBytes = pageBytes;
    callExpiryMillis = base.callExpiryMillis();
  }

  long getCallExpiryMillis() {
    return callExpiryMillis;
  }

  /** Returns whether the leader has compared its rows with the archive's. */
  boolean hasCompared() {
    return hasCompared;
  }

  /**
   * Returns whether the entries of a failed copy are worth keeping: the cluster has interrupted a
   * comparison, which the next one need not repeat.
   */
  boolean hasValidPrefix() {
    return hasValidPrefix;
  }

  void copyShard(int shardId) throws IOException, InterruptedException {
    // It writes each page while the next one is requested.
    try (TaskGroup pageWriter = new TaskGroup(1)) {
      if (base.cutId() == 0 || !copyPages(shardId, null, pageWriter)) {
        hasCompared = true;
        try (LayerStack archived = new LayerStack(files, base.layers(), base.callExpiryMillis())) {
          copyPages(shardId, archived, pageWriter);
        } catch (IOException error) {
          boolean hasRequestFailed = isAwaitingResponse;
          pageWriter.awaitTasks();
          hasValidPrefix = hasRequestFailed;
          throw error;
        }
      }
      pageWriter.awaitTasks();
    }
    writePending();
  }

  /** Returns false if the leader needs the fingerprints of {@code archived}, and that is null. */
  private boolean copyPages(int shardId, @Nullable LayerStack archived, TaskGroup pageWriter)
      throws IOException, InterruptedException {
    long cutId = cut.getDescription().cut().id();
    KeyList fingerprints = new KeyList();
    byte[] afterKey = {};
    while (true) {
      ShardRequest.ArchivedKeys keys = null;
      if (archived != null) {
        fingerprints = fingerprints.copyKeysAfter(afterKey);
        boolean isLast = addFingerprints(archived, fingerprints);
        keys = new ShardRequest.ArchivedKeys(fingerprints.encode(), isLast);
      }
      isAwaitingResponse = true;
      ShardResponse response =
          cut.readChanges(
              shardId, new ShardRequest.ReadCutChanges(cutId, afterKey, keys, pageBytes));
      isAwaitingResponse = false;
      if (response instanceof ShardResponse.UnknownBase) {
        return false;
      }
      ShardResponse.ChangePage page = (ShardResponse.ChangePage) response;
      pageWriter.submitTask(
          () -> {
            for (ShardResponse.StorageEntry row : ArchiveRows.decodeRows(page.rows())) {
              addRow(row);
            }
          });
      if (page.isLast()) {
        callExpiryMillis = page.callExpiryMillis();
        return true;
      }
      afterKey = page.lastKey();
    }
  }

  /** Fills {@code fingerprints} with the next archived keys. Returns whether none remains. */
  private boolean addFingerprints(LayerStack archived, KeyList fingerprints) throws IOException {
    while (fingerprints.size() <= pageBytes / PAGE_BYTES_PER_KEY) {
      LayerEntry entry = archived.readEntry(/* readsSegments= */ false);
      if (entry == null) {
        return true;
      }
      if (!entry.isDeletion()) {
        fingerprints.addKey(entry.key(), ArchiveRows.computeFingerprint(entry.value()));
      }
    }
    return false;
  }

  private void addRow(ShardResponse.StorageEntry row) throws IOException {
    if (ArchiveRows.isSegmentKey(row.key())) {
      requireNonNull(pending).segments().add(row.value());
    } else {
      writePending();
      pending = new LayerEntry(row.key(), row.value(), new ArrayList<>());
    }
  }

  private void writePending() throws IOException {
    if (pending != null) {
      writer.addEntry(pending);
      pending = null;
    }
  }

  /** Only the first page changes. The others have releases, which it copies once. */
  void copyControlGroup() throws IOException, InterruptedException {
    byte[] lastArchivedKey = {};
    try (LayerStack archived = new LayerStack(files, base.layers(), 0)) {
      for (LayerEntry entry = archived.readEntry(false);
          entry != null;
          entry = archived.readEntry(false)) {
        lastArchivedKey = entry.key();
      }
    }
    byte[] afterKey = {};
    for (List<ShardResponse.StorageEntry> entries = cut.readControlEntries(afterKey).entries();
        !entries.isEmpty();
        entries = cut.readControlEntries(afterKey).entries()) {
      for (ShardResponse.StorageEntry entry : entries) {
        writer.addEntry(
            new LayerEntry(entry.key(), ArchiveRows.encodeValue(entry.value()), List.of()));
      }
      afterKey = entries.getLast().key();
      if (Arrays.compareUnsigned(lastArchivedKey, afterKey) > 0) {
        afterKey = lastArchivedKey;
      }
    }
  }
}
