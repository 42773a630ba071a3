package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Answers {@link ShardRequest.MeasureLoad}. */
final class LoadMeasurement {
  /**
   * A partition is never split, so a larger one cannot move between shards without a long pause.
   */
  private static final long MAX_PARTITION_OBJECT_COUNT = 2_000;

  private static final long DURATION_NANOS = 1_000_000_000;

  private LoadMeasurement() {}

  static void measureLoad(LeaderTerm term, ShardState state, Consumer<ShardResponse> callback) {
    long startNanos = term.loop.getNanoTime();
    long startCount = state.getAppliedRecordCount();
    term.schedule(
        DURATION_NANOS,
        () -> {
          long recordsPerSecond =
              Math.round(
                  1e9
                      * (state.getAppliedRecordCount() - startCount)
                      / (term.loop.getNanoTime() - startNanos));
          // The sequencer copies only references.
          List<StoredObject> objects = new ArrayList<>();
          state
              .registrations
              .values()
              .forEach(registration -> objects.addAll(registration.objects));
          term.runInBackground(
              () ->
                  new ShardResponse.Load(
                      objects.size(),
                      recordsPerSecond,
                      term.getShardMap().usesPartitionKeys()
                          ? findLargePartitions(objects)
                          : Map.of()),
              callback::accept);
        });
  }

  private static Map<String, Long> findLargePartitions(List<StoredObject> objects) {
    Map<String, Long> partitions = new LinkedHashMap<>();
    objects.stream()
        .map(object -> ObjectIds.findPartitionKey(object.id))
        .filter(Objects::nonNull)
        .collect(Collectors.groupingBy(key -> key, Collectors.counting()))
        .entrySet()
        .stream()
        .filter(entry -> entry.getValue() > MAX_PARTITION_OBJECT_COUNT)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEachOrdered(entry -> partitions.put(entry.getKey(), entry.getValue()));
    return partitions;
  }
}
