package dev.leasehold.benchmark.overload;

import dev.leasehold.benchmark.NormalLatency;
import dev.leasehold.benchmark.access.ClusterApi;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.CommandStatistics;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.LatencyTimeline;
import dev.leasehold.benchmark.load.LoadGenerator;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.ClusterUsage;
import dev.leasehold.benchmark.measure.Sample;
import dev.leasehold.benchmark.workload.ScriptResources;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Finds the capacity for one kind of command, and then offers multiples of it from clients that
 * resend each second without backoff. The commands are expensive, so that the generator is not the
 * limit. Each object's count of commands must agree with the replies.
 */
public final class OverloadBenchmark {
  /** The resource that the commands saturate. */
  public enum Scenario {
    /** The executors of the called objects. */
    EXECUTORS("compute"),
    /** One object, which the handlers of all others call. */
    HUB("callHub"),
    /** The path of messages through the store: each handler calls 200 random objects. */
    MESSAGES("fanOut");

    final String method;

    Scenario(String method) {
      this.method = method;
    }
  }

  /** {@code loadFactors} are multiples of the peak goodput, each offered for {@code duration}. */
  public record Options(
      List<Scenario> scenarios, List<Double> loadFactors, int playerCount, Duration duration) {}

  private static final int GENERATOR_THREAD_COUNT = 2;
  private static final int SETUP_CONCURRENCY = 64;
  private static final double INITIAL_RATE = 100;
  private static final Duration STEP_DURATION = Duration.ofSeconds(1);

  /** The search for the capacity raises the rate while the median latency is below this. */
  private static final double MAX_SEARCH_MILLIS = 100;

  private static final int SEARCH_STEP_COUNT = 16;

  /** A probe saturates the cluster, and ends before its queue causes a refusal. */
  private static final double PROBE_LOAD_FACTOR = 1.4;

  private static final int PROBE_COUNT = 5;
  private static final Duration PROBE_DURATION = Duration.ofSeconds(2);

  /** The load before and after an overload, as a fraction of the peak goodput. */
  private static final double USUAL_LOAD_FACTOR = 0.5;

  private static final Duration USUAL_DURATION = Duration.ofSeconds(3);
  private static final Duration RECOVERY_DURATION = Duration.ofSeconds(8);

  /** {@code goodputs} has the commands that were answered in time in each whole second. */
  private record Phase(
      CommandStatistics statistics,
      LatencyTimeline timeline,
      Duration duration,
      List<Long> goodputs) {
    double computeRate(long count) {
      return count * 1e3 / duration.toMillis();
    }

    double computeGoodput() {
      return computeRate(countAnsweredInTime(statistics));
    }

    List<LatencySummary> summarizeIntervals() {
      return LongStream.range(0, duration.dividedBy(NormalLatency.INTERVAL))
          .mapToObj(timeline::summarizeInterval)
          .toList();
    }
  }

  private final TargetCluster cluster;
  private final ClusterApi api;
  private final Options options;
  private final Consumer<String> progress;
  private final ClusterSampler sampler;
  private final Violations violations = new Violations();
  private final List<OverloadReport.Row> rows = new ArrayList<>();
  private volatile Scenario scenario = Scenario.EXECUTORS;

  public OverloadBenchmark(TargetCluster cluster, Options options, Consumer<String> progress) {
    this.cluster = cluster;
    this.options = options;
    this.progress = progress;
    api = cluster.getApi();
    sampler = new ClusterSampler(cluster);
  }

  public OverloadReport run() throws IOException {
    api.deploy(ScriptResources.readScripts(OverloadBenchmark.class, "unit"));
    api.call("unit/hub", "open", Map.of());
    OverloadPlayer[] players = new OverloadPlayer[options.playerCount()];
    Parallel.forEachIndex(
        players.length,
        SETUP_CONCURRENCY,
        index -> {
          String id = "unit/" + index;
          api.call(id, "open", Map.of());
          players[index] =
              new OverloadPlayer(id, players.length, api.createPlayerToken(id), () -> scenario);
        });
    try (var generator = new LoadGenerator(GENERATOR_THREAD_COUNT, cluster.getAuthorityFile())) {
      generator.connectClients(List.of(players), 0, cluster::getGatewayUrls, 1, violations);
      for (Scenario next : options.scenarios()) {
        scenario = next;
        double peakGoodput = findPeakGoodput(generator);
        options.loadFactors().forEach(factor -> measureOverload(generator, peakGoodput, factor));
      }
    }
    Parallel.forEachIndex(players.length, SETUP_CONCURRENCY, index -> verifyCount(players[index]));
    return new OverloadReport(rows, violations.getCount(), violations.getExamples());
  }

  private double findPeakGoodput(LoadGenerator generator) {
    double rate = INITIAL_RATE;
    double estimate = 1;
    // Staying near the rate at which a queue begins also warms up the code.
    for (int step = 0; step < SEARCH_STEP_COUNT; step++) {
      Phase phase = runPhase(generator, rate, 1, STEP_DURATION);
      double goodput = phase.computeGoodput();
      estimate = Math.max(estimate, goodput);
      LatencySummary latency = phase.statistics().summarize(_ -> true);
      boolean hasQueue = latency.count() == 0 || latency.p50Millis() > MAX_SEARCH_MILLIS;
      rate = hasQueue ? Math.max(1, 0.8 * Math.min(rate, goodput)) : 1.5 * rate;
    }
    generator.drainCommands();
    List<Long> goodputs = new ArrayList<>();
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      runPhase(generator, PROBE_LOAD_FACTOR * estimate, 1, STEP_DURATION.dividedBy(2));
      estimate =
          Math.max(
              1,
              runPhase(generator, PROBE_LOAD_FACTOR * estimate, 1, PROBE_DURATION)
                  .computeGoodput());
      goodputs.add(Math.round(estimate));
      generator.drainCommands();
    }
    progress.accept("Goodputs of the probes: " + goodputs);
    return Collections.max(goodputs);
  }

  private void measureOverload(LoadGenerator generator, double peakGoodput, double loadFactor) {
    double usualRate = USUAL_LOAD_FACTOR * peakGoodput;
    Sample start = sampler.takeSample();
    Phase before = runPhase(generator, usualRate, 1, USUAL_DURATION);
    Phase overload =
        runPhase(generator, usualRate, loadFactor / USUAL_LOAD_FACTOR, options.duration());
    Phase after = runPhase(generator, usualRate, 1, RECOVERY_DURATION);
    generator.drainCommands();
    rows.add(
        new OverloadReport.Row(
            scenario,
            peakGoodput,
            overload.computeRate(overload.statistics().summarize(_ -> true).count()),
            overload.computeGoodput(),
            overload.statistics().summarize(scenario.method::equals),
            ClusterUsage.computeBetween(start, sampler.takeSample()).expiredRegistrationCount(),
            NormalLatency.findSecondsToNormal(
                after.summarizeIntervals(),
                NormalLatency.computeNormalMillis(before.summarizeIntervals()))));
    progress.accept(rows.getLast().formatText() + "; " + overload.statistics().getOutcomeCounts());
    progress.accept("Goodput by second: " + overload.goodputs());
    progress.accept(
        "Then p99 by half second: "
            + after.summarizeIntervals().stream()
                .map(interval -> Math.round(interval.p99Millis()))
                .toList());
  }

  private static Phase runPhase(
      LoadGenerator generator, double rate, double burstFactor, Duration duration) {
    var timeline = new LatencyTimeline(System.nanoTime(), NormalLatency.INTERVAL);
    var statistics = new CommandStatistics(null, Set.of(), List.of(timeline));
    generator.setLoad(rate, burstFactor, statistics);
    long startNanos = System.nanoTime();
    List<Long> goodputs = new ArrayList<>();
    long earlierCount = 0;
    for (long second = 1; second <= duration.toSeconds(); second++) {
      Polling.sleepUntil(startNanos + Duration.ofSeconds(second).toNanos());
      goodputs.add(countAnsweredInTime(statistics) - earlierCount);
      earlierCount += goodputs.getLast();
    }
    Polling.sleepUntil(startNanos + duration.toNanos());
    return new Phase(statistics, timeline, duration, goodputs);
  }

  private static long countAnsweredInTime(CommandStatistics statistics) {
    return statistics.getOutcomeCounts().getOrDefault(LoadGenerator.ANSWERED_IN_TIME, 0L);
  }

  private void verifyCount(OverloadPlayer player) {
    violations.checkInRange(
        "Commands of " + player.objectId,
        player.minCommandCount.get(),
        player.maxCommandCount.get(),
        api.call(player.objectId, "getCommandCount", Map.of()).longValue());
  }
}
