package dev.leasehold.testkit.chaos;

import static dev.leasehold.testkit.chaos.ScenarioRun.require;

import dev.leasehold.admin.cluster.LocalNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Scenarios in which some links fail, while a majority of the store and a worker stay connected.
 */
final class PartitionScenarios {
  /** Longer than every period for which a node declines a leadership that it has resigned. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(35);

  private static final int PARTITION_COUNT = 5;

  private PartitionScenarios() {}

  static void disconnectWorkersFromLeader(ScenarioRun run) throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true));
    injectUnreachableLeader(run, /* resetsConnections= */ true);
    run.restoreAllNodes();
    String store = injectUnreachableLeader(run, /* resetsConnections= */ false);
    for (long second = 0; second < OBSERVATION_PERIOD.toSeconds(); second++) {
      Thread.sleep(1000);
      require(
          !run.cluster.listShardLeaders().contains(store),
          "leadership returned to the unreachable " + store);
    }
    run.restoreAllNodes();
    run.finishAndCheck();
  }

  /** Disconnects all workers from a leader that its peers still reach, and returns its name. */
  static String injectUnreachableLeader(ScenarioRun run, boolean resetsConnections)
      throws Exception {
    String store = run.cluster.findStoreLeader();
    for (LocalNode worker : run.nodes.getWorkers()) {
      failLink(run, worker.name(), store, resetsConnections);
    }
    run.runFault(
        resetsConnections ? "refuse-workers" : "block-workers", store, run::requireLiveness);
    return store;
  }

  static void deployAcrossFailedStoreLinks(ScenarioRun run) throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true));
    for (int number = 1; number <= 3; number++) {
      injectStoreLinkFailure(run, "store-" + number, "store-" + (number % 3 + 1), number == 2);
      deployAndRequireLiveness(run);
      run.restoreAllNodes();
    }
    run.finishAndCheck();
  }

  static void injectStoreLinkFailure(
      ScenarioRun run, String first, String second, boolean resetsConnections) throws Exception {
    run.runFault(
        "fail-link", first + "," + second, () -> failLink(run, first, second, resetsConnections));
  }

  static void deployAcrossPartialPartitions(ScenarioRun run) throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true));
    SplittableRandom random = new SplittableRandom(run.seed);
    for (int count = 0; count < PARTITION_COUNT; count++) {
      injectPartialPartition(run, random);
      deployAndRequireLiveness(run);
      run.restoreAllNodes();
    }
    run.finishAndCheck();
  }

  /** Fails about half of the links, but none among a majority of the store nodes and one worker. */
  static void injectPartialPartition(ScenarioRun run, SplittableRandom random) throws Exception {
    List<LocalNode> stores = new ArrayList<>(run.nodes.getStores());
    Collections.shuffle(stores, random);
    List<LocalNode> clients = new ArrayList<>(run.nodes.getWorkers());
    List<LocalNode> connectedNodes = new ArrayList<>(stores.subList(0, stores.size() / 2 + 1));
    connectedNodes.add(clients.get(random.nextInt(clients.size())));
    List<String> failedLinks = new ArrayList<>();
    for (LocalNode store : stores) {
      for (LocalNode client : clients) {
        if (!connectedNodes.containsAll(List.of(client, store)) && random.nextBoolean()) {
          failLink(run, client.name(), store.name(), random.nextBoolean());
          failedLinks.add(client.name() + "/" + store.name());
        }
      }
      clients.add(store);
    }
    run.runFault("partial-partition", String.join(",", failedLinks), run::requireLiveness);
  }

  private static void failLink(
      ScenarioRun run, String first, String second, boolean resetsConnections) {
    if (resetsConnections) {
      run.proxy.refuseConnections(first, second);
      run.proxy.refuseConnections(second, first);
    } else {
      run.proxy.block(first, second);
      run.proxy.block(second, first);
    }
  }

  private static void deployAndRequireLiveness(ScenarioRun run) throws Exception {
    run.deployNextRevision();
    run.requireLiveness();
  }
}
