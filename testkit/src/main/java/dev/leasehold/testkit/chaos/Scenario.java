package dev.leasehold.testkit.chaos;

import java.util.Locale;
import java.util.function.Consumer;

/**
 * The fault tests on real processes. Each runs under load, checks its history against every
 * promise, and adds conditions of its own. testkit/README.md describes them.
 */
public enum Scenario {
  WORKER_KILL,
  WORKER_PAUSE,
  WORKER_ISOLATION,
  STORE_LEADER_KILL,
  FULL_RESTART,
  CROSSING_CHAINS,
  AUCTION_KILL,
  HOT_SWAP,
  LOST_ACKNOWLEDGEMENT,
  LATE_WRITE,
  STORE_PAUSE,
  STALE_MAJORITY,
  LEADER_UNREACHABLE,
  STORE_LINK_FAILURE,
  PARTIAL_PARTITION,
  DOUBLE_FAILURE,
  STORE_LOSS,
  SLOW_WORKER,
  SLOW_LEADER,
  OVERLOAD,
  COLD_START,
  LONG_STOP,
  ROLLING_RESTART,
  ZONE_LOSS,
  RANDOM,
  /** Needs two gateways. */
  GATEWAY_FAILURE,
  /** Needs so many workers that some do not serve shard 0. */
  CELL_LOSS,
  /** Leaves the cluster with as many shards, but other IDs. */
  RESIZE,
  /** Likewise. */
  RESIZE_FAULTS,
  /** Leaves the cluster with a fourth worker. */
  SCALE_OUT,
  /** Leaves the cluster with a fourth store node. */
  ZONES;

  /**
   * Runs on a healthy cluster, at most once per cluster, and may leave nodes stopped. The history
   * is {@code NAME.jsonl} in the cluster's directory.
   *
   * @throws AssertionError if a promise or a condition of the scenario is violated
   */
  public void run(ProxiedCluster cluster, long seed, boolean fullSize, Consumer<String> output)
      throws Exception {
    try (ScenarioRun run = new ScenarioRun(cluster, toString(), seed, fullSize, output)) {
      switch (this) {
        case WORKER_KILL -> WorkerScenarios.killWorker(run);
        case WORKER_PAUSE -> WorkerScenarios.pauseWorker(run);
        case CROSSING_CHAINS -> WorkerScenarios.killDuringChains(run);
        case AUCTION_KILL -> WorkerScenarios.killAuctionWorker(run);
        case WORKER_ISOLATION -> NetworkScenarios.isolateWorker(run);
        case LOST_ACKNOWLEDGEMENT -> NetworkScenarios.loseAcknowledgements(run);
        case LATE_WRITE -> NetworkScenarios.delayWritePastFailover(run);
        case STORE_LEADER_KILL -> StoreScenarios.killLeader(run);
        case STORE_PAUSE -> StoreScenarios.pauseLeaders(run);
        case STALE_MAJORITY -> StoreScenarios.exposeStaleMajority(run);
        case LEADER_UNREACHABLE -> PartitionScenarios.disconnectWorkersFromLeader(run);
        case STORE_LINK_FAILURE -> PartitionScenarios.deployAcrossFailedStoreLinks(run);
        case PARTIAL_PARTITION -> PartitionScenarios.deployAcrossPartialPartitions(run);
        case DOUBLE_FAILURE -> StoreScenarios.failLeaderWithWorkers(run);
        case STORE_LOSS -> StoreScenarios.restartStoreAfterLoss(run);
        case SLOW_WORKER -> SlowNodeScenarios.slowDownWorkers(run);
        case SLOW_LEADER -> SlowNodeScenarios.slowDownLeaders(run);
        case OVERLOAD -> OverloadScenario.overloadWorkers(run);
        case FULL_RESTART -> RestartScenarios.restartAllNodes(run);
        case COLD_START -> RestartScenarios.startOneWorkerFirst(run);
        case LONG_STOP -> RestartScenarios.stopForOverAMinute(run);
        case ROLLING_RESTART -> MaintenanceScenarios.restartEachNode(run);
        case HOT_SWAP -> MaintenanceScenarios.deployMigration(run);
        case SCALE_OUT -> MaintenanceScenarios.addWorker(run);
        case ZONES -> MaintenanceScenarios.assignZones(run);
        case ZONE_LOSS -> ZoneLossScenario.killZone(run);
        case RESIZE -> new ResizeScenarios(run).resizeCluster();
        case RESIZE_FAULTS -> new ResizeScenarios(run).resizeUnderFaults();
        case GATEWAY_FAILURE -> CellScenarios.failGateway(run);
        case CELL_LOSS -> CellScenarios.killCell(run);
        case RANDOM -> new RandomFaults(run).injectFaults();
      }
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
