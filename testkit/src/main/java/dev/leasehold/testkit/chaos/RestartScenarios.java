package dev.leasehold.testkit.chaos;

import static dev.leasehold.testkit.chaos.ScenarioRun.require;

import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.testkit.history.EffectLog;
import dev.leasehold.testkit.history.History;
import dev.leasehold.testkit.history.Operation;
import dev.leasehold.testkit.history.TestWorld;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/** Scenarios in which every process is killed. */
final class RestartScenarios {
  private RestartScenarios() {}

  static void restartAllNodes(ScenarioRun run) throws Exception {
    CheckedLoad load = run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true));
    load.startChains(4, 8);
    load.waitForSuccesses(100);
    List<Operation> appends =
        run.listCounterIds().stream()
            .map(counter -> run.createOperation(counter, "append"))
            .toList();
    Liveness.runForEach(appends, load.getClient()::executeOperation);
    run.killAllNodes();
    run.restoreAllNodes();
    // The checker requires these retries to get the replies that were saved before the kill.
    Liveness.runForEach(appends, load.getClient()::executeOperation);
    run.finishAndCheck();
  }

  static void startOneWorkerFirst(ScenarioRun run) throws Exception {
    int creatureCount = run.fullSize ? 15_000 : 600;
    run.startLoad(run.createCreatureOptions(creatureCount));
    run.killAllNodes();
    for (LocalNode store : run.nodes.getStores()) {
      run.nodes.startNode(store.name());
    }
    run.nodes.startNode("worker-1");
    run.nodes.waitUntilReady("worker-1");
    run.restoreAllNodes();
    long readyMillis = System.currentTimeMillis();
    Liveness.waitUntil(
        "no worker owns more than half of the objects",
        () -> {
          Collection<Integer> counts = run.countCreaturesByWorker().values();
          int totalCount = counts.stream().mapToInt(Integer::intValue).sum();
          return totalCount == creatureCount && 2 * Collections.max(counts) <= totalCount;
        });
    run.printLine(
        "objects per worker after %d ms: %s"
            .formatted(System.currentTimeMillis() - readyMillis, run.countCreaturesByWorker()));
    run.finishAndCheck();
  }

  /** After a stop of over 60 s, every missed tick runs, at no more than twice the normal rate. */
  static void stopForOverAMinute(ScenarioRun run) throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true));
    long killMillis = System.currentTimeMillis();
    run.killAllNodes();
    Thread.sleep(61_000);
    long restartMillis = System.currentTimeMillis();
    run.restoreAllNodes();
    run.writeAllCounters();
    // The catch-up takes as long as the outage. The final check then counts each counter's ticks.
    Thread.sleep(System.currentTimeMillis() - killMillis);
    History history = run.finishAndCheck();
    for (String counter : run.listCounterIds()) {
      List<EffectLog.Entry> ticks =
          history.getLog(counter).listTicks().stream()
              .filter(tick -> tick.timeMillis() > restartMillis)
              .toList();
      require(
          ticks.size() >= 4,
          "%s ran only %d ticks after the restart".formatted(counter, ticks.size()));
      long elapsedMillis = ticks.getLast().timeMillis() - ticks.getFirst().timeMillis();
      require(
          ticks.size() <= 2 * elapsedMillis / TestWorld.getTickIntervalMillis(counter) + 3,
          "%s ran %d ticks in %d ms after the restart"
              .formatted(counter, ticks.size(), elapsedMillis));
    }
  }
}
