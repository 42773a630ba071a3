package dev.leasehold.benchmark.measure;

import dev.leasehold.admin.client.HttpClients;
import dev.leasehold.benchmark.access.TargetCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Reads workers' metrics and the operating system's process statistics. The last readings of ended
 * processes stay in the sums, so cumulative quantities never decrease. Thread-safe.
 */
public final class ClusterSampler {
  private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(5);

  private final TargetCluster cluster;
  private final HttpClient http;
  private final Map<TargetCluster.Node, Sample> metricsByNode = new ConcurrentHashMap<>();
  private final Map<ProcessHandle, Sample> resourcesByProcess = new ConcurrentHashMap<>();
  private final List<Sample> metricsBeforeRestarts = new CopyOnWriteArrayList<>();
  private volatile List<ProcessHandle> generatorProcesses = List.of(ProcessHandle.current());

  public ClusterSampler(TargetCluster cluster) {
    this.cluster = cluster;
    http = HttpClients.createBuilder(cluster.getAuthorityFile()).build();
  }

  public void setGeneratorProcesses(List<ProcessHandle> processes) {
    generatorProcesses = processes;
  }

  /** One sample is taken at a time, so that a lower counter proves a restart. */
  public synchronized Sample takeSample() {
    Sample total = takeResourceSample();
    Set<TargetCluster.Node> nodes = new HashSet<>(cluster.getRunningNodes());
    nodes.stream()
        .filter(TargetCluster.Node::isWorker)
        .map(this::scrapeMetrics)
        .toList()
        .forEach(CompletableFuture::join);
    metricsByNode.forEach((node, sample) -> total.addSample(sample, nodes.contains(node)));
    metricsBeforeRestarts.forEach(sample -> total.addSample(sample, false));
    return total;
  }

  /** Reads only the operating system's statistics, which costs the nodes nothing. */
  public Sample takeResourceSample() {
    var total = new Sample();
    for (TargetCluster.Node node : cluster.getRunningNodes()) {
      if (node.process() != null) {
        readNodeResources(node.process(), node.isWorker());
      }
    }
    generatorProcesses.forEach(
        process -> readCpuTime(process, Quantity.GENERATOR_CPU_SECONDS, new Sample()));
    total.addValue(Quantity.LOOPBACK_BYTES, readProcField("net/dev", "lo:"));
    resourcesByProcess.forEach((process, sample) -> total.addSample(sample, process.isAlive()));
    return total;
  }

  /** A worker that does not answer, as during its start, keeps its previous readings. */
  private CompletableFuture<?> scrapeMetrics(TargetCluster.Node node) {
    HttpRequest request =
        HttpRequest.newBuilder(node.url().resolve("/metrics"))
            .header("Authorization", "Bearer " + cluster.getApi().getToken())
            .timeout(SCRAPE_TIMEOUT)
            .build();
    return http.sendAsync(request, BodyHandlers.ofString())
        .handle(
            (response, _) ->
                response != null && response.statusCode() == 200
                    ? metricsByNode.merge(
                        node, Sample.parseMetrics(response.body()), this::replaceMetrics)
                    : null);
  }

  /** Keeps the counters of a worker that someone else restarted, which begin at 0 again. */
  private Sample replaceMetrics(Sample previous, Sample current) {
    if (current.getValue(Quantity.TURNS) < previous.getValue(Quantity.TURNS)) {
      metricsBeforeRestarts.add(previous);
    }
    return current;
  }

  private void readNodeResources(ProcessHandle process, boolean isWorker) {
    var sample = new Sample();
    sample.addValue(
        isWorker ? Quantity.WORKER_RESIDENT_BYTES : Quantity.STORE_RESIDENT_BYTES,
        1024 * readProcField(process.pid() + "/status", "VmRSS:"));
    sample.addValue(
        Quantity.DISK_WRITE_BYTES, readProcField(process.pid() + "/io", "write_bytes:"));
    readCpuTime(
        process, isWorker ? Quantity.WORKER_CPU_SECONDS : Quantity.STORE_CPU_SECONDS, sample);
  }

  /** Completes {@code sample} and saves it, unless the process has ended meanwhile. */
  private void readCpuTime(ProcessHandle process, Quantity quantity, Sample sample) {
    process
        .info()
        .totalCpuDuration()
        .ifPresent(
            cpuTime -> {
              sample.addValue(quantity, cpuTime.toNanos() / 1e9);
              resourcesByProcess.put(process, sample);
            });
  }

  /** Returns the number after {@code label} in a file under /proc, or 0 if there is none. */
  private static double readProcField(String file, String label) {
    try {
      for (String line : Files.readAllLines(Path.of("/proc", file))) {
        if (line.stripLeading().startsWith(label)) {
          return Double.parseDouble(line.substring(line.indexOf(':') + 1).strip().split(" ", 2)[0]);
        }
      }
      return 0;
    } catch (IOException _) {
      return 0;
    }
  }
}
