package dev.leasehold.testkit.simulation;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.forwarding.Forwarder;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A client's access to a {@link SimulatedCluster} whose workers do not fail. No method advances
 * time.
 */
public final class SimulatedGateway {

  private final SimulatedCluster cluster;

  public SimulatedGateway(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Passes exactly one reply to {@code replyConsumer}, as the API does. */
  public void submitCall(Call call, Consumer<ObjectReply> replyConsumer) {
    cluster.workers.values().iterator().next().submitCall(call, replyConsumer);
  }

  public Forwarder getForwarder() {
    return cluster.workers.values().iterator().next().forwarder;
  }

  public <T extends ShardResponse> CompletableFuture<T> queryShard(
      int shardId, ShardRequest request, Class<T> responseType) {
    return cluster
        .submitShardRequest(shardId, request)
        .thenApply(
            response -> {
              if (response instanceof ShardResponse.Failure failure) {
                throw new ApiException(failure.code(), failure.message());
              }
              return responseType.cast(response);
            });
  }
}
