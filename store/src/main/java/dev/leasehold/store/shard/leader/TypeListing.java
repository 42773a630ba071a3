package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.ShardRouting;
import dev.leasehold.store.shard.state.StorageKeys;
import dev.leasehold.store.shard.state.StoredObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists the objects of one type that the shard had when this listing was created, in the order of
 * their IDs. It may also list later and destroyed ones. It remembers the IDs that storage may lack,
 * and finds all others in any later checkpoint.
 */
final class TypeListing {
  private static final int HANDLES_PER_STEP = 4_096;

  /** Keeps a page's share of a reader thread to tens of milliseconds. */
  private static final int MAX_SCANNED_ROW_COUNT = 32_768;

  final ShardRouting routing;
  private final byte[] firstKey;
  private final byte[] endKey;

  /** Header keys. */
  private final NavigableSet<byte[]> unsavedKeys = new TreeSet<>(Arrays::compareUnsigned);

  /** The listing continues at the ID {@code nextId}, unless that is null. */
  record Page(List<String> objectIds, byte @Nullable [] nextId) {}

  private TypeListing(String type, ShardRouting routing, List<StoredObject> unsavedObjects) {
    this.routing = routing;
    String prefix = type + "/";
    firstKey = StorageKeys.encodeObjectKey(StorageKeys.HEADER, prefix);
    endKey = firstKey.clone();
    endKey[endKey.length - 1]++;
    for (StoredObject object : unsavedObjects) {
      if (object.id.startsWith(prefix) && routing.isLocal(object.id)) {
        unsavedKeys.add(StorageKeys.encodeObjectKey(StorageKeys.HEADER, object.id));
      }
    }
  }

  static void createListing(
      LeaderTerm term, ObjectTable objects, String type, Consumer<TypeListing> callback) {
    ShardRouting routing = term.getRouting();
    List<StoredObject> unsaved = new ArrayList<>();
    int[] nextHandle = {0};
    term.runSteps(
        () -> {
          int endHandle = Math.min(objects.getEndHandle(), nextHandle[0] + HANDLES_PER_STEP);
          for (int handle = nextHandle[0]; handle < endHandle; handle++) {
            if (objects.headers.hasAnyFlag(handle, ObjectFlags.EXISTS)
                && objects.isUnsaved(handle)) {
              unsaved.add(objects.getObject(handle));
            }
          }
          nextHandle[0] = endHandle;
          if (endHandle < objects.getEndHandle()) {
            return true;
          }
          term.runInBackground(() -> new TypeListing(type, routing, unsaved), callback);
          return false;
        });
  }

  /**
   * Lists up to {@code limit} IDs from the UTF-8 {@code fromId} on. A page that is not the last may
   * be short. Callable from any thread.
   *
   * @param filter may skip objects by their stored row
   */
  Page readPage(StorageView view, byte[] fromId, int limit, Predicate<StoredObject.Row> filter) {
    byte[] startKey =
        ByteBuffer.allocate(1 + fromId.length).put(StorageKeys.HEADER).put(fromId).array();
    byte[] fromKey = Arrays.compareUnsigned(startKey, firstKey) > 0 ? startKey : firstKey;
    if (Arrays.compareUnsigned(fromKey, endKey) >= 0) {
      return new Page(List.of(), null);
    }
    TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    byte[][] nextKey = {endKey};
    int[] scannedCount = {0};
    view.scan(
        fromKey,
        endKey,
        (key, value) -> {
          if (keys.size() == limit || scannedCount[0]++ == MAX_SCANNED_ROW_COUNT) {
            nextKey[0] = key;
            return false;
          }
          StoredObject.Row row = StoredObject.Row.CODEC.decode(value);
          if ((row.header().flags() & ObjectFlags.EXISTS) != 0
              && routing.isLocal(row.header().objectId())
              && filter.test(row)) {
            keys.add(key);
          }
          return true;
        });
    Iterator<byte[]> unsaved = unsavedKeys.subSet(fromKey, nextKey[0]).iterator();
    for (int count = 0; count <= limit && unsaved.hasNext(); count++) {
      keys.add(unsaved.next());
    }
    while (keys.size() > limit) {
      nextKey[0] = keys.removeLast();
    }
    return new Page(
        keys.stream().map(StorageKeys::decodeObjectKey).toList(),
        Arrays.equals(nextKey[0], endKey)
            ? null
            : Arrays.copyOfRange(nextKey[0], 1, nextKey[0].length));
  }
}
