package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.TurnInput;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A map by message ID, in insertion order if indexes rise. It has one hash entry for each batch,
 * and an array for the batch's messages.
 */
public final class MessageMap<V> {
  private final Object2ObjectLinkedOpenHashMap<Group, Group> groups =
      new Object2ObjectLinkedOpenHashMap<>(512, 0.5f);
  private final Group probe = new Group();

  /** The group of the latest access, which the next one often shares. */
  private @Nullable Group recentGroup;

  private static final class Group {
    long sourceId;
    long batchNumber;
    @Nullable Object[] values = new Object[16];
    int count;
    int firstIndex;

    boolean contains(TurnInput.MessageId id) {
      return sourceId == id.sourceId() && batchNumber == id.batchNumber();
    }

    Group selectBatch(TurnInput.MessageId id) {
      sourceId = id.sourceId();
      batchNumber = id.batchNumber();
      return this;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Group group
          && sourceId == group.sourceId
          && batchNumber == group.batchNumber;
    }

    @Override
    public int hashCode() {
      return (int) (sourceId * 0x9E3779B1L + batchNumber);
    }
  }

  /** Adds an ID that is absent. */
  public void put(TurnInput.MessageId id, V value) {
    Group group = findGroup(id);
    if (group == null) {
      group = new Group().selectBatch(id);
      groups.put(group, group);
      recentGroup = group;
    }
    if (id.index() >= group.values.length) {
      group.values = Arrays.copyOf(group.values, 2 * id.index());
    }
    if (group.values[id.index()] != null) {
      throw new IllegalStateException(id + " is already present");
    }
    group.values[id.index()] = value;
    group.count++;
  }

  @SuppressWarnings("unchecked")
  public @Nullable V get(TurnInput.MessageId id) {
    Group group = findGroup(id);
    return group == null || Integer.compareUnsigned(id.index(), group.values.length) >= 0
        ? null
        : (V) group.values[id.index()];
  }

  public @Nullable V remove(TurnInput.MessageId id) {
    V value = get(id);
    if (value != null) {
      Group group = requireNonNull(recentGroup);
      group.values[id.index()] = null;
      if (--group.count == 0) {
        groups.remove(group);
        recentGroup = null;
      }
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

  private @Nullable Group findGroup(TurnInput.MessageId id) {
    if (recentGroup == null || !recentGroup.contains(id)) {
      recentGroup = groups.get(probe.selectBatch(id));
    }
    return recentGroup;
  }
}
