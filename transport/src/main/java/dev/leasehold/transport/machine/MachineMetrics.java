package dev.leasehold.transport.machine;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Exports what Linux knows about this machine and this process's threads. It reads the files at
 * each scrape. A file that does not exist, as on other systems, yields no series.
 */
public final class MachineMetrics implements MultiCollector {
  /** The order of the fields in the first line of /proc/stat. */
  static final List<String> CPU_MODES =
      List.of("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal");

  static final List<String> IDLE_MODES = List.of("idle", "iowait");

  private static final double CLOCK_TICKS_PER_SECOND = 100;
  private static final double SECTOR_BYTES = 512;

  /** The numbers that distinguish the threads of one pool. */
  private static final Pattern THREAD_NUMBER = Pattern.compile("[-# ]\\d+|-$");

  private record ThreadTimes(long runningNanos, long runnableNanos) {
    static final ThreadTimes ZERO = new ThreadTimes(0, 0);

    ThreadTimes add(ThreadTimes other) {
      return new ThreadTimes(
          runningNanos + other.runningNanos, runnableNanos + other.runnableNanos);
    }

    /** A lower time means that a new thread has the ID of an ended one. */
    ThreadTimes computeIncrease(ThreadTimes earlier) {
      return runningNanos < earlier.runningNanos || runnableNanos < earlier.runnableNanos
          ? this
          : new ThreadTimes(
              runningNanos - earlier.runningNanos, runnableNanos - earlier.runnableNanos);
    }
  }

  private final Path root;

  /** Includes the threads that have ended, so that no counter decreases. */
  private final Map<String, ThreadTimes> totalsByThreadName = new HashMap<>();

  private Map<String, ThreadTimes> timesByThreadId = Map.of();

  /** {@code root} contains the directories proc and sys. */
  public MachineMetrics(Path root) {
    this.root = root;
  }

  @Override
  public synchronized MetricSnapshots collect() {
    var snapshots = MetricSnapshots.builder();
    collectProcessors(snapshots);
    collectThreads(snapshots);
    collectNetwork(snapshots);
    collectDisks(snapshots);
    return snapshots.build();
  }

  private void collectProcessors(MetricSnapshots.Builder snapshots) {
    var cpu = createCounter("machine_cpu_seconds", "Time of all of the machine's processors");
    var cores =
        GaugeSnapshot.builder().name("leasehold_machine_cores").help("Processors of the machine");
    List<String> lines = readText("proc/stat").lines().toList();
    if (!lines.isEmpty()) {
      long[] ticks = parseProcessorTicks(lines.getFirst());
      for (int index = 0; index < CPU_MODES.size(); index++) {
        addPoint(cpu, ticks[index] / CLOCK_TICKS_PER_SECOND, "mode", CPU_MODES.get(index));
      }
      cores.dataPoint(
          GaugeSnapshot.GaugeDataPointSnapshot.builder()
              .value(lines.stream().filter(line -> line.startsWith("cpu")).count() - 1.0)
              .build());
    }
    snapshots.metricSnapshot(cpu.build()).metricSnapshot(cores.build());
  }

  /** Returns the clock ticks in each of {@link #CPU_MODES}, or none on a system without /proc. */
  static long[] readProcessorTicks(Path root) {
    return readText(root, "proc/stat")
        .lines()
        .findFirst()
        .map(MachineMetrics::parseProcessorTicks)
        .orElse(new long[0]);
  }

  private static long[] parseProcessorTicks(String line) {
    return Arrays.stream(splitFields(line))
        .skip(1)
        .limit(CPU_MODES.size())
        .mapToLong(Long::parseLong)
        .toArray();
  }

  private void collectThreads(MetricSnapshots.Builder snapshots) {
    Map<String, ThreadTimes> currentTimes = new HashMap<>();
    for (String id : listDirectory("proc/self/task")) {
      String name = readText("proc/self/task/" + id + "/comm").strip();
      String[] fields = splitFields(readText("proc/self/task/" + id + "/schedstat"));
      if (fields.length >= 2) {
        var times = new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        currentTimes.put(id, times);
        totalsByThreadName.merge(
            removeThreadNumber(name),
            times.computeIncrease(timesByThreadId.getOrDefault(id, ThreadTimes.ZERO)),
            ThreadTimes::add);
      }
    }
    timesByThreadId = currentTimes;
    var threads =
        createCounter(
            "thread_seconds", "Time in which threads ran, or waited in the kernel's run queue");
    totalsByThreadName.forEach(
        (name, times) -> {
          addPoint(threads, times.runningNanos() / 1e9, "thread", name, "state", "running");
          addPoint(threads, times.runnableNanos() / 1e9, "thread", name, "state", "runnable");
        });
    snapshots.metricSnapshot(threads.build());
  }

  /** Returns the name that the threads of one pool share, such as "executor" for "executor-3". */
  public static String removeThreadNumber(String threadName) {
    return THREAD_NUMBER.matcher(threadName).replaceAll("");
  }

  private void collectNetwork(MetricSnapshots.Builder snapshots) {
    var bytes = createCounter("machine_network_bytes", "Traffic of each network device");
    for (String line : readText("proc/net/dev").lines().skip(2).toList()) {
      String device = line.substring(0, line.lastIndexOf(':')).strip();
      String[] fields = splitFields(line.substring(line.lastIndexOf(':') + 1));
      addPoint(bytes, Double.parseDouble(fields[0]), "device", device, "direction", "received");
      addPoint(bytes, Double.parseDouble(fields[8]), "device", device, "direction", "sent");
    }
    snapshots.metricSnapshot(bytes.build());
  }

  private void collectDisks(MetricSnapshots.Builder snapshots) {
    var bytes = createCounter("machine_disk_bytes", "Traffic of each disk");
    var busy = createCounter("machine_disk_busy_seconds", "Time in which a disk had a request");
    for (String device : listDirectory("sys/block")) {
      String[] fields = splitFields(readText("sys/block/" + device + "/stat"));
      // A logical device has no such link, and would count its disks' traffic again.
      if (fields.length >= 10 && Files.exists(root.resolve("sys/block/" + device + "/device"))) {
        double readBytes = SECTOR_BYTES * Double.parseDouble(fields[2]);
        double writtenBytes = SECTOR_BYTES * Double.parseDouble(fields[6]);
        addPoint(bytes, readBytes, "device", device, "direction", "read");
        addPoint(bytes, writtenBytes, "device", device, "direction", "written");
        addPoint(busy, Double.parseDouble(fields[9]) / 1e3, "device", device);
      }
    }
    snapshots.metricSnapshot(bytes.build()).metricSnapshot(busy.build());
  }

  private static CounterSnapshot.Builder createCounter(String name, String description) {
    return CounterSnapshot.builder().name("leasehold_" + name).help(description);
  }

  private static void addPoint(CounterSnapshot.Builder counter, double value, String... labels) {
    counter.dataPoint(
        CounterSnapshot.CounterDataPointSnapshot.builder()
            .labels(Labels.of(labels))
            .value(value)
            .build());
  }

  private static String[] splitFields(String line) {
    return line.strip().split("\\s+", -1);
  }

  private String[] listDirectory(String path) {
    return Objects.requireNonNullElse(root.resolve(path).toFile().list(), new String[0]);
  }

  /** Returns "" if the file does not exist, as after its thread has ended. */
  private String readText(String path) {
    return readText(root, path);
  }

  static String readText(Path root, String path) {
    try {
      return Files.readString(root.resolve(path), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
