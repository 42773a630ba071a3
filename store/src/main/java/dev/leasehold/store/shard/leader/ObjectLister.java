package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.state.HeaderTable;
import dev.leasehold.store.shard.state.ObjectKeys;
import dev.leasehold.store.shard.state.ObjectLogs;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardRouting;
import dev.leasehold.store.shard.state.StorageKeys;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lists one page of a shard's objects by merging those in memory with those in storage. The
 * sequencer only tests flags and copies headers, in short steps. Another thread compares the IDs
 * and reads storage.
 */
final class ObjectLister {
  private static final int MAX_PAGE_SIZE = 100_000;

  private static final int HANDLES_PER_STEP = 4_096;
  private static final int SUMMARIES_PER_STEP = 256;

  private final LeaderTerm term;
  private final ObjectTable objects;
  private final ShardRequest.ListObjects request;
  private final Consumer<ShardResponse> callback;
  private final List<StoredObject> selected = new ArrayList<>();
  private final List<StoredObject> excluded = new ArrayList<>();
  private final List<ShardResponse.ObjectSummary> summaries = new ArrayList<>();
  private final ShardRouting routing;
  private int nextHandle;

  /** {@code storedHeader} is null for an object that was in memory. */
  private record Candidate(String objectId, @Nullable ObjectHeader storedHeader) {}

  ObjectLister(
      LeaderTerm term,
      ObjectTable objects,
      ShardRequest.ListObjects request,
      Consumer<ShardResponse> callback) {
    this.term = term;
    this.objects = objects;
    this.request = request;
    this.callback = callback;
    routing = term.getRouting();
  }

  void start() {
    term.runSteps(this::scanNextHandles);
  }

  private boolean scanNextHandles() {
    for (int end = Math.min(objects.getEndHandle(), nextHandle + HANDLES_PER_STEP);
        nextHandle < end;
        nextHandle++) {
      if (matchesFilter(nextHandle)) {
        selected.add(objects.getObject(nextHandle));
      } else if (readsStorage() && objects.isLoaded(nextHandle)) {
        excluded.add(objects.getObject(nextHandle));
      }
    }
    if (nextHandle < objects.getEndHandle()) {
      return true;
    }
    // The view after the scan has every object that was evicted during it.
    term.readInBackground(
        objects.getView(), this::selectPage, page -> term.runSteps(() -> summarizeNext(page)));
    return false;
  }

  /** Every object that another filter selects is resident. */
  private boolean readsStorage() {
    return request.filter() == ShardRequest.ObjectFilter.ALL && request.workerName() == null;
  }

  /** Reads only the IDs of the objects in memory, which never change. */
  private ArrayDeque<Candidate> selectPage(StorageView view) {
    int limit = Math.clamp(request.limit(), 1, MAX_PAGE_SIZE);
    byte[] afterKey =
        StorageKeys.getSuccessor(
            StorageKeys.encodeObjectKey(StorageKeys.HEADER, request.afterObjectId()));
    byte[] prefixKey = StorageKeys.encodeObjectKey(StorageKeys.HEADER, request.prefix());
    byte[] fromKey = Arrays.compareUnsigned(afterKey, prefixKey) > 0 ? afterKey : prefixKey;
    NavigableMap<byte[], Candidate> page = new TreeMap<>(Arrays::compareUnsigned);
    if (readsStorage()) {
      Set<String> excludedIds =
          excluded.stream().map(object -> object.id).collect(Collectors.toSet());
      view.scan(
          fromKey,
          StorageKeys.getEndKey(StorageKeys.HEADER),
          (key, value) -> {
            ObjectHeader header = StoredObject.Row.CODEC.decode(value).header();
            boolean hasPrefix = header.objectId().startsWith(request.prefix());
            if (hasPrefix
                && (header.flags() & ObjectFlags.EXISTS) != 0
                && !excludedIds.contains(header.objectId())
                && routing.isLocal(header.objectId())) {
              page.put(key, new Candidate(header.objectId(), header));
            }
            return hasPrefix && page.size() < limit;
          });
    }
    for (StoredObject object : selected) {
      byte[] key = StorageKeys.encodeObjectKey(StorageKeys.HEADER, object.id);
      if (object.id.startsWith(request.prefix())
          && routing.isLocal(object.id)
          && Arrays.compareUnsigned(key, fromKey) >= 0
          && (page.size() < limit || Arrays.compareUnsigned(key, page.lastKey()) <= 0)) {
        page.put(key, new Candidate(object.id, null));
        if (page.size() > limit) {
          page.pollLastEntry();
        }
      }
    }
    return new ArrayDeque<>(page.values());
  }

  /**
   * An object that has stopped matching since the scan is still listed, with its current header.
   */
  private boolean summarizeNext(ArrayDeque<Candidate> page) {
    for (int count = 0; count < SUMMARIES_PER_STEP && !page.isEmpty(); count++) {
      Candidate candidate = page.removeFirst();
      if (candidate.storedHeader() != null) {
        summaries.add(new ShardResponse.ObjectSummary(candidate.storedHeader(), null));
      } else {
        StoredObject object = objects.load(candidate.objectId());
        summaries.add(createSummary(object));
        objects.evictIfUnused(object);
      }
    }
    if (page.isEmpty()) {
      callback.accept(new ShardResponse.ObjectPage(summaries));
    }
    return !page.isEmpty();
  }

  static ShardResponse findObjects(ObjectTable objects, ObjectKeys keys) {
    List<ShardResponse.ObjectSummary> found = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      StoredObject object = objects.load(keys, index);
      if (object.hasAnyFlag(ObjectFlags.EXISTS | ObjectFlags.DESTROYED)) {
        found.add(createSummary(object));
      }
      objects.evictIfUnused(object);
    }
    return new ShardResponse.ObjectPage(found);
  }

  static void readObjects(
      ImageReader reader, ObjectTable objects, ObjectKeys keys, Consumer<ShardResponse> callback) {
    List<ObjectLogs.PartialImage> images = new ArrayList<>();
    long byteCount = 0;
    while (images.size() < keys.size() && byteCount < ImageReader.PAGE_BYTES) {
      StoredObject object = objects.load(keys, images.size());
      if (!reader.canCopyLog(object.getLogLength())) {
        callback.accept(
            new ShardResponse.Failure(
                ErrorCode.OVERLOADED,
                "The log of "
                    + object.id
                    + " cannot be read until other reads of large logs have ended"));
        objects.evictIfUnused(object);
        return;
      }
      images.addAll(objects.readPartialImages(List.of(object)));
      byteCount += object.getLogLength();
      objects.evictIfUnused(object);
    }
    reader.readPage(objects.getView(), _ -> images, callback);
  }

  private static ShardResponse.ObjectSummary createSummary(StoredObject object) {
    return new ShardResponse.ObjectSummary(
        object.toHeader(), object.getOwner() == null ? null : object.getOwner().workerName);
  }

  private boolean matchesFilter(int handle) {
    HeaderTable headers = objects.headers;
    boolean hasFlags =
        switch (request.filter()) {
          case ALL -> headers.hasAnyFlag(handle, ObjectFlags.EXISTS);
          case ACTIVE ->
              headers.hasAnyFlag(handle, ObjectFlags.EXISTS) && headers.getOwnerId(handle) != 0;
          case OPEN_WORK -> headers.hasAnyFlag(handle, ObjectFlags.OPEN_WORK);
          case QUARANTINED -> headers.hasAnyFlag(handle, HeaderTable.BLOCKED);
        };
    if (!hasFlags || request.workerName() == null) {
      return hasFlags;
    }
    Registration owner = objects.getObject(handle).getOwner();
    return owner != null && owner.workerName.equals(request.workerName());
  }
}
