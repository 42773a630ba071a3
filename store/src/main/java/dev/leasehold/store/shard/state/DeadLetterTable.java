package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Dead letters by object and version: recent changes in memory, over the latest checkpoint. */
public final class DeadLetterTable {
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /**
   * Keeps a displaced letter apart from the next exported ones, which may have the same payload.
   */
  private static final long IMPORT_VERSION_STRIDE = 1L << 20;

  /**
   * For each incomplete checkpoint, and then the next one: changed keys. An empty value is a
   * deletion.
   */
  private final List<NavigableMap<byte[], byte[]>> generations =
      new ArrayList<>(List.of(createMap()));

  private StorageView view;

  DeadLetterTable(StorageView view) {
    this.view = view;
  }

  void put(String objectId, long version, byte[] payload) {
    generations
        .getLast()
        .put(StorageKeys.encodeNumberedKey(StorageKeys.DEAD_LETTER, objectId, version), payload);
  }

  /**
   * Stores an imported letter without replacing another one, and returns the version that it got. A
   * repeated call has the same result.
   */
  long importLetter(String objectId, long exportedVersion, byte[] payload) {
    for (long version = exportedVersion; ; version += IMPORT_VERSION_STRIDE) {
      byte[] stored = readPayload(objectId, version);
      if (stored.length == 0 || Arrays.equals(stored, payload)) {
        put(objectId, version, payload);
        return version;
      }
    }
  }

  /** Returns an empty array if there is no such letter. */
  private byte[] readPayload(String objectId, long version) {
    byte[] key = StorageKeys.encodeNumberedKey(StorageKeys.DEAD_LETTER, objectId, version);
    for (NavigableMap<byte[], byte[]> changes : generations.reversed()) {
      byte[] payload = changes.get(key);
      if (payload != null) {
        return payload;
      }
    }
    return Objects.requireNonNullElse(view.get(key), StorageKeys.EMPTY);
  }

  void delete(String objectId, long version) {
    put(objectId, version, StorageKeys.EMPTY);
  }

  public List<ShardResponse.DeadLetter> listPage(ShardRequest.ListDeadLetters request) {
    byte[] fromKey =
        StorageKeys.getSuccessor(
            StorageKeys.encodeNumberedKey(
                StorageKeys.DEAD_LETTER, request.afterObjectId(), request.afterVersion()));
    NavigableMap<byte[], byte[]> merged = createMap();
    generations.forEach(changes -> merged.putAll(changes.tailMap(fromKey, true)));
    long scanLimit = (long) merged.size() + request.limit();
    long[] scannedBytes = {0};
    view.scan(
        fromKey,
        StorageKeys.getEndKey(StorageKeys.DEAD_LETTER),
        (key, value) -> {
          if (merged.putIfAbsent(key, value) == null) {
            scannedBytes[0] += value.length;
          }
          return merged.size() < scanLimit && scannedBytes[0] < MAX_PAGE_BYTES;
        });
    List<ShardResponse.DeadLetter> page = new ArrayList<>();
    long pageBytes = 0;
    for (Map.Entry<byte[], byte[]> entry : merged.entrySet()) {
      if (entry.getValue().length > 0
          && page.size() < request.limit()
          && pageBytes < MAX_PAGE_BYTES) {
        pageBytes += entry.getValue().length;
        page.add(
            new ShardResponse.DeadLetter(
                StorageKeys.decodeNumberedKeyId(entry.getKey()),
                StorageKeys.decodeNumberedKeyNumber(entry.getKey()),
                entry.getValue()));
      }
    }
    return page;
  }

  Checkpoint captureCheckpoint() {
    NavigableMap<byte[], byte[]> changes = generations.getLast();
    generations.add(createMap());
    return new Checkpoint() {
      @Override
      public void writeTo(StorageWriter writer) {
        changes.forEach(
            (key, value) -> {
              if (value.length == 0) {
                writer.delete(key);
              } else {
                writer.put(key, value);
              }
            });
      }

      @Override
      public void complete(StorageView newView) {
        view = newView;
        generations.removeFirst();
      }
    };
  }

  private static NavigableMap<byte[], byte[]> createMap() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }
}
