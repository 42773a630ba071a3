package dev.leasehold.gateway;

import dev.leasehold.gateway.api.ApiEndpoint;
import dev.leasehold.gateway.api.CallMetrics;
import dev.leasehold.gateway.api.CallStatistics;
import dev.leasehold.gateway.api.ObjectApi;
import dev.leasehold.gateway.auth.Authenticator;
import dev.leasehold.gateway.auth.PlayerQuotas;
import dev.leasehold.gateway.connection.ClientConnections;
import dev.leasehold.gateway.forwarding.Forwarder;
import dev.leasehold.gateway.forwarding.TypeCalls;
import dev.leasehold.gateway.forwarding.WorldView;
import dev.leasehold.gateway.http.AssetRoutes;
import dev.leasehold.gateway.http.HttpServer;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.DirectClient;
import dev.leasehold.transport.Network;
import dev.leasehold.transport.ShardLinks;
import dev.leasehold.transport.control.ControlClient;
import dev.leasehold.transport.netty.NettyEventLoop;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The public HTTP and WebSocket server.
 *
 * <p>Each event loop has its own client connections, {@link Forwarder} and links to the shards, so
 * a call goes from socket to socket on one thread. The loops share only the token cache, the
 * players' quotas and the metrics. Methods are thread-safe.
 */
public final class GatewayServer implements AutoCloseable {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(11);

  /** How long after its start a gateway that cannot serve yet delays WebSocket handshakes. */
  private static final Duration MAX_STARTUP_TIME = Duration.ofSeconds(30);

  private record LoopState(
      ClusterRouter router, Forwarder forwarder, ObjectApi api, HttpServer.Reactor reactor) {}

  private final List<LoopState> loops = new ArrayList<>();
  private final Authenticator authenticator;
  private final HttpServer httpServer;
  private final PlayerQuotas quotas;
  private final Future<?> maintenanceTimer;
  private final Readiness readiness = new Readiness();
  private final Future<?> readinessPoll;
  private final CompletableFuture<Boolean> startup =
      new CompletableFuture<Boolean>()
          .completeOnTimeout(false, MAX_STARTUP_TIME.toMillis(), TimeUnit.MILLISECONDS);
  private volatile boolean isClosing;

  /**
   * Starts the server.
   *
   * @param routers one unstarted router for each gateway thread, on a {@link NettyEventLoop}. The
   *     server starts and closes the routers, but not their loops.
   * @param directNetwork connects to executors
   * @param clockMillis the cluster's Unix time, for call IDs and tokens
   * @param routes served besides the object API and the built-in assets
   */
  public GatewayServer(
      GatewayConfig config,
      List<ClusterRouter> routers,
      ShardLinks links,
      Network directNetwork,
      LongSupplier clockMillis,
      Routes routes,
      MeterRegistry registry)
      throws IOException {
    authenticator = new Authenticator(clockMillis, () -> readiness.isCutOff(System.nanoTime()));
    quotas = new PlayerQuotas(config.playerRequestsPerSecond());
    CallMetrics metrics = new CallMetrics(registry);
    AssetRoutes.register(routes);
    for (ClusterRouter router : routers) {
      var nettyLoop = ((NettyEventLoop) router.getLoop()).getNettyLoop();
      Forwarder forwarder =
          new Forwarder(router.getLoop(), links, directNetwork, UUID.randomUUID().toString());
      ObjectApi api =
          new ObjectApi(
              router.getLoop(),
              clockMillis,
              forwarder,
              new TypeCalls(forwarder, router)::submitCall,
              quotas,
              metrics);
      ClientConnections connections =
          new ClientConnections(
              nettyLoop,
              Math.ceilDiv(config.maxConnectionCount(), routers.size()),
              config.maxBufferedBytes() / routers.size());
      loops.add(
          new LoopState(
              router,
              forwarder,
              api,
              new HttpServer.Reactor(
                  nettyLoop, connections, new ApiEndpoint(api, authenticator, routes, startup))));
    }
    httpServer =
        new HttpServer(
            config.address(), config.sslContext(), loops.stream().map(LoopState::reactor).toList());
    loops.forEach(loop -> loop.router().start(loop.forwarder()::joinCluster));
    maintenanceTimer =
        loops
            .getFirst()
            .reactor()
            .loop()
            .scheduleWithFixedDelay(this::runMaintenance, 1, 1, TimeUnit.MINUTES);
    LoopState first = loops.getFirst();
    readinessPoll =
        first
            .reactor()
            .loop()
            .scheduleWithFixedDelay(
                () -> {
                  if (first.forwarder().reachesAnyShard()) {
                    readiness.recordContact(System.nanoTime());
                    if (authenticator.hasKeys()) {
                      startup.complete(true);
                    }
                  }
                },
                0,
                100,
                TimeUnit.MILLISECONDS);
    registerGauges(registry);
  }

  void runMaintenance() {
    quotas.removeIdlePlayers(loops.getFirst().router().getLoop().getNanoTime());
    authenticator.refreshProviderKeys();
  }

  public InetSocketAddress getAddress() {
    return httpServer.getAddress();
  }

  /** Returns the client for the executor in {@code slot}. The executors share the loops evenly. */
  public DirectClient getDirectClient(int slot) {
    return loops.get(slot % loops.size()).forwarder().getRoutes();
  }

  /** Returns those of each loop. */
  public List<CallStatistics> listStatistics() {
    return loops.stream().map(loop -> loop.api().getStatistics()).toList();
  }

  /** Replaces the token keys. Connections whose key is gone are closed within 4 s. */
  public void setTokenKeys(List<TokenKey> keys) {
    authenticator.setKeys(keys);
  }

  /** Adopts {@code world} unless a newer one has been set. */
  public void updateWorld(WorldView world) {
    loops.forEach(loop -> loop.reactor().loop().execute(() -> loop.forwarder().updateWorld(world)));
  }

  /** Keeps the token keys and the world's settings up to date from {@code control}. */
  public void followConfiguration(ControlClient control) {
    control.watchConfiguration(
        configuration -> {
          setTokenKeys(configuration.tokenKeys());
          loadWorld(control, configuration.settings());
        });
  }

  /**
   * Returns the {@link Readiness} of the process. It blocks, so it must not run on a gateway loop.
   *
   * @param areExecutorsReady false if the process has executors that cannot run turns yet
   */
  public boolean isReady(boolean areExecutorsReady) {
    return !isClosing
        && authenticator.hasKeys()
        && readiness.isReady(areExecutorsReady && reachesEveryShard(), System.nanoTime());
  }

  /** Blocks, so it must not run on a gateway loop. */
  public boolean reachesEveryShard() {
    return testEveryForwarder(Forwarder::reachesEveryShard);
  }

  /** Returns whether the gateway has its keys and reaches a shard. It does not block. */
  public boolean isServing() {
    return authenticator.hasKeys() && readiness.hasRecentContact(System.nanoTime());
  }

  /**
   * Runs an operator's request on an object. The future fails with an {@link ApiException}, and
   * completes on a gateway loop.
   *
   * @param callId null to assign a new one
   */
  public CompletableFuture<ObjectReply.Success> callObject(
      String objectId,
      ObjectRequest request,
      GatewayMessage.CallMode mode,
      @Nullable String callId) {
    LoopState loop = loops.getFirst();
    CompletableFuture<ObjectReply> reply = new CompletableFuture<>();
    return CompletableFuture.runAsync(
            () -> loop.api().submitOperatorCall(objectId, request, mode, callId, reply::complete),
            loop.reactor().loop())
        .thenCompose(_ -> reply)
        .thenApply(
            outcome ->
                switch (outcome) {
                  case ObjectReply.Success success -> success;
                  case ObjectReply.Failure failure -> throw new ApiException(failure);
                });
  }

  /**
   * Refuses new calls, waits for the forwarded ones, and then closes all connections. Call it while
   * the links are still confirmed, and not on a gateway loop.
   */
  @Override
  public void close() {
    isClosing = true;
    loops.forEach(loop -> loop.reactor().loop().execute(loop.api()::refuseNewRequests));
    long startNanos = System.nanoTime();
    while (!testEveryForwarder(forwarder -> forwarder.getPendingCallCount() == 0)
        && System.nanoTime() - startNanos < DRAIN_TIMEOUT.toNanos()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
    maintenanceTimer.cancel(false);
    readinessPoll.cancel(false);
    httpServer.close();
    loops.forEach(loop -> loop.router().close());
  }

  private void loadWorld(ControlClient control, WorldSettings settings) {
    if (settings.activeRelease() == 0) {
      updateWorld(new WorldView(settings, new ReleaseManifest(List.of())));
      return;
    }
    control
        .fetchRelease(settings.activeRelease())
        .thenCompose(
            release ->
                control
                    .fetchRelease(release.getBaseNumber())
                    .thenApply(base -> new WorldView(settings, release, base.manifest())))
        .whenComplete(
            (world, failure) -> {
              if (failure == null) {
                updateWorld(world);
              } else if (!isClosing && control.getConfiguration().settings().equals(settings)) {
                control
                    .getRouter()
                    .getLoop()
                    .schedule(TimeUnit.SECONDS.toNanos(1), () -> loadWorld(control, settings));
              }
            });
  }

  private boolean testEveryForwarder(Predicate<Forwarder> condition) {
    return loops.stream()
        .allMatch(
            loop ->
                CompletableFuture.supplyAsync(
                        () -> condition.test(loop.forwarder()), loop.reactor().loop())
                    .join());
  }

  /** The gauges read the loops' counters without synchronization, so they may lag slightly. */
  private void registerGauges(MeterRegistry registry) {
    Gauge.builder(
            "leasehold.gateway.connections",
            loops,
            sumOver(loop -> loop.reactor().connections().getOpenCount()))
        .description("Open client connections")
        .register(registry);
    Gauge.builder(
            "leasehold.gateway.pending.calls",
            loops,
            sumOver(loop -> loop.forwarder().getPendingCallCount()))
        .description("Calls that wait for a reply")
        .register(registry);
    Gauge.builder(
            "leasehold.gateway.subscriptions",
            loops,
            sumOver(loop -> loop.forwarder().getSubscriptionCount()))
        .description("Clients' event subscriptions")
        .register(registry);
    Gauge.builder(
            "leasehold.gateway.watches", loops, sumOver(loop -> loop.forwarder().getWatchCount()))
        .description("Clients' watches of views")
        .register(registry);
    FunctionCounter.builder(
            "leasehold.gateway.dropped.signals",
            loops,
            sumOver(loop -> loop.forwarder().getRoutes().getDroppedSignalCount()))
        .description("Signals within the rate limit that were not passed to a worker")
        .register(registry);
    FunctionCounter.builder(
            "leasehold.gateway.evictions",
            loops,
            sumOver(loop -> loop.reactor().connections().getEvictionCount()))
        .description("Connections closed for stalling or exceeding a limit")
        .register(registry);
  }

  private static ToDoubleFunction<List<LoopState>> sumOver(ToLongFunction<LoopState> counter) {
    return states -> (double) states.stream().mapToLong(counter).sum();
  }
}
