package dev.leasehold.testkit.chaos;

import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.admin.concurrent.TaskGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The {@link Scenario#RANDOM} scenario. The seed selects the faults, their targets and their
 * durations; the timing of real processes is not reproducible.
 */
final class RandomFaults {
  private enum Kind {
    KILL_WORKER,
    KILL_STORE_LEADER,
    SHORT_PAUSES,
    LONG_PAUSE,
    PERMANENT_PAUSE,
    ISOLATE_WORKER,
    ISOLATE_STORE_LEADER,
    ONE_WAY_PARTITION,
    RANDOM_PARTITION,
    CONNECTION_RESETS,
    DISK_ROLLBACK,
    DISK_WIPE,
    DISK_CORRUPTION,
    TORN_LOG_TAILS,
    STALE_MAJORITY,
    RESTART_ALL,
    FAULT_DURING_FAILOVER,
    FAULT_DURING_REPLICA_RECOVERY,
    LEADER_UNREACHABLE,
    STORE_LINK_FAILURE,
    PARTIAL_PARTITION,
    DOUBLE_FAILURE
  }

  private static final int FAULT_COUNT = 7;

  private final ScenarioRun run;
  private final SplittableRandom random;

  RandomFaults(ScenarioRun run) {
    this.run = run;
    random = new SplittableRandom(run.seed);
  }

  void injectFaults() throws Exception {
    CheckedLoad load = run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true));
    load.startChains(2, 8);
    for (Kind kind : shuffle(List.of(Kind.values())).subList(0, FAULT_COUNT)) {
      run.printLine("next: " + kind);
      try (TaskGroup deployment = Liveness.createTaskGroup(1)) {
        if (random.nextBoolean()) {
          int delayMillis = random.nextInt(1500);
          deployment.trySubmitTask("deployment", () -> deployAfter(delayMillis));
          Thread.sleep(500);
        }
        injectFault(kind);
        run.restoreAllNodes();
        deployment.awaitTasks();
      }
      run.writeAllCounters();
    }
    run.finishAndCheck();
  }

  private void injectFault(Kind kind) throws Exception {
    List<String> workers = shuffle(run.nodes.getWorkers().stream().map(LocalNode::name).toList());
    List<String> stores = shuffle(run.nodes.getStores().stream().map(LocalNode::name).toList());
    String node = random.nextBoolean() ? workers.getFirst() : run.cluster.findStoreLeader();
    switch (kind) {
      case KILL_WORKER -> killAndRequireProgress(workers.getFirst());
      case KILL_STORE_LEADER -> killAndRequireProgress(run.cluster.findStoreLeader());
      case SHORT_PAUSES -> {
        // The durations lie on both sides of the lease duration and of the grace period.
        for (String name : List.of(workers.get(0), stores.get(0), workers.get(1))) {
          run.pauseNode(name, () -> sleepBetween(300, 2500));
        }
      }
      case LONG_PAUSE -> run.pauseNode(node, () -> Thread.sleep(10_000));
      case PERMANENT_PAUSE -> {
        run.nodes.pauseNode(node);
        run.runFault("pause-permanently", node, run::writeAllCounters);
        run.killNode(node);
      }
      case ISOLATE_WORKER -> run.isolateNode(workers.getFirst(), this::waitAndRequireProgress);
      case ISOLATE_STORE_LEADER ->
          run.isolateNode(run.cluster.findStoreLeader(), this::waitAndRequireProgress);
      case ONE_WAY_PARTITION -> {
        boolean outbound = random.nextBoolean();
        for (LocalNode other : run.nodes.getNodes()) {
          run.proxy.block(outbound ? node : other.name(), outbound ? other.name() : node);
        }
        run.runFault(
            outbound ? "block-outbound" : "block-inbound", node, this::waitAndRequireProgress);
      }
      case RANDOM_PARTITION ->
          run.runFault("block-random-directions", "all", this::blockRandomDirections);
      case CONNECTION_RESETS ->
          run.runFault(
              "reset-connections",
              "all",
              () -> {
                for (LocalNode target : shuffle(run.nodes.getNodes())) {
                  run.nodes
                      .getNodes()
                      .forEach(other -> run.proxy.block(other.name(), target.name()));
                  sleepBetween(0, 300);
                  run.proxy.resetConnections(target.name());
                  run.proxy.unblockAll();
                  sleepBetween(0, 500);
                }
              });
      case DISK_ROLLBACK -> {
        DiskFaults.saveCopy(run.nodes, stores.getFirst());
        run.writeAllCounters();
        sleepBetween(500, 2000);
        run.killNode(stores.getFirst());
        run.runFault(
            "roll-back-disk",
            stores.getFirst(),
            () -> DiskFaults.restoreCopy(run.nodes, stores.getFirst()));
      }
      case DISK_WIPE -> killAndWipe(stores.getFirst());
      case DISK_CORRUPTION -> {
        run.killNode(stores.getFirst());
        run.runFault(
            "corrupt-disk",
            stores.getFirst(),
            () ->
                DiskFaults.corruptFiles(
                    run.nodes.getDataDirectory(stores.getFirst()), random.split()));
      }
      case TORN_LOG_TAILS -> {
        run.killNode(stores.getFirst());
        run.runFault(
            "tear-log-tails",
            stores.getFirst(),
            () ->
                DiskFaults.tearLogTails(
                    run.nodes.getDataDirectory(stores.getFirst()), random.split()));
      }
      case STALE_MAJORITY ->
          StoreScenarios.injectStaleMajority(run, stores.get(0), stores.get(1), stores.get(2));
      case LEADER_UNREACHABLE ->
          PartitionScenarios.injectUnreachableLeader(run, random.nextBoolean());
      case STORE_LINK_FAILURE -> {
        PartitionScenarios.injectStoreLinkFailure(
            run, stores.get(0), stores.get(1), random.nextBoolean());
        run.requireLiveness();
      }
      case PARTIAL_PARTITION -> PartitionScenarios.injectPartialPartition(run, random.split());
      case DOUBLE_FAILURE ->
          StoreScenarios.injectDoubleFailure(run, workers.subList(0, 1), random.nextBoolean());
      case RESTART_ALL -> run.killAllNodes();
      case FAULT_DURING_FAILOVER -> {
        String secondTarget = random.nextBoolean() ? workers.get(1) : run.cluster.findStoreLeader();
        run.killNode(workers.get(0));
        sleepBetween(700, 1400);
        killAndRequireProgress(secondTarget);
      }
      case FAULT_DURING_REPLICA_RECOVERY -> {
        killAndWipe(stores.getFirst());
        run.nodes.startNode(stores.getFirst());
        Liveness.waitUntil(
            "the wiped node accepts connections",
            () -> StoreScenarios.isListening(run.nodes.getNode(stores.getFirst())));
        sleepBetween(0, 1500);
        run.killNode(stores.get(random.nextInt(2)));
      }
    }
  }

  /** Blocks directions one at a time, and then unblocks them in another order. */
  private void blockRandomDirections() throws InterruptedException {
    List<List<String>> directions = new ArrayList<>();
    for (LocalNode store : run.nodes.getStores()) {
      for (LocalNode other : run.nodes.getNodes()) {
        if (!other.equals(store) && random.nextBoolean()) {
          directions.add(shuffle(List.of(store.name(), other.name())));
        }
      }
    }
    for (List<String> direction : shuffle(directions)) {
      run.proxy.block(direction.get(0), direction.get(1));
      sleepBetween(0, 600);
    }
    for (List<String> direction : shuffle(directions)) {
      sleepBetween(0, 600);
      run.proxy.unblock(direction.get(0), direction.get(1));
    }
  }

  private void deployAfter(int delayMillis) throws Exception {
    Thread.sleep(delayMillis);
    run.deployNextRevision();
  }

  private void killAndRequireProgress(String node) throws Exception {
    run.killNode(node);
    run.writeAllCounters();
  }

  private void killAndWipe(String store) throws Exception {
    run.killNode(store);
    run.runFault(
        "wipe-disk", store, () -> DiskFaults.deleteDirectory(run.nodes.getDataDirectory(store)));
  }

  private void waitAndRequireProgress() throws IOException, InterruptedException {
    sleepBetween(2000, 4000);
    run.writeAllCounters();
  }

  private void sleepBetween(int minMillis, int maxMillis) throws InterruptedException {
    Thread.sleep(random.nextInt(minMillis, maxMillis));
  }

  private <T> List<T> shuffle(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
