package dev.leasehold.transport.control;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.protocol.control.ClusterConfiguration;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeInfo;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's access to the control group. Thread-safe. Listeners and futures run on the router's
 * loop. A future fails with {@link ControlException} if the request was refused, and with {@link
 * TimeoutException} if its outcome is unknown.
 */
public final class ControlClient implements AutoCloseable {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

  private static final Logger LOGGER = LoggerFactory.getLogger(ControlClient.class);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final int CACHED_RELEASE_COUNT = 8;

  /** An election costs one heartbeat. After more, reads also go through the shards. */
  private static final int MAX_MISSED_HEARTBEATS = 1;

  private final ClusterRouter router;
  private final EventLoop loop;
  private final List<Consumer<ClusterConfiguration>> listeners = new ArrayList<>();
  private final Map<Integer, CompletableFuture<Release>> releases = new ConcurrentHashMap<>();
  private volatile ClusterConfiguration configuration = ClusterConfiguration.INITIAL;

  /** Those of all workers, whose objects can fail over while the control group is down. */
  private volatile List<Integer> retainedReleases = List.of();

  private volatile boolean isClosed;
  private @Nullable NodeAgent agent;
  private boolean hasLostName;
  private long cellVersion;
  private volatile int missedHeartbeatCount;

  /** Takes over {@code router}, which must not have been started. */
  public ControlClient(ClusterRouter router) {
    this.router = router;
    this.loop = router.getLoop();
  }

  public void start() {
    router.setControlListener(new LeaderListener());
    router.start();
    pollLeader();
  }

  /** Returns the router, for requests to shards. */
  public ClusterRouter getRouter() {
    return router;
  }

  /** Returns the shard map. It is known once a configuration has arrived. */
  public ShardMap getShardMap() {
    return requireNonNull(router.findShardMap(), "No store node has sent the shard map yet");
  }

  /** Returns whether the control group's leader answers the heartbeats of a registered node. */
  public boolean reachesLeader() {
    return missedHeartbeatCount <= MAX_MISSED_HEARTBEATS;
  }

  /** Returns the latest configuration received, or {@link ClusterConfiguration#INITIAL}. */
  public ClusterConfiguration getConfiguration() {
    return configuration;
  }

  /**
   * Passes the current configuration, once there is one, and each newer one to {@code listener}.
   */
  public void watchConfiguration(Consumer<ClusterConfiguration> listener) {
    loop.execute(
        () -> {
          listeners.add(listener);
          if (configuration.version() > 0) {
            listener.accept(configuration);
          }
        });
  }

  /**
   * Returns a configuration that includes every completed change. Listeners have then seen it too.
   */
  public CompletableFuture<ClusterConfiguration> fetchConfiguration() {
    return sendRequest(
            new ControlRequest.GetConfiguration(), ControlResponse.Update.class, DEFAULT_TIMEOUT)
        .thenApply(
            update -> {
              acceptUpdate(update);
              return configuration;
            });
  }

  /** Returns a release. Concurrent and repeated calls share one request, unless it has failed. */
  public CompletableFuture<Release> fetchRelease(int number) {
    List<Integer> retained = retainedReleases;
    if (!releases.containsKey(number)) {
      releases.entrySet().stream()
          .filter(entry -> entry.getValue().isDone() && !retained.contains(entry.getKey()))
          .map(Map.Entry::getKey)
          .sorted(Comparator.reverseOrder())
          .skip(CACHED_RELEASE_COUNT)
          .forEach(releases::remove);
    }
    return releases
        .compute(
            number,
            (_, cached) ->
                cached != null && !cached.isCompletedExceptionally()
                    ? cached
                    : sendRequest(
                            createReleaseRequest(number),
                            ControlResponse.ReleaseFound.class,
                            DEFAULT_TIMEOUT)
                        .thenApply(ControlResponse.ReleaseFound::release))
        .copy();
  }

  /** Applies {@code change} at most once, across any elections. */
  public CompletableFuture<ControlResponse> applyChange(ControlChange change) {
    return sendRequest(
        new ControlRequest.Change(new SecureRandom().nextLong(), change),
        ControlResponse.class,
        DEFAULT_TIMEOUT);
  }

  public <T extends ControlResponse> CompletableFuture<T> sendRequest(
      ControlRequest request, Class<T> responseType, Duration timeout) {
    return router
        .sendRequest(Frame.CONTROL_GROUP_ID, ControlRequest.CODEC.encode(request), timeout)
        .thenApply(
            bytes -> {
              ControlResponse response = ControlResponse.CODEC.decode(bytes);
              if (response instanceof ControlResponse.Failure failure) {
                throw new ControlException(failure.code(), failure.message());
              }
              return responseType.cast(response);
            });
  }

  /** Enters this process in the node registry, and starts its heartbeats. */
  public void registerNode(NodeAgent nodeAgent) {
    loop.execute(
        () -> {
          agent = nodeAgent;
          repeatHeartbeat();
        });
  }

  @Override
  public void close() {
    isClosed = true;
    router.close();
  }

  private void pollLeader() {
    if (isClosed) {
      return;
    }
    sendRequest(
            new ControlRequest.Poll(configuration.version()),
            ControlResponse.Update.class,
            DEFAULT_TIMEOUT)
        .thenAccept(this::acceptUpdate)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && !(failure.getCause() instanceof TimeoutException)) {
                LOGGER.error("Cannot process an update from the control group", failure);
              }
              pollLeader();
            });
  }

  private void acceptUpdate(ControlResponse.Update update) {
    if (update.configuration().version() > configuration.version()) {
      configuration = update.configuration();
      listeners.forEach(listener -> listener.accept(update.configuration()));
    }
    update.commands().forEach(this::executeCommand);
  }

  private void executeCommand(long commandId, NodeCommand command) {
    requireNonNull(agent)
        .executeCommand(command)
        .exceptionally(failure -> new NodeResult.Failure(String.valueOf(failure.getMessage())))
        .thenAccept(
            result ->
                sendRequest(
                    new ControlRequest.ReportResult(commandId, result),
                    ControlResponse.class,
                    DEFAULT_TIMEOUT));
  }

  private void repeatHeartbeat() {
    if (!isClosed) {
      loop.schedule(HEARTBEAT_INTERVAL.toNanos(), this::repeatHeartbeat);
      sendHeartbeat();
    }
  }

  private void sendHeartbeat() {
    if (agent != null && !agent.isSuperseded() && !hasLostName) {
      NodeInfo info = agent.getInfo();
      sendRequest(
              new ControlRequest.Heartbeat(
                  info, agent.sampleStatistics(), agent.listLoadedReleases(), cellVersion),
              ControlResponse.HeartbeatAccepted.class,
              HEARTBEAT_INTERVAL)
          .whenComplete(
              (accepted, failure) -> {
                if (failure != null
                    && failure.getCause() instanceof ControlException refusal
                    && refusal.getCode() == ErrorCode.REFUSED
                    && !hasLostName) {
                  hasLostName = true;
                  requireNonNull(agent).onNameLost(String.valueOf(refusal.getMessage()));
                }
                if (failure == null && info.role() == NodeRole.WORKER) {
                  acceptHeartbeatAnswer(accepted);
                }
                missedHeartbeatCount = failure == null ? 0 : missedHeartbeatCount + 1;
                if (!reachesLeader()) {
                  readThroughShard();
                }
              });
    }
  }

  private void acceptHeartbeatAnswer(ControlResponse.HeartbeatAccepted answer) {
    retainedReleases = answer.loadedReleases();
    retainedReleases.forEach(this::fetchRelease);
    CellAssignment cells = answer.cells();
    if (cells != null) {
      cellVersion = cells.version();
      requireNonNull(agent).onCellsAssigned(cells);
    }
  }

  /**
   * Fetches the configuration and the awaited releases through one shard's leader, another one each
   * time. A worker that reaches a shard owns objects, which must follow a deployment.
   */
  private void readThroughShard() {
    if (router.findShardMap() == null || isClosed) {
      return;
    }
    List<Integer> shardIds = getShardMap().getShardIds();
    int shardId = shardIds.get(missedHeartbeatCount % shardIds.size());

    forwardRequest(
        shardId,
        new ControlRequest.GetConfiguration(),
        ControlResponse.Update.class,
        this::acceptUpdate);
    releases.forEach(
        (number, release) -> {
          if (!release.isDone()) {
            readFromReplicas(number, release);
            forwardRequest(
                shardId,
                createReleaseRequest(number),
                ControlResponse.ReleaseFound.class,
                found -> release.complete(found.release()));
          }
        });
  }

  /** A failover can need an earlier release while the control group has no leader. */
  private void readFromReplicas(int number, CompletableFuture<Release> release) {
    router
        .sendReplicaRequest(
            Frame.CONTROL_GROUP_ID,
            ControlRequest.CODEC.encode(createReleaseRequest(number)),
            DEFAULT_TIMEOUT)
        .thenAccept(
            body ->
                release.complete(
                    ((ControlResponse.ReleaseFound) ControlResponse.CODEC.decode(body)).release()));
  }

  private ControlRequest createReleaseRequest(int number) {
    return new ControlRequest.GetRelease(number, configuration.settings().getRestoreId());
  }

  private <T extends ControlResponse> void forwardRequest(
      int shardId, ControlRequest request, Class<T> responseType, Consumer<T> callback) {
    router
        .sendShardRequest(
            shardId,
            new ShardRequest.ForwardControlRequest(ControlRequest.CODEC.encode(request)),
            HEARTBEAT_INTERVAL.multipliedBy(3))
        .thenAccept(
            response -> {
              if (response instanceof ShardResponse.ForwardedControlResponse(byte[] body)) {
                ControlResponse forwarded = ControlResponse.CODEC.decode(body);
                if (responseType.isInstance(forwarded)) {
                  callback.accept(responseType.cast(forwarded));
                }
              }
            });
  }

  /** Reports to a new leader at once, which knows no node to be up until it does. */
  private final class LeaderListener implements Link.Listener {
    @Override
    public void onLinkOpened(int groupId, Link link) {
      // After a data loss, a new leader may reuse a version.
      cellVersion = 0;

      sendHeartbeat();
    }

    @Override
    public void onMessage(int groupId, Message message) {}

    @Override
    public void onLinkClosed(int groupId) {}
  }
}
