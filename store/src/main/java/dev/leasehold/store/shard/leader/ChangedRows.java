package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.LogPosition;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.CallTable;
import dev.leasehold.store.shard.state.ChangeListener;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StorageKeys;
import dev.leasehold.store.shard.state.StoredCallKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a moving range that the destination lacks in their current form, and the queue in
 * which {@link RangeCopier} sends them. An object stays here for as long as it has an owner, so the
 * size follows the active objects and not the stored ones.
 */
final class ChangedRows implements ChangeListener {
  sealed interface Item {}

  /** A saved call never changes, so the item has its value. */
  record SavedCall(ShardResponse.StorageEntry row) implements Item {}

  record DeadLetter(byte[] key) implements Item {}

  static final class ChangedObject implements Item {
    final long hash;
    final String id;

    /** What the destination has, if it was copied while it had an owner. */
    @Nullable LogPosition copiedLog;

    long copiedEventCount;
    boolean isQueued;

    /** Whether it is copied even if it has an owner. */
    boolean isCopyRequested;

    ChangedObject(long hash, String id) {
      this.hash = hash;
      this.id = id;
    }
  }

  private final ObjectTable table;
  private final ShardMap shardMap;
  private final HashRange range;
  private final Runnable queueListener;
  private final NavigableMap<ChangedObject, ChangedObject> objects =
      new TreeMap<>(
          Comparator.<ChangedObject>comparingLong(object -> object.hash)
              .thenComparing(object -> object.id));

  /**
   * The handles that are outside the range or in {@link #objects}. It spares most changes a hash.
   */
  private final BitSet knownHandles = new BitSet();

  private final ArrayDeque<Item> queue = new ArrayDeque<>();
  private long removedCount;
  private long queuedCallBytes;

  ChangedRows(ShardState state, HashRange range, Runnable queueListener) {
    this.range = range;
    this.queueListener = queueListener;
    table = state.objects;
    shardMap = state.getShardMap();
  }

  /** Callable from any thread. */
  boolean isInRange(String objectId) {
    return range.contains(shardMap.computeRoutingHash(objectId));
  }

  @Override
  public void onObjectChanging(int handle) {
    if (!knownHandles.get(handle)) {
      knownHandles.set(handle);
      addObject(table.getObject(handle).id);
    }
  }

  @Override
  public void onHandleFreed(int handle) {
    knownHandles.clear(handle);
  }

  @Override
  public void onCallSaved(StoredCallKey call, CallTable.SavedCall saved) {
    if (isInRange(call.decodeObjectId())) {
      ShardResponse.StorageEntry row = call.toRow(saved);
      queuedCallBytes += row.key().length + row.value().length;
      addItem(new SavedCall(row));
    }
  }

  @Override
  public void onDeadLetterChanged(byte[] key) {
    if (isInRange(StorageKeys.decodeNumberedKeyId(key))) {
      addItem(new DeadLetter(key));
    }
  }

  /** Queues an object of the range. Call it also when a lease has ended. */
  void addObject(String objectId) {
    long hash = shardMap.computeRoutingHash(objectId);
    if (range.contains(hash)) {
      queueObject(objects.computeIfAbsent(new ChangedObject(hash, objectId), added -> added));
    }
  }

  void queueObject(ChangedObject object) {
    if (!object.isQueued) {
      object.isQueued = true;
      addItem(object);
    }
  }

  /** Forgets an object without an owner, whose current state is being sent. */
  void removeObject(ChangedObject object, int handle) {
    objects.remove(object);
    knownHandles.clear(handle);
  }

  /** Returns a view of the objects in {@code part}, by ascending hash. */
  Collection<ChangedObject> listObjects(HashRange part) {
    return objects
        .subMap(new ChangedObject(part.firstHash(), ""), new ChangedObject(part.endHash(), ""))
        .values();
  }

  /**
   * Returns the oldest items, up to the one that reaches {@code maxObjectCount}, and leaves them
   * queued.
   */
  List<Item> peekItems(int maxObjectCount) {
    List<Item> items = new ArrayList<>();
    int objectCount = 0;
    for (Iterator<Item> next = queue.iterator(); next.hasNext() && objectCount < maxObjectCount; ) {
      items.add(next.next());
      objectCount += items.getLast() instanceof SavedCall ? 0 : 1;
    }
    return items;
  }

  void removeFirstItem() {
    removedCount++;
    switch (queue.removeFirst()) {
      case SavedCall(ShardResponse.StorageEntry row) ->
          queuedCallBytes -= row.key().length + row.value().length;
      case ChangedObject object -> object.isQueued = false;
      case DeadLetter _ -> {}
    }
  }

  int getQueueSize() {
    return queue.size();
  }

  /** Returns the number of items that have left the queue. */
  long getRemovedCount() {
    return removedCount;
  }

  long getQueuedCallBytes() {
    return queuedCallBytes;
  }

  private void addItem(Item item) {
    queue.addLast(item);
    queueListener.run();
  }
}
