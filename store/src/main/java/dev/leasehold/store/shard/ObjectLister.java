package dev.leasehold.store.shard;

import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Lists a shard's objects by merging those in memory with those in storage. */
final class ObjectLister {
  private static final int MAX_PAGE_SIZE = 100_000;

  private ObjectLister() {}

  static ShardResponse listObjects(ObjectTable objects, ShardRequest.ListObjects request) {
    int limit = Math.clamp(request.limit(), 1, MAX_PAGE_SIZE);
    byte[] afterKey =
        StorageKeys.getSuccessor(
            StorageKeys.encodeObjectKey(StorageKeys.HEADER, request.afterObjectId()));
    byte[] prefixKey = StorageKeys.encodeObjectKey(StorageKeys.HEADER, request.prefix());
    byte[] fromKey = Arrays.compareUnsigned(afterKey, prefixKey) > 0 ? afterKey : prefixKey;
    NavigableMap<byte[], StoredObject> page = new TreeMap<>(Arrays::compareUnsigned);
    // Every object that another filter selects is resident.
    if (request.filter() == ShardRequest.ObjectFilter.ALL) {
      objects
          .getView()
          .scan(
              fromKey,
              StorageKeys.getEndKey(StorageKeys.HEADER),
              (key, value) -> {
                StoredObject object = new StoredObject(StoredObject.Row.CODEC.decode(value), null);
                if (isSelected(object, request) && objects.getCached(object.id) == null) {
                  page.put(key, object);
                }
                return page.size() < limit && object.id.startsWith(request.prefix());
              });
    }
    for (StoredObject object : objects.getCachedObjects()) {
      if (!isSelected(object, request)) {
        continue;
      }
      byte[] key = StorageKeys.encodeObjectKey(StorageKeys.HEADER, object.id);
      if (Arrays.compareUnsigned(key, fromKey) >= 0
          && (page.size() < limit || Arrays.compareUnsigned(key, page.lastKey()) < 0)) {
        page.put(key, object);
        if (page.size() > limit) {
          page.pollLastEntry();
        }
      }
    }
    return new ShardResponse.ObjectPage(
        page.values().stream().map(ObjectLister::createSummary).toList());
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

  private static ShardResponse.ObjectSummary createSummary(StoredObject object) {
    return new ShardResponse.ObjectSummary(
        object.toHeader(), object.owner == null ? null : object.owner.workerName);
  }

  private static boolean isSelected(StoredObject object, ShardRequest.ListObjects request) {
    boolean matchesFilter =
        switch (request.filter()) {
          case ALL -> object.hasAnyFlag(ObjectFlags.EXISTS);
          case ACTIVE -> object.hasAnyFlag(ObjectFlags.EXISTS) && object.owner != null;
          case OPEN_WORK -> object.hasAnyFlag(ObjectFlags.OPEN_WORK);
          case QUARANTINED -> object.isBlocked();
        };
    return matchesFilter && object.id.startsWith(request.prefix());
  }
}
