package dev.leasehold.benchmark.breakdown;

import static java.util.Objects.requireNonNull;

import dev.leasehold.benchmark.measure.Scrape;
import dev.leasehold.benchmark.measure.Series;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the metrics of one node say about the time between two scrapes. */
public final class NodeInterval {
  /** The stage that stands for a gateway's histogram of whole calls. */
  static final String GATEWAY_STAGE = "gateway";

  private static final String CALL_LATENCY = "leasehold_gateway_call_latency_seconds";
  private static final String HOP = "leasehold_hop_seconds";

  final String name;

  /** "leader", "follower", "worker", "gateway" or "generator". */
  final String role;

  private final String host;
  private final double seconds;
  private final Map<String, List<Series>> latestByName;
  private final Map<String, List<Series>> increasesByName = new HashMap<>();

  private NodeInterval(Scrape start, Scrape end) {
    name = end.nodeName();
    host = end.host();
    seconds = Math.max(1, end.timeNanos() - start.timeNanos()) / 1e9;
    latestByName = end.parseSeries().collect(Collectors.groupingBy(Series::name));
    Map<String, Double> startValues = new HashMap<>();
    start
        .parseSeries()
        .forEach(series -> startValues.put(series.name() + series.labels(), series.value()));
    for (Series series : latestByName.values().stream().flatMap(List::stream).toList()) {
      double increase =
          series.value() - startValues.getOrDefault(series.name() + series.labels(), 0.0);
      // A counter begins at 0 again after a restart, and in a leader's next term.
      increasesByName
          .computeIfAbsent(series.name(), _ -> new ArrayList<>())
          .add(
              new Series(series.name(), series.labels(), increase < 0 ? series.value() : increase));
    }
    boolean isLeader = latestByName.containsKey("leasehold_shard_objects");
    role = end.role().equals("store") ? (isLeader ? "leader" : "follower") : end.role();
  }

  /** Returns the nodes that both lists have, in order of their names. */
  public static List<NodeInterval> computeBetween(List<Scrape> starts, List<Scrape> ends) {
    Map<String, Scrape> startsByName = new HashMap<>();
    starts.forEach(start -> startsByName.put(start.nodeName(), start));
    return ends.stream()
        .filter(end -> startsByName.containsKey(end.nodeName()))
        .sorted(Comparator.comparing(Scrape::nodeName))
        .map(end -> new NodeInterval(requireNonNull(startsByName.get(end.nodeName())), end))
        .toList();
  }

  /** Returns the series of {@code metricName} at the end of the interval. */
  List<Series> listLatest(String metricName) {
    return latestByName.getOrDefault(metricName, List.of());
  }

  /** Returns the increase per second of a counter, summed by the values of {@code labelName}. */
  Map<String, Double> sumRates(String metricName, String labelName, Predicate<Series> filter) {
    Map<String, Double> rates = new TreeMap<>();
    listIncreases(metricName).stream()
        .filter(filter)
        .forEach(
            series ->
                rates.merge(series.getLabel(labelName), series.value() / seconds, Double::sum));
    return rates;
  }

  double sumRate(String metricName) {
    return listIncreases(metricName).stream().mapToDouble(Series::value).sum() / seconds;
  }

  double sumRate(String metricName, String labelName, String labelValue) {
    return sumRates(metricName, labelName, _ -> true).getOrDefault(labelValue, 0.0);
  }

  /** Returns null if the node exports nothing about its machine. */
  @Nullable String findHost() {
    return listLatest("leasehold_machine_cores").isEmpty() ? null : host;
  }

  /** Returns the cores that the node's threads used, or for which they waited in the run queue. */
  double sumThreadCores(String state) {
    return sumRate("leasehold_thread_seconds_total", "state", state);
  }

  /** Returns the stages that the node has timed during the interval. */
  Map<String, Durations> mapStages() {
    Map<String, Durations> stages = new TreeMap<>();
    for (String suffix : List.of("_sum", "_count", "_bucket")) {
      for (String metricName : List.of(HOP, CALL_LATENCY)) {
        for (Series series : listIncreases(metricName + suffix)) {
          String stage = metricName.equals(HOP) ? series.getLabel("stage") : GATEWAY_STAGE;
          stages.computeIfAbsent(stage, _ -> new Durations()).addSeries(series);
        }
      }
    }
    stages.values().removeIf(durations -> durations.getCount() == 0);
    return stages;
  }

  private List<Series> listIncreases(String metricName) {
    return increasesByName.getOrDefault(metricName, List.of());
  }
}
