package dev.leasehold.testkit.scripttest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.leasehold.admin.data.InMemoryImport;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.api.InvocationRequest;
import dev.leasehold.gateway.auth.PlayerQuotas;
import dev.leasehold.gateway.auth.Tokens;
import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.forwarding.Subscription;
import dev.leasehold.gateway.forwarding.WorldView;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.testkit.simulation.SimulatedCluster;
import dev.leasehold.testkit.simulation.SimulatedGateway;
import dev.leasehold.testkit.simulation.SimulatedWorld;
import dev.leasehold.testkit.simulation.VirtualClock;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;

/**
 * The world of one test: one shard and one worker of a {@link SimulatedCluster}, with production
 * limits.
 */
final class HostedWorld implements AutoCloseable {
  private static final long MAX_LATENCY_NANOS = 200_000;
  private static final long RETRY_DELAY_MILLIS = 50;
  private static final long SIGNAL_MILLIS = 20;

  /** Above the largest simulated latency. */
  private static final long EVENT_REPLAY_MILLIS = 10;

  private final ReleaseLibrary library;
  private final SimulatedWorld releases;
  private final SimulatedCluster cluster;
  private final SimulatedGateway gateway;
  private final VirtualClock clock;
  private final WorldClock worldClock;
  private final RandomGenerator callIdRandom;
  private final UncaughtErrors uncaughtErrors;
  private final TestWatches watches;

  HostedWorld(ReleaseLibrary library, TestRequest.Create options) throws IOException {
    this.library = library;
    releases = new SimulatedWorld(library.createEngine());
    addRelease(options.directory());
    ExecutorLimits limits =
        ExecutorLimits.DEFAULT
            .withReloadAtEveryAwait(options.failoverAtEveryAwait())
            .withoutPauseOfImportedTimers();
    cluster =
        new SimulatedCluster(
            options.seed(),
            releases,
            new SimulatedCluster.Options(1, 1, 1, MAX_LATENCY_NANOS, limits));
    gateway = new SimulatedGateway(cluster);
    clock = new VirtualClock(cluster);
    worldClock = new WorldClock(cluster, gateway, clock);
    uncaughtErrors = new UncaughtErrors(cluster, releases);
    watches = new TestWatches(gateway.getForwarder(), clock);
    callIdRandom = new SplittableRandom(options.seed());
    updateGateway();
  }

  VirtualClock getClock() {
    return clock;
  }

  /** Must precede {@link #takeLogEntries}. */
  List<UncaughtErrors.UncaughtError> collectUncaughtErrors() {
    return uncaughtErrors.collectErrors();
  }

  List<TestWatches.Message> takeWatchMessages() {
    return watches.takeMessages();
  }

  List<ScriptLogEntry> takeLogEntries() {
    List<ScriptLogEntry> entries = List.copyOf(cluster.getScriptLog());
    cluster.getScriptLog().clear();
    return entries;
  }

  /**
   * Starts {@code request}. Its result, which Jackson can write, completes while the clock runs.
   */
  CompletableFuture<?> startRequest(TestRequest request) throws IOException {
    CompletableFuture<?> result = dispatchRequest(request);
    return request instanceof TestRequest.AdvanceTime
        ? result
        : worldClock.trackRequest(watches.awaitUpdates(result));
  }

  private CompletableFuture<?> dispatchRequest(TestRequest request) throws IOException {
    return switch (request) {
      case TestRequest.Create _, TestRequest.Close _ -> CompletableFuture.completedFuture(true);
      case TestRequest.Invoke invoke ->
          invokeMethod(invoke)
              .thenApply(reply -> Map.of("result", toRawValue(reply), "version", reply.version()));
      case TestRequest.SendSignal signal -> sendSignal(signal);
      case TestRequest.Inspect inspect ->
          inspectObject(inspect.objectId()).thenApply(HostedWorld::toRawValue);
      case TestRequest.ImportObjects objects -> importObjects(objects.lines());
      case TestRequest.ListEvents events -> listEvents(events.objectId(), events.after());
      case TestRequest.StartWatch watch -> {
        requireObjectId(watch.objectId());
        yield watches.startWatch(watch);
      }
      case TestRequest.CloseWatch watch -> {
        watches.closeWatch(watch.watchId());
        yield CompletableFuture.completedFuture(true);
      }
      case TestRequest.AdvanceTime time ->
          worldClock.advanceTime(time.durationMs(), time.skipTicks()).thenRun(this::updateGateway);
      case TestRequest.WaitUntilIdle idle -> worldClock.waitUntilIdle(idle.timeoutMs());
      case TestRequest.Deploy deploy -> {
        addRelease(deploy.directory());
        yield cluster
            .deployNextRelease()
            .thenRun(this::updateGateway)
            .thenRun(worldClock::delayJumps);
      }
    };
  }

  @Override
  public void close() {
    releases.close();
  }

  private void addRelease(String directory) throws IOException {
    Map<String, String> sources = library.readSources(Path.of(directory));
    releases.addRelease(
        number ->
            number == 1
                ? library.getRelease(number, sources)
                : library.getSuccessor(releases.getRelease(number - 1), sources));
  }

  private ReleaseManifest getManifest() {
    return releases.getRelease(cluster.getSettings().activeRelease()).manifest();
  }

  /** The simulator would delay the settings, and with them the next call. */
  private void updateGateway() {
    gateway.getForwarder().updateWorld(new WorldView(cluster.getSettings(), getManifest()));
  }

  /** Repeats a call that backpressure refuses, as the client libraries do. */
  private CompletableFuture<ObjectReply.Success> invokeMethod(TestRequest.Invoke invoke) {
    requireObjectId(invoke.objectId());
    Arguments arguments = Arguments.parse(invoke.argumentsJson().getBytes(UTF_8));
    CallKey key =
        new CallKey(
            invoke.caller(),
            Objects.requireNonNullElseGet(
                invoke.callId(), () -> CallIds.createUuidV7(clock.getTimeMillis(), callIdRandom)));
    InvocationRequest.validateNames(invoke.method(), key.callId(), key.caller());
    if (invoke.isPlayer()) {
      String subjectError = Tokens.findSubjectError(Role.PLAYER, key.caller());
      if (subjectError != null) {
        throw new ApiException(ErrorCode.UNAUTHENTICATED, subjectError);
      }
      PlayerQuotas.requireExpiringCallId(CallIds.normalize(key.callId()), clock.getTimeMillis());
    }
    long deadlineMillis = clock.getTimeMillis() + invoke.timeoutMs();
    AtomicReference<ObjectReply> lastReply = new AtomicReference<>();
    return WorldClock.repeatUntilTrue(
            () -> {
              CompletableFuture<ObjectReply> attempt = new CompletableFuture<>();
              gateway.submitCall(
                  Call.createInvocation(
                      invoke.isPlayer() ? Role.PLAYER : Role.SERVICE,
                      invoke.objectId(),
                      invoke.method(),
                      arguments,
                      key,
                      (int) (deadlineMillis - clock.getTimeMillis())),
                  attempt::complete);
              return attempt.thenCompose(
                  reply -> {
                    lastReply.set(reply);
                    boolean shouldRetry =
                        reply instanceof ObjectReply.Failure failure
                            && failure.code() == ErrorCode.OVERLOADED
                            && clock.getTimeMillis() + RETRY_DELAY_MILLIS < deadlineMillis;
                    return clock
                        .completeAfter(shouldRetry ? RETRY_DELAY_MILLIS : 0)
                        .thenApply(_ -> !shouldRetry);
                  });
            })
        .thenApply(_ -> requireSuccess(requireNonNull(lastReply.get())));
  }

  /** Activates the object first, so that the signal runs within {@link #SIGNAL_MILLIS}. */
  private CompletableFuture<?> sendSignal(TestRequest.SendSignal request) {
    InvocationRequest.validateNames(request.name(), null, request.caller());
    Signal signal =
        Arguments.parse(request.argumentsJson().getBytes(UTF_8))
            .toSignal(request.name(), request.caller(), request.isPlayer());
    return inspectObject(request.objectId())
        .thenCompose(
            _ -> {
              CompletableFuture<Boolean> outcome = new CompletableFuture<>();
              gateway
                  .getForwarder()
                  .getRoutes()
                  .sendSignal(
                      request.objectId(),
                      signal,
                      failure -> outcome.completeExceptionally(new ApiException(failure)));
              clock.completeAfter(SIGNAL_MILLIS).thenRun(() -> outcome.complete(true));
              return outcome;
            });
  }

  private CompletableFuture<ObjectReply.Success> inspectObject(String objectId) {
    requireObjectId(objectId);
    return cluster
        .submitRequest(objectId, GatewayMessage.CallMode.READ, new ObjectRequest.Inspect())
        .thenApply(HostedWorld::requireSuccess);
  }

  private CompletableFuture<?> listEvents(String objectId, long afterNumber) {
    requireObjectId(objectId);
    EventCollector collector = new EventCollector();
    Subscription subscription =
        new Subscription(Role.SERVICE, "service", objectId, afterNumber, collector);
    gateway.getForwarder().subscribe(subscription);
    return collector
        .started
        .thenCompose(_ -> clock.completeAfter(EVENT_REPLAY_MILLIS))
        .thenRun(subscription::cancel)
        .thenApply(_ -> collector.getEvents());
  }

  private CompletableFuture<?> importObjects(List<String> lines) throws IOException {
    InMemoryImport objects =
        new InMemoryImport(
            "objects", lines.stream().map(line -> line.getBytes(UTF_8)).toList(), getManifest());
    ShardRequest.ImportObjects request =
        objects.createRequest(cluster.waitFor(findHeaders(objects.listReferencedIds())));
    List<String> objectIds =
        request.objects().stream()
            .filter(object -> hasOpenWork(object.flags()))
            .map(ShardRequest.ImportedObject::objectId)
            .toList();
    return gateway
        .queryShard(0, request, ShardResponse.Imported.class)
        .thenCompose(
            imported -> {
              if (!imported.existingObjectIds().isEmpty()) {
                throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "scripts created " + imported.existingObjectIds() + " during the import");
              }
              return worldClock.waitUntil(
                  "the items have notified their holders",
                  Call.DEFAULT_TIMEOUT_MILLIS,
                  () ->
                      findHeaders(objectIds)
                          .thenApply(
                              headers ->
                                  headers.stream()
                                      .noneMatch(header -> hasOpenWork(header.flags()))));
            });
  }

  private CompletableFuture<List<ObjectHeader>> findHeaders(List<String> objectIds) {
    return gateway
        .queryShard(0, new ShardRequest.FindObjects(objectIds), ShardResponse.ObjectPage.class)
        .thenApply(WorldClock::listHeaders);
  }

  private static boolean hasOpenWork(int flags) {
    return (flags & ObjectFlags.OPEN_WORK) != 0;
  }

  private static void requireObjectId(String objectId) {
    if (!ObjectIds.isValid(objectId)) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "objectId (" + objectId + ") must be " + ObjectIds.SYNTAX);
    }
  }

  private static ObjectReply.Success requireSuccess(ObjectReply reply) {
    return switch (reply) {
      case ObjectReply.Success success -> success;
      case ObjectReply.Failure failure -> throw new ApiException(failure);
    };
  }

  private static RawValue toRawValue(ObjectReply.Success reply) {
    return new RawValue(new String(reply.result(), UTF_8));
  }
}
