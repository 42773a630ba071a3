package dev.leasehold.benchmark;

import dev.leasehold.benchmark.load.CommandStatistics;
import dev.leasehold.benchmark.load.LoadGenerator;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.ClusterUsage;
import dev.leasehold.benchmark.measure.Sample;
import dev.leasehold.benchmark.measure.TimelineRecorder;
import dev.leasehold.benchmark.world.SimulatedPlayer;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the phases of a world benchmark in sequence, and keeps each one's measurements. */
final class PhaseRunner {
  private record Measurement(
      String name,
      double startSecond,
      WorldReport.@Nullable Recovery recovery,
      CommandStatistics statistics,
      ClusterUsage usage) {}

  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LoadGenerator generator;
  private final ClusterSampler sampler;
  private final TimelineRecorder timeline;
  private final Consumer<String> progress;
  private final List<Measurement> measurements = new ArrayList<>();

  PhaseRunner(
      LoadGenerator generator,
      ClusterSampler sampler,
      TimelineRecorder timeline,
      Consumer<String> progress) {
    this.generator = generator;
    this.sampler = sampler;
    this.timeline = timeline;
    this.progress = progress;
  }

  /** Returns when {@code minDuration} has passed and the plan has ended. The load continues. */
  void runPhase(
      String name, double commandsPerSecond, Duration minDuration, FaultInjector.Plan plan)
      throws IOException, InterruptedException {
    runPhase(name, commandsPerSecond, 1, minDuration, plan);
  }

  /**
   * Adds extra commands for the length of the phase, which raise the rate by {@code burstFactor}.
   */
  void runPhase(
      String name,
      double commandsPerSecond,
      int burstFactor,
      Duration minDuration,
      FaultInjector.Plan plan)
      throws IOException, InterruptedException {
    var statistics = new CommandStatistics(plan.failedObjects());
    Sample start = sampler.takeSample();
    double startSecond = timeline.getElapsedSeconds();
    long endNanos = System.nanoTime() + minDuration.toNanos();
    generator.setBurstLoad(commandsPerSecond, burstFactor, statistics);
    WorldReport.Recovery recovery = plan.action().run();
    Sample latest = start;
    do {
      Polling.sleepFor(
          Duration.ofNanos(Math.min(PROGRESS_INTERVAL_NANOS, endNanos - System.nanoTime())));
      Sample previous = latest;
      latest = sampler.takeSample();
      ClusterUsage usage = ClusterUsage.computeBetween(previous, latest);
      progress.accept(
          String.format(
              Locale.ROOT,
              "%s: latency %s ms, %.0f ticks/s, %.0f calls/s, %.2f + %.2f cores, %.1f GiB",
              name,
              statistics.summarize(_ -> true).formatPercentiles(),
              usage.ticksPerSecond(),
              usage.objectCallsPerSecond(),
              usage.workerCores(),
              usage.storeCores(),
              usage.sumGibibytes()));
    } while (System.nanoTime() - endNanos < 0);
    // Commands until the next phase starts are checked and appear in the timeline only.
    generator.setLoad(commandsPerSecond, new CommandStatistics(Set.of()));
    measurements.add(
        new Measurement(
            name, startSecond, recovery, statistics, ClusterUsage.computeBetween(start, latest)));
  }

  /** Call this after the last reply, because a phase's slowest commands end after the phase. */
  List<WorldReport.Phase> summarizePhases() {
    return measurements.stream().map(PhaseRunner::summarizePhase).toList();
  }

  private static WorldReport.Phase summarizePhase(Measurement measurement) {
    CommandStatistics statistics = measurement.statistics();
    return new WorldReport.Phase(
        measurement.name(),
        measurement.startSecond(),
        measurement.recovery(),
        statistics.summarize(_ -> true),
        statistics.summarize(SimulatedPlayer.AUCTION_METHODS::contains),
        statistics.summarizeUnaffected(),
        statistics.summarizeByMethod(),
        statistics.getOutcomeCounts(),
        measurement.usage());
  }
}
