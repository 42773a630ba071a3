package dev.leasehold.benchmark.workload;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;

/** All ticking objects of an idle world whose ticks are paused. */
public final class WorldSnapshot {
  private final Map<String, ObjectSnapshot> objects = new ConcurrentHashMap<>();

  public WorldSnapshot(List<String> ids, ObjectReader reader) {
    reader.readObjects(
        ids, (id, inspection) -> objects.put(id, ObjectSnapshot.parseInspection(inspection)));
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
