package dev.leasehold.benchmark.feature;

import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.breakdown.HardwareLimit;
import dev.leasehold.benchmark.breakdown.NodeInterval;
import dev.leasehold.benchmark.feature.client.FeatureClient;
import dev.leasehold.benchmark.feature.client.Transport;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.Scrape;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Times every feature at three sizes through each transport, one operation at a time. It exists to
 * find the operations that are furthest from their limit.
 */
public final class FeatureBenchmark {
  private static final int MIN_OPERATION_COUNT = 3;
  private static final int WARM_UP_CALL_COUNT = 3000;

  /**
   * What to measure.
   *
   * @param sizeCount how many of each feature's sizes are measured, from the smallest
   * @param duration of each measurement
   */
  public record Options(
      List<String> featureNames,
      List<Transport> transports,
      int sizeCount,
      Duration duration,
      long seed) {}

  private final TargetCluster cluster;
  private final Options options;
  private final Consumer<String> progress;
  private final FeatureWorld world;
  private final SplittableRandom random;
  private final Violations violations = new Violations();
  private final Map<Transport, FeatureClient> clients = new EnumMap<>(Transport.class);

  public FeatureBenchmark(TargetCluster cluster, Options options, Consumer<String> progress)
      throws IOException {
    this.cluster = cluster;
    this.options = options;
    this.progress = progress;
    world = new FeatureWorld(cluster);
    random = new SplittableRandom(options.seed());
  }

  public static List<String> listFeatureNames() {
    return Feature.listAll().stream().map(Feature::name).toList();
  }

  public FeatureReport run() throws IOException, InterruptedException {
    world.deployScripts(/* publishesLedger= */ false);
    try {
      for (Transport transport : options.transports()) {
        clients.put(
            transport,
            transport.connect(cluster.getGatewayUrls().getFirst(), cluster.getApi().getToken()));
      }
      return measureFeatures(
          Feature.listAll().stream()
              .filter(feature -> options.featureNames().contains(feature.name()))
              .filter(feature -> feature.transports().stream().anyMatch(clients::containsKey))
              .toList());
    } finally {
      clients.values().forEach(FeatureClient::close);
    }
  }

  private FeatureReport measureFeatures(List<Feature> features) throws IOException {
    progress.accept("Warming up");
    HardwareLimit hardware = measureHardware();
    // Otherwise small sizes would run on colder code, which would hide growth with size.
    features.forEach(feature -> measureSize(feature, feature.sizes().get(1)));
    int shardCount = cluster.getApi().listShardLeaders().size();
    List<FeatureReport.Row> rows = new ArrayList<>();
    for (Feature feature : features) {
      for (int size : feature.sizes().subList(0, options.sizeCount())) {
        double limitMillis = feature.demand().apply(size).computeLimitMillis(hardware, shardCount);
        Map<Transport, LatencySummary> latencies = measureSize(feature, size);
        if (!latencies.isEmpty()) {
          rows.add(new FeatureReport.Row(feature.name(), size, limitMillis, latencies));
          progress.accept(rows.getLast().formatText());
        }
      }
    }
    return new FeatureReport(hardware, rows, violations.getCount(), violations.getExamples());
  }

  /** Takes the time of a sync from calls that also warm up each client. */
  private HardwareLimit measureHardware() throws IOException {
    var sampler = new ClusterSampler(cluster);
    sampler.takeSample();
    List<Scrape> start = sampler.listLatestScrapes();
    var request = new FeatureClient.Request("probe/warm-up", "increment", Map.of(), false);
    for (FeatureClient client : clients.values()) {
      for (int count = 0; count < WARM_UP_CALL_COUNT / clients.size(); count++) {
        client.call(request);
      }
    }
    sampler.takeSample();
    return HardwareLimit.measure(
        cluster.getRunningNodes().stream().map(TargetCluster.Node::url).toList(),
        NodeInterval.computeBetween(start, sampler.listLatestScrapes()));
  }

  private Map<Transport, LatencySummary> measureSize(Feature feature, int size) {
    Map<Transport, LatencySummary> latencies = new EnumMap<>(Transport.class);
    var fixture = new Fixture(cluster, world, random, Long.toHexString(random.nextLong()), size);
    try {
      IntConsumer operation = feature.setup().apply(fixture);
      int firstIndex = 0;
      for (Map.Entry<Transport, FeatureClient> entry : clients.entrySet()) {
        if (feature.transports().contains(entry.getKey())) {
          fixture.beginTransport(entry.getKey(), entry.getValue());
          LatencySummary latency;
          try {
            latency = measureOperation(fixture, operation, firstIndex, feature.maxOperationCount());
          } finally {
            fixture.endTransport();
          }
          latencies.put(entry.getKey(), latency);
          firstIndex += (int) latency.count() + 1;
        }
      }
    } catch (RuntimeException e) {
      String message =
          "%s %d failed after the transports %s: %s"
              .formatted(feature.name(), size, latencies.keySet(), e);
      violations.add(message);
      progress.accept(message);
    }
    return latencies;
  }

  private LatencySummary measureOperation(
      Fixture fixture, IntConsumer operation, int firstIndex, int maxCount) {
    operation.accept(firstIndex); // Not measured: it activates the objects, or starts a watch.
    var latencies = new LatencySummary.Recorder();
    long endNanos = System.nanoTime() + options.duration().toNanos();
    for (int count = 1;
        count < maxCount && (count <= MIN_OPERATION_COUNT || System.nanoTime() - endNanos < 0);
        count++) {
      long startNanos = fixture.getTimedNanos();
      operation.accept(firstIndex + count);
      latencies.recordNanos(fixture.getTimedNanos() - startNanos);
    }
    return latencies.summarize();
  }
}
