package dev.leasehold.testkit.chaos;

import static dev.leasehold.testkit.chaos.ScenarioRun.require;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.Operation;
import dev.leasehold.testkit.history.Outcome;
import java.util.ArrayList;
import java.util.List;

/** Scenarios for a cluster with gateways, whose workers each serve only some of the shards. */
final class CellScenarios {
  private CellScenarios() {}

  /** Isolates, pauses and kills a gateway. No object may change its owner because of that. */
  static void failGateway(ScenarioRun run) throws Exception {
    require(run.nodes.getGateways().size() >= 2, "the scenario needs --gateways 2 or more");
    LocalNode gateway = run.nodes.getGateways().getLast();
    RecordingClient client =
        run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true)).getClient();
    waitForAssignedCells(run);
    long initialExpiredCount = run.cluster.sumShardCounter("expiredRegistrationCount");
    run.isolateNode(
        gateway.name(),
        () -> {
          Thread.sleep(2100);
          Liveness.runForEach(
              run.listCounterIds(),
              object -> {
                HistoryEvent.Completion completion =
                    client.sendAttempt(
                        run.createOperation(object, "append"),
                        gateway,
                        RecordingClient.ATTEMPT_TIMEOUT);
                require(
                    completion.code().equals("unavailable"),
                    "the isolated %s answered with %s".formatted(gateway.name(), completion));
              });
          run.writeAllCounters();
        });
    Operation append = run.createOperation(run.listCounterIds().getFirst(), "append");
    Liveness.waitUntil(
        gateway.name() + " serves calls again",
        () ->
            client.sendAttempt(append, gateway, RecordingClient.ATTEMPT_TIMEOUT).outcome()
                == Outcome.OK);
    run.pauseNode(gateway.name(), () -> Thread.sleep(3000));
    run.killNode(gateway.name());
    run.writeAllCounters();
    long expiredCount =
        run.cluster.sumShardCounter("expiredRegistrationCount") - initialExpiredCount;
    require(expiredCount == 0, expiredCount + " registrations expired");
    run.finishAndCheck();
  }

  /** Kills every worker of shard 0. Substitutes must run its objects, and leave it afterwards. */
  static void killCell(ScenarioRun run) throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true)).startChains(2, 8);
    List<String> cell = listNames(waitForAssignedCells(run).path("shards").path(0).path("cell"));
    require(
        cell.size() < run.nodes.getWorkers().size(),
        "every worker serves shard 0; the scenario needs more --workers or --shards");
    run.writeAllCounters();
    run.killNodes(cell);
    run.requireLiveness();
    run.deployNextRevision();
    run.restoreAllNodes();
    List<String> restoredCell =
        listNames(waitForAssignedCells(run).path("shards").path(0).path("workers"));
    require(
        restoredCell.equals(cell),
        "shard 0 had the workers %s, and now has %s".formatted(cell, restoredCell));
    run.writeAllCounters();
    run.finishAndCheck();
  }

  /** Returns the status once every worker serves exactly the shards that are assigned to it. */
  private static JsonNode waitForAssignedCells(ScenarioRun run) throws Exception {
    List<JsonNode> statuses = new ArrayList<>();
    Liveness.waitUntil(
        "every worker serves its assigned shards",
        () -> {
          statuses.add(run.cluster.fetchCompleteStatus());
          JsonNode shards = statuses.getLast().path("shards");
          return shards
                  .valueStream()
                  .allMatch(shard -> shard.path("cell").equals(shard.path("workers")))
              && shards
                      .valueStream()
                      .flatMap(shard -> shard.path("cell").valueStream())
                      .distinct()
                      .count()
                  == run.nodes.getWorkers().size();
        });
    return statuses.getLast();
  }

  private static List<String> listNames(JsonNode names) {
    return names.valueStream().map(JsonNode::asText).toList();
  }
}
