package dev.leasehold.testkit.chaos;

import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.testkit.history.Call;
import dev.leasehold.testkit.history.CheckReport;
import dev.leasehold.testkit.history.History;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.HistoryFile;
import dev.leasehold.testkit.history.Operation;
import dev.leasehold.testkit.history.WorkloadOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The two phases of a test in which a power loss ends every process, this one included. */
public final class PowerLossRun {
  private static final int RETRIED_OPERATION_COUNT = 2000;

  private PowerLossRun() {}

  /**
   * Creates a cluster and keeps it under load for {@code duration}, expecting to be killed first.
   */
  public static void driveLoad(
      Path dataDirectory, Path historyFile, long seed, Duration duration, Consumer<String> output)
      throws Exception {
    int operationsPerSecond = 50 * Runtime.getRuntime().availableProcessors();
    LoadOptions options =
        new LoadOptions(
            seed,
            new WorkloadOptions("power", WorkloadOptions.Mix.ALL, 100, 20, 2),
            operationsPerSecond,
            false,
            false);
    try (ProxiedCluster cluster = ProxiedCluster.start(dataDirectory, /* fullSize= */ false);
        CheckedLoad load = CheckedLoad.start(cluster.getNodes(), options, historyFile)) {
      load.startChains(4, 8);
      load.waitForSuccesses(100);
      output.accept("the load is running; cut the power now");
      Thread.sleep(duration);
      throw new AssertionError(
          "no power loss occurred within %d s".formatted(duration.toSeconds()));
    }
  }

  /** Restarts the cluster, retries the latest operations, completes the history and checks it. */
  public static void recoverAndCheck(Path dataDirectory, Path historyFile, Consumer<String> output)
      throws Exception {
    List<HistoryEvent> events = HistoryFile.readEvents(historyFile);
    List<Operation> latestOperations =
        new History(events).getCalls().stream().map(Call::operation).toList().reversed();
    LocalCluster nodes = LocalCluster.open(dataDirectory);
    for (LocalNode node : nodes.getNodes()) {
      if (nodes.findProcess(node.name()).isPresent()) {
        throw new IllegalStateException(
            node.name() + " is still running, so no power loss occurred");
      }
    }
    try (ProxiedCluster cluster = ProxiedCluster.adopt(nodes);
        HistoryRecorder recorder = new HistoryRecorder(historyFile, events)) {
      recorder.record(
          new HistoryEvent.Fault(
              "power-loss", "all", recorder.getTimeMicros(), recorder.getTimeMicros()));
      cluster.restoreAllNodes();
      try (RecordingClient client = new RecordingClient(nodes, recorder)) {
        Liveness.runForEach(
            latestOperations.stream().limit(RETRIED_OPERATION_COUNT).toList(),
            client::executeOperation);
        CheckReport report = CheckReport.check(FinalStates.collect(nodes, client, recorder));
        report.requirePassed();
        output.accept("no violation in " + report.formatSummary());
      }
    }
  }
}
