package dev.leasehold.benchmark;

import static java.util.Objects.requireNonNull;

import dev.leasehold.benchmark.breakdown.FailoverSteps;
import dev.leasehold.benchmark.breakdown.HardwareLimit;
import dev.leasehold.benchmark.breakdown.NodeInterval;
import dev.leasehold.benchmark.breakdown.TimeBreakdown;
import dev.leasehold.benchmark.generator.GeneratorGroup;
import dev.leasehold.benchmark.load.CommandStatistics;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.LatencyTimeline;
import dev.leasehold.benchmark.load.LoadGenerator;
import dev.leasehold.benchmark.load.RecoveryMeter;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.ClusterUsage;
import dev.leasehold.benchmark.measure.Sample;
import dev.leasehold.benchmark.measure.Scrape;
import dev.leasehold.benchmark.measure.ThreadSample;
import dev.leasehold.benchmark.measure.TimelineRecorder;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the phases of a world benchmark in sequence, and keeps each one's measurements. */
final class PhaseRunner {
  /** A phase. Its {@code end} advances while it runs, so that a failed run can still report it. */
  private static final class Measurement {
    final String name;
    final double startSecond;
    final CommandStatistics statistics;
    final LatencyTimeline intervals;
    final Sample start;
    Sample end;

    /** Null unless nodes failed in the phase. */
    @Nullable FailoverSteps failoverSteps;

    Set<NodeRole> failedRoles = Set.of();

    Measurement(
        String name,
        double startSecond,
        CommandStatistics statistics,
        LatencyTimeline intervals,
        Sample start) {
      this.name = name;
      this.startSecond = startSecond;
      this.statistics = statistics;
      this.intervals = intervals;
      this.start = start;
      end = start;
    }

    ClusterUsage computeUsage() {
      return ClusterUsage.computeBetween(start, end);
    }

    List<LatencySummary> summarizeIntervals() {
      long count = (long) (1000 * computeUsage().seconds()) / NormalLatency.INTERVAL.toMillis();
      return LongStream.range(0, count).mapToObj(intervals::summarizeInterval).toList();
    }
  }

  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** An extra scrape of every node directly after the last write would delay stalled commands. */
  private static final Duration STEP_SCRAPE_DELAY = Duration.ofMillis(500);

  private final GeneratorGroup generators;
  private final ClusterSampler sampler;
  private final TimelineRecorder timeline;
  private final String hotObject;
  private final Consumer<String> progress;
  private final List<Measurement> measurements = new ArrayList<>();
  private Map<String, List<ThreadSample.ThreadUsage>> steadyStateThreadUsage = Map.of();
  private List<NodeInterval> steadyStateNodes = List.of();
  private double normalMillis;

  PhaseRunner(
      GeneratorGroup generators,
      ClusterSampler sampler,
      TimelineRecorder timeline,
      String hotObject,
      Consumer<String> progress) {
    this.generators = generators;
    this.sampler = sampler;
    this.timeline = timeline;
    this.hotObject = hotObject;
    this.progress = progress;
  }

  /** Runs the phase that defines normal latency. {@code leaders} are the shards' leaders. */
  void runSteadyStatePhase(double commandsPerSecond, Duration duration, List<String> leaders)
      throws IOException, InterruptedException {
    ThreadSample start = sampler.takeThreadSample();
    List<Scrape> startScrapes = listScrapes();
    runPhase(WorldReport.STEADY_STATE_PHASE, commandsPerSecond, 1, duration, PhasePlan.NONE);
    steadyStateThreadUsage = sampler.takeThreadSample().computeUsageSince(start, leaders);
    steadyStateNodes = NodeInterval.computeBetween(startScrapes, listScrapes());
    normalMillis = NormalLatency.computeNormalMillis(measurements.getLast().summarizeIntervals());
  }

  /**
   * Returns when {@code minDuration} has passed and the plan's action has ended. The load
   * continues, without the extra commands that raise its rate by {@code burstFactor}.
   */
  void runPhase(
      String name,
      double commandsPerSecond,
      double burstFactor,
      Duration minDuration,
      PhasePlan plan)
      throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + minDuration.toNanos();
    var intervals = new LatencyTimeline(System.nanoTime(), NormalLatency.INTERVAL);
    var statistics =
        new CommandStatistics(
            hotObject, plan.failedObjects(), List.of(timeline.getLatencies(), intervals));
    generators.setLoad(commandsPerSecond, burstFactor, statistics);
    var measurement =
        new Measurement(
            name, timeline.getElapsedSeconds(), statistics, intervals, sampler.takeSample());
    measurements.add(measurement);
    List<Scrape> startScrapes = listScrapes();
    try {
      plan.action().run(statistics);
      RecoveryMeter meter = statistics.getRecoveryMeter();
      if (meter.getProbes() != null) {
        Polling.sleepFor(STEP_SCRAPE_DELAY);
        sampler.takeSample();
        measurement.failedRoles = plan.failedRoles();
        measurement.failoverSteps =
            FailoverSteps.compute(
                NodeInterval.computeBetween(startScrapes, listScrapes()),
                meter.computeSignalSeconds());
      }
      while (endNanos - System.nanoTime() > 2 * PROGRESS_INTERVAL_NANOS) {
        Thread.sleep(Duration.ofNanos(PROGRESS_INTERVAL_NANOS));
        advanceMeasurement(measurement);
      }
      Polling.sleepUntil(endNanos);
    } finally {
      // Commands until the next phase starts are checked and appear in the timeline only.
      generators.setLoad(
          commandsPerSecond,
          1,
          new CommandStatistics(null, Set.of(), List.of(timeline.getLatencies())));
      advanceMeasurement(measurement);
    }
  }

  Map<String, List<ThreadSample.ThreadUsage>> getSteadyStateThreadUsage() {
    return steadyStateThreadUsage;
  }

  /**
   * Call this after the last reply.
   *
   * @param hopCountsByMethod the commands to compare with {@code limit}
   */
  TimeBreakdown createBreakdown(
      @Nullable HardwareLimit limit,
      Map<String, Integer> hopCountsByMethod,
      @Nullable LatencySummary idleChain,
      int shardCount) {
    CommandStatistics steadyState =
        measurements.stream()
            .filter(measurement -> measurement.name.equals(WorldReport.STEADY_STATE_PHASE))
            .map(measurement -> measurement.statistics)
            .findFirst()
            .orElseGet(CommandStatistics::new);
    List<TimeBreakdown.CommandLimit> commands = new ArrayList<>();
    if (limit != null && idleChain != null) {
      new TreeMap<>(hopCountsByMethod)
          .forEach(
              (method, hopCount) ->
                  commands.add(
                      new TimeBreakdown.CommandLimit(
                          "`" + method + "`",
                          hopCount,
                          limit.computeCommandMillis(hopCount, shardCount),
                          steadyState.summarize(method::equals))));
      commands.add(
          new TimeBreakdown.CommandLimit(
              "Idle chain of 5",
              IdleChain.HOP_COUNT,
              limit.computeCommandMillis(IdleChain.HOP_COUNT, shardCount),
              idleChain));
    }
    return TimeBreakdown.create(
        limit,
        commands,
        steadyState.summarizeGeneratorDelay(),
        steadyStateNodes,
        listFailovers(limit));
  }

  private List<TimeBreakdown.Failover> listFailovers(@Nullable HardwareLimit limit) {
    List<TimeBreakdown.Failover> failovers = new ArrayList<>();
    for (Measurement measurement : measurements) {
      RecoveryMeter meter = measurement.statistics.getRecoveryMeter();
      if (measurement.failoverSteps != null) {
        failovers.add(
            TimeBreakdown.Failover.create(
                measurement.name,
                requireNonNull(meter.summarize()),
                requireNonNull(meter.getProbes()),
                limit,
                measurement.failedRoles,
                measurement.failoverSteps));
      }
    }
    return failovers;
  }

  double getNormalMillis() {
    return normalMillis;
  }

  /** Call this after the last reply, because a phase's slowest commands end after the phase. */
  List<WorldReport.Phase> summarizePhases() {
    return measurements.stream().map(this::summarizePhase).toList();
  }

  private List<Scrape> listScrapes() {
    return Stream.concat(sampler.listLatestScrapes().stream(), generators.readMetrics().stream())
        .toList();
  }

  private void advanceMeasurement(Measurement measurement) {
    Sample previous = measurement.end;
    measurement.end = sampler.takeSample();
    generators.collectStatistics();
    ClusterUsage usage = ClusterUsage.computeBetween(previous, measurement.end);
    RecoveryMeter.Recovery recovery = measurement.statistics.getRecoveryMeter().summarize();
    progress.accept(
        String.format(
            Locale.ROOT,
            "%s: %slatency %s ms, %.0f ticks/s, %.0f calls/s, %.2f + %.2f cores, steal %.2f, %.1f GiB",
            measurement.name,
            recovery == null ? "" : recovery.formatText() + "; ",
            measurement.statistics.summarize(_ -> true).formatPercentiles(),
            usage.ticksPerSecond(),
            usage.objectCallsPerSecond(),
            usage.workerCores(),
            usage.storeCores(),
            usage.stealCores(),
            usage.sumGibibytes()));
  }

  private WorldReport.Phase summarizePhase(Measurement measurement) {
    CommandStatistics statistics = measurement.statistics;
    return new WorldReport.Phase(
        measurement.name,
        measurement.startSecond,
        statistics.getRecoveryMeter().summarize(),
        statistics.getRecoveryMeter().getProbes(),
        NormalLatency.findSecondsToNormal(measurement.summarizeIntervals(), normalMillis),
        statistics.summarize(_ -> true),
        statistics.summarize(
            method ->
                !method.equals(LoadGenerator.ABANDONED) && !method.equals(LoadGenerator.UNSENT)),
        statistics.summarizeHotObject(),
        statistics.summarizeUnaffected(),
        statistics.summarizeEvents(),
        statistics.summarizeAdminRequests(),
        statistics.summarizeGeneratorDelay(),
        statistics.summarizeByMethod(),
        statistics.getOutcomeCounts(),
        measurement.computeUsage());
  }
}
