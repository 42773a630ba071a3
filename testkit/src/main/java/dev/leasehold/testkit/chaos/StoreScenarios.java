package dev.leasehold.testkit.chaos;

import static dev.leasehold.testkit.chaos.ScenarioRun.require;

import dev.leasehold.admin.cluster.LocalNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;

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

  /** The largest minority of the store, with a leader, fails at the same time as workers. */
  static void failLeaderWithWorkers(ScenarioRun run) throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true)).startChains(4, 8);
    List<String> workers = run.nodes.getWorkers().stream().map(LocalNode::name).toList();
    injectDoubleFailure(run, workers.subList(0, 1), /* isSilent= */ true);
    run.restoreAllNodes();
    injectDoubleFailure(run, workers.subList(1, workers.size()), /* isSilent= */ false);
    run.restoreAllNodes();
    run.finishAndCheck();
  }

  static void injectDoubleFailure(ScenarioRun run, List<String> workers, boolean isSilent)
      throws Exception {
    Stream<String> stores =
        Stream.concat(
                Stream.of(run.cluster.findStoreLeader()),
                run.nodes.getStores().stream().map(LocalNode::name))
            .distinct()
            .limit((run.nodes.getStores().size() - 1) / 2);
    List<String> names = Stream.concat(stores, workers.stream()).toList();
    if (isSilent) {
      Liveness.runForEach(names, run.nodes::pauseNode);
      run.runFault("pause-permanently", String.join(",", names), run::requireLiveness);
    } else {
      run.killNodes(names);
      run.requireLiveness();
    }
  }

  /**
   * Loses one store node with its disk, and restarts another. Five replicas continue. With three,
   * the log must name the remedy, which must restore service.
   */
  static void restartStoreAfterLoss(ScenarioRun run) throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true).withoutTickScheduleCheck());
    run.killNode("store-1");
    DiskFaults.deleteDirectory(run.nodes.getDataDirectory("store-1"));
    run.requireLiveness();
    run.killNode("store-2");
    run.nodes.startNode("store-2");
    if (run.nodes.getStores().size() >= 5) {
      run.nodes.waitUntilReady("store-2");
      run.killNode("store-3");
    } else {
      Liveness.waitUntil(
          "store-2 logs the remedy",
          () -> Files.readString(run.nodes.getLogFile("store-2")).contains("empty data directory"));
      run.restoreAllNodes();
    }
    run.requireLiveness();
    run.finishAndCheck();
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
