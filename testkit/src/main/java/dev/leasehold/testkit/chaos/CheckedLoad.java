package dev.leasehold.testkit.chaos;

import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.concurrent.Task;
import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.testkit.history.History;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.Operation;
import dev.leasehold.testkit.history.Outcome;
import dev.leasehold.testkit.history.TestWorld;
import dev.leasehold.testkit.history.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Open-loop load on a cluster that runs the {@link TestWorld}, with the history checker on.
 *
 * {@snippet :
 * try (LocalCluster cluster = LocalCluster.start(directory, size, TestWorld.writeTo(world, 1));
 *     CheckedLoad load = CheckedLoad.start(cluster, LoadOptions.createSmall("drain"))) {
 *   load.runFault("drain", "worker-1", () -> cluster.stopNode("worker-1"));
 *   CheckReport.check(load.finish()).requirePassed();
 * }
 * }
 */
public final class CheckedLoad implements AutoCloseable {
  private static final int MIN_SUCCESS_COUNT = 100;
  private static final int SUBSCRIBED_COUNTER_COUNT = 2;
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);

  /** Operations are skipped while this many seconds of load are unanswered. */
  private static final int MAX_BACKLOG_SECONDS = 5;

  private final LocalCluster cluster;
  private final LoadOptions options;
  private final Workload workload;
  private final HistoryRecorder recorder;
  private final RecordingClient client;
  private final RecordingWatchers watchers;
  private final TaskGroup operations;
  private final TaskGroup backgroundTasks = Liveness.createTaskGroup(256);
  private final TaskGroup subscribers = Liveness.createTaskGroup(SUBSCRIBED_COUNTER_COUNT);
  private final Set<String> succeededTokens = ConcurrentHashMap.newKeySet();

  private CheckedLoad(LocalCluster cluster, LoadOptions options, Path historyFile)
      throws IOException {
    this.cluster = cluster;
    this.options = options;
    workload = new Workload(options.seed(), options.workload());
    recorder = new HistoryRecorder(Files.createFile(historyFile), List.of());
    client = new RecordingClient(cluster, recorder);
    watchers = new RecordingWatchers(recorder);
    operations = Liveness.createTaskGroup(MAX_BACKLOG_SECONDS * options.operationsPerSecond());
  }

  /** Starts a load whose history is {@code KEY_PREFIX.jsonl} in the cluster's directory. */
  public static CheckedLoad start(LocalCluster cluster, LoadOptions options) throws Exception {
    return start(
        cluster,
        options,
        cluster.getDirectory().resolve(options.workload().keyPrefix() + ".jsonl"));
  }

  /** Creates the objects, starts the load, and returns once operations succeed. */
  public static CheckedLoad start(LocalCluster cluster, LoadOptions options, Path historyFile)
      throws Exception {
    CheckedLoad load = new CheckedLoad(cluster, options, historyFile);
    try {
      load.startTasks();
      return load;
    } catch (Exception | AssertionError e) {
      load.close();
      throw e;
    }
  }

  /**
   * Runs a fault or an operator's action, and records its interval. A run must have at least one.
   */
  public void runFault(String kind, String target, Task action) throws Exception {
    long startMicros = recorder.getTimeMicros();
    try {
      action.run();
    } finally {
      recorder.record(new HistoryEvent.Fault(kind, target, startMicros, recorder.getTimeMicros()));
    }
  }

  /** Deploys a revision of the test world, which must be higher than every earlier one. */
  public void deployRevision(int revision) throws IOException, InterruptedException {
    cluster
        .createAdminClient()
        .deploy(TestWorld.writeTo(cluster.getDirectory().resolve("world-" + revision), revision));
    recorder.record(new HistoryEvent.Deployment(revision, recorder.getTimeMicros()));
  }

  /** Waits until {@code count} more operations have succeeded. */
  public void waitForSuccesses(int count) throws Exception {
    int expectedCount = succeededTokens.size() + count;
    Liveness.waitUntil(
        count + " more operations have succeeded", () -> succeededTokens.size() >= expectedCount);
  }

  /**
   * Stops the load, settles the world and returns the complete history. It fails if an operation
   * still has no final answer after 60 s, so end all faults that prevent progress first.
   */
  public History finish() throws Exception {
    waitForSuccesses(MIN_SUCCESS_COUNT / 2);
    backgroundTasks.close();
    backgroundTasks.throwFirstFailure();
    operations.awaitTasks();
    History history = FinalStates.collect(cluster, client, recorder);
    subscribers.throwFirstFailure();
    client.finishSubscriptions(history);
    watchers.finishWatches(history);
    return new History(recorder.copyEvents());
  }

  public RecordingClient getClient() {
    return client;
  }

  @Override
  public void close() throws IOException {
    backgroundTasks.close();
    subscribers.close();
    operations.close();
    watchers.close();
    client.close();
    recorder.close();
  }

  List<String> listObjectIds() {
    return Workload.listObjectIds(recorder.copyEvents());
  }

  /** Applies {@code function} to the workload, excluding the thread that generates operations. */
  <T> T useWorkload(Function<Workload, T> function) {
    synchronized (workload) {
      return function.apply(workload);
    }
  }

  /** Keeps {@code count} chains of {@code depth} nested calls in flight until the load ends. */
  void startChains(int count, int depth) {
    for (int index = 0; index < count; index++) {
      backgroundTasks.trySubmitTask(
          "chains",
          () -> {
            while (true) {
              client.executeOperation(useWorkload(generator -> generator.createChain(depth)));
            }
          });
    }
  }

  private void startTasks() throws Exception {
    recorder.record(
        HistoryEvent.Header.of(
            options.seed(),
            MIN_SUCCESS_COUNT,
            /* requiresFault= */ true,
            options.checksTickSchedule()));
    Liveness.runForEach(
        workload.createSetupOperations(),
        operation -> {
          HistoryEvent.Completion completion = client.executeOperation(operation);
          if (completion.outcome() != Outcome.OK) {
            throw new AssertionError(
                "%s failed with %s".formatted(operation, completion.body().asText()));
          }
        });
    List<String> counterIds = workload.listCounterIds();
    for (String counterId : counterIds.subList(0, SUBSCRIBED_COUNTER_COUNT)) {
      subscribers.trySubmitTask("subscriber", () -> client.recordEvents(counterId));
    }
    watchers.startWatchers(cluster, counterIds.subList(0, SUBSCRIBED_COUNTER_COUNT));
    backgroundTasks.trySubmitTask(
        "inspector",
        () -> {
          for (int index = 0; ; index = (index + 1) % counterIds.size()) {
            client.inspectObject(counterIds.get(index));
            Thread.sleep(250);
          }
        });
    backgroundTasks.trySubmitTask("generator", this::generateOperations);
    waitForSuccesses(MIN_SUCCESS_COUNT / 2);
  }

  private void generateOperations() throws InterruptedException {
    SplittableRandom random = new SplittableRandom(options.seed()).split();
    long intervalNanos = 1_000_000_000L / options.operationsPerSecond();
    for (long dueNanos = System.nanoTime(); ; dueNanos += intervalNanos) {
      // Operations start in bursts of about 6, so that they race even at a low rate.
      if (random.nextInt(6) == 0) {
        Thread.sleep(Duration.ofNanos(Math.max(0, dueNanos - System.nanoTime())));
      }
      Operation operation =
          useWorkload(generator -> generator.nextOperation(System.currentTimeMillis()));
      Duration timeout =
          options.usesShortTimeouts() && random.nextBoolean()
              ? SHORT_TIMEOUT
              : RecordingClient.ATTEMPT_TIMEOUT;
      int maxAttemptCount =
          options.usesShortTimeouts() && random.nextInt(4) == 0 ? 1 : Integer.MAX_VALUE;
      operations.trySubmitTask(
          operation,
          () -> {
            if (client.executeOperation(operation, timeout, maxAttemptCount).outcome()
                == Outcome.OK) {
              succeededTokens.add(operation.token());
            }
          });
    }
  }
}
