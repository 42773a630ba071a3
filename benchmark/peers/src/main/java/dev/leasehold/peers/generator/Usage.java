package dev.leasehold.peers.generator;

import static dev.leasehold.peers.generator.Benchmark.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Times in microseconds. {@code auxiliary} is the part of {@code servers} outside the nodes:
 * PostgreSQL or Restate's service. {@code busy} and {@code steal} cover the CPUs of CPU_RANGE.
 */
record Usage(
    long elapsed, long servers, long auxiliary, long generator, long busy, long steal, long total) {
  static final Usage ZERO = new Usage(0, 0, 0, 0, 0, 0, 0);

  static Usage readUsage() throws IOException {
    String[] range = System.getenv("CPU_RANGE").split("-", -1);
    long busy = 0, steal = 0, total = 0, elapsed = System.nanoTime() / 1000;
    List<String> lines = Files.readAllLines(Path.of("/proc/stat"));
    long nodes =
        cluster.nodeProcesses.stream()
            .flatMap(List::stream)
            .mapToLong(Usage::readProcessMicros)
            .sum();
    long auxiliary = cluster.auxiliaryProcesses.stream().mapToLong(Usage::readProcessMicros).sum();
    for (int cpu = Integer.parseInt(range[0]); cpu <= Integer.parseInt(range[1]); cpu++) {
      long[] times =
          Arrays.stream(lines.get(cpu + 1).split(" "))
              .skip(1)
              .limit(8)
              .mapToLong(text -> Long.parseLong(text) * 10_000)
              .toArray();
      busy += times[0] + times[1] + times[2] + times[5] + times[6];
      steal += times[7];
      total += Arrays.stream(times).sum();
    }
    return new Usage(
        elapsed,
        nodes + auxiliary,
        auxiliary,
        readProcessMicros(ProcessHandle.current()),
        busy,
        steal,
        total);
  }

  static long readProcessMicros(ProcessHandle process) {
    try {
      String text = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
      String[] fields = text.substring(text.lastIndexOf(')') + 2).split(" ", -1);
      return (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) * 10_000;
    } catch (IOException exited) {
      return 0;
    }
  }

  Usage addUsage(Usage other, int sign) {
    return new Usage(
        elapsed + sign * other.elapsed,
        servers + sign * other.servers,
        auxiliary + sign * other.auxiliary,
        generator + sign * other.generator,
        busy + sign * other.busy,
        steal + sign * other.steal,
        total + sign * other.total);
  }

  double getStealPercent() {
    return 100.0 * steal / total;
  }

  String formatUsage(double operationCount) {
    double micros = elapsed;
    return "s=%.0f per_s=%.0f cpu_us=%.1f cores=%.2f auxiliary=%.2f generator=%.2f other=%.1f steal=%.1f"
        .formatted(
            micros / 1e6,
            operationCount / micros * 1e6,
            servers / operationCount,
            servers / micros,
            auxiliary / micros,
            generator / micros,
            (busy - servers - generator) / micros,
            getStealPercent());
  }
}
