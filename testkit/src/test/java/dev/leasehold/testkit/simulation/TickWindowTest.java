package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An executor with many ticking objects runs their ticks in shared windows. */
class TickWindowTest extends ScriptedClusterTestBase {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        tickIntervalMs: INTERVAL,
        init: () => ({ times: [] }),
        tick(ctx) { ctx.state.times = [...ctx.state.times.slice(-19), Date.now()]; },
        methods: { create() {} },
        queries: { getTimes: (ctx) => ctx.state.times.join(" ") },
      });
      """;
  private static final int OBJECT_COUNT = 4_200;

  TickWindowTest() {
    super(
        Map.of(
            "scripts/slow.js",
            SCRIPT.replace("INTERVAL", "2000"),
            "scripts/fast.js",
            SCRIPT.replace("INTERVAL", "50")));
  }

  @Test
  void groupsTicksWithinOnePercentOfTheirInterval() {
    IntStream.range(0, OBJECT_COUNT)
        .mapToObj(index -> submitCall("slow/" + index, "create", "{}"))
        .toList()
        .forEach(cluster::waitFor);
    callMethod("fast/1", "create", "{}");
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(listIntervals("fast/1")).allMatch(millis -> Math.abs(millis - 50) <= 9);
    long[] phases = new long[400];
    for (int index = 0; index < phases.length; index++) {
      phases[index] = readTickTimes("slow/" + index).getLast() % 2000;
      assertThat(listIntervals("slow/" + index).getLast()).isBetween(1980L, 2020L);
    }
    // An interval has 125 windows. Without them, the executor's alarms would give 250 phases.
    assertThat(Arrays.stream(phases).map(millis -> millis / 4).distinct().count()).isLessThan(150);
  }

  private List<Long> readTickTimes(String objectId) {
    return Arrays.stream(callMethod(objectId, "getTimes", "{}").replaceAll("['\"]", "").split(" "))
        .map(Long::valueOf)
        .toList();
  }

  private List<Long> listIntervals(String objectId) {
    List<Long> times = readTickTimes(objectId);
    return IntStream.range(1, times.size())
        .mapToObj(index -> times.get(index) - times.get(index - 1))
        .toList();
  }
}
