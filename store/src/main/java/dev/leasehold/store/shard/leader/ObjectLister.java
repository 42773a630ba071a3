package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.state.ObjectLogs;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.StorageKeys;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Lists a shard's objects by merging those in memory with those in storage. */
final class ObjectLister {
  private static final int MAX_PAGE_SIZE = 100_000;
  private static final int IMAGE_PAGE_BYTES = 1 << 20;

  private ObjectLister() {}

  /** Compares IDs and reads storage off the loop, which only checks flags. */
  static void listObjects(
      LeaderTerm term, ShardRequest.ListObjects request, Consumer<ShardResponse> callback) {
    List<StoredObject> selected = new ArrayList<>();
    List<StoredObject> excluded = new ArrayList<>();
    for (StoredObject object : term.state.objects.getCachedObjects()) {
      (matchesFilter(object, request) ? selected : excluded).add(object);
    }
    term.readInBackground(
        term.state.objects.getView(),
        view -> selectPage(view, selected, excluded, request),
        page ->
            callback.accept(
                new ShardResponse.ObjectPage(
                    page.stream().map(ObjectLister::createSummary).toList())));
  }

  /** Reads only the IDs of the objects in memory, which never change. */
  private static Collection<StoredObject> selectPage(
      StorageView view,
      List<StoredObject> selected,
      List<StoredObject> excluded,
      ShardRequest.ListObjects request) {
    int limit = Math.clamp(request.limit(), 1, MAX_PAGE_SIZE);
    byte[] afterKey =
        StorageKeys.getSuccessor(
            StorageKeys.encodeObjectKey(StorageKeys.HEADER, request.afterObjectId()));
    byte[] prefixKey = StorageKeys.encodeObjectKey(StorageKeys.HEADER, request.prefix());
    byte[] fromKey = Arrays.compareUnsigned(afterKey, prefixKey) > 0 ? afterKey : prefixKey;
    NavigableMap<byte[], StoredObject> page = new TreeMap<>(Arrays::compareUnsigned);
    // Every object that another filter selects is resident.
    if (request.filter() == ShardRequest.ObjectFilter.ALL) {
      Set<String> excludedIds =
          excluded.stream().map(object -> object.id).collect(Collectors.toSet());
      view.scan(
          fromKey,
          StorageKeys.getEndKey(StorageKeys.HEADER),
          (key, value) -> {
            StoredObject object = new StoredObject(StoredObject.Row.CODEC.decode(value), null);
            boolean hasPrefix = object.id.startsWith(request.prefix());
            if (hasPrefix && matchesFilter(object, request) && !excludedIds.contains(object.id)) {
              page.put(key, object);
            }
            return hasPrefix && page.size() < limit;
          });
    }
    for (StoredObject object : selected) {
      byte[] key = StorageKeys.encodeObjectKey(StorageKeys.HEADER, object.id);
      if (object.id.startsWith(request.prefix())
          && Arrays.compareUnsigned(key, fromKey) >= 0
          && (page.size() < limit || Arrays.compareUnsigned(key, page.lastKey()) <= 0)) {
        page.put(key, object);
        if (page.size() > limit) {
          page.pollLastEntry();
        }
      }
    }
    return page.values();
  }

  static ShardResponse findObjects(ObjectTable objects, List<String> objectIds) {
    List<ShardResponse.ObjectSummary> found = new ArrayList<>();
    for (String objectId : objectIds) {
      StoredObject object = objects.load(objectId);
      if (object.hasAnyFlag(ObjectFlags.EXISTS | ObjectFlags.DESTROYED)) {
        found.add(createSummary(object));
      }
      objects.evictIfUnused(object);
    }
    return new ShardResponse.ObjectPage(found);
  }

  static void readObjects(
      LeaderTerm term, List<String> objectIds, Consumer<ShardResponse> callback) {
    ObjectTable objects = term.state.objects;
    List<ObjectLogs.PartialImage> images = new ArrayList<>();
    long byteCount = 0;
    while (images.size() < objectIds.size() && byteCount < IMAGE_PAGE_BYTES) {
      StoredObject object = objects.load(objectIds.get(images.size()));
      images.addAll(objects.readPartialImages(List.of(object)));
      byteCount += object.getLogLength();
      objects.evictIfUnused(object);
    }
    term.readInBackground(
        objects.getView(),
        view ->
            new ShardResponse.ImagePage(
                images.stream().map(image -> image.readImage(view)).toList()),
        callback);
  }

  private static ShardResponse.ObjectSummary createSummary(StoredObject object) {
    return new ShardResponse.ObjectSummary(
        object.toHeader(), object.getOwner() == null ? null : object.getOwner().workerName);
  }

  private static boolean matchesFilter(StoredObject object, ShardRequest.ListObjects request) {
    if (request.workerName() != null
        && (object.getOwner() == null
            || !object.getOwner().workerName.equals(request.workerName()))) {
      return false;
    }
    return switch (request.filter()) {
      case ALL -> object.hasAnyFlag(ObjectFlags.EXISTS);
      case ACTIVE -> object.hasAnyFlag(ObjectFlags.EXISTS) && object.getOwner() != null;
      case OPEN_WORK -> object.hasAnyFlag(ObjectFlags.OPEN_WORK);
      case QUARANTINED -> object.isBlocked();
    };
  }
}
