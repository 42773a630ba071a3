package dev.leasehold.benchmark.workload;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;

/** The ticking objects of an idle world whose ticks are paused, or those that a partition needs. */
public record WorldSnapshot(Map<String, ObjectSnapshot> objects) {
  public static WorldSnapshot readObjects(List<String> ids, ObjectReader reader) {
    Map<String, ObjectSnapshot> objects = new ConcurrentHashMap<>();
    reader.readObjects(
        ids, (id, inspection) -> objects.put(id, ObjectSnapshot.parseInspection(inspection)));
    return new WorldSnapshot(objects);
  }

  public WorldSnapshot selectPartition(Workload workload, Partition partition) {
    Map<String, ObjectSnapshot> selected = new HashMap<>();
    objects.forEach(
        (id, object) -> {
          if (workload.isNeededBy(partition, id, object)) {
            selected.put(id, object);
          }
        });
    return new WorldSnapshot(selected);
  }

  public ObjectSnapshot getObject(String id) {
    return requireNonNull(objects.get(id), id);
  }

  public void forEachObject(BiConsumer<String, ObjectSnapshot> action) {
    objects.forEach(action);
  }

  /** Sums {@code value} over the objects whose ID starts with {@code idPrefix}. */
  public long sumValues(String idPrefix, ToLongFunction<ObjectSnapshot> value) {
    return objects.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(idPrefix))
        .map(Map.Entry::getValue)
        .mapToLong(value)
        .sum();
  }
}
