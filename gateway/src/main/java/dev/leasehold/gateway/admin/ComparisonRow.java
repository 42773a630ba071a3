package dev.leasehold.gateway.admin;

import dev.leasehold.protocol.control.FunctionActivity;
import dev.leasehold.protocol.control.MethodLatency;
import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one function of one release did recently: all its turns on the executors, and clients' calls
 * at the gateways.
 */
record ComparisonRow(
    String name,
    int release,
    double turnsPerSecond,
    double errorsPerSecond,
    double cpuMillisPerTurn,
    long callCount,
    long failedCallCount,
    double p50Millis,
    double p99Millis) {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  /** Omits workers that do not answer. */
  static List<ComparisonRow> fetchFromWorkers(
      ClusterAccess cluster, int baseRelease, int canaryRelease) {
    return Stream.of(baseRelease, canaryRelease)
        .flatMap(release -> fetchRows(cluster, release))
        .sorted(Comparator.comparing(ComparisonRow::name))
        .toList();
  }

  private static Stream<ComparisonRow> fetchRows(ClusterAccess cluster, int release) {
    List<FunctionActivity> functions = new ArrayList<>();
    List<MethodLatency> latencies = new ArrayList<>();
    for (NodeResult result :
        cluster
            .runOnNodes(null, new NodeCommand.ReadReleaseStatistics(release), READ_TIMEOUT)
            .results()
            .values()) {
      if (result instanceof NodeResult.ReleaseStatistics statistics) {
        functions.addAll(statistics.functions());
        latencies.addAll(statistics.latencies());
      }
    }
    Map<String, List<FunctionActivity>> turns =
        functions.stream().collect(Collectors.groupingBy(function -> function.cost().name()));
    Map<String, LatencyRow> calls =
        LatencyRow.mergeLatencies(latencies, Integer.MAX_VALUE).stream()
            .collect(Collectors.toMap(LatencyRow::name, row -> row));
    return Stream.concat(turns.keySet().stream(), calls.keySet().stream())
        .distinct()
        .map(
            name ->
                createRow(
                    release,
                    turns.getOrDefault(name, List.of()),
                    calls.getOrDefault(name, new LatencyRow(name, 0, 0, 0, 0, 0))));
  }

  private static ComparisonRow createRow(
      int release, List<FunctionActivity> parts, LatencyRow calls) {
    double turnsPerSecond = parts.stream().mapToDouble(part -> part.cost().turnsPerSecond()).sum();
    double cpuMillisPerSecond =
        parts.stream().mapToDouble(part -> part.cost().cpuMillisPerSecond()).sum();
    return new ComparisonRow(
        calls.name(),
        release,
        turnsPerSecond,
        parts.stream().mapToDouble(FunctionActivity::errorsPerSecond).sum(),
        turnsPerSecond == 0 ? 0 : cpuMillisPerSecond / turnsPerSecond,
        calls.callCount(),
        calls.errorCount(),
        calls.p50Millis(),
        calls.p99Millis());
  }
}
