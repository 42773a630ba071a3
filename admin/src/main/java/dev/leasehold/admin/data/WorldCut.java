package dev.leasehold.admin.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A consistent cut of a live cluster. Reading fails if a shard's leader changes, because only that
 * leader has the cut.
 */
final class WorldCut implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorldCut.class);

  /** The pages of objects that all shards read at a time. Each shard reads at least one. */
  private static final int OPEN_PAGE_COUNT = 4;

  interface ShardTask {
    void runOnShard(int shardId) throws IOException, InterruptedException;
  }

  interface ObjectVisitor {
    /** {@code key} is the object's ID in UTF-8. */
    void visitObject(byte[] key, ObjectImage image) throws IOException, InterruptedException;
  }

  private final DataClient client;
  private final DataRoute.Cut cut;
  private final ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();

  WorldCut(AdminClient adminClient) throws IOException, InterruptedException {
    this(adminClient, /* allowsOpenWork= */ true);
  }

  WorldCut(AdminClient adminClient, boolean allowsOpenWork)
      throws IOException, InterruptedException {
    client = new DataClient(adminClient);
    cut =
        client.sendRequest(
            allowsOpenWork ? DataRoute.TAKE_CUT : DataRoute.TAKE_SETTLED_CUT,
            new ShardResponse.Done());
  }

  /** Takes over {@code cut}, which {@link #close} releases. */
  WorldCut(DataClient client, DataRoute.Cut cut) {
    this.client = client;
    this.cut = cut;
  }

  ShardMap getShardMap() {
    return cut.shardMap();
  }

  DataRoute.EventNumbering getEventNumbering() {
    return new DataRoute.EventNumbering(cut.eventNumberOffset());
  }

  long getHoldMillis() {
    return cut.holdMillis();
  }

  /** Visits the objects of all shards in ascending UTF-8 order of ID. */
  void visitObjects(ObjectVisitor visitor) throws IOException, InterruptedException {
    PriorityQueue<ObjectCursor> cursors =
        new PriorityQueue<>(Comparator.comparing(ObjectCursor::getKey, Arrays::compareUnsigned));
    List<ObjectCursor> openedCursors = new ArrayList<>();
    for (int shardId : getShardMap().getShardIds()) {
      openedCursors.add(
          new ObjectCursor(
              this, shardId, Math.ceilDiv(OPEN_PAGE_COUNT, getShardMap().getShardCount())));
    }
    for (ObjectCursor cursor : openedCursors) {
      if (cursor.moveNext()) {
        cursors.add(cursor);
      }
    }
    while (!cursors.isEmpty()) {
      ObjectCursor cursor = cursors.remove();
      visitor.visitObject(cursor.getKey(), cursor.getCurrent());
      if (cursor.moveNext()) {
        cursors.add(cursor);
      }
    }
  }

  List<ShardResponse.PageBound> listPages(int shardId, String afterObjectId)
      throws IOException, InterruptedException {
    return client
        .sendRequest(DataRoute.LIST_PAGES, createPageRequest(shardId, afterObjectId))
        .bounds();
  }

  /** Returns one page of objects, each with its whole log. */
  List<ObjectImage> readObjects(int shardId, String afterObjectId)
      throws IOException, InterruptedException {
    ShardResponse.ImagePage images =
        client.sendRequest(DataRoute.READ_OBJECTS, createPageRequest(shardId, afterObjectId));
    while (!images.isComplete()) {
      images =
          images.appendSegments(
              client.sendRequest(
                  DataRoute.CONTINUE_LOG,
                  new DataRoute.LogRequest(shardId, images.createContinuation())));
    }
    return images.objects();
  }

  private DataRoute.PageRequest createPageRequest(int shardId, String afterObjectId) {
    return new DataRoute.PageRequest(cut.id(), shardId, afterObjectId.getBytes(UTF_8));
  }

  /** Returns the next raw entries of a shard or of the control group, or none at the end. */
  ShardResponse.EntryPage readEntries(int groupId, byte[] afterKey)
      throws IOException, InterruptedException {
    return client.sendRequest(
        DataRoute.READ_ENTRIES, new DataRoute.PageRequest(cut.id(), groupId, afterKey));
  }

  ShardResponse.RuntimeRecordPage readRuntimeRecords(int shardId, byte[] afterKey)
      throws IOException, InterruptedException {
    return client.sendRequest(
        DataRoute.READ_RUNTIME_RECORDS, new DataRoute.PageRequest(cut.id(), shardId, afterKey));
  }

  ShardResponse.SegmentWritePage readSegmentWrites(int shardId, byte[] afterKey)
      throws IOException, InterruptedException {
    return client.sendRequest(
        DataRoute.READ_SEGMENT_WRITES, new DataRoute.PageRequest(cut.id(), shardId, afterKey));
  }

  /** Returns the current setting, which may be later than the cut. */
  DataRoute.DisabledMethods readDisabledMethods() throws IOException, InterruptedException {
    return client.sendRequest(DataRoute.READ_DISABLED_METHODS, new ShardResponse.Done());
  }

  /**
   * Returns the control group's next entries. Throws if a release was activated since the cut,
   * because its checks saw only later objects.
   */
  ShardResponse.EntryPage readControlEntries(byte[] afterKey)
      throws IOException, InterruptedException {
    ShardResponse.EntryPage page = readEntries(Frame.CONTROL_GROUP_ID, afterKey);
    // The first page names the active release.
    if (afterKey.length == 0) {
      requireUnchangedRelease();
    }
    return page;
  }

  private void requireUnchangedRelease() throws IOException, InterruptedException {
    int number =
        client.sendRequest(DataRoute.READ_ACTIVE_RELEASE, new ShardResponse.Done()).number();
    if (number != cut.activeRelease()) {
      throw AdminException.createUnavailable(
          "release %d replaced release %d while the cut was taken"
              .formatted(number, cut.activeRelease()));
    }
  }

  /** Runs {@code task} on a thread of its own, which {@link #close} interrupts. */
  <T> Future<T> readInBackground(Callable<T> task) {
    return readers.submit(task);
  }

  /** Runs {@code task} for all shards in parallel. */
  void runOnAllShards(ShardTask task) throws IOException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup(getShardMap().getShardCount())) {
      for (int shardId : getShardMap().getShardIds()) {
        tasks.submitTask(() -> task.runOnShard(shardId));
      }
      tasks.awaitTasks();
    }
  }

  @Override
  public void close() {
    readers.shutdownNow();
    try {
      client.sendRequest(DataRoute.RELEASE_CUT, cut);
    } catch (IOException error) {
      LOGGER.warn(
          "Cannot release cut {}; the shards free it after 5 minutes: {}",
          cut.id(),
          error.getMessage());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
