package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.TurnInput;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A map by message ID, in insertion order if indexes rise. It has one hash entry and one array for
 * each group of consecutive messages of a batch.
 */
public final class MessageMap<V> {
  /** Limits the array that the last waiting message of a wide fan-out retains. */
  private static final int GROUP_SIZE = 128;

  private final Object2ObjectLinkedOpenHashMap<Group, Group> groups =
      new Object2ObjectLinkedOpenHashMap<>(512, 0.5f);
  private final Group probe = new Group();

  private static final class Group {
    long sourceId;
    long batchNumber;
    int baseIndex;
    @Nullable Object[] values = new Object[16];
    int count;
    int firstIndex;

    Group selectBatch(TurnInput.MessageId id) {
      sourceId = id.sourceId();
      batchNumber = id.batchNumber();
      baseIndex = id.index() - getSlot(id);
      return this;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Group group
          && sourceId == group.sourceId
          && batchNumber == group.batchNumber
          && baseIndex == group.baseIndex;
    }

    @Override
    public int hashCode() {
      return (int) (sourceId * 0x9E3779B1L + batchNumber + baseIndex / GROUP_SIZE * 0x85EBCA6BL);
    }
  }

  /** Adds an ID that is absent. */
  public void put(TurnInput.MessageId id, V value) {
    Group group = findGroup(id);
    if (group == null) {
      group = new Group().selectBatch(id);
      groups.put(group, group);
    }
    int slot = getSlot(id);
    if (slot >= group.values.length) {
      group.values = Arrays.copyOf(group.values, Math.min(2 * slot, GROUP_SIZE));
    }
    if (group.values[slot] != null) {
      throw new IllegalStateException(id + " is already present");
    }
    group.values[slot] = value;
    group.count++;
  }

  @SuppressWarnings("unchecked")
  public @Nullable V get(TurnInput.MessageId id) {
    Group group = findGroup(id);
    return group == null || getSlot(id) >= group.values.length
        ? null
        : (V) group.values[getSlot(id)];
  }

  @SuppressWarnings("unchecked")
  public @Nullable V remove(TurnInput.MessageId id) {
    Group group = findGroup(id);
    int slot = getSlot(id);
    if (group == null || slot >= group.values.length || group.values[slot] == null) {
      return null;
    }
    V value = (V) group.values[slot];
    group.values[slot] = null;
    if (--group.count == 0) {
      groups.remove(group);
    }
    return value;
  }

  @SuppressWarnings("unchecked")
  V getFirst() {
    Group group = groups.firstKey();
    while (group.values[group.firstIndex] == null) {
      group.firstIndex = (group.firstIndex + 1) % group.values.length;
    }
    return (V) requireNonNull(group.values[group.firstIndex]);
  }

  @SuppressWarnings("unchecked")
  List<V> listValues() {
    List<V> list = new ArrayList<>();
    for (Group group : groups.keySet()) {
      for (Object value : group.values) {
        if (value != null) {
          list.add((V) value);
        }
      }
    }
    return list;
  }

  private static int getSlot(TurnInput.MessageId id) {
    return id.index() & (GROUP_SIZE - 1);
  }

  private @Nullable Group findGroup(TurnInput.MessageId id) {
    return groups.get(probe.selectBatch(id));
  }
}
