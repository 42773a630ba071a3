package dev.leasehold.benchmark.feature;

import dev.leasehold.benchmark.access.ClusterApi;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.ClusterUsage;
import dev.leasehold.benchmark.measure.Sample;
import dev.leasehold.benchmark.workload.ScriptResources;
import dev.leasehold.client.LeaseholdClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Times every feature at three sizes through both transports, one operation at a time. It exists to
 * find operations whose cost grows with state that they do not touch.
 */
public final class FeatureBenchmark {
  private static final int MIN_OPERATION_COUNT = 5;

  private final TargetCluster cluster;
  private final ClusterSampler sampler;
  private final Duration duration;
  private final Consumer<String> progress;
  private final Violations violations = new Violations();
  private int fixtureCount;

  /** {@code duration} applies to each measurement. */
  public FeatureBenchmark(TargetCluster cluster, Duration duration, Consumer<String> progress) {
    this.cluster = cluster;
    this.duration = duration;
    this.progress = progress;
    sampler = new ClusterSampler(cluster);
  }

  public static List<String> listFeatureNames() {
    return Feature.ALL.stream().map(Feature::name).toList();
  }

  /** Measures the named features at their {@code sizeCount} smallest sizes. */
  public OperationReport run(List<String> featureNames, int sizeCount) throws IOException {
    ClusterApi api = cluster.getApi();
    api.deploy(ScriptResources.readScripts(FeatureBenchmark.class, "probe"));
    List<Feature> features =
        Feature.ALL.stream().filter(feature -> featureNames.contains(feature.name())).toList();
    List<OperationReport.Row> rows = new ArrayList<>();
    try (LeaseholdClient client = LeaseholdClient.builder(api.getUrls(), api::getToken).build()) {
      // Otherwise small sizes would run on colder code, which would hide growth with size.
      progress.accept("Warming up");
      features.forEach(feature -> measureSize(client, feature, feature.sizes().get(1), _ -> {}));
      for (Feature feature : features) {
        for (int size : feature.sizes().subList(0, sizeCount)) {
          measureSize(
              client,
              feature,
              size,
              row -> {
                rows.add(row);
                progress.accept(row.formatText());
              });
        }
      }
    }
    return new OperationReport(rows, violations.getCount(), violations.getExamples());
  }

  private void measureSize(
      LeaseholdClient client, Feature feature, int size, Consumer<OperationReport.Row> onRow) {
    for (Transport transport : Transport.values()) {
      String name = feature.name() + " " + size + " " + transport;
      try (var fixture =
          new Fixture(cluster, client, transport, "probe/fixture" + ++fixtureCount, size)) {
        onRow.accept(
            measureOperation(name, feature.setup().apply(fixture), feature.maxOperationCount()));
      } catch (RuntimeException e) {
        violations.add(name + ": " + e.getMessage());
        progress.accept(name + " failed: " + e.getMessage());
      }
    }
  }

  private OperationReport.Row measureOperation(String name, IntConsumer operation, int maxCount) {
    operation.accept(0); // Not measured: it activates the objects.
    var latencies = new LatencySummary.Recorder();
    Sample start = sampler.takeResourceSample();
    long endNanos = System.nanoTime() + duration.toNanos();
    for (int index = 1;
        index < maxCount && (index <= MIN_OPERATION_COUNT || System.nanoTime() - endNanos < 0);
        index++) {
      long startNanos = System.nanoTime();
      operation.accept(index);
      latencies.recordNanos(System.nanoTime() - startNanos);
    }
    return OperationReport.Row.create(
        name,
        latencies.summarize(),
        ClusterUsage.computeBetween(start, sampler.takeResourceSample()));
  }
}
