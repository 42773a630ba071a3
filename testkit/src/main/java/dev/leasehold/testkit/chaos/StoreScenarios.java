package dev.leasehold.testkit.chaos;

import static dev.leasehold.testkit.chaos.ScenarioRun.require;

import dev.leasehold.admin.cluster.LocalNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;

/** Scenarios in which store nodes fail. */
final class StoreScenarios {
  private StoreScenarios() {}

  static void killLeader(ScenarioRun run) throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true)).startChains(4, 8);
    run.killNode(run.cluster.findStoreLeader());
    long killMillis = System.currentTimeMillis();
    run.writeAllCounters();
    run.printLine(
        "every counter accepted a write within %d ms"
            .formatted(System.currentTimeMillis() - killMillis));
    run.finishAndCheck();
  }

  /** A leader that resumes from a pause must not expire the leases of healthy workers. */
  static void pauseLeaders(ScenarioRun run) throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true));
    long initialExpiredCount = run.cluster.sumShardCounter("expiredRegistrationCount");
    run.pauseNode(run.cluster.findStoreLeader(), () -> Thread.sleep(3000));
    run.writeAllCounters();
    // With all replicas paused there is no election, so the old leaders can still commit.
    run.pauseNode(
        "store-1",
        () -> run.pauseNode("store-2", () -> run.pauseNode("store-3", () -> Thread.sleep(3000))));
    run.writeAllCounters();
    run.finishAndCheck();
    long expiredCount =
        run.cluster.sumShardCounter("expiredRegistrationCount") - initialExpiredCount;
    require(
        expiredCount == 0,
        "the store expired %d registrations of healthy workers".formatted(expiredCount));
  }

  static void exposeStaleMajority(ScenarioRun run) throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true));
    injectStaleMajority(run, "store-1", "store-2", "store-3");
    run.cluster.restoreAllNodes();
    run.finishAndCheck();
  }

  /**
   * Commits writes on {@code intact} and {@code rolledBack} only. Then the only connected majority
   * is {@code lagging}, which missed those writes, and {@code rolledBack} on an older disk.
   */
  static void injectStaleMajority(ScenarioRun run, String intact, String rolledBack, String lagging)
      throws Exception {
    DiskFaults.saveCopy(run.nodes, rolledBack);
    run.cluster.isolateNode(lagging);
    run.runFault("isolate-store", lagging, run::writeAllCounters);
    run.killNode(rolledBack);
    DiskFaults.restoreCopy(run.nodes, rolledBack);
    run.cluster.isolateNode(intact);
    run.proxy.resetConnections(lagging);
    for (LocalNode node : run.nodes.getNodes()) {
      if (!node.name().equals(intact)) {
        run.proxy.unblock(lagging, node.name());
        run.proxy.unblock(node.name(), lagging);
      }
    }
    run.nodes.startNode(rolledBack);
    run.runFault(
        "stale-majority",
        rolledBack + "," + lagging,
        () -> {
          Liveness.waitUntil(
              rolledBack + " accepts connections",
              () -> isListening(run.nodes.getNode(rolledBack)));
          Thread.sleep(5000);
        });
    run.proxy.unblockAll();
  }

  static boolean isListening(LocalNode node) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.port())) {
      return socket.isConnected();
    } catch (ConnectException _) {
      return false;
    }
  }
}
