package dev.leasehold.benchmark.measure;

import dev.leasehold.benchmark.access.TargetCluster;
import java.util.Map;
import java.util.TreeMap;

/** The peak memory and the processor time of one command and of the nodes while it runs. */
public final class PeakUsage {
  private static final double BYTES_PER_MEBIBYTE = 1 << 20;
  private static final long SCRAPE_INTERVAL_NANOS = 1_000_000_000L;

  /**
   * Memory is in MiB, and that of a role is its largest node's.
   *
   * @param residentMemory of the command, and of the nodes on this machine
   * @param heapMemory includes garbage
   * @param cpuSeconds of the command, and of all nodes of each role
   */
  public record Summary(
      Map<String, Long> residentMemory,
      Map<String, Long> heapMemory,
      Map<String, Double> cpuSeconds) {}

  private final TargetCluster cluster;
  private final ClusterSampler sampler;
  private final Sample startSample;
  private final Summary summary = new Summary(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
  private long lastScrapeNanos = System.nanoTime();

  public PeakUsage(TargetCluster cluster, ClusterSampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    startSample = sampler.takeSample();
  }

  public void takeSample(ProcessHandle command) {
    addResidentMemory("command", command, "VmHWM:");
    command
        .info()
        .totalCpuDuration()
        .ifPresent(time -> summary.cpuSeconds().put("command", time.toMillis() / 1e3));
    for (TargetCluster.Node node : cluster.getRunningNodes()) {
      if (node.process() != null) {
        addResidentMemory(node.role().getLabel(), node.process(), "VmRSS:");
      }
    }
    if (System.nanoTime() - lastScrapeNanos >= SCRAPE_INTERVAL_NANOS) {
      scrapeNodes();
    }
  }

  public Summary createSummary() {
    Sample endSample = scrapeNodes();
    Map.of("worker", Quantity.WORKER_CPU_SECONDS, "store", Quantity.STORE_CPU_SECONDS)
        .forEach(
            (role, quantity) ->
                summary
                    .cpuSeconds()
                    .put(role, endSample.getValue(quantity) - startSample.getValue(quantity)));
    return summary;
  }

  private Sample scrapeNodes() {
    Sample sample = sampler.takeSample();
    lastScrapeNanos = System.nanoTime();
    for (Scrape scrape : sampler.listLatestScrapes()) {
      scrape
          .parseSeries()
          .filter(series -> series.name().startsWith("jvm_heap_used"))
          .forEach(series -> addPeak(summary.heapMemory(), scrape.role(), series.value()));
    }
    return sample;
  }

  private void addResidentMemory(String role, ProcessHandle process, String label) {
    addPeak(
        summary.residentMemory(),
        role,
        1024 * ProcFiles.readField(process.pid() + "/status", label, 0));
  }

  private static void addPeak(Map<String, Long> peaks, String role, double byteCount) {
    peaks.merge(role, Math.round(byteCount / BYTES_PER_MEBIBYTE), Math::max);
  }
}
