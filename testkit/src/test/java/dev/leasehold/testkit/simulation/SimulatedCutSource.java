package dev.leasehold.testkit.simulation;

import dev.leasehold.admin.archive.CutSource;
import dev.leasehold.admin.data.DataRoute;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Takes an archive's cuts from a simulated cluster, which runs while each request is open. */
final class SimulatedCutSource implements CutSource {
  private final SimulatedCluster cluster;
  private final Supplier<ShardMap> shardMap;

  String clusterId = "simulated";

  /** The number of pages after which one read fails; negative for none. */
  int pageCountUntilFailure = -1;

  /** The size of all requests and responses for pages. */
  long transferredBytes;

  SimulatedCutSource(SimulatedCluster cluster, Supplier<ShardMap> shardMap) {
    this.cluster = cluster;
    this.shardMap = shardMap;
  }

  @Override
  public OpenCut takeCut(DataRoute.ArchiveCutRequest request) throws IOException {
    long cutId = cluster.random.nextLong(1, Long.MAX_VALUE);
    ShardMap map = shardMap.get();
    requireMap(map);
    sendStep(map, _ -> new ShardRequest.HoldChannels(cutId));
    sendStep(
        map,
        shardId ->
            new ShardRequest.CaptureCut(
                cutId,
                /* requiresSettledState= */ false,
                new ShardRequest.ArchiveBase(
                    request.archiveId(), request.baseCutIds().getOrDefault(shardId, 0L))));
    long timeMillis = SimulatedProcess.START_TIME_MILLIS + cluster.getTimeMicros() / 1000;
    sendStep(map, _ -> new ShardRequest.ResumeChannels(cutId));
    requireMap(map);
    return new Cut(
        new DataRoute.ArchiveCut(new DataRoute.Cut(cutId, map, 0, 0, 0), clusterId, timeMillis, 0));
  }

  /** The control group keeps the map from changing during a real cut. Here, such a cut fails. */
  private void requireMap(ShardMap map) throws IOException {
    for (int shardId : map.getShardIds()) {
      ShardResponse status =
          awaitResponse(cluster.submitShardRequest(shardId, new ShardRequest.GetMoveStatus()));
      if (!((ShardResponse.MoveStatus) status).shardMap().equals(map)) {
        throw new IOException("shard " + shardId + " has no cut with the expected map");
      }
    }
  }

  private void sendStep(ShardMap map, IntFunction<ShardRequest> createRequest) throws IOException {
    for (CompletableFuture<ShardResponse> response :
        map.getShardIds().stream()
            .map(shardId -> cluster.submitShardRequest(shardId, createRequest.apply(shardId)))
            .toList()) {
      awaitResponse(response);
    }
  }

  private ShardResponse awaitResponse(CompletableFuture<ShardResponse> future) throws IOException {
    // A shard that was removed never answers.
    if (!cluster.scheduler.runUntil(future::isDone, 5 * Scheduler.SECOND)) {
      throw new IOException("a shard has no cut within 5 s");
    }
    ShardResponse response = future.join();
    if (response instanceof ShardResponse.Failure failure) {
      throw new IOException(failure.message());
    }
    return response;
  }

  private final class Cut implements OpenCut {
    private final DataRoute.ArchiveCut description;

    Cut(DataRoute.ArchiveCut description) {
      this.description = description;
    }

    @Override
    public DataRoute.ArchiveCut getDescription() {
      return description;
    }

    @Override
    public ShardResponse readChanges(int shardId, ShardRequest.ReadCutChanges request)
        throws IOException {
      if (pageCountUntilFailure-- == 0) {
        throw new IOException("the test has failed this read");
      }
      ShardResponse response = awaitResponse(cluster.submitShardRequest(shardId, request));
      transferredBytes +=
          ShardRequest.CODEC.encode(request).length + ShardResponse.CODEC.encode(response).length;
      return response;
    }

    /** The simulator has no control group. */
    @Override
    public ShardResponse.EntryPage readControlEntries(byte[] afterKey) {
      return new ShardResponse.EntryPage(List.of());
    }

    @Override
    public void runOnAllShards(GroupTask task) throws IOException, InterruptedException {
      for (int shardId : description.cut().shardMap().getShardIds()) {
        task.runOnGroup(shardId);
      }
    }

    @Override
    public void reportArchived() {}

    @Override
    public void close() {
      for (int shardId : description.cut().shardMap().getShardIds()) {
        cluster.submitShardRequest(shardId, new ShardRequest.ReleaseCut(description.cut().id()));
      }
    }
  }
}
