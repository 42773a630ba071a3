package dev.leasehold.testkit.chaos;

import static dev.leasehold.testkit.chaos.ScenarioRun.require;

import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.testkit.cluster.LocalNode;
import dev.leasehold.testkit.history.History;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.ObjectLog;
import dev.leasehold.testkit.history.TestWorld;
import java.util.List;

/** Scenarios in which an operator changes a healthy cluster. */
final class MaintenanceScenarios {
  private MaintenanceScenarios() {}

  static void deployMigration(ScenarioRun run) throws Exception {
    CheckedLoad load = run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ false));
    load.startChains(4, 8);
    Thread.sleep(1000);
    int revision = run.cluster.allocateRevision();
    int migratingRevision = revision % 2 == 0 ? revision : run.cluster.allocateRevision();
    long startMillis = System.currentTimeMillis();
    run.runFault(
        "deploy", "revision-" + migratingRevision, () -> load.deployRevision(migratingRevision));
    Thread.sleep(4000);
    long endMillis = System.currentTimeMillis();
    History history = run.finishAndCheck();
    requireNoFailedAttempt(history);
    for (String counter : run.listCounterIds()) {
      List<ObjectLog.Entry> ticks =
          history.getLog(counter).listTicks().stream()
              .filter(tick -> tick.timeMillis() >= startMillis && tick.timeMillis() < endMillis)
              .toList();
      double expectedCount =
          (double) (endMillis - startMillis) / TestWorld.getTickIntervalMillis(counter);
      require(
          Math.abs(ticks.size() - expectedCount) < 2,
          "%s ran %d ticks across the swap; expected %.1f"
              .formatted(counter, ticks.size(), expectedCount));
      require(
          ticks.getLast().revision() == migratingRevision,
          counter + " still ticks on the old release");
    }
  }

  /**
   * The end of the run calls every counter and inspects every object, so none can be unreachable.
   */
  static void restartEachNode(ScenarioRun run) throws Exception {
    run.startLoad(
        run.fullSize
            ? run.createCreatureOptions(15_000)
            : run.createMixedOptions(/* usesShortTimeouts= */ false));
    for (LocalNode node : run.nodes.getNodes()) {
      run.runFault(
          "restart",
          node.name(),
          () -> {
            run.nodes.stopNode(node.name());
            run.nodes.startNode(node.name());
            run.nodes.waitUntilReady(node.name());
          });
    }
    run.finishAndCheck();
  }

  static void addWorker(ScenarioRun run) throws Exception {
    LoadOptions options = run.createCreatureOptions(run.fullSize ? 15_000 : 600);
    CheckedLoad load =
        run.startLoad(
            new LoadOptions(
                options.seed(), options.workload(), options.operationsPerSecond(), false, true));
    load.startChains(16, 48);
    String worker = run.nodes.addNode(NodeRole.WORKER).name();
    run.runFault(
        "add-worker",
        worker,
        () -> {
          run.nodes.startNode(worker);
          run.nodes.waitUntilReady(worker);
          TaskGroup.waitUntil(
              worker + " owns a tenth of the objects",
              () ->
                  run.countCreaturesByWorker().getOrDefault(worker, 0)
                      >= options.workload().counterCount() / 10);
        });
    run.finishAndCheck();
  }

  private static void requireNoFailedAttempt(History history) {
    for (HistoryEvent.Completion completion : history.listEvents(HistoryEvent.Completion.class)) {
      require(!completion.isRetryable(), "an attempt failed: " + completion);
    }
  }
}
