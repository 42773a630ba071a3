package dev.leasehold.benchmark.breakdown;

import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.RecoveryMeter;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.shard.WorkerMessage;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of a run went: in its steady-state phase, and in each failover.
 *
 * @param limit null if the run ended before it was measured; {@code commands} is then empty
 * @param nodesWithoutMachineMetrics those of version 0.4.0 and earlier, or not on Linux
 */
public record TimeBreakdown(
    @Nullable HardwareLimit limit,
    List<CommandLimit> commands,
    LatencySummary generatorDelay,
    List<Stage> stages,
    List<MachineUsage> machines,
    List<ThreadPoolUsage> threadPools,
    List<SlowestNode> slowestNodes,
    List<Failover> failovers,
    List<String> nodesWithoutMachineMetrics) {
  /** A kind of command beside the least latency that it could have. */
  public record CommandLimit(
      String name, int hopCount, double limitMillis, LatencySummary latency) {}

  /** A recovery beside the least time that it could take, which is null if that is unknown. */
  public record Failover(
      String phaseName,
      RecoveryMeter.Recovery recovery,
      RecoveryMeter.Probes probes,
      @Nullable Double limitSeconds,
      String limitFormula,
      FailoverSteps steps) {
    /** The shortest lease of the versions that export no steps. */
    private static final long EARLIER_LEASE_NANOS = 400_000_000;

    /** Computes the limit of a recovery from the failure of nodes of {@code failedRoles}. */
    public static Failover create(
        String phaseName,
        RecoveryMeter.Recovery recovery,
        RecoveryMeter.Probes probes,
        @Nullable HardwareLimit limit,
        Set<NodeRole> failedRoles,
        FailoverSteps steps) {
      boolean hasFailedWorker = failedRoles.contains(NodeRole.WORKER);
      if (limit == null || !(hasFailedWorker || failedRoles.contains(NodeRole.STORE))) {
        return new Failover(phaseName, recovery, probes, null, "", steps);
      }
      long leaseMillis =
          (steps.steps().isEmpty() ? EARLIER_LEASE_NANOS : WorkerMessage.MIN_LEASE_NANOS)
              / 1_000_000;
      double takeoverMillis = hasFailedWorker ? leaseMillis : 2 * limit.computeCommitMillis();
      String takeover =
          hasFailedWorker
              ? "the shortest lease (" + leaseMillis + " ms), during which logs can be loaded"
              : "an election of two round trips and two syncs, without the time to detect the failure";
      return new Failover(
          phaseName,
          recovery,
          probes,
          (takeoverMillis + limit.computeCommitMillis() + limit.computeCommandMillis(0, 1)) / 1e3,
          takeover + "; one commit; and one write",
          steps);
    }
  }

  public double sumRunningCores(String role) {
    return threadPools.stream()
        .filter(pool -> pool.role().equals(role))
        .mapToDouble(ThreadPoolUsage::runningCores)
        .sum();
  }

  /** {@code nodes} and {@code generatorDelay} cover the steady-state phase. */
  public static TimeBreakdown create(
      @Nullable HardwareLimit limit,
      List<CommandLimit> commands,
      LatencySummary generatorDelay,
      List<NodeInterval> nodes,
      List<Failover> failovers) {
    return new TimeBreakdown(
        limit,
        commands,
        generatorDelay,
        Stage.computeStages(nodes),
        MachineUsage.computeUsages(nodes),
        ThreadPoolUsage.computeUsages(nodes),
        SlowestNode.findForEachRole(nodes),
        failovers,
        nodes.stream().filter(node -> node.findHost() == null).map(node -> node.name).toList());
  }
}
