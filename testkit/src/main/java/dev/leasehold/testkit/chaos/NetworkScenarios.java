package dev.leasehold.testkit.chaos;

import static dev.leasehold.testkit.chaos.ScenarioRun.require;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.testkit.chaos.ScenarioRun.Ownership;
import dev.leasehold.testkit.history.HistoryEvent.Completion;
import dev.leasehold.testkit.history.Operation;
import dev.leasehold.testkit.history.Outcome;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Scenarios in which the network between a worker and the store fails. */
final class NetworkScenarios {
  private NetworkScenarios() {}

  static void isolateWorker(ScenarioRun run) throws Exception {
    RecordingClient client =
        run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true)).getClient();
    Ownership target = run.findWorkerWithMostObjects(run.listCounterIds());
    LocalNode gateway = run.nodes.getNode(target.worker());
    run.isolateNode(
        target.worker(),
        () -> {
          Thread.sleep(2100);
          double initialTurnCount = readTurnCount(run, gateway);
          Liveness.runForEach(
              target.epochs().keySet(),
              object -> {
                for (String method : List.of("read", "append")) {
                  Completion completion =
                      client.sendAttempt(
                          run.createOperation(object, method),
                          gateway,
                          RecordingClient.ATTEMPT_TIMEOUT);
                  require(
                      completion.code().equals("unavailable"),
                      "the isolated %s answered %s with %s"
                          .formatted(gateway.name(), method, completion));
                }
              });
          run.writeAllCounters();
          Thread.sleep(1000);
          double turnCount = readTurnCount(run, gateway);
          require(
              initialTurnCount > 0 && turnCount == initialTurnCount,
              "the turn count of %s went from %s to %s without a lease"
                  .formatted(gateway.name(), initialTurnCount, turnCount));
        });
    Operation append = run.createOperation(run.listCounterIds().getFirst(), "append");
    Liveness.waitUntil(
        gateway.name() + " serves calls again",
        () ->
            client.sendAttempt(append, gateway, RecordingClient.ATTEMPT_TIMEOUT).outcome()
                == Outcome.OK);
    run.finishAndCheck();
  }

  /** Batches and calls reach the store and commit, but their acknowledgements are discarded. */
  static void loseAcknowledgements(ScenarioRun run) throws Exception {
    CheckedLoad load = run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true));
    load.startChains(4, 8);
    for (LocalNode worker : run.nodes.getWorkers()) {
      run.runFault(
          "lose-acknowledgements",
          worker.name(),
          () -> {
            run.nodes.getStores().forEach(store -> run.proxy.block(store.name(), worker.name()));
            Thread.sleep(500);
            run.proxy.resetConnections(worker.name());
            run.proxy.unblockAll();
          });
      run.writeAllCounters();
    }
    run.finishAndCheck();
  }

  /** The late write has the next version and tick number, so only fencing can reject it. */
  static void delayWritePastFailover(ScenarioRun run) throws Exception {
    RecordingClient client =
        run.startLoad(run.createCreatureOptions(300).withoutTickScheduleCheck()).getClient();
    Ownership target = run.findWorkerWithMostObjects(run.listCounterIds().subList(150, 300));
    List<LocalNode> otherWorkers =
        run.nodes.getWorkers().stream()
            .filter(worker -> !worker.name().equals(target.worker()))
            .toList();
    AdminClient admin = run.nodes.createAdminClient(otherWorkers, run.nodes.readAdminToken());
    long initialRejectedCount = run.cluster.sumShardCounter("rejectedRecordCount");
    Map<String, JsonNode> statesAfterFailover = new ConcurrentHashMap<>();
    try {
      run.nodes.getStores().forEach(store -> run.proxy.block(target.worker(), store.name()));
      Thread.sleep(400);
      run.pauseNode(
          target.worker(),
          () -> {
            admin.setTicksPaused(true);
            Liveness.runForEach(
                target.epochs().entrySet(),
                lease -> {
                  JsonNode document = admin.inspect(lease.getKey());
                  require(
                      document.path("epoch").asLong() > lease.getValue(),
                      lease.getKey() + " was read under its old epoch");
                  statesAfterFailover.put(lease.getKey(), document.required("state"));
                });
            run.proxy.unblockAll();
          });
      Liveness.waitUntil(
          "the store has rejected a late write",
          () -> run.cluster.sumShardCounter("rejectedRecordCount") > initialRejectedCount);
      Thread.sleep(500);
      Liveness.runForEach(
          statesAfterFailover.entrySet(),
          expected ->
              require(
                  client.inspectObject(expected.getKey()).path("state").equals(expected.getValue()),
                  "a late write changed " + expected.getKey()));
    } finally {
      admin.setTicksPaused(false);
    }
    run.finishAndCheck();
  }

  private static double readTurnCount(ScenarioRun run, LocalNode worker)
      throws IOException, InterruptedException {
    AdminClient admin = run.nodes.createAdminClient(List.of(worker), run.nodes.readAdminToken());
    try (InputStream metrics =
        admin.openStream(
            "GET",
            "/metrics",
            HttpRequest.BodyPublishers.noBody(),
            RecordingClient.ATTEMPT_TIMEOUT)) {
      return new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("leasehold_turns_total"))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .sum();
    }
  }
}
