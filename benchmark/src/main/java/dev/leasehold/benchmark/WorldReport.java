package dev.leasehold.benchmark;

import dev.leasehold.benchmark.breakdown.TimeBreakdown;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.LoadGenerator;
import dev.leasehold.benchmark.load.RecoveryMeter;
import dev.leasehold.benchmark.measure.ClusterUsage;
import dev.leasehold.benchmark.measure.ThreadSample;
import dev.leasehold.benchmark.measure.TimelineRecorder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one run of {@link WorldBenchmark}.
 *
 * @param clockUncertaintyMillis of the generator that knew the coordinator's time least well
 * @param normalMillis the highest p99 that {@link Phase#secondsToNormal} accepts
 * @param threadUsage the CPU use of the steady-state phase, by group of nodes
 * @param idleChain the latency of a chain of five objects after the load; null if the run failed
 * @param loadHeld whether the cluster kept up: in the steady-state phase, 99% of commands and ticks
 *     were under a second late, and at the end no command was left and ticks were on schedule
 * @param failure why the run ended before its final check was complete, or null
 */
public record WorldReport(
    String description,
    double scale,
    long seed,
    int coreCount,
    long workerCount,
    int shardCount,
    int generatorCount,
    double clockUncertaintyMillis,
    int storedObjectCount,
    int tickingObjectCount,
    int connectionCount,
    double importSeconds,
    List<Phase> phases,
    double normalMillis,
    Map<String, List<ThreadSample.ThreadUsage>> threadUsage,
    @Nullable LatencySummary idleChain,
    TimeBreakdown breakdown,
    boolean loadHeld,
    @Nullable String failure,
    long violationCount,
    List<String> violations,
    List<TimelineRecorder.Point> timeline) {
  static final String STEADY_STATE_PHASE = "calm";
  static final String REPAIR_PREFIX = "after ";

  /** The outcome of a status request that failed through all its retries. */
  static final String ADMIN_FAILURE = "admin_failure";

  /**
   * One interval of the run. A command belongs to the phase in which it fell due.
   *
   * @param secondsToNormal the time after which the p99 stayed normal; null if it was not at the
   *     end
   * @param answeredCommands the commands that were neither abandoned nor left unsent
   * @param auctionCommands the commands that reached the auction house, or the workload's hot
   *     object
   * @param unaffectedCommands the commands that touched neither a failed worker nor its objects
   * @param outcomeCounts the counts that {@link LoadGenerator} defines
   */
  public record Phase(
      String name,
      double startSecond,
      RecoveryMeter.@Nullable Recovery recovery,
      RecoveryMeter.@Nullable Probes probes,
      @Nullable Double secondsToNormal,
      LatencySummary commands,
      LatencySummary answeredCommands,
      LatencySummary auctionCommands,
      LatencySummary unaffectedCommands,
      LatencySummary events,
      LatencySummary adminRequests,
      LatencySummary generatorDelay,
      Map<String, LatencySummary> commandsByMethod,
      Map<String, Long> outcomeCounts,
      ClusterUsage usage) {
    long sumOutcomes(String prefix) {
      return outcomeCounts.entrySet().stream()
          .filter(entry -> entry.getKey().startsWith(prefix))
          .mapToLong(Map.Entry::getValue)
          .sum();
    }

    double computeEndSecond() {
      return startSecond + usage.seconds();
    }
  }

  Optional<Phase> findSteadyStatePhase() {
    return phases.stream().filter(phase -> phase.name().equals(STEADY_STATE_PHASE)).findFirst();
  }

  Optional<Phase> findRepairPhase(Phase faultPhase) {
    return phases.stream()
        .skip(phases.indexOf(faultPhase) + 1L)
        .findFirst()
        .filter(phase -> phase.name().startsWith(REPAIR_PREFIX));
  }

  List<Phase> listFaultPhases() {
    return phases.stream()
        .dropWhile(
            phase ->
                !Set.of(STEADY_STATE_PHASE, Fault.COLD_START.toString()).contains(phase.name()))
        .filter(
            phase ->
                !phase.name().equals(STEADY_STATE_PHASE) && !phase.name().startsWith(REPAIR_PREFIX))
        .toList();
  }

  /** Returns the highest {@code value} of the seconds that overlap the given range. */
  double findPeak(double startSecond, double endSecond, ToDoubleFunction<ClusterUsage> value) {
    return timeline.stream()
        .filter(point -> point.second() + 1 > startSecond && point.second() < endSecond)
        .map(TimelineRecorder.Point::usage)
        .mapToDouble(value)
        .max()
        .orElse(0);
  }
}
