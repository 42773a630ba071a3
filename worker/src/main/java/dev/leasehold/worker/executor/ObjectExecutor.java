package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.control.CostReport;
import dev.leasehold.protocol.control.FunctionActivity;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.worker.lease.RegistrationLease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One thread's share of the world: a registration with each served shard, and the objects granted
 * to them.
 *
 * <p>The path of an input is {@link ShardRegistration}, {@link ActivationTable}, {@link Mailbox},
 * {@link Scheduler}, {@link ActivationDriver}, {@link TurnRunner}, {@link HandlerRunner}, {@link
 * Turn} and {@link BatchStream}. Everything runs on the router's loop and uses nothing outside
 * {@link ExecutorContext}, so the simulator runs this code unchanged. Public methods are callable
 * from any thread.
 */
public final class ObjectExecutor implements AutoCloseable {
  private static final long STATUS_INTERVAL_NANOS = 100_000_000L;
  private static final long CLEANUP_INTERVAL_NANOS = 30_000_000_000L;

  private static final Duration FATAL_REPORT_TIMEOUT = Duration.ofSeconds(2);

  /** A shorter lapse of a lease delays turns, but does not count as an outage. */
  private static final long TOLERATED_LAPSE_NANOS = 600_000_000L;

  /** The load is an exponential average with this time constant. */
  private static final double LOAD_AVERAGE_NANOS = 2e9;

  private final ExecutorContext context;
  private final EventLoop loop;
  private final TurnClock clock;
  private final TurnHistory history;
  private final LoadReporter loads;
  private final Scheduler scheduler;
  private final ReleaseCache releases;
  private final AdmissionControl admission;
  private final MemoryBudget memory;
  private final QueueLimits queueLimits;
  private final CrashLoopDetector crashLoops;
  private final ActivationDriver driver;
  private final OverdueTicks overdueTicks;
  private final LockAges lockAges;
  private final ShardRegistrations registrations;
  private final DirectLinkServer directLinks;

  private volatile ExecutorStatus status = ExecutorStatus.EMPTY;
  private volatile boolean hasLoadedRelease;
  private volatile boolean isClosed;

  private double load;

  /** Creates an executor whose turns cannot be traced. */
  public ObjectExecutor(ExecutorContext context) {
    this(context, new TurnHistory(0, 0));
  }

  public ObjectExecutor(ExecutorContext context, TurnHistory history) {
    this.history = history;
    this.context = context;
    loop = context.getLoop();
    clock = new TurnClock(loop, context.leaseRenewer().getClock());
    admission = new AdmissionControl(context, clock);
    loads = new LoadReporter(clock.getNanoTime());
    Turn turn = new Turn(clock, history, context.metrics(), admission, loads);
    scheduler = new Scheduler(loop, clock);
    releases = new ReleaseCache(context, clock, scheduler);
    memory = new MemoryBudget(context.memory(), clock);
    overdueTicks = new OverdueTicks(clock, context.metrics());
    lockAges = new LockAges(clock);
    queueLimits = new QueueLimits(clock, releases);
    crashLoops = new CrashLoopDetector(context, clock, turn, scheduler, releases);
    RetainedLogLimit logLimit =
        new RetainedLogLimit(
            context.limits().maxRetainedLogBytes(), clock, this::areAllShardsReachable);
    driver =
        new ActivationDriver(
            context, clock, turn, scheduler, releases, admission, memory, crashLoops, logLimit);
    registrations = new ShardRegistrations(context.router(), clock, this::createRegistration);
    directLinks = new DirectLinkServer(context, scheduler, registrations, driver.releasedStates);
  }

  public void start() {
    loop.execute(
        () -> {
          scheduler.start(
              driver, () -> registrations.listCurrent().forEach(ShardRegistration::flush));
          publishStatus(loop.getNanoTime(), 0);
          evictUnusedEntries();
        });
    context.router().start(_ -> registrations);
  }

  /** Registers with {@code shardIds}, and leaves all other shards after a drain. */
  public void serveShards(Set<Integer> shardIds) {
    loop.execute(() -> registrations.serveShards(shardIds));
  }

  /** Returns the shards with which the executor is registered or registering. */
  public List<Integer> listShardIds() {
    return registrations.listCurrent().stream().map(ShardRegistration::getShardId).toList();
  }

  public boolean hasValidLease(int shardId) {
    return registrations.hasLease(shardId, lease -> lease.isValid(loop.getNanoTime()));
  }

  /**
   * Returns whether the executor has a lease with every served shard and has compiled a release, if
   * there is one.
   */
  public boolean isReady() {
    return hasLoadedRelease && hasAllLeases();
  }

  private boolean areAllShardsReachable() {
    return hasAllLeases()
        && registrations.listCurrent().stream().noneMatch(ShardRegistration::hasChannelOutage);
  }

  private boolean hasAllLeases() {
    return registrations.hasAllLeases(
        lease -> lease.wasValidWithin(TOLERATED_LAPSE_NANOS, loop.getNanoTime()));
  }

  /** Returns the listener for a new connection of a gateway. Both run on the executor's loop. */
  public Connection.Listener acceptDirectLink() {
    return directLinks.acceptLink();
  }

  public ExecutorStatus getStatus() {
    return status;
  }

  public int getActiveRelease() {
    return releases.getActiveNumber();
  }

  /**
   * Quarantines an object whose turn is about to end the process. That turn occupies the executor's
   * thread, so {@code router} must belong to another loop.
   */
  public CompletableFuture<?> reportFatalTurn(String objectId, ClusterRouter router) {
    Quarantine quarantine =
        new Quarantine(
            getActiveRelease(),
            "Its turn could not be stopped, so " + context.workerName() + " exited");
    return router.sendShardRequest(
        requireNonNull(context.router().findShardMap()).getShardId(objectId),
        new ShardRequest.SetQuarantine(objectId, quarantine),
        FATAL_REPORT_TIMEOUT);
  }

  /** Compiles a release before it is activated, so that no turn waits for it. */
  public CompletableFuture<?> preloadRelease(int number) {
    return CompletableFuture.completedFuture(number).thenComposeAsync(releases::loadRelease, loop);
  }

  /** Callable from any thread. */
  public List<Integer> listLoadedReleases() {
    return releases.listLoadedNumbers();
  }

  /** Stops taking objects and moves all away, paced. Completes when that is committed. */
  public CompletableFuture<?> drain() {
    return CompletableFuture.supplyAsync(registrations::drainAll, loop)
        .thenCompose(drained -> drained)
        .thenComposeAsync(_ -> driver.releasedStates.awaitEmpty(), loop);
  }

  /**
   * Returns the {@code limit} objects with the most running time, and all functions that ran
   * recently.
   */
  public CompletableFuture<CostReport> readCosts(int limit) {
    return CompletableFuture.supplyAsync(
        () -> CostReports.createReport(clock, releases, registrations.listCurrent(), limit), loop);
  }

  public CompletableFuture<List<FunctionActivity>> readActivity(int releaseNumber) {
    return CompletableFuture.supplyAsync(
        () -> CostReports.listActivity(clock, releases, releaseNumber), loop);
  }

  /** Stops at once, as a crash would. The leases end also if the executor's thread is stuck. */
  @Override
  public void close() {
    isClosed = true;
    registrations.close();
    for (ShardRegistration registration : registrations.listCurrent()) {
      RegistrationLease lease = registration.getLease();
      if (lease != null) {
        context.leaseRenewer().removeLease(lease);
      }
    }
    loop.execute(scheduler::stop);
    loop.execute(() -> registrations.listCurrent().forEach(ShardRegistration::discardLogs));
    loop.execute(memory::close);
    context.router().close();
  }

  private ShardRegistration createRegistration(int shardId) {
    return new ShardRegistration(
        shardId,
        context,
        clock,
        history,
        scheduler,
        releases,
        admission,
        memory,
        crashLoops,
        queueLimits);
  }

  private void publishStatus(long previousNanos, long previousBusyNanos) {
    long nowNanos = loop.getNanoTime();
    long busyNanos = scheduler.getBusyNanos();
    double elapsedNanos = (double) Math.max(1, nowNanos - previousNanos);

    double recentLoad = Math.min(1, (busyNanos - previousBusyNanos) / elapsedNanos);
    double weight = Math.min(1, elapsedNanos / LOAD_AVERAGE_NANOS);
    load += (recentLoad - load) * weight;
    loads.reportIfDue(nowNanos, busyNanos, memory, registrations.listCurrent());
    int loadPermille = (int) (load * 1000);
    int activeCount = 0;
    int tickingCount = 0;
    for (ShardRegistration registration : registrations.listCurrent()) {
      activeCount += registration.getActivations().size();
      tickingCount += registration.getActivations().getTickingCount();
      RegistrationLease lease = registration.getLease();
      if (lease != null) {
        lease.recordProgress(nowNanos);
        lease.setLoadPermille(loadPermille);
        if (releases.isLoaded(getActiveRelease())) {
          hasLoadedRelease = true;
        }
      }
    }
    releaseIdleObjects();
    overdueTicks.scanIfDue(registrations.listCurrent());
    status =
        new ExecutorStatus(
            activeCount,
            tickingCount,
            admission.getQueuedInputCount(),
            loadPermille,
            lockAges.getMaxAgeMillis(registrations.listCurrent()));
    scheduleUnlessClosed(STATUS_INTERVAL_NANOS, () -> publishStatus(nowNanos, busyNanos));
  }

  private void releaseIdleObjects() {
    clock.refresh();
    if (memory.isIdleScanDue()) {
      List<Activation> candidates = new ArrayList<>();
      forEachActivation(
          activation -> {
            if (driver.canReleaseAsIdle(activation)) {
              candidates.add(activation);
            }
          });
      for (Activation activation : memory.updateIdleActivations(candidates)) {
        activation.requestDeactivation();
        scheduler.wakeNow(activation);
      }
    }
  }

  private void evictUnusedEntries() {
    driver.forgetInactiveChains();
    if (releases.hasOldReleases()) {
      Set<Integer> usedNumbers = new HashSet<>();
      forEachActivation(
          activation -> {
            if (activation.isLoaded()) {
              usedNumbers.addAll(activation.listUsedReleases());
            }
          });
      releases.unloadOldReleases(usedNumbers);
    }
    scheduleUnlessClosed(CLEANUP_INTERVAL_NANOS, this::evictUnusedEntries);
  }

  private void forEachActivation(Consumer<Activation> action) {
    registrations
        .listCurrent()
        .forEach(registration -> registration.getActivations().forEach(action));
  }

  private void scheduleUnlessClosed(long delayNanos, Runnable task) {
    if (!isClosed) {
      loop.schedule(delayNanos, task);
    }
  }
}
