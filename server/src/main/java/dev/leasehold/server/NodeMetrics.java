package dev.leasehold.server;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.control.LatencyBuckets;
import dev.leasehold.protocol.control.NodeStatistics;
import dev.leasehold.store.StoreNode;
import dev.leasehold.transport.HopStages;
import dev.leasehold.transport.machine.MachineMetrics;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A process's Prometheus registry, and the summary of it that goes into each heartbeat. */
final class NodeMetrics {
  /** Counter names by the name of their rate in {@code /v1/admin/statistics}. */
  private static final Map<String, String> COUNTERS =
      Map.of(
          "calls",
          "leasehold.gateway.calls",
          "turns",
          "leasehold.turns",
          "ticks",
          "leasehold.ticks",
          "messages",
          "leasehold.object.messages",
          "scriptErrors",
          "leasehold.script.errors");

  private static final Map<String, String> TIMERS =
      Map.of(
          "callLatency",
          "leasehold.gateway.call.latency",
          "tickLateness",
          "leasehold.tick.lateness");

  /** The stages of a hop need finer buckets below those that all histograms have. */
  private static final List<Double> SHORT_BOUNDS_MILLIS = List.of(0.01, 0.025, 0.05, 0.1, 0.2, 0.3);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  /** The value of each cumulative quantity at the previous sample. */
  private final Map<String, Double> previousTotals = new HashMap<>();

  private long previousSampleNanos = System.nanoTime();

  NodeMetrics() {
    registry.config().meterFilter(new SharedBuckets());
    registry.getPrometheusRegistry().register(new MachineMetrics(Path.of("/")));
    Runtime runtime = Runtime.getRuntime();
    Gauge.builder("jvm.heap.used", NodeMetrics::getHeapBytes).baseUnit("bytes").register(registry);
    Gauge.builder("jvm.heap.max", runtime::maxMemory).baseUnit("bytes").register(registry);
    FunctionCounter.builder("process.cpu", runtime, _ -> getCpuSeconds())
        .baseUnit("seconds")
        .register(registry);
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      FunctionCounter.builder(
              "jvm.gc.collection", runtime, _ -> collector.getCollectionTime() / 1e3)
          .baseUnit("seconds")
          .tag("collector", collector.getName())
          .register(registry);
    }
  }

  PrometheusMeterRegistry getRegistry() {
    return registry;
  }

  /** Returns the load since the previous call. */
  NodeStatistics sampleStatistics(boolean isReady, boolean isDraining, long activeObjectCount) {
    long nowNanos = System.nanoTime();
    double elapsedSeconds = Math.max(1, nowNanos - previousSampleNanos) / 1e9;
    previousSampleNanos = nowNanos;
    Map<String, Double> rates = new TreeMap<>();
    COUNTERS.forEach(
        (name, meterName) -> {
          double total =
              registry.find(meterName).meters().stream()
                  .mapToDouble(meter -> meter.measure().iterator().next().getValue())
                  .sum();
          rates.put(name, computeIncrease(name, total) / elapsedSeconds);
        });
    Map<String, List<Long>> histograms = new TreeMap<>();
    TIMERS.forEach((name, meterName) -> histograms.put(name, sampleHistogram(meterName)));
    double cpuCores = computeIncrease("cpu", getCpuSeconds()) / elapsedSeconds;
    Map<Integer, Double> sequencerCores = new TreeMap<>();
    for (FunctionCounter counter :
        registry.find(StoreNode.SEQUENCER_METRIC_NAME).functionCounters()) {
      String shardId = requireNonNull(counter.getId().getTag("shard"));
      sequencerCores.put(
          Integer.valueOf(shardId),
          computeIncrease("sequencer " + shardId, counter.count()) / elapsedSeconds);
    }
    return new NodeStatistics(
        isReady,
        isDraining,
        activeObjectCount,
        cpuCores,
        getHeapBytes(),
        rates,
        histograms,
        sequencerCores);
  }

  private List<Long> sampleHistogram(String meterName) {
    double[] totals = new double[LatencyBuckets.UPPER_BOUNDS_MILLIS.size() + 1];
    for (Timer timer : registry.find(meterName).timers()) {
      HistogramSnapshot snapshot = timer.takeSnapshot();
      double lowerCount = 0;
      for (int index = 0; index < totals.length; index++) {
        double cumulativeCount = snapshot.histogramCounts()[index].count();
        totals[index] += cumulativeCount - lowerCount;
        lowerCount = cumulativeCount;
      }
    }
    return IntStream.range(0, totals.length)
        .mapToObj(index -> (long) computeIncrease(meterName + index, totals[index]))
        .toList();
  }

  private double computeIncrease(String name, double total) {
    Double previous = previousTotals.put(name, total);
    return previous == null ? 0 : Math.max(0, total - previous);
  }

  private static long getHeapBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static double getCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  private static final class SharedBuckets implements MeterFilter {
    @Override
    public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig config) {
      boolean isHop = id.getName().equals(HopStages.METRIC_NAME);
      if (!isHop && !TIMERS.containsValue(id.getName())) {
        return config;
      }
      // Without an infinite bound, that bucket is derived from the timer's count, which includes
      // samples that are not in their buckets yet.
      double[] boundsNanos =
          Stream.of(
                  isHop ? SHORT_BOUNDS_MILLIS : List.<Double>of(),
                  LatencyBuckets.UPPER_BOUNDS_MILLIS,
                  List.of(Double.POSITIVE_INFINITY))
              .flatMap(List::stream)
              .mapToDouble(millis -> millis * 1e6)
              .toArray();
      return DistributionStatisticConfig.builder()
          .percentilesHistogram(false)
          .serviceLevelObjectives(boundsNanos)
          .build()
          .merge(config);
    }
  }
}
