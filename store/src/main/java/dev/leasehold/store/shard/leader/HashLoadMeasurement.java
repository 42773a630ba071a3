package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.ShardResponse.HashLoad;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Answers {@link ShardRequest.MeasureHashLoad}, by comparing the versions of the active objects in
 * two passes. It adds nothing to the path of a record.
 */
final class HashLoadMeasurement {
  private static final long DURATION_NANOS = 1_000_000_000;
  private static final int OBJECTS_PER_STEP = 2_048;

  private final LeaderTerm term;
  private final List<StoredObject> objects = new ArrayList<>();
  private final long[] versions;
  private final int[] objectCounts = new int[HashLoad.BUCKET_COUNT];
  private final long[] recordCounts = new long[HashLoad.BUCKET_COUNT];

  HashLoadMeasurement(LeaderTerm term, ShardState state) {
    this.term = term;
    state.registrations.values().forEach(registration -> objects.addAll(registration.objects));
    versions = new long[objects.size()];
  }

  void start(Consumer<ShardResponse> callback) {
    long startNanos = term.loop.getNanoTime();
    visitObjects(
        index -> versions[index] = objects.get(index).getVersion(),
        () ->
            term.schedule(
                DURATION_NANOS,
                () -> {
                  double seconds = (term.loop.getNanoTime() - startNanos) / 1e9;
                  visitObjects(
                      this::countObject,
                      () ->
                          callback.accept(
                              new HashLoad(
                                  Arrays.stream(objectCounts).boxed().toList(),
                                  Arrays.stream(recordCounts)
                                      .mapToObj(count -> Math.round(count / seconds))
                                      .toList())));
                }));
  }

  private void countObject(int index) {
    StoredObject object = objects.get(index);
    int bucket = (int) (term.getShardMap().computeRoutingHash(object.id) / HashLoad.BUCKET_WIDTH);
    objectCounts[bucket]++;
    recordCounts[bucket] += Math.max(0, object.getVersion() - versions[index]);
  }

  /** Passes the index of each object that is still in memory to {@code visitor}, in short steps. */
  private void visitObjects(IntConsumer visitor, Runnable callback) {
    int[] nextIndex = {0};
    term.runSteps(
        () -> {
          int endIndex = Math.min(objects.size(), nextIndex[0] + OBJECTS_PER_STEP);
          IntStream.range(nextIndex[0], endIndex)
              .filter(index -> !objects.get(index).isEvicted())
              .forEach(visitor);
          nextIndex[0] = endIndex;
          if (endIndex == objects.size()) {
            callback.run();
          }
          return endIndex < objects.size();
        });
  }
}
