package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Dead letters by object and version. */
public final class DeadLetterTable {
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /**
   * Keeps a displaced letter apart from the next exported ones, which may have the same payload.
   */
  private static final long IMPORT_VERSION_STRIDE = 1L << 20;

  private final OverlayTable table;

  DeadLetterTable(OverlayTable table) {
    this.table = table;
  }

  void put(String objectId, long version, byte[] payload) {
    table.put(encodeKey(objectId, version), payload);
  }

  /**
   * Stores an imported letter without replacing another one, and returns the version that it got. A
   * repeated call has the same result.
   */
  long importLetter(String objectId, long exportedVersion, byte[] payload) {
    for (long version = exportedVersion; ; version += IMPORT_VERSION_STRIDE) {
      byte[] stored = table.get(encodeKey(objectId, version));
      if (stored.length == 0 || Arrays.equals(stored, payload)) {
        put(objectId, version, payload);
        return version;
      }
    }
  }

  void delete(String objectId, long version) {
    table.delete(encodeKey(objectId, version));
  }

  public List<ShardResponse.DeadLetter> listPage(ShardRequest.ListDeadLetters request) {
    List<ShardResponse.DeadLetter> page = new ArrayList<>();
    long[] pageBytes = {0};
    table.scan(
        StorageKeys.getSuccessor(encodeKey(request.afterObjectId(), request.afterVersion())),
        StorageKeys.getEndKey(StorageKeys.DEAD_LETTER),
        (key, value) -> {
          if (page.size() >= request.limit()) {
            return false;
          }
          page.add(
              new ShardResponse.DeadLetter(
                  StorageKeys.decodeNumberedKeyId(key),
                  StorageKeys.decodeNumberedKeyNumber(key),
                  value));
          pageBytes[0] += value.length;
          return pageBytes[0] < MAX_PAGE_BYTES;
        });
    return page;
  }

  private static byte[] encodeKey(String objectId, long version) {
    return StorageKeys.encodeNumberedKey(StorageKeys.DEAD_LETTER, objectId, version);
  }
}
