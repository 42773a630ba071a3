package dev.leasehold.testkit.simulation;

import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.simulation.SimulatedNetwork.Direction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Injects overlapping faults. The seed selects which kinds occur, and how often. */
final class FaultInjector {
  private static final int MAX_WORKER_COUNT = 8;
  private static final int MAX_CELL_WORKER_COUNT = 40;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final List<HistoryEvent> history;
  private final List<FaultKind> enabledKinds;
  private final Set<Runnable> pendingRecoveries = new LinkedHashSet<>();
  private final Runnable startChains;
  private boolean isOverloaded;
  private boolean isStopped;

  private enum FaultKind {
    KILL_WORKER,
    KILL_STORE,
    KILL_ALL,
    PAUSE,
    ISOLATE_WORKER,
    PARTITION,
    ONE_WAY_PARTITION,
    RECONNECT,
    LEADER_CHANGE,
    CLOCK_JUMP,
    HOT_SWAP,
    ADD_WORKER,
    DRAIN_WORKER,
    PARTIAL_PARTITION,
    ISOLATE_LEADER,
    KILL_LEADER_AND_WORKER,
    PAUSE_ACROSS_ELECTION,
    SLOW_COMMITS,
    OVERLOAD,
    BACKUP,
    // The remaining kinds occur only in a cluster with gateways and cells.
    KILL_GATEWAY,
    ISOLATE_GATEWAY,
    KILL_CELL,
    CONTROL_OUTAGE,
    SHUFFLE_CELLS
  }

  /** {@code startChains} starts long call chains, for a fault to interrupt. */
  FaultInjector(SimulatedCluster cluster, List<HistoryEvent> history, Runnable startChains) {
    this.startChains = startChains;
    this.cluster = cluster;
    this.random = cluster.random;
    this.history = history;
    List<FaultKind> kinds = Arrays.asList(FaultKind.values());
    if (cluster.gateways.isEmpty()) {
      kinds = kinds.subList(0, FaultKind.KILL_GATEWAY.ordinal());
    }
    Collections.shuffle(kinds, random);
    enabledKinds = kinds.subList(0, random.nextInt(3, kinds.size() + 1));
  }

  boolean changesClocks() {
    return enabledKinds.contains(FaultKind.CLOCK_JUMP);
  }

  /** Returns whether clients should send more than the workers can run. */
  boolean isOverloaded() {
    return isOverloaded;
  }

  boolean hasInjectedFault() {
    return !pendingRecoveries.isEmpty()
        || history.stream().anyMatch(HistoryEvent.Fault.class::isInstance);
  }

  void start() {
    scheduleFault((200L << random.nextInt(5)) * Scheduler.MILLISECOND);
  }

  /** Interrupts the steps of range moves that {@code selector} chooses, until {@link #stop}. */
  void interruptMoveSteps(MoveStepFaults.Selector selector) {
    cluster.proposalListener =
        new MoveStepFaults(
                cluster,
                (shardId, step) -> isStopped ? null : selector.selectFault(shardId, step),
                name -> {
                  if (!isStopped) {
                    killNode(FaultKind.KILL_STORE, name);
                  }
                })
            ::onProposed;
  }

  /** Ends every fault and injects no more. */
  void stop() {
    isStopped = true;
    List.copyOf(pendingRecoveries).forEach(this::recover);
  }

  /**
   * Injects faults that last until {@link #stop}, but spare a connected majority of each shard and
   * one worker, which it returns.
   */
  SimulatedWorker injectMinorityFaults() {
    List<String> stores = new ArrayList<>(cluster.storeNames);
    Collections.shuffle(stores, random);
    SimulatedWorker worker = cluster.pickRandom(cluster.workers.values());
    Set<String> spared = new HashSet<>();
    while (!cluster.catalog.hasMajorityOfEveryShard(spared)) {
      spared.add(stores.get(spared.size()));
    }
    spared.add(worker.process.name);
    for (String name : cluster.listNodeNames()) {
      if (!spared.contains(name)) {
        switch (random.nextInt(4)) {
          case 0 ->
              killNode(stores.contains(name) ? FaultKind.KILL_STORE : FaultKind.KILL_WORKER, name);
          case 1 -> pauseNode(name);
          default -> blockRandomDirections(name);
        }
      }
    }
    cluster.shards.forEach(shard -> shard.restrictLeaders(spared::contains));
    pendingRecoveries.add(() -> cluster.shards.forEach(shard -> shard.restrictLeaders(_ -> true)));
    return worker;
  }

  private void scheduleFault(long maxIntervalNanos) {
    cluster.scheduler.schedule(
        random.nextLong(maxIntervalNanos),
        () -> {
          if (!isStopped) {
            injectFault(cluster.pickRandom(enabledKinds));
            scheduleFault(maxIntervalNanos);
          }
        });
  }

  private void injectFault(FaultKind kind) {
    String worker = cluster.pickRandom(cluster.workers.keySet());
    String node = cluster.pickRandom(cluster.listNodeNames());
    switch (kind) {
      case KILL_WORKER -> killNode(kind, worker);
      // The checkers expect of a gateway what they expect of a worker's.
      case KILL_GATEWAY ->
          killNode(FaultKind.KILL_WORKER, cluster.pickRandom(cluster.gateways.keySet()));
      case ISOLATE_GATEWAY ->
          partitionNodes(
              FaultKind.ISOLATE_WORKER,
              List.of(cluster.pickRandom(cluster.gateways.keySet())),
              cluster.storeNames);
      case KILL_CELL ->
          cluster
              .cells
              .getAssignment()
              .listCell(random.nextInt(cluster.shards.size()))
              .forEach(name -> killNode(FaultKind.KILL_WORKER, name));
      case CONTROL_OUTAGE -> {
        cluster.cells.isControlGroupDown = true;
        scheduleRecovery(kind, "", () -> cluster.cells.isControlGroupDown = false);
      }
      case SHUFFLE_CELLS -> {
        cluster.cells.shuffleCells(random);
        recordFault(kind, "", cluster.getTimeMicros());
      }
      case KILL_STORE -> killNode(kind, cluster.pickRandom(cluster.storeNames));
      case KILL_ALL -> {
        if (random.nextInt(3) == 0) {
          cluster.listNodeNames().forEach(name -> killNode(kind, name));
        }
      }
      case PAUSE -> pauseNode(node);
      case PARTIAL_PARTITION -> blockRandomDirections(node);
      // Workers still reach it, so it delivers messages that it can never commit.
      case ISOLATE_LEADER ->
          interruptChains(
              (_, leader) ->
                  partitionNodes(
                      kind,
                      List.of(leader),
                      cluster.storeNames.stream().filter(name -> !name.equals(leader)).toList()));
      case KILL_LEADER_AND_WORKER ->
          interruptChains(
              (_, leader) -> {
                killNode(FaultKind.KILL_STORE, leader);
                killNode(FaultKind.KILL_WORKER, worker);
              });
      case PAUSE_ACROSS_ELECTION ->
          interruptChains(
              (shard, _) -> {
                pauseNode(worker);
                shard.deposeLeader(Scheduler.SECOND);
              });
      case SLOW_COMMITS -> {
        SimulatedGroup shard = cluster.pickRandom(cluster.shards);
        long delayNanos = random.nextLong(5, 200) * Scheduler.MILLISECOND;
        shard.addCommitDelay(delayNanos);
        scheduleRecovery(kind, "", () -> shard.addCommitDelay(-delayNanos));
      }
      case OVERLOAD -> {
        if (!isOverloaded) {
          setTurnCost(500_000L << random.nextInt(4));
          scheduleRecovery(
              kind, "", random.nextLong(2, 10) * Scheduler.SECOND, () -> setTurnCost(0));
        }
      }
      case BACKUP -> {
        long startMicros = cluster.getTimeMicros();
        new SimulatedBackup(cluster).start(() -> recordFault(kind, "", startMicros));
      }
      case ISOLATE_WORKER -> partitionNodes(kind, List.of(worker), cluster.storeNames);
      case PARTITION, ONE_WAY_PARTITION -> {
        List<String> names = new ArrayList<>(cluster.listNodeNames());
        Collections.shuffle(names, random);
        int split = random.nextInt(1, names.size());
        partitionNodes(
            kind,
            names.subList(0, split),
            names.subList(split, random.nextInt(split, names.size()) + 1));
      }
      case RECONNECT -> {
        IntStream.range(0, random.nextInt(1, 12))
            .forEach(_ -> cluster.network.closeRandomConnection());
        recordFault(kind, "", cluster.getTimeMicros());
      }
      case LEADER_CHANGE -> {
        cluster.pickRandom(cluster.shards).deposeLeader(Scheduler.SECOND);
        recordFault(kind, "", cluster.getTimeMicros());
      }
      // A majority of store clocks stays right, as the expiry of call IDs requires.
      case CLOCK_JUMP ->
          shiftClock(
              cluster.getProcess(random.nextBoolean() ? worker : cluster.storeNames.getFirst()));
      case HOT_SWAP -> deployRelease();
      case ADD_WORKER -> {
        if (cluster.workers.size()
            < (cluster.gateways.isEmpty() ? MAX_WORKER_COUNT : MAX_CELL_WORKER_COUNT)) {
          cluster.startNode("worker-" + cluster.workers.size());
          recordFault(kind, "", cluster.getTimeMicros());
        }
      }
      case DRAIN_WORKER -> {
        SimulatedProcess process = cluster.getProcess(worker);
        cluster.drainWorker(worker);
        scheduleRecovery(
            kind,
            worker,
            () -> {
              if (!process.isKilled()) {
                cluster.killNode(worker);
                cluster.startNode(worker);
              }
            });
      }
    }
  }

  /** Applies {@code fault} to a shard and its leader while chains are ahead of the commit. */
  private void interruptChains(BiConsumer<SimulatedGroup, String> fault) {
    startChains.run();
    cluster.scheduler.schedule(
        random.nextInt(2, 20) * cluster.network.drawLatencyNanos(),
        () -> {
          SimulatedGroup shard = cluster.pickRandom(cluster.shards);
          String leader = shard.findLeaderName();
          if (leader != null && !isStopped) {
            fault.accept(shard, leader);
          }
        });
  }

  private void setTurnCost(long costNanos) {
    isOverloaded = costNanos > 0;
    cluster.workers.values().forEach(worker -> worker.executorThread.setTurnCostNanos(costNanos));
  }

  private void pauseNode(String name) {
    SimulatedProcess process = cluster.getProcess(name);
    process.pause();
    scheduleRecovery(FaultKind.PAUSE, name, process::resume);
  }

  private void killNode(FaultKind kind, String name) {
    if (cluster.getProcess(name).isKilled()) {
      return;
    }
    // A machine that loses power closes no connection.
    if (random.nextInt(3) == 0) {
      cluster.getProcess(name).kill();
    } else {
      cluster.killNode(name);
    }
    scheduleRecovery(kind, name, () -> cluster.startNode(name));
  }

  private void partitionNodes(FaultKind kind, List<String> sources, List<String> targets) {
    List<Direction> directions = new ArrayList<>();
    for (String source : sources) {
      for (String target : targets) {
        directions.add(new Direction(source, target));
        if (kind != FaultKind.ONE_WAY_PARTITION) {
          directions.add(new Direction(target, source));
        }
      }
    }
    blockDirections(kind, String.join(",", sources), directions);
  }

  private void blockRandomDirections(String name) {
    blockDirections(
        FaultKind.PARTIAL_PARTITION,
        name,
        cluster.listNodeNames().stream()
            .filter(peer -> !peer.equals(name))
            .flatMap(peer -> Stream.of(new Direction(name, peer), new Direction(peer, name)))
            .filter(_ -> random.nextInt(3) == 0)
            .toList());
  }

  private void blockDirections(FaultKind kind, String target, List<Direction> directions) {
    cluster.network.block(directions);
    scheduleRecovery(kind, target, () -> cluster.network.unblock(directions));
  }

  private void shiftClock(SimulatedProcess process) {
    long maxOffsetMillis = 1L << random.nextInt(6, 24);
    process.setClockOffsetMillis(random.nextLong(-maxOffsetMillis, maxOffsetMillis));
    scheduleRecovery(FaultKind.CLOCK_JUMP, process.name, () -> process.setClockOffsetMillis(0));
  }

  private void deployRelease() {
    if (cluster.hasNextRelease()) {
      int revision = cluster.getSettings().activeRelease() + 1;
      recordFault(FaultKind.HOT_SWAP, "", cluster.getTimeMicros());
      cluster
          .deployNextRelease()
          .thenRun(
              () -> history.add(new HistoryEvent.Deployment(revision, cluster.getTimeMicros())));
    }
  }

  /** Durations range from below a renewal interval to above every timeout. */
  private void scheduleRecovery(FaultKind kind, String target, Runnable action) {
    scheduleRecovery(
        kind, target, random.nextLong((300L << random.nextInt(6)) * Scheduler.MILLISECOND), action);
  }

  private void scheduleRecovery(
      FaultKind kind, String target, long durationNanos, Runnable action) {
    long startMicros = cluster.getTimeMicros();
    Runnable recovery =
        () -> {
          recordFault(kind, target, startMicros);
          action.run();
        };
    pendingRecoveries.add(recovery);
    if (!isStopped) {
      cluster.scheduler.schedule(durationNanos, () -> recover(recovery));
    }
  }

  private void recover(Runnable recovery) {
    if (pendingRecoveries.remove(recovery)) {
      recovery.run();
    }
  }

  private void recordFault(FaultKind kind, String target, long startMicros) {
    history.add(
        new HistoryEvent.Fault(
            kind.name().toLowerCase(Locale.ROOT).replace('_', '-'),
            target,
            startMicros,
            cluster.getTimeMicros()));
  }
}
