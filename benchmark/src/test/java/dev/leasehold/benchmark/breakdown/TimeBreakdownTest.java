package dev.leasehold.benchmark.breakdown;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.measure.Scrape;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gives each node one second of invented metrics. */
class TimeBreakdownTest {
  private final List<Scrape> starts = new ArrayList<>();
  private final List<Scrape> ends = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "3, 1, a slower machine (3.00 cores stolen",
    "0, 4, more work (4.00 cores used",
    "0, 1, waiting for other nodes"
  })
  void namesTheSlowestNodeAndTheCause(double stealCores, double usedCores, String expectedCause) {
    for (int index = 0; index < 9; index++) {
      addWorker("worker-" + index, 0.002, 0, 1, "");
    }
    addWorker("slow", 0.02, stealCores, usedCores, "");

    TimeBreakdown breakdown = createBreakdown();

    assertThat(breakdown.stages().getFirst().meanMillisByNode())
        .isEqualTo(new Spread(10, 2, 2, 20, "slow"));
    assertThat(breakdown.slowestNodes().getFirst().cause()).startsWith(expectedCause);
    assertThat(breakdown.machines()).hasSize(10);
    assertThat(BreakdownMarkdown.formatBreakdown(breakdown))
        .contains("| worker | slow |", "| host-slow, 8 cores (slow) |")
        .doesNotContain("NOT MEASURED");
  }

  @Test
  void interpolatesPercentilesOverAllNodes() {
    String buckets =
        """
        leasehold_hop_seconds_bucket{shard="",stage="command_queue",le="0.001"} %d
        leasehold_hop_seconds_bucket{shard="",stage="command_queue",le="0.101"} 100
        leasehold_hop_seconds_bucket{shard="",stage="command_queue",le="+Inf"} 100
        """;
    addWorker("first", 0.001, 0, 1, buckets.formatted(100));
    addWorker("second", 0.001, 0, 1, buckets.formatted(0));

    Stage stage = createBreakdown().stages().getFirst();

    assertThat(stage.p50Millis()).isCloseTo(1, within(1e-6));
    assertThat(stage.p99Millis()).isCloseTo(99, within(1e-6));
  }

  @Test
  void sortsTheStepsOfTheLatestFailoverByTime() {
    String step = "leasehold_failover_step_seconds{edge=\"%s\",step=\"%s\"} %s\n";
    addWorker(
        "first",
        0.001,
        0,
        1,
        step.formatted("first", "loaded", "1000.25")
            + step.formatted("last", "loaded", "1000.5")
            + step.formatted("last", "requested", "1000.125")
            + step.formatted("last", "unused", "NaN"));
    addWorker(
        "second",
        0.001,
        0,
        1,
        step.formatted("last", "loaded", "1001.0") + step.formatted("last", "earlier", "990.0"));

    FailoverSteps steps = FailoverSteps.compute(NodeInterval.computeBetween(starts, ends), 1000);

    assertThat(steps.steps())
        .containsExactly(
            new FailoverSteps.Step(
                "worker: requested", 0.125, new Spread(1, 0.125, 0.125, 0.125, "first")),
            new FailoverSteps.Step("worker: loaded", 0.25, new Spread(2, 0.5, 1, 1, "second")));
  }

  @Test
  void saysWhatEarlierVersionsDoNotExport() {
    addNode(
        "store-0",
        "store",
        """
        leasehold_shard_objects{shard="0"} 5
        leasehold_hop_seconds_sum{shard="0",stage="commit"} 0.25
        leasehold_hop_seconds_count{shard="0",stage="commit"} 100
        """);

    HardwareLimit limit = HardwareLimit.create(2, NodeInterval.computeBetween(starts, ends));

    assertThat(limit).isEqualTo(new HardwareLimit(2, 0.5, "commit"));
    assertThat(limit.computeCommandMillis(12, 1)).isEqualTo(8.5 + 12 * 2);
    assertThat(limit.computeCommandMillis(12, 4)).isEqualTo(8.5 + 3 * 2 + 9 * 5.5);
    assertThat(BreakdownMarkdown.formatBreakdown(createBreakdown()))
        .contains(
            "| `commit` | 2.50 | n/a | n/a |",
            "NOT MEASURED: the machines, threads and missing stages of store-0");
  }

  private TimeBreakdown createBreakdown() {
    return TimeBreakdown.create(
        null,
        List.of(),
        new LatencySummary(0, 0, 0, 0, 0),
        NodeInterval.computeBetween(starts, ends),
        List.of());
  }

  private void addWorker(
      String name, double queueSeconds, double stealCores, double usedCores, String otherLines) {
    addNode(
        name,
        "worker",
        """
        leasehold_machine_cores 8
        leasehold_machine_cpu_seconds_total{mode="steal"} %s
        process_cpu_seconds_total %s
        leasehold_hop_seconds_sum{shard="",stage="command_queue"} %s
        leasehold_hop_seconds_count{shard="",stage="command_queue"} 100
        """
                .formatted(stealCores, usedCores, 100 * queueSeconds)
            + otherLines);
  }

  private void addNode(String name, String role, String text) {
    starts.add(new Scrape(name, role, "host-" + name, 0, ""));
    ends.add(new Scrape(name, role, "host-" + name, 1_000_000_000, text));
  }
}
