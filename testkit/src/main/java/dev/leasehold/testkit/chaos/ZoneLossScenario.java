package dev.leasehold.testkit.chaos;

import dev.leasehold.admin.cluster.LocalNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Kills the store nodes, workers and gateways of one of three zones at once. */
final class ZoneLossScenario {
  private static final List<String> ZONES = List.of("a", "b", "c");

  /** The second zone, so that a single gateway survives. */
  private static final String LOST_ZONE = "b";

  private static final Duration FURTHER_RESTART_DELAY = Duration.ofMinutes(1);

  private ZoneLossScenario() {}

  /** With five replicas, the three remaining ones must also survive a restart a minute later. */
  static void killZone(ScenarioRun run) throws Exception {
    CheckedLoad load = run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true));
    Map<String, String> zonesByNode = assignZones(run);
    load.startChains(2, 8);
    run.writeAllCounters();
    run.killNodes(
        zonesByNode.keySet().stream()
            .filter(name -> LOST_ZONE.equals(zonesByNode.get(name)))
            .toList());
    run.requireLiveness();
    run.deployNextRevision();
    if (run.nodes.getStores().size() >= 5) {
      Thread.sleep(FURTHER_RESTART_DELAY);
      run.killNode("store-1");
      run.nodes.startNode("store-1");
      run.nodes.waitUntilReady("store-1");
      run.requireLiveness();
    }
    run.restoreAllNodes();
    run.writeAllCounters();
    run.finishAndCheck();
  }

  /** Spreads the nodes of each role over the zones, and restarts them in turn. */
  private static Map<String, String> assignZones(ScenarioRun run) throws Exception {
    Map<String, String> zonesByNode = new HashMap<>();
    for (List<LocalNode> nodes :
        List.of(run.nodes.getStores(), run.nodes.getWorkers(), run.nodes.getGateways())) {
      for (int index = 0; index < nodes.size(); index++) {
        zonesByNode.put(nodes.get(index).name(), ZONES.get(index % ZONES.size()));
      }
    }
    MaintenanceScenarios.setZones(run, zonesByNode);
    for (LocalNode node : run.nodes.getNodes()) {
      MaintenanceScenarios.restartNode(run, node.name());
    }
    return zonesByNode;
  }
}
