package dev.leasehold.admin.archive;

import static java.util.Objects.requireNonNull;

import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.admin.data.Backup;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.store.shard.archive.ArchiveRows;
import dev.leasehold.store.shard.state.StorageKeys;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One cut of an archive. Each group's files are opened at its first use, by one thread at a time.
 */
public final class CutReader implements Backup {
  private final ArchiveFiles files;
  private final ArchivedCut cut;
  private final Map<Integer, LayerStack> stacks = new ConcurrentHashMap<>();

  CutReader(ArchiveFiles files, ArchivedCut cut) {
    this.files = files;
    this.cut = cut;
  }

  @Override
  public int getFormatVersion() {
    return cut.formatVersion();
  }

  @Override
  public String getTime() {
    return getInstant().toString();
  }

  public Instant getInstant() {
    return Instant.ofEpochMilli(cut.timeMillis());
  }

  @Override
  public ShardMap getShardMap() {
    return cut.shardMap();
  }

  /** Reads every file of the cut once, and throws if one is missing or damaged. */
  public void verifyFiles() throws IOException, InterruptedException {
    for (int groupId : cut.groups().keySet()) {
      openStack(groupId);
    }
    try (TaskGroup tasks = new TaskGroup(Runtime.getRuntime().availableProcessors())) {
      tasks.runForEach(
          cut.streamLayers().toList(), layer -> LayerStack.verifyContent(files, layer));
    }
  }

  /**
   * Returns null if the cut has no header of {@code objectId}. It reads only that object's blocks.
   */
  public @Nullable ObjectImage findObject(String objectId) throws IOException {
    LayerEntry entry =
        openStack(cut.shardMap().getShardId(objectId))
            .findEntry(StorageKeys.encodeObjectKey(StorageKeys.HEADER, objectId));
    return entry == null
        ? null
        : new ObjectImage(ArchiveRows.decodeHeader(entry.value()).header(), entry.segments());
  }

  @Override
  public void readEntries(int groupId, BiConsumer<byte[], byte[]> consumer) throws IOException {
    LayerStack stack = openStack(groupId);
    stack.seekKey(StorageKeys.EMPTY);
    for (LayerEntry entry = stack.readEntry(true); entry != null; entry = stack.readEntry(true)) {
      if (entry.requireComplete() == null) {
        continue;
      }
      if (ArchiveRows.isHeaderKey(entry.key())) {
        ArchiveRows.writeStoredObject(entry.key(), entry.value(), entry.segments(), consumer);
      } else {
        consumer.accept(entry.key(), ArchiveRows.decodeValue(entry.value()));
      }
    }
  }

  private LayerStack openStack(int groupId) throws IOException {
    LayerStack stack = stacks.get(groupId);
    if (stack == null) {
      ArchivedCut.Group group = requireNonNull(cut.groups().get(groupId));
      stack = new LayerStack(files, group.layers(), group.callExpiryMillis());
      stacks.put(groupId, stack);
    }
    return stack;
  }

  @Override
  public void close() {
    stacks.values().forEach(LayerStack::close);
    stacks.clear();
  }
}
