package dev.leasehold.gateway.admin;

import static java.util.Objects.requireNonNull;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ClusterConfiguration;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeInfo;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.transport.control.ControlClient;
import dev.leasehold.transport.control.ControlException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Blocking requests to the control group and the shards. Every failure is an {@link ApiException}.
 */
public class ClusterAccess {
  private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration REDIRECT_DELAY = Duration.ofMillis(20);
  private static final int MAX_LOCK_ATTEMPT_COUNT = 3;
  private static final ScopedValue<Boolean> IS_MAP_LOCKED = ScopedValue.newInstance();

  private final ControlClient control;

  private final LongSupplier clockMillis;

  public ClusterAccess(ControlClient control, LongSupplier clockMillis) {
    this.control = control;
    this.clockMillis = clockMillis;
  }

  /** Returns the cluster's Unix time, which this machine's clock may not have. */
  public long getTimeMillis() {
    return clockMillis.getAsLong();
  }

  public ControlClient getControl() {
    return control;
  }

  public ShardMap getShardMap() {
    return control.getShardMap();
  }

  /**
   * Returns the result of a run of {@code operation} during which no range was moving, so that
   * {@link #getShardMap} held on every shard. The operation is repeated if its lock was lost. Calls
   * may be nested.
   *
   * @param holder the operation with its article, such as "a listing"
   */
  public <T> T runWithStableMap(String holder, Supplier<T> operation) {
    if (IS_MAP_LOCKED.isBound()) {
      return operation.get();
    }
    for (int attempt = 1; attempt <= MAX_LOCK_ATTEMPT_COUNT; attempt++) {
      ShardMapLock lock =
          new ShardMapLock(
              control,
              ThreadLocalRandom.current().nextLong(),
              holder,
              ControlRequest.LockMode.SUSPEND_MOVES);
      ControlResponse.StableShardMap granted = lock.acquire();
      long mapVersion = getShardMap().version();
      lock.renewUntilReleased();
      T result;
      CompletableFuture<ControlResponse.StableShardMap> release;
      try {
        result = ScopedValue.where(IS_MAP_LOCKED, true).call(operation::get);
      } finally {
        release = lock.release();
      }
      // Without an answer, the control group has no leader that could have begun a step.
      if ((granted == null || release.exceptionally(_ -> granted).join().token() == granted.token())
          && getShardMap().version() == mapVersion) {
        return result;
      }
    }
    throw new ApiException(
        ErrorCode.UNAVAILABLE, "ranges kept moving during " + holder + "; repeat it");
  }

  /**
   * Returns the URLs of all registered gateways, or else workers, including those that are down.
   */
  public List<String> fetchClientUrls() {
    List<NodeInfo> nodes =
        queryControl(new ControlRequest.ListNodes(), ControlResponse.Nodes.class).nodes().stream()
            .map(ControlResponse.NodeStatus::node)
            .toList();
    boolean hasGateway = nodes.stream().anyMatch(node -> node.role() == NodeRole.GATEWAY);
    return nodes.stream()
        .filter(node -> node.role() == (hasGateway ? NodeRole.GATEWAY : NodeRole.WORKER))
        .map(NodeInfo::url)
        .toList();
  }

  public WorldSettings fetchSettings() {
    return fetchConfiguration().settings();
  }

  /** Waits for the control group, whereas this node's own copy is empty just after its start. */
  public ClusterConfiguration fetchConfiguration() {
    return awaitResult(control.fetchConfiguration());
  }

  public Release fetchRelease(int number) {
    return awaitResult(control.fetchRelease(number));
  }

  <T extends ControlResponse> T queryControl(ControlRequest request, Class<T> responseType) {
    return awaitResult(control.sendRequest(request, responseType, ControlClient.DEFAULT_TIMEOUT));
  }

  public ControlResponse applyChange(ControlChange change) {
    return awaitResult(control.applyChange(change), ErrorCode.OUTCOME_UNKNOWN);
  }

  /**
   * Runs {@code command} on one node, or on all live workers and gateways if {@code nodeName} is
   * null.
   */
  ControlResponse.NodeResults runOnNodes(
      @Nullable String nodeName, NodeCommand command, Duration timeout) {
    return awaitResult(
        control.sendRequest(
            new ControlRequest.RunOnNodes(nodeName, command, timeout.toMillis()),
            ControlResponse.NodeResults.class,
            timeout.plusSeconds(10)));
  }

  <T extends ShardResponse> T queryShard(int shardId, ShardRequest request, Class<T> responseType) {
    ShardResponse response = awaitResult(sendToShard(shardId, request));
    if (response instanceof ShardResponse.WrongShard) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "a range has just left shard " + shardId + "; repeat the request");
    }
    return responseType.cast(response);
  }

  List<ShardResponse.Status> fetchShardStatuses() {
    List<CompletableFuture<ShardResponse>> responses =
        getShardMap().getShardIds().stream()
            .map(shardId -> sendToShard(shardId, new ShardRequest.GetStatus()))
            .toList();
    return responses.stream()
        .map(response -> (ShardResponse.Status) awaitResult(response))
        .toList();
  }

  /** Reads objects without activating them. An unused ID gets an image with the flags 0. */
  public Stream<ObjectImage> readImages(List<String> objectIds) {
    return new StoredObjects(this).readAnyImages(objectIds.stream());
  }

  /** Sends a request that changes {@code objectId} to that object's shard. */
  void changeObject(String objectId, ShardRequest request) {
    sendToOwner(objectId, request, ErrorCode.OUTCOME_UNKNOWN);
  }

  /** Sends a request that reads {@code objectId} to that object's shard. */
  <T extends ShardResponse> T queryOwner(
      String objectId, ShardRequest request, Class<T> responseType) {
    return responseType.cast(sendToOwner(objectId, request, ErrorCode.UNAVAILABLE));
  }

  private ShardResponse sendToOwner(String objectId, ShardRequest request, ErrorCode timeoutCode) {
    long deadlineNanos = System.nanoTime() + SHARD_TIMEOUT.toNanos();
    do {
      ShardResponse response =
          awaitResult(sendToShard(getShardMap().getShardId(objectId), request), timeoutCode);
      if (!(response instanceof ShardResponse.WrongShard)) {
        return response;
      }
      // The shard's map may be earlier than this gateway's.
      LockSupport.parkNanos(REDIRECT_DELAY.toNanos());
    } while (System.nanoTime() - deadlineNanos < 0);
    throw new ApiException(ErrorCode.UNAVAILABLE, objectId + " is moving to another shard");
  }

  private CompletableFuture<ShardResponse> sendToShard(int shardId, ShardRequest request) {
    return control
        .getRouter()
        .sendShardRequest(shardId, request, SHARD_TIMEOUT)
        .thenApply(
            response -> {
              if (response instanceof ShardResponse.Failure failure) {
                throw new ApiException(failure.code(), failure.message());
              }
              if (response instanceof ShardResponse.WrongShard(ShardMap latest)) {
                control
                    .getRouter()
                    .getLoop()
                    .execute(() -> control.getRouter().offerShardMap(latest));
              }
              return response;
            });
  }

  static <T> T awaitResult(CompletableFuture<T> future) {
    return awaitResult(future, ErrorCode.UNAVAILABLE);
  }

  private static <T> T awaitResult(CompletableFuture<T> future, ErrorCode timeoutCode) {
    try {
      return future.join();
    } catch (CompletionException error) {
      throw switch (requireNonNull(error.getCause())) {
        case ApiException cause -> cause;
        case ControlException cause ->
            new ApiException(cause.getCode(), String.valueOf(cause.getMessage()), error);
        case TimeoutException cause ->
            new ApiException(timeoutCode, String.valueOf(cause.getMessage()), error);
        default -> error;
      };
    }
  }
}
