package dev.leasehold.admin.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.admin.concurrent.OrderedTasks;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardResponse.PageBound;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over one shard's objects of a cut in ascending UTF-8 order of ID. The shard reads the
 * following pages while the caller handles one.
 */
final class ObjectCursor {
  /** No further page is requested while the open ones have this much. */
  private static final long MAX_OPEN_BYTES = 8 << 20;

  private record OpenPage(PageBound bound, Future<List<ObjectImage>> objects) {}

  private final WorldCut cut;
  private final int shardId;
  private final int maxOpenPageCount;
  private final ArrayDeque<PageBound> unrequestedBounds = new ArrayDeque<>();
  private final ArrayDeque<OpenPage> openPages = new ArrayDeque<>();

  /** Null once all bounds are known. */
  private @Nullable Future<List<PageBound>> nextBounds;

  private String lastRequestedId = "";
  private Iterator<ObjectImage> page = Collections.emptyIterator();
  private byte[] key = new byte[0];
  private @Nullable ObjectImage current;

  ObjectCursor(WorldCut cut, int shardId, int maxOpenPageCount) {
    this.cut = cut;
    this.shardId = shardId;
    this.maxOpenPageCount = maxOpenPageCount;
    nextBounds = requestBounds("");
  }

  /** Moves to the next object, or returns false after the last one. */
  boolean moveNext() throws IOException, InterruptedException {
    if (!page.hasNext()) {
      page = takePage().iterator();
    }
    if (!page.hasNext()) {
      return false;
    }
    current = page.next();
    key = current.header().objectId().getBytes(UTF_8);
    return true;
  }

  ObjectImage getCurrent() {
    return requireNonNull(current);
  }

  byte[] getKey() {
    return key;
  }

  private List<ObjectImage> takePage() throws IOException, InterruptedException {
    requestPages();
    OpenPage next = openPages.poll();
    if (next == null) {
      return List.of();
    }
    List<ObjectImage> objects = OrderedTasks.awaitResult(next.objects());
    String lastObjectId = next.bound().lastObjectId();
    if (objects.isEmpty() || !objects.getLast().header().objectId().equals(lastObjectId)) {
      throw new IOException(
          "a page of shard %d does not end at its bound %s".formatted(shardId, lastObjectId));
    }
    requestPages();
    return objects;
  }

  private void requestPages() throws IOException, InterruptedException {
    while (openPages.size() < maxOpenPageCount
        && openPages.stream().mapToLong(open -> open.bound().logBytes()).sum() < MAX_OPEN_BYTES) {
      if (unrequestedBounds.isEmpty() && nextBounds != null) {
        List<PageBound> bounds = OrderedTasks.awaitResult(nextBounds);
        unrequestedBounds.addAll(bounds);
        nextBounds = bounds.isEmpty() ? null : requestBounds(bounds.getLast().lastObjectId());
      }
      PageBound bound = unrequestedBounds.poll();
      if (bound == null) {
        return;
      }
      String afterObjectId = lastRequestedId;
      openPages.add(
          new OpenPage(bound, cut.readInBackground(() -> cut.readObjects(shardId, afterObjectId))));
      lastRequestedId = bound.lastObjectId();
    }
  }

  private Future<List<PageBound>> requestBounds(String afterObjectId) {
    return cut.readInBackground(() -> cut.listPages(shardId, afterObjectId));
  }
}
