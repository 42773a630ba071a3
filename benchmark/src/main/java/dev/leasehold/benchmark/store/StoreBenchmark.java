package dev.leasehold.benchmark.store;

import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.measure.ThreadSample;
import dev.leasehold.protocol.shard.ShardResponse.Status;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.netty.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Measures how many turn records a store commits per second when synthetic workers saturate it. */
public final class StoreBenchmark {
  /**
   * The parameters of a run.
   *
   * @param openCallCount the calls of all workers that may await their responses
   * @param windowRecordCount the uncommitted records of one registration
   * @param backlogMessageCount if positive, each batch size is also measured with this backlog
   */
  public record Options(
      List<Integer> batchSizes,
      int workerCount,
      int threadCount,
      int objectCount,
      double zipfExponent,
      int openCallCount,
      int windowRecordCount,
      int backlogMessageCount,
      Duration warmUp,
      Duration duration,
      long seed) {}

  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration EXPIRY_TIMEOUT = Duration.ofSeconds(10);

  private final StoreNodes stores;
  private final Options options;
  private final Consumer<String> progress;
  private final ShardClient shards;
  private final SyntheticFleet fleet;
  private final FleetStatistics statistics = new FleetStatistics();
  private final List<StoreReport.Measurement> measurements = new ArrayList<>();

  private StoreBenchmark(
      StoreNodes stores,
      Options options,
      Consumer<String> progress,
      ShardClient shards,
      SyntheticFleet fleet) {
    this.stores = stores;
    this.options = options;
    this.progress = progress;
    this.shards = shards;
    this.fleet = fleet;
  }

  /** A failure after the workers have started is returned in the report. */
  public static StoreReport run(StoreNodes stores, Options options, Consumer<String> progress) {
    try (var loop = new NettyEventLoop("shard-client");
        var fleet = new SyntheticFleet(stores, options.threadCount())) {
      var shards = new ShardClient(new ClusterRouter(loop, stores.network(), stores.addresses()));
      return new StoreBenchmark(stores, options, progress, shards, fleet).runPhases();
    }
  }

  private StoreReport runPhases() {
    requireUnusedCluster();
    shards.waitForStableLeaders();
    long initialRejectedCount = shards.sumStatuses(Status::rejectedRecordCount);
    long initialMessageCount = shards.sumStatuses(Status::sentMessageCount);
    String failure = null;
    try {
      startWorkers();
      options.batchSizes().forEach(this::measureBatchSize);
      statistics.violations.checkEqual(
          "Rejected record count",
          0L,
          shards.sumStatuses(Status::rejectedRecordCount) - initialRejectedCount);
      statistics.violations.checkEqual(
          "Committed message count",
          2 * statistics.startedCallCount.sum(),
          shards.sumStatuses(Status::sentMessageCount) - initialMessageCount);
    } catch (RuntimeException e) {
      failure = e.toString();
    }
    return new StoreReport(
        shards.getShardCount(),
        measurements,
        failure,
        statistics.violations.getCount(),
        statistics.violations.getExamples());
  }

  /** Synthetic workers would overwrite the state of any object that is granted to them. */
  private void requireUnusedCluster() {
    long objectCount = shards.sumStatuses(Status::objectCount);
    if (shards.sumStatuses(status -> status.settings().activeRelease()) > 0) {
      throw new IllegalArgumentException(
          "the cluster has a release; use store nodes without a world");
    } else if (objectCount != 0 && objectCount != options.objectCount()) {
      throw new IllegalArgumentException(
          "the cluster has %d objects; expected 0 or --objects (%d)"
              .formatted(objectCount, options.objectCount()));
    } else if (countStoredMessages() > 0) {
      throw new IllegalArgumentException(
          "the cluster has messages of an unfinished run; use new store nodes");
    } else if (!Polling.waitUntil(
        EXPIRY_TIMEOUT, () -> shards.sumStatuses(status -> status.registrations().size()) == 0)) {
      throw new IllegalArgumentException("the cluster has running workers; stop them first");
    }
  }

  private void startWorkers() {
    progress.accept(
        "Placing " + options.objectCount() + " objects on " + options.workerCount() + " workers");
    var random = new SplittableRandom(options.seed());
    var world = new SyntheticWorld(options.objectCount(), options.zipfExponent(), random);
    for (int index = 0; index < options.workerCount(); index++) {
      fleet.startWorker(world, statistics, random.split());
    }
    long registrationCount = (long) options.workerCount() * shards.getShardCount();
    waitUntilZero(
        "unattached registrations",
        () -> registrationCount - statistics.attachedRegistrationCount.sum());
    shards.importWorld(world);
    waitUntilZero(
        "objects without an owner",
        () -> options.objectCount() - statistics.grantedObjectCount.sum());
  }

  private void measureBatchSize(int recordsPerBatch) {
    progress.accept("Warming up with batches of " + recordsPerBatch);
    setLoad(recordsPerBatch, options.openCallCount(), /* consumesMessages= */ true);
    continueLoad(options.warmUp());
    measureLoad(recordsPerBatch, 0);
    drainMessages(recordsPerBatch);

    int backlogCount = options.backlogMessageCount();
    if (backlogCount > 0) {
      progress.accept("Building a backlog of " + backlogCount + " messages");
      // Each open call has one unconsumed message, so the backlog keeps its size while measured.
      setLoad(recordsPerBatch, backlogCount, /* consumesMessages= */ false);
      waitUntilZero(
          "messages missing from the backlog", () -> backlogCount - statistics.countOpenCalls());
      waitUntilCommitted();
      setLoad(recordsPerBatch, backlogCount, /* consumesMessages= */ true);
      measureLoad(recordsPerBatch, backlogCount);
      drainMessages(recordsPerBatch);
    }
  }

  private void setLoad(int recordsPerBatch, int openCallCount, boolean consumesMessages) {
    fleet.setLoad(
        new Load(
            recordsPerBatch,
            Math.ceilDiv(options.windowRecordCount(), recordsPerBatch),
            Math.ceilDiv(openCallCount, statistics.owningRegistrationCount.intValue()),
            consumesMessages));
  }

  private void measureLoad(int recordsPerBatch, int backlogMessageCount) {
    List<String> leaders = shards.listLeaderAddresses();
    ThreadSample startThreads = ThreadSample.readProcesses(stores.localNodes());
    statistics.commitLatencies = new LatencySummary.Recorder();
    long startCpuNanos = readGeneratorCpuNanos();
    long startNanos = System.nanoTime();
    long startRecordCount = statistics.committedRecordCount.sum();
    long startBatchCount = statistics.committedBatchCount.sum();
    long startBytes = statistics.committedBytes.sum();
    continueLoad(options.duration());
    double recordCount = (double) (statistics.committedRecordCount.sum() - startRecordCount);
    double elapsedNanos = (double) (System.nanoTime() - startNanos);
    var measurement =
        new StoreReport.Measurement(
            recordsPerBatch,
            backlogMessageCount,
            1e9 * recordCount / elapsedNanos,
            recordCount / Math.max(1, statistics.committedBatchCount.sum() - startBatchCount),
            (statistics.committedBytes.sum() - startBytes) / Math.max(1, recordCount),
            statistics.commitLatencies.summarize(),
            (readGeneratorCpuNanos() - startCpuNanos) / elapsedNanos,
            ThreadSample.readProcesses(stores.localNodes())
                .computeUsageSince(startThreads, leaders));
    measurements.add(measurement);
    progress.accept(StoreReport.formatMeasurement(measurement));
  }

  private static long readGeneratorCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  private void continueLoad(Duration duration) {
    Polling.waitUntil(
        duration,
        () -> {
          fleet.requireNoFailure();
          return false;
        });
  }

  private void drainMessages(int recordsPerBatch) {
    setLoad(recordsPerBatch, 0, /* consumesMessages= */ true);
    waitUntilZero("calls without a response", statistics::countOpenCalls);
    waitUntilCommitted();
    waitUntilZero("unconsumed messages", this::countStoredMessages);
    progress.accept("All messages are consumed");
  }

  private long countStoredMessages() {
    return shards.sumStatuses(status -> status.queuedInputCount() + status.outboxMessageCount());
  }

  private void waitUntilCommitted() {
    waitUntilZero(
        "uncommitted records",
        () -> statistics.writtenRecordCount.sum() - statistics.committedRecordCount.sum());
  }

  /** Throws if {@code remainingCount} is positive and constant for {@link #PROGRESS_TIMEOUT}. */
  private void waitUntilZero(String description, LongSupplier remainingCount) {
    for (long count = remainingCount.getAsLong(); count > 0; count = remainingCount.getAsLong()) {
      long previousCount = count;
      Polling.requireWithin(
          PROGRESS_TIMEOUT,
          count + " " + description,
          () -> {
            fleet.requireNoFailure();
            return remainingCount.getAsLong() != previousCount;
          });
      Polling.sleepFor(Duration.ofMillis(20));
    }
    fleet.requireNoFailure();
  }
}
