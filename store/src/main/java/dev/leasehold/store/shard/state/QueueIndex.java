package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.store.group.StorageView;
import java.util.ArrayList;
import java.util.List;

/**
 * The IDs of the shard's services and used feeds. It is derived from the headers, and only grows.
 */
public final class QueueIndex {
  private static final List<String> ID_PREFIXES =
      List.of(RuntimeTypes.FEED.name() + "/", RuntimeTypes.SERVICE.name() + "/");

  private final List<String> objectIds = new ArrayList<>();

  QueueIndex(StorageView view) {
    for (String prefix : ID_PREFIXES) {
      byte[] fromKey = StorageKeys.encodeObjectKey(StorageKeys.HEADER, prefix);
      byte[] toKey = fromKey.clone();
      toKey[toKey.length - 1]++;
      view.scan(
          fromKey,
          toKey,
          (key, value) -> {
            if (ShardState.isInUse(StoredObject.Row.CODEC.decode(value).header().flags())) {
              objectIds.add(StorageKeys.decodeObjectKey(key));
            }
            return true;
          });
    }
  }

  void addIfQueue(String objectId) {
    if (objectId.startsWith(RuntimeTypes.PREFIX)
        && ID_PREFIXES.stream().anyMatch(objectId::startsWith)) {
      objectIds.add(objectId);
    }
  }

  public int size() {
    return objectIds.size();
  }

  public List<String> listIds(int fromIndex, int maxCount) {
    return List.copyOf(objectIds.subList(fromIndex, Math.min(size(), fromIndex + maxCount)));
  }
}
