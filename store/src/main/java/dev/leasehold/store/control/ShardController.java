package dev.leasehold.store.control;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.NodeStatistics;
import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.protocol.control.ShardPlan;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the cluster from its shards to those of the {@link ShardPlan}, one logged action at a time:
 * it creates groups, adds them to the map, moves ranges, removes empty shards from the map, and
 * deletes their groups. Each action follows from the logged plan alone, so any leader continues it.
 */
final class ShardController {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardController.class);
  private static final long POLL_INTERVAL_NANOS = 100_000_000L;

  /** A group that has no leader by then has lost a node, and is created again on others. */
  private static final long CREATION_TIMEOUT_NANOS = 15_000_000_000L;

  /** After this long, a move needs only one worker of its destination's cell. */
  private static final long CELL_TIMEOUT_NANOS = 10_000_000_000L;

  private static final long MIN_RETRY_DELAY_NANOS = 250_000_000L;
  private static final long MAX_RETRY_DELAY_NANOS = 16_000_000_000L;
  private static final CompletableFuture<Void> NO_ACTION = CompletableFuture.allOf();

  private final ControlStateMachine machine;
  private final ClusterRouter router;
  private final EventLoop loop;
  private final ShardHosts hosts;
  private final SettingsPublisher publisher;
  private final Function<ControlChange, CompletableFuture<Void>> proposer;
  private final ShardMapLocks locks;
  private final LoadSampler sampler;

  /** Operators' requests, which run between two actions so that each sees the logged plan. */
  private final Deque<Supplier<CompletableFuture<Void>>> requests = new ArrayDeque<>();

  private CompletableFuture<Void> action = NO_ACTION;
  private @Nullable StepRunner runner;

  /** That of a move that ended while it was suspended, which its holders still have. */
  private ControlResponse.@Nullable StableShardMap endedSuspension;

  private @Nullable String activity;
  private @Nullable String lastError;
  private long maxPauseMillis;
  private long planChangeNanos;
  private long retryNanos;
  private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;
  private boolean needsRepair;
  private boolean isStopped;

  /**
   * @param proposer logs a change, and completes once that is applied or refused
   */
  ShardController(
      ControlStateMachine machine,
      ClusterRouter router,
      SettingsPublisher publisher,
      NodeMonitor monitor,
      Function<ControlChange, CompletableFuture<Void>> proposer) {
    this.machine = machine;
    this.router = router;
    this.publisher = publisher;
    this.proposer = proposer;
    loop = router.getLoop();
    hosts = machine.getHosts();
    locks = new ShardMapLocks(loop::getNanoTime, getPlan().step() != null);
    sampler =
        new LoadSampler(
            router,
            shardId -> NodeStatistics.findSequencerLoad(monitor.listNodes().nodes(), shardId));
    planChangeNanos = loop.getNanoTime();
    retryNanos = planChangeNanos;
    publishPlan();
  }

  ShardPlan getPlan() {
    ShardPlan logged = machine.findShardPlan();
    return logged == null
        ? ShardPlan.createInitial(hosts.getShardMap(), hosts.getCatalog())
        : logged;
  }

  void start() {
    loop.schedule(POLL_INTERVAL_NANOS, this::runNextAction);
  }

  void stop() {
    isStopped = true;
  }

  /** Compares the shards' maps as the next step, because any group may have lost log entries. */
  void requestRepair() {
    needsRepair = true;
  }

  void lockShardMap(ControlRequest.LockShardMap request, Consumer<ControlResponse> responder) {
    locks.requestLock(request, () -> responder.accept(getStableMap()));
  }

  ControlResponse.StableShardMap unlockShardMap(long lockId) {
    locks.releaseLock(lockId);
    return getStableMap();
  }

  /** The token of an open step that is not suspended is 0, which no holder of a lock has. */
  private ControlResponse.StableShardMap getStableMap() {
    ShardPlan plan = getPlan();
    return requireNonNullElse(
        runner == null ? endedSuspension : runner.findStableMap(),
        new ControlResponse.StableShardMap(
            plan.shardMap(), plan.step() == null ? plan.stepNumber() + 1 : 0));
  }

  ControlResponse.ShardProgress getProgress() {
    ShardPlan plan = getPlan();
    return new ControlResponse.ShardProgress(
        plan,
        ResizePlanner.countSurplusHashes(hosts.getShardMap(), plan.quotas()),
        Math.max(maxPauseMillis, runner == null ? 0 : runner.getMaxPauseMillis()),
        runner == null ? activity : runner.getActivity(),
        lastError);
  }

  /**
   * Logs the quotas for an {@link ControlRequest.AddShards} or {@link ControlRequest.RemoveShards}.
   */
  void resizeCluster(ControlRequest request, Consumer<ControlResponse> responder) {
    requests.add(
        () ->
            new ResizeCheck(router, hosts, getPlan())
                .checkRequest(request)
                .thenCompose(
                    verdict -> {
                      if (verdict.refusal() != null) {
                        responder.accept(verdict.refusal());
                        return NO_ACTION;
                      }
                      return setFinalShards(verdict.finalShardIds())
                          .thenRun(
                              () ->
                                  responder.accept(
                                      getPlan().listFinalShardIds().equals(verdict.finalShardIds())
                                          ? getProgress()
                                          : new ControlResponse.Failure(
                                              ErrorCode.OVERLOADED,
                                              "the control group has too many changes in progress")));
                    }));
  }

  private CompletableFuture<Void> setFinalShards(List<Integer> shardIds) {
    ShardPlan plan = getPlan();
    if (shardIds.equals(plan.listFinalShardIds())) {
      return NO_ACTION;
    }
    LOGGER.info("Changing the shards from {} to {}", plan.listFinalShardIds(), shardIds);
    if (runner != null) {
      runner.abortMove();
    }
    maxPauseMillis = 0;
    lastError = null;
    retryNanos = loop.getNanoTime();
    ShardMap shardMap = hosts.getShardMap();
    Map<Integer, Long> quotas = ResizePlanner.computeQuotas(shardMap, shardIds);
    return logPlan(plan.withQuotas(quotas, ResizePlanner.countSurplusHashes(shardMap, quotas)));
  }

  private void runNextAction() {
    if (isStopped) {
      return;
    }
    start();
    locks.grantLocks();
    if (action.isDone()) {
      // A failure is a defect, which ends the node as on any other path.
      action.join();
      action = requests.isEmpty() ? chooseAction(getPlan()) : requests.removeFirst().get();
    }
  }

  private CompletableFuture<Void> chooseAction(ShardPlan plan) {
    if (plan.shardMap().isProvisional()) {
      return NO_ACTION;
    }
    if (hosts.getCatalog().version() > plan.catalog().version()) {
      return logPlan(plan.withCatalog(hosts.getCatalog()));
    }
    if (needsRepair
        || (plan.step() == null && hosts.getShardMap().version() > plan.shardMap().version())) {
      needsRepair = false;
      if (plan.stepNumber() > 0 || hosts.getShardMap().version() > 1) {
        locks.forceChange();
        return beginStep(plan, new ShardPlan.RepairMaps());
      }
    }
    if (plan.step() != null) {
      return continueStep(plan);
    }
    activity = null;
    if (loop.getNanoTime() - retryNanos < 0) {
      activity = "waiting to try again";
      return NO_ACTION;
    }
    List<Integer> finalShardIds = plan.listFinalShardIds();
    for (ShardCatalog.Entry entry : plan.catalog().entries()) {
      if (!finalShardIds.contains(entry.shardId()) && !plan.shardMap().hasShard(entry.shardId())) {
        LOGGER.info("Deleting shard {}", entry.shardId());
        return logPlan(plan.withCatalog(plan.catalog().withoutShard(entry.shardId())));
      }
    }
    for (int shardId : finalShardIds) {
      if (!plan.shardMap().hasShard(shardId)) {
        return addShard(plan, shardId);
      }
    }
    for (int shardId : plan.shardMap().emptyShardIds()) {
      if (!finalShardIds.contains(shardId)) {
        return beginStepInTurn(plan, new ShardPlan.RemoveShard(shardId));
      }
    }
    ShardPlan.MoveRange move =
        plan.isResizing()
            ? ResizePlanner.planMove(plan.shardMap(), plan.quotas())
            : sampler.findMove(plan.shardMap());
    if (move != null) {
      return beginMove(plan, move);
    }
    if (plan.isResizing()) {
      LOGGER.info("The cluster has the shards {}", finalShardIds);
      return logPlan(plan.withQuotas(Map.of(), 0));
    }
    return NO_ACTION;
  }

  private CompletableFuture<Void> addShard(ShardPlan plan, int shardId) {
    activity = "creating shard " + shardId;
    ShardCatalog catalog = plan.catalog();
    ShardCatalog.Entry entry = catalog.findEntry(shardId);
    if (entry == null) {
      // A node that still had an earlier shard with this ID would lose its peers for a moment.
      String obstacle =
          hosts.isCatalogSaved() ? hosts.findShortage() : "waiting for the store nodes";
      if (obstacle != null) {
        activity += "; " + obstacle;
        return NO_ACTION;
      }
      return logPlan(plan.withCatalog(catalog.withNewShard(shardId, hosts.placeShard(shardId))));
    }
    if (!entry.isBeingCreated()) {
      return publisher.isCommitted()
          ? beginStepInTurn(plan, new ShardPlan.AddShard(shardId))
          : NO_ACTION;
    }
    return ShardQueries.askShard(router, shardId, new ShardRequest.GetStatus())
        .thenCompose(
            response -> {
              if (response instanceof ShardResponse.Status) {
                return logPlan(plan.withCatalog(catalog.withCreatedShard(shardId)));
              }
              if (loop.getNanoTime() - planChangeNanos < CREATION_TIMEOUT_NANOS) {
                return NO_ACTION;
              }
              recordOutcome(
                  "shard %d elected no leader on %s".formatted(shardId, entry.seedNames()));
              return logPlan(plan.withCatalog(catalog.withoutShard(shardId)));
            });
  }

  /** Objects must not move to a shard that has no workers for them yet. */
  private CompletableFuture<Void> beginMove(ShardPlan plan, ShardPlan.MoveRange move) {
    int destinationId = move.destinationShardId();
    activity = "waiting for the workers of shard " + destinationId;
    return countWorkers(move.sourceShardId())
        .thenCombine(
            countWorkers(destinationId),
            (sourceCount, destinationCount) -> {
              boolean isLate = loop.getNanoTime() - planChangeNanos > CELL_TIMEOUT_NANOS;
              int cellSize = machine.getCells().listCell(destinationId).size();
              if (sourceCount < 0 || destinationCount < 0) {
                activity =
                    "waiting for shard " + (sourceCount < 0 ? move.sourceShardId() : destinationId);
                return false;
              }
              return destinationCount >= Math.min(sourceCount, isLate ? 1 : Math.max(1, cellSize));
            })
        .thenCompose(isReady -> isReady ? beginStepInTurn(plan, move) : NO_ACTION);
  }

  /** Returns the number of workers that can take objects, or -1 if the shard does not answer. */
  private CompletableFuture<Integer> countWorkers(int shardId) {
    return ShardQueries.askShard(
            router, shardId, new ShardRequest.ListWorkers(/* includesNames= */ true))
        .thenApply(
            response ->
                response instanceof ShardResponse.Workers workers
                    ? workers.readyNames().size()
                    : -1);
  }

  private CompletableFuture<Void> beginStepInTurn(ShardPlan plan, ShardPlan.Step step) {
    String holder = locks.tryBeginChange(step);
    if (holder != null) {
      activity = "waiting for " + holder;
      return NO_ACTION;
    }
    return beginStep(plan, step);
  }

  private CompletableFuture<Void> beginStep(ShardPlan plan, ShardPlan.Step step) {
    endedSuspension = null;
    ShardPlan begun = plan.beginStep(step, loop.getTimeMillis());
    return logPlan(begun)
        .thenRun(
            () -> {
              if (getPlan().stepNumber() == begun.stepNumber()) {
                LOGGER.info("Began {}", StepRunner.describeStep(step));
                runner = new StepRunner(router, hosts, locks, begun, /* isInherited= */ false);
              } else if (getPlan().step() == null) {
                locks.endChange();
              }
            });
  }

  private CompletableFuture<Void> continueStep(ShardPlan plan) {
    if (runner == null) {
      ShardPlan inherited = plan.withNextLeader();
      return logPlan(inherited)
          .thenRun(
              () -> {
                if (getPlan().leaderNumber() == inherited.leaderNumber()) {
                  runner = new StepRunner(router, hosts, locks, inherited, /* isInherited= */ true);
                }
              });
    }
    return runner
        .advanceStep()
        .thenCompose(
            outcome -> outcome.isEmpty() ? NO_ACTION : endStep(plan, outcome.orElseThrow()));
  }

  private CompletableFuture<Void> endStep(ShardPlan plan, StepRunner.Outcome outcome) {
    return logPlan(plan.endStep(outcome.shardMap()))
        .thenRun(
            () -> {
              if (getPlan().step() == null) {
                requireNonNull(runner);
                endedSuspension = runner.findStableMap();
                maxPauseMillis = Math.max(maxPauseMillis, runner.getMaxPauseMillis());
                runner = null;
                locks.endChange();
                recordOutcome(
                    outcome.failure() == null
                        ? null
                        : StepRunner.describeStep(requireNonNull(plan.step()))
                            + " stopped: "
                            + outcome.failure());
                if (outcome.shardMap().version() > plan.shardMap().version()) {
                  retryDelayNanos = MIN_RETRY_DELAY_NANOS;
                }
              }
            });
  }

  private void recordOutcome(@Nullable String failure) {
    lastError = failure;
    if (failure != null) {
      LOGGER.warn("A change of the shards is tried again, because {}", failure);
      retryNanos = loop.getNanoTime() + retryDelayNanos;
      retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
    }
  }

  private CompletableFuture<Void> logPlan(ShardPlan plan) {
    return isStopped
        ? NO_ACTION
        : proposer
            .apply(new ControlChange.SetShardPlan(plan))
            .thenRun(
                () -> {
                  planChangeNanos = loop.getNanoTime();
                  publishPlan();
                });
  }

  private void publishPlan() {
    ShardPlan plan = getPlan();
    hosts.adoptShardMap(plan.shardMap());
    hosts.adoptCatalog(plan.catalog());
    Set<Integer> shardIds = new TreeSet<>(plan.shardMap().getShardIds());
    plan.catalog().entries().stream()
        .filter(entry -> !entry.isBeingCreated() && plan.quotas().containsKey(entry.shardId()))
        .forEach(entry -> shardIds.add(entry.shardId()));
    publisher.setShards(shardIds);
  }
}
