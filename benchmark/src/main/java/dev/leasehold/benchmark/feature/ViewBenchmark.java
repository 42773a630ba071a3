package dev.leasehold.benchmark.feature;

import static java.util.Objects.requireNonNull;

import dev.leasehold.benchmark.access.ClusterApi;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.load.ZipfDistribution;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.ClusterUsage;
import dev.leasehold.benchmark.measure.Sample;
import dev.leasehold.benchmark.workload.ScriptResources;
import dev.leasehold.client.CallOptions;
import dev.leasehold.client.CallResult;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures what watchers cost a guild whose calls each change one member, and the time from a call
 * to its patch. Every watcher's final value is compared with a query of the view.
 */
public final class ViewBenchmark {
  private static final List<String> VIEWS = List.of("shared", "private", "computed");
  private static final List<Integer> LATENCY_MEMBER_COUNTS = List.of(10, 500, 10_000);
  private static final Duration LATENCY_CALL_PAUSE = Duration.ofMillis(20);

  /** {@code duration} applies to each measurement. */
  public record Options(int memberCount, int concurrency, int repetitionCount, Duration duration) {}

  private final TargetCluster cluster;
  private final ClusterApi api;
  private final ClusterSampler sampler;
  private final Options options;
  private final Consumer<String> progress;
  private final Violations violations = new Violations();
  private final List<OperationReport.Row> rows = new ArrayList<>();
  private final SplittableRandom seedSource = new SplittableRandom(1);

  public ViewBenchmark(TargetCluster cluster, Options options, Consumer<String> progress) {
    this.cluster = cluster;
    this.options = options;
    this.progress = progress;
    api = cluster.getApi();
    sampler = new ClusterSampler(cluster);
  }

  public OperationReport run() throws IOException {
    api.deploy(ScriptResources.readScripts(ViewBenchmark.class, "guild"));
    try (LeaseholdClient client = api.connectClient(api.getUrls())) {
      Guild busy = new Guild(client, "guild/busy", options.memberCount());
      progress.accept("Warming up");
      VIEWS.forEach(
          view ->
              busy.measureWatched(
                  view, options.memberCount(), options.concurrency(), Duration.ZERO));
      rows.clear();
      for (int repetition = 0; repetition < options.repetitionCount(); repetition++) {
        for (String view : VIEWS) {
          double unwatchedRate =
              busy.measureCalls("calls, unwatched", options.concurrency(), Duration.ZERO);
          double rate =
              busy.measureWatched(
                  view, options.memberCount(), options.concurrency(), Duration.ZERO);
          progress.accept(
              "The view %s keeps %.0f%% of the calls".formatted(view, 100 * rate / unwatchedRate));
        }
      }
      for (int memberCount : LATENCY_MEMBER_COUNTS) {
        Guild quiet = new Guild(client, "guild/quiet-" + memberCount, memberCount);
        quiet.measureWatched("shared", 1, 1, LATENCY_CALL_PAUSE);
        quiet.measureWatched("computed", 1, 1, LATENCY_CALL_PAUSE);
      }
      busy.measureWatched("private", options.memberCount(), 1, LATENCY_CALL_PAUSE);
    }
    return new OperationReport(rows, violations.getCount(), violations.getExamples());
  }

  private void addRow(String name, LatencySummary.Recorder latencies, ClusterUsage usage) {
    rows.add(OperationReport.Row.create(name, latencies.summarize(), usage));
    progress.accept(rows.getLast().formatText());
  }

  private final class Guild {
    private final LeaseholdClient client;
    private final String id;
    private final int memberCount;

    /** By version, when its call in the latest measurement began. */
    private final Map<Long, Long> callStartsNanos = new ConcurrentHashMap<>();

    private @Nullable ClusterUsage usage;

    Guild(LeaseholdClient client, String id, int memberCount) {
      this.client = client;
      this.id = id;
      this.memberCount = memberCount;
      client.call(id, "fill", Map.of("memberCount", memberCount));
    }

    /** Returns the calls per second. An update's latency is that of the oldest change in it. */
    double measureWatched(String view, int watcherCount, int concurrency, Duration pause) {
      String name = "%s %d x %d".formatted(view, memberCount, watcherCount);
      try (WatcherGroup watchers = new WatcherGroup(cluster, id, view, watcherCount)) {
        double rate = measureCalls("calls, " + name, concurrency, pause);
        CallResult expected =
            client.call(id, view, null, CallOptions.DEFAULTS.withCaller("player/0"));
        watchers.waitForVersion(expected.version());
        if (!watchers.computeFinalValues().equals(Set.of(expected.result()))) {
          violations.add("A watcher's value of " + name + " differs from the query's");
        }
        var latencies = new LatencySummary.Recorder();
        long byteCount = 0;
        for (WatcherGroup.Arrival update : watchers.listUpdates()) {
          latencies.recordNanos(
              update.timeNanos()
                  - requireNonNull(callStartsNanos.get(update.previousVersion() + 1)));
          byteCount += update.text().length();
        }
        addRow("patches, " + name, latencies, requireNonNull(usage));
        progress.accept(
            "A watcher got %d bytes per call"
                .formatted(byteCount / watcherCount / callStartsNanos.size()));
        return rate;
      }
    }

    /**
     * Runs a closed loop over members with a Zipf distribution, and returns the calls per second.
     */
    double measureCalls(String name, int concurrency, Duration pause) {
      callStartsNanos.clear();
      ZipfDistribution members = new ZipfDistribution(memberCount, 1);
      var latencies = new LatencySummary.Recorder();
      Sample start = sampler.takeResourceSample();
      long endNanos = System.nanoTime() + options.duration().toNanos();
      Parallel.forEach(
          Stream.generate(seedSource::split).limit(concurrency).toList(),
          random -> {
            for (long startNanos = System.nanoTime();
                startNanos - endNanos < 0;
                startNanos = System.nanoTime()) {
              CallResult result =
                  client.call(
                      id, "addScore", Map.of("member", "player/" + members.drawRank(random)));
              latencies.recordNanos(System.nanoTime() - startNanos);
              callStartsNanos.put(result.version(), startNanos);
              if (!pause.isZero()) {
                Polling.sleepFor(pause);
              }
            }
          });
      usage = ClusterUsage.computeBetween(start, sampler.takeResourceSample());
      addRow(name, latencies, usage);
      return rows.getLast().operationsPerSecond();
    }
  }
}
