package dev.leasehold.store.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.Reachability;
import dev.leasehold.store.peer.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulates three replicas with the production meters and policy, in rounds of 100 ms. */
final class SlowProcessorTest {
  private static final long ROUND_NANOS = 100_000_000;
  private static final long RESIGNATION_NANOS = 30_000_000_000L;
  private static final int CONFIRMATION_ROUNDS = 6;
  private static final double SATURATED_LOAD = 0.78;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Node> nodes = Stream.of("a", "b", "c").map(Node::new).toList();
  private final List<String> successorNames = new ArrayList<>();
  private Node leader = nodes.getFirst();
  private long nowNanos;
  private int reasonRoundCount;

  /** The leader's load on a machine with a cost of 1. */
  private double demand = 0.5;

  /** The factor by which a leader's own threads slow its machine. */
  private double leaderCostFactor = 1;

  private final class Node {
    final String name;
    final SlownessHistory history = new SlownessHistory();
    final ProcessorMonitor monitor =
        new ProcessorMonitor(new SpeedMeter(Runnable::run, this::timeTask), 0);
    double cost = 1;
    int stallPermille;
    boolean isCold;
    long cpuNanos;
    long resignedUntilNanos;

    Node(String name) {
      this.name = name;
      monitor.addSequencer(0, () -> cpuNanos, () -> getOfferedLoad() > SATURATED_LOAD);
    }

    double getCost() {
      return equals(leader) ? cost * leaderCostFactor : cost;
    }

    double getOfferedLoad() {
      return demand * getCost() * (equals(leader) ? 1 : 0.4);
    }

    /** A sample varies by a third, and one in 100 includes an interrupt of 5 ms. */
    long timeTask() {
      return (long) (300_000 * getCost() * random.nextDouble(0.67, 1.33))
          + (random.nextInt(100) == 0 ? 5_000_000 : 0);
    }

    NodeStatus getStatus() {
      ShardMap shardMap = ShardMap.createUniform(1, true);
      boolean hasResigned = nowNanos < resignedUntilNanos;
      return new NodeStatus(
          "test",
          shardMap,
          name,
          "",
          true,
          false,
          true,
          0,
          new Reachability(1, 1, 2, 2),
          List.of(),
          List.of(
              new ReplicaStatus(
                  0, 1, equals(leader), 0, hasResigned, 1, GroupConfiguration.EMPTY, false)),
          null,
          false,
          1,
          List.of(),
          0,
          List.of(),
          ShardCatalog.createInitial(shardMap),
          stallPermille,
          monitor.getTaskNanos(),
          0,
          isCold);
    }
  }

  private void runFor(int seconds) {
    for (int round = 0; round < 10 * seconds; round++) {
      nowNanos += ROUND_NANOS;
      for (Node node : nodes) {
        node.cpuNanos += (long) (ROUND_NANOS * Math.min(SATURATED_LOAD, node.getOfferedLoad()));
        node.monitor.updateLoads(nowNanos);
      }
      reconcileLeader();
    }
  }

  private void reconcileLeader() {
    List<NodeStatus> statuses = nodes.stream().map(Node::getStatus).toList();
    NodeStatus local = leader.getStatus();
    var policy =
        new LeaderPolicy(
            0,
            statuses,
            statuses,
            LeaderPolicy.Demand.measure(local, leader.monitor.isSaturated(0)));
    LeaderPolicy.Transfer transfer =
        policy.chooseTransfer(
            local, statuses.stream().filter(peer -> !peer.equals(local)).toList());
    leader.history.recordRound(1 + successorNames.size(), policy.hasAnyNodeResigned(), nowNanos);
    if (transfer == null
        || leader.history.isCausedByLoad(requireNonNull(policy.findSymptom(local)), nowNanos)) {
      reasonRoundCount = 0;
    } else if (++reasonRoundCount > CONFIRMATION_ROUNDS) {
      reasonRoundCount = 0;
      leader.resignedUntilNanos = nowNanos + RESIGNATION_NANOS;
      leader = nodes.get(transfer.successorName().charAt(0) - 'a');
      successorNames.add(leader.name);
    }
  }

  private void setCosts(double... costs) {
    for (int index = 0; index < costs.length; index++) {
      nodes.get(index).cost = costs[index];
    }
  }

  @ParameterizedTest
  @CsvSource({"1.8, 1.4, 1, c", "1.8, 1, 1.4, b", "3.5, 2.2, 1, c"})
  void saturatedLeaderHandsOverToTheFastestReplicaWithinTenSeconds(
      double costA, double costB, double costC, String expectedName) {
    setCosts(costA, costB, costC);
    runFor(10);
    assertThat(successorNames).containsExactly(expectedName);
    runFor(900);
    assertThat(successorNames).containsExactly(expectedName);
  }

  @Test
  void leaderThatBecomesSlowHandsOverWithinFiveSeconds() {
    runFor(60);
    setCosts(1.8, 1, 1);
    runFor(5);
    assertThat(successorNames).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0.1, 3", "0.5, 1.15", "2, 1"})
  void leaderStaysIfItHasHeadroomOrNoReplicaIsClearlyFaster(double load, double costA) {
    demand = load;
    setCosts(costA, 1, 1);
    runFor(900);
    assertThat(successorNames).isEmpty();
  }

  /** The figures are those of leaders on virtual machines. The last one is saturated. */
  @ParameterizedTest
  @CsvSource({
    "0.41, 1.1, 240, 70",
    "0.46, 1.36, 150, 190",
    "0.3, 1.2, 400, 100",
    "0.7, 1.36, 150, 190"
  })
  void leaderStaysDespiteTheNoiseOfVirtualMachines(
      double load, double costA, int leaderStallPermille, int followerStallPermille) {
    demand = load;
    setCosts(costA, 1, 1);
    nodes.forEach(node -> node.stallPermille = followerStallPermille);
    leader.stallPermille = leaderStallPermille;
    runFor(120);
    assertThat(successorNames).isEmpty();
  }

  @Test
  void slownessThatFollowsTheLeadershipCausesOneTransfer() {
    leaderCostFactor = 1.8;
    runFor(900);
    assertThat(successorNames).hasSize(1);
  }

  @Test
  void transferWaitsUntilTheSuccessorIsWarm() {
    setCosts(1.8, 1, 1.8);
    nodes.forEach(node -> node.isCold = true);
    runFor(30);
    assertThat(successorNames).isEmpty();
    nodes.forEach(node -> node.isCold = false);
    runFor(1);
    assertThat(successorNames).containsExactly("b");
  }

  @Test
  void throttledLeaderHandsOverEvenToASlowerProcessor() {
    demand = 0.3;
    setCosts(1, 2, 2);
    runFor(10);
    leader.stallPermille = 800;
    runFor(1);
    assertThat(successorNames).hasSize(1);
  }

  @Test
  void fixedTaskIsTimedOnlyWhileASequencerIsBusy() {
    var monitor = new ProcessorMonitor(new SpeedMeter(Runnable::run), 0);
    monitor.addSequencer(0, () -> 0, () -> nowNanos < 100 * ROUND_NANOS);
    for (nowNanos = 0; nowNanos < 100 * ROUND_NANOS; nowNanos += ROUND_NANOS) {
      monitor.updateLoads(nowNanos);
    }
    assertThat(monitor.getTaskNanos()).isPositive();
    for (; nowNanos < 200 * ROUND_NANOS; nowNanos += ROUND_NANOS) {
      monitor.updateLoads(nowNanos);
    }
    assertThat(monitor.getTaskNanos()).isZero();
  }
}
