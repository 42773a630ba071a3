package dev.leasehold.benchmark;

import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.measure.ClusterUsage;
import dev.leasehold.benchmark.measure.TimelineRecorder;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one run of {@link WorldBenchmark}.
 *
 * @param loadHeld whether the cluster kept up: in the steady-state phase, 99% of commands and ticks
 *     were under a second late, and at the end no command was left and ticks were on schedule
 */
public record WorldReport(
    double scale,
    long seed,
    int coreCount,
    long workerCount,
    int shardCount,
    int storedObjectCount,
    int tickingObjectCount,
    int connectionCount,
    double importSeconds,
    List<Phase> phases,
    boolean loadHeld,
    long violationCount,
    List<String> violations,
    List<TimelineRecorder.Point> timeline) {
  static final String STEADY_STATE_PHASE = "calm";

  /**
   * One interval of the run. A command belongs to the phase in which it fell due.
   *
   * @param unaffectedCommands the commands that touched neither a failed worker nor its objects
   * @param outcomeCounts refusals by reason, retries by cause, and unsent commands
   */
  public record Phase(
      String name,
      double startSecond,
      @Nullable Recovery recovery,
      LatencySummary commands,
      LatencySummary auctionCommands,
      LatencySummary unaffectedCommands,
      Map<String, LatencySummary> commandsByMethod,
      Map<String, Long> outcomeCounts,
      ClusterUsage usage) {
    long sumOutcomes(String prefix) {
      return outcomeCounts.entrySet().stream()
          .filter(entry -> entry.getKey().startsWith(prefix))
          .mapToLong(Map.Entry::getValue)
          .sum();
    }
  }

  /** The time from a fault until {@code subject}, such as "15000 objects", worked again. */
  public record Recovery(double seconds, String subject) {}

  Phase findSteadyStatePhase() {
    return phases.stream()
        .filter(phase -> phase.name().equals(STEADY_STATE_PHASE))
        .findFirst()
        .orElseThrow();
  }

  /** Lists the command latencies of the whole seconds within {@code phase}. */
  List<LatencySummary> listSeconds(Phase phase) {
    return timeline.stream()
        .filter(
            point ->
                point.second() >= phase.startSecond()
                    && point.second() + 1 <= phase.startSecond() + phase.usage().seconds())
        .map(TimelineRecorder.Point::commands)
        .toList();
  }

  List<Phase> listFaultPhases() {
    List<String> names = Stream.of(Fault.values()).map(Fault::toString).toList();
    return phases.stream().filter(phase -> names.contains(phase.name())).toList();
  }
}
