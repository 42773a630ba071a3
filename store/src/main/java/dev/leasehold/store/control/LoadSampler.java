package dev.leasehold.store.control;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.NodeStatistics;
import dev.leasehold.protocol.control.ShardPlan;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.transport.ClusterRouter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the {@link RangeBalancer}. It measures the load by hash only while some shard is busy, and
 * proposes a move only for a load that has lasted through all of its samples.
 */
final class LoadSampler {
  static final int SAMPLE_COUNT = 6;
  private static final long INTERVAL_NANOS = 5_000_000_000L;

  /** Above this utilization, queues begin to add latency. */
  private static final double BUSY_LOAD = 0.6;

  private record Sample(double[] bucketLoads, Set<Integer> busyShardIds) {}

  private final ClusterRouter router;
  private final IntToDoubleFunction sequencerLoads;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long nextSampleNanos;
  private boolean hasNewSample;

  /**
   * @param sequencerLoads returns the load of a shard's sequencer, from 0 to 1
   */
  LoadSampler(ClusterRouter router, IntToDoubleFunction sequencerLoads) {
    this.sequencerLoads = sequencerLoads;
    this.router = router;
    nextSampleNanos = router.getLoop().getNanoTime() + INTERVAL_NANOS;
  }

  /** Call it several times a second while no step is open. Each result needs new samples. */
  ShardPlan.@Nullable MoveRange findMove(ShardMap shardMap) {
    long lateNanos = router.getLoop().getNanoTime() - nextSampleNanos;
    if (lateNanos >= 0 && shardMap.getShardCount() > 1) {
      if (lateNanos > INTERVAL_NANOS) {
        samples.clear();
      }
      nextSampleNanos = router.getLoop().getNanoTime() + INTERVAL_NANOS;
      takeSample(shardMap);
    }
    if (!hasNewSample || samples.size() < SAMPLE_COUNT) {
      return null;
    }
    hasNewSample = false;
    ShardPlan.MoveRange move = planMove(shardMap, List.copyOf(samples));
    if (move != null) {
      samples.clear();
    }
    return move;
  }

  /**
   * A spike on one shard must not move a range, so the source must be overloaded in every sample.
   */
  private static ShardPlan.@Nullable MoveRange planMove(ShardMap shardMap, List<Sample> samples) {
    double[] meanLoads = new double[ShardResponse.HashLoad.BUCKET_COUNT];
    Set<Integer> overloadedIds = new TreeSet<>(shardMap.getShardIds());
    for (Sample sample : samples) {
      Arrays.setAll(
          meanLoads, bucket -> meanLoads[bucket] + sample.bucketLoads()[bucket] / samples.size());
      double meanLoad = Arrays.stream(sample.bucketLoads()).sum() / shardMap.getShardCount();
      overloadedIds.retainAll(sample.busyShardIds());
      overloadedIds.removeIf(
          id -> RangeBalancer.computeLoad(shardMap, sample.bucketLoads(), id) <= meanLoad);
    }
    return RangeBalancer.planMove(shardMap, meanLoads, overloadedIds);
  }

  private void takeSample(ShardMap shardMap) {
    ShardQueries.askShards(router, shardMap.getShardIds(), new ShardRequest.GetStatus())
        .thenAccept(
            statuses -> {
              Set<Integer> busyShardIds = new TreeSet<>(statuses.keySet());
              busyShardIds.removeIf(
                  id ->
                      !(statuses.get(id) instanceof ShardResponse.Status status
                          && isBusy(id, status)));
              if (busyShardIds.isEmpty()) {
                samples.clear();
              } else {
                ShardQueries.askShards(
                        router, shardMap.getShardIds(), new ShardRequest.MeasureHashLoad())
                    .thenAccept(loads -> addSample(loads.values(), busyShardIds));
              }
            });
  }

  private boolean isBusy(int shardId, ShardResponse.Status status) {
    return Math.max(sequencerLoads.applyAsDouble(shardId), NodeStatistics.computeWorkerLoad(status))
        >= BUSY_LOAD;
  }

  private void addSample(Collection<ShardResponse> responses, Set<Integer> busyShardIds) {
    double[] bucketLoads = new double[ShardResponse.HashLoad.BUCKET_COUNT];
    for (ShardResponse response : responses) {
      if (!(response instanceof ShardResponse.HashLoad load)) {
        // A shard that is down would look like the lightest.
        samples.clear();
        return;
      }
      Arrays.setAll(
          bucketLoads, bucket -> bucketLoads[bucket] + load.recordsPerSecond().get(bucket));
    }
    samples.add(new Sample(bucketLoads, busyShardIds));
    if (samples.size() > SAMPLE_COUNT) {
      samples.removeFirst();
    }
    hasNewSample = true;
  }
}
