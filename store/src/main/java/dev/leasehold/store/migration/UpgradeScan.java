package dev.leasehold.store.migration;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.shard.RuntimeRecord;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.state.StateEditor;
import dev.leasehold.store.shard.state.StorageKeys;
import dev.leasehold.store.shard.state.StoredRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Reads a shard's checkpoint in pages, for what the upgrade must convert or report. */
final class UpgradeScan {
  private static final int PAGE_BYTES = 1 << 20;

  private final boolean searchesPartitionKeys;
  private byte[] nextKey = StorageKeys.getFirstKey(StorageKeys.CALL);
  private boolean isDone;
  private boolean hasPartitionKeys;
  private long pageBytes;

  /** Without {@code searchesPartitionKeys}, it reads only the saved calls. */
  UpgradeScan(boolean searchesPartitionKeys) {
    this.searchesPartitionKeys = searchesPartitionKeys;
  }

  boolean isDone() {
    return isDone;
  }

  boolean hasPartitionKeys() {
    return hasPartitionKeys;
  }

  /** Returns a normalized copy of each call of the next page whose ID has another spelling. */
  List<RuntimeRecord.UsedCallId> readPage(StorageView view) {
    List<RuntimeRecord.UsedCallId> calls = new ArrayList<>();
    pageBytes = 0;
    scanRows(
        view,
        StorageKeys.getEndKey(StorageKeys.CALL),
        (key, value) -> {
          RuntimeRecord.UsedCallId call = StateEditor.decodeCall(key, value);
          checkObjectId(call.objectId());
          if (!call.key().normalize().equals(call.key())) {
            calls.add(call.normalize());
          }
        });
    if (searchesPartitionKeys) {
      BiConsumer<byte[], byte[]> visitor =
          (key, value) -> StoredRows.visitObjectIds(key, value, this::checkObjectId);
      scanRows(view, StorageKeys.getFirstKey(StorageKeys.SEGMENT), visitor);
      if (Arrays.equals(nextKey, StorageKeys.getFirstKey(StorageKeys.SEGMENT))) {
        // Object logs are most of the data, and each has a header.
        nextKey = StorageKeys.getEndKey(StorageKeys.SEGMENT);
      }
      scanRows(view, new byte[] {(byte) 0xFF}, visitor);
    }
    isDone = pageBytes < PAGE_BYTES;
    return calls;
  }

  /** Visits the rows from {@link #nextKey} to before {@code endKey}, until the page is full. */
  private void scanRows(StorageView view, byte[] endKey, BiConsumer<byte[], byte[]> visitor) {
    if (pageBytes >= PAGE_BYTES || Arrays.compareUnsigned(nextKey, endKey) >= 0) {
      return;
    }
    byte[] firstKey = nextKey;
    nextKey = endKey;
    view.scan(
        firstKey,
        endKey,
        (key, value) -> {
          visitor.accept(key, value);
          pageBytes += key.length + value.length;
          if (pageBytes >= PAGE_BYTES) {
            nextKey = StorageKeys.getSuccessor(key);
          }
          return pageBytes < PAGE_BYTES;
        });
  }

  private void checkObjectId(String objectId) {
    hasPartitionKeys |= searchesPartitionKeys && ObjectIds.findPartitionKey(objectId) != null;
  }
}
