package dev.leasehold.benchmark.measure;

import dev.leasehold.admin.client.HttpClients;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.transport.machine.Polling;
import java.io.File;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Reads nodes' metrics and the operating system's process statistics. The last readings of ended
 * processes stay in the sums, so cumulative quantities never decrease. Thread-safe.
 */
public final class ClusterSampler {
  private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(5);

  private final TargetCluster cluster;
  private final HttpClient http;
  private final Map<TargetCluster.Node, Sample> metricsByNode = new ConcurrentHashMap<>();
  private final Map<ProcessHandle, Sample> resourcesByProcess = new ConcurrentHashMap<>();
  private final List<Sample> metricsBeforeRestarts = new CopyOnWriteArrayList<>();
  private final Map<String, Scrape> latestScrapesByName = new ConcurrentHashMap<>();
  private long tickStartNanos;
  private double dueTicksPerSecond;
  private volatile List<ProcessHandle> generatorProcesses = List.of(ProcessHandle.current());

  public ClusterSampler(TargetCluster cluster) {
    this.cluster = cluster;
    http = HttpClients.createBuilder(cluster.getAuthorityFile()).build();
  }

  public void setGeneratorProcesses(List<ProcessHandle> processes) {
    generatorProcesses = processes;
  }

  /** From now on, ticks that are missing from this rate count as late. */
  public synchronized void expectTicks(double ticksPerSecond) {
    tickStartNanos = System.nanoTime();
    dueTicksPerSecond = ticksPerSecond;
  }

  /** Returns the metrics of the nodes that answered in the latest sample. */
  public synchronized List<Scrape> listLatestScrapes() {
    return List.copyOf(latestScrapesByName.values());
  }

  /** One sample is taken at a time, so that a lower counter proves a restart. */
  public synchronized Sample takeSample() {
    Sample total = takeResourceSample();
    total.addValue(
        Quantity.DUE_TICKS, dueTicksPerSecond * (total.timeNanos - tickStartNanos) / 1e9);
    latestScrapesByName.clear();
    Set<TargetCluster.Node> answeringNodes = ConcurrentHashMap.newKeySet();
    cluster.getRunningNodes().stream()
        .map(node -> scrapeMetrics(node, answeringNodes))
        .toList()
        .forEach(CompletableFuture::join);
    metricsByNode.forEach((node, sample) -> total.addSample(sample, answeringNodes.contains(node)));
    metricsBeforeRestarts.forEach(sample -> total.addSample(sample, false));
    if (cluster.isLocal()) {
      total.addValue(
          Quantity.DISK_USED_BYTES,
          (double) sumFileSizes(cluster.getLocalCluster().getDirectory().toFile()));
    }
    return total;
  }

  /** Blocks for {@code duration}, and summarizes the ticks that ran meanwhile. */
  public LatencySummary measureTickLateness(Duration duration) {
    Sample start = takeSample();
    Polling.sleepFor(duration);
    return ClusterUsage.summarizeReportedLateness(start, takeSample());
  }

  /** A node on another machine counts as one thread named "process". */
  public synchronized ThreadSample takeThreadSample() {
    takeSample();
    Map<TargetCluster.Node, Map<String, ProcFiles.ThreadTime>> timesByNode = new HashMap<>();
    for (TargetCluster.Node node : cluster.getRunningNodes()) {
      double reportedSeconds = metricsByNode.getOrDefault(node, new Sample()).reportedCpuSeconds;
      timesByNode.put(
          node,
          node.process() == null
              ? Map.of("", new ProcFiles.ThreadTime("process", reportedSeconds))
              : ProcFiles.readThreadTimes(node.process().pid()));
    }
    return new ThreadSample(timesByNode);
  }

  /** Reads only the operating system's statistics, which costs the nodes nothing. */
  public Sample takeResourceSample() {
    var total = new Sample();
    for (TargetCluster.Node node : cluster.getRunningNodes()) {
      if (node.process() != null) {
        readNodeResources(node.process(), !node.isStore());
      }
    }
    generatorProcesses.forEach(
        process -> readCpuTime(process, Quantity.GENERATOR_CPU_SECONDS, new Sample()));
    total.addValue(Quantity.LOOPBACK_BYTES, ProcFiles.readField("net/dev", "lo:", 0));
    total.addValue(Quantity.IDLE_SECONDS, ProcFiles.readMachineSeconds(ProcFiles.IDLE_FIELD_INDEX));
    total.addValue(
        Quantity.STEAL_SECONDS, ProcFiles.readMachineSeconds(ProcFiles.STEAL_FIELD_INDEX));
    resourcesByProcess.forEach((process, sample) -> total.addSample(sample, process.isAlive()));
    return total;
  }

  /** A node that does not answer, as during its start, keeps its previous counters. */
  private CompletableFuture<?> scrapeMetrics(
      TargetCluster.Node node, Set<TargetCluster.Node> answeringNodes) {
    HttpRequest request =
        HttpRequest.newBuilder(node.url().resolve("/metrics")).timeout(SCRAPE_TIMEOUT).build();
    return http.sendAsync(request, BodyHandlers.ofString())
        .handle(
            (response, _) -> {
              if (response == null || response.statusCode() != 200) {
                return false;
              }
              metricsByNode.merge(node, parseMetrics(node, response.body()), this::replaceMetrics);
              String role = node.role().getLabel();
              latestScrapesByName.put(
                  node.name(),
                  new Scrape(
                      node.name(), role, node.url().getHost(), System.nanoTime(), response.body()));
              return answeringNodes.add(node);
            });
  }

  private static Sample parseMetrics(TargetCluster.Node node, String text) {
    Sample sample = Sample.parseMetrics(text, !node.isStore());
    if (node.process() == null) {
      sample.addValue(selectCpuQuantity(!node.isStore()), sample.reportedCpuSeconds);
    }
    return sample;
  }

  private static Quantity selectCpuQuantity(boolean isWorker) {
    return isWorker ? Quantity.WORKER_CPU_SECONDS : Quantity.STORE_CPU_SECONDS;
  }

  /** Keeps the counters of a node that someone else restarted, which begin at 0 again. */
  private Sample replaceMetrics(Sample previous, Sample current) {
    if (current.reportedCpuSeconds < previous.reportedCpuSeconds) {
      metricsBeforeRestarts.add(previous);
    }
    return current;
  }

  private void readNodeResources(ProcessHandle process, boolean isWorker) {
    var sample = new Sample();
    sample.addValue(
        isWorker ? Quantity.WORKER_RESIDENT_BYTES : Quantity.STORE_RESIDENT_BYTES,
        1024 * ProcFiles.readField(process.pid() + "/status", "VmRSS:", 0));
    sample.addValue(
        Quantity.DISK_WRITE_BYTES, ProcFiles.readField(process.pid() + "/io", "write_bytes:", 0));
    readCpuTime(process, selectCpuQuantity(isWorker), sample);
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

  /** Uses {@link File}, which takes a file that is deleted meanwhile for an empty one. */
  private static long sumFileSizes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(ClusterSampler::sumFileSizes).sum();
  }
}
