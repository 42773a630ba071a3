package dev.leasehold.benchmark.world;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.load.Parallel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** All ticking objects of an idle world whose ticks are paused. */
public final class WorldSnapshot {
  static final int INSPECT_CONCURRENCY =
      Math.clamp(16L * Runtime.getRuntime().availableProcessors(), 32, 512);

  private final Map<String, ObjectSnapshot> objects = new ConcurrentHashMap<>();

  /** Reads the objects through {@code inspector}, which maps an ID to the inspect response. */
  public WorldSnapshot(WorldLayout layout, Function<String, JsonNode> inspector) {
    List<String> ids = layout.listTickingObjects();
    Parallel.forEachIndex(
        ids.size(),
        INSPECT_CONCURRENCY,
        index ->
            objects.put(
                ids.get(index), ObjectSnapshot.parseInspection(inspector.apply(ids.get(index)))));
  }

  ObjectSnapshot getObject(String id) {
    return requireNonNull(objects.get(id), id);
  }

  void forEachObject(BiConsumer<String, ObjectSnapshot> action) {
    objects.forEach(action);
  }

  /** Sums {@code value} over the objects whose ID starts with {@code idPrefix}. */
  long sumValues(String idPrefix, ToLongFunction<ObjectSnapshot> value) {
    return objects.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(idPrefix))
        .map(Map.Entry::getValue)
        .mapToLong(value)
        .sum();
  }
}
