package dev.leasehold.testkit.chaos;

import static dev.leasehold.testkit.chaos.ScenarioRun.require;

import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.testkit.history.EffectLog;
import dev.leasehold.testkit.history.History;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.TestWorld;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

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
      List<EffectLog.Entry> ticks =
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
            ? run.createCreatureOptions(15_000).withoutShortTimeouts()
            : run.createMixedOptions(/* usesShortTimeouts= */ false));
    for (LocalNode node : run.nodes.getNodes()) {
      restartNode(run, node.name());
    }
    requireNoFailedAttempt(run.finishAndCheck());
  }

  /**
   * Puts two store nodes into one zone, so every shard needs a replica on each of the other two.
   */
  static void assignZones(ScenarioRun run) throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ false));
    String addedStore = run.nodes.addNode(NodeRole.STORE).name();
    Map<String, String> zones =
        Map.of("store-1", "a", "store-2", "a", "store-3", "b", addedStore, "c");
    setZones(run, zones);
    for (LocalNode store : run.nodes.getStores()) {
      restartNode(run, store.name());
    }
    Liveness.waitUntil(
        "every shard has one replica in each zone",
        () ->
            run.nodes
                    .getStatus()
                    .path("shards")
                    .valueStream()
                    .filter(
                        shard ->
                            shard
                                .path("replicas")
                                .valueStream()
                                .map(replica -> zones.getOrDefault(replica.asText(), ""))
                                .sorted()
                                .toList()
                                .equals(List.of("a", "b", "c")))
                    .count()
                == run.nodes.readShardIds().size());
    requireNoFailedAttempt(run.finishAndCheck());
  }

  /** Takes effect at the next start of each node that {@code zones} names. */
  static void setZones(ScenarioRun run, Map<String, String> zones) {
    run.nodes
        .getCommandLines()
        .setExtraArguments(
            node ->
                zones.containsKey(node.name())
                    ? List.of("--zone=" + zones.get(node.name()))
                    : List.of());
  }

  static void addWorker(ScenarioRun run) throws Exception {
    LoadOptions options = run.createCreatureOptions(run.fullSize ? 15_000 : 600);
    CheckedLoad load = run.startLoad(options.withoutShortTimeouts());
    load.startChains(16, 48);
    String worker = run.nodes.addNode(NodeRole.WORKER).name();
    run.runFault(
        "add-worker",
        worker,
        () -> {
          run.nodes.startNode(worker);
          run.nodes.waitUntilReady(worker);
          Liveness.waitUntil(
              worker + " owns a tenth of the objects",
              () ->
                  run.countCreaturesByWorker().getOrDefault(worker, 0)
                      >= options.workload().counterCount() / 10);
        });
    run.finishAndCheck();
  }

  static void restartNode(ScenarioRun run, String name) throws Exception {
    run.runFault(
        "restart",
        name,
        () -> {
          run.nodes.stopNode(name);
          run.nodes.startNode(name);
          run.nodes.waitUntilReady(name);
        });
  }

  /** Exempts only the attempts that were sent to a worker between its SIGTERM and its readiness. */
  static void requireNoFailedAttempt(History history) {
    List<HistoryEvent.Fault> faults = history.listEvents(HistoryEvent.Fault.class);
    Set<Long> exemptIds =
        history.listEvents(HistoryEvent.Invocation.class).stream()
            .filter(
                invocation ->
                    faults.stream()
                        .anyMatch(
                            fault ->
                                fault.target().equals(invocation.gateway())
                                    && fault.startMicros() <= invocation.timeMicros()
                                    && invocation.timeMicros() <= fault.endMicros()))
            .map(HistoryEvent.Invocation::attemptId)
            .collect(Collectors.toSet());
    for (HistoryEvent.Completion completion : history.listEvents(HistoryEvent.Completion.class)) {
      require(
          !completion.isRetryable() || exemptIds.contains(completion.attemptId()),
          "an attempt failed: " + completion);
    }
  }
}
