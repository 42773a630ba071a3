package dev.leasehold.store.planner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.planner.ModelCluster.Executor;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class PlacementPlannerTest {
  private final ModelCluster cluster = new ModelCluster();
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({"20, 15000, 0", "20, 15000, 0.45", "20, 15000, 1.5", "2, 30, 0.1", "500, 600, 0.6"})
  void evensOutDoubledWorkersWithinThirtySeconds(int executorCount, int objectCount, double load) {
    cluster.addExecutors(executorCount, objectCount);
    cluster.loadPerObject = load / objectCount;
    cluster.noise = _ -> random.nextDouble(0.9, 1.1);
    assertThat(cluster.runForSeconds(15)).isZero();

    cluster.addExecutors(executorCount, 0);

    assertThat(cluster.runForSeconds(25)).isLessThan((long) (0.55 * executorCount * objectCount));
    assertThat(cluster.executors)
        .allMatch(executor -> Math.abs(2.0 * executor.objectCount / objectCount - 1) < 0.2);
    assertThat(cluster.runForSeconds(60)).isZero();
  }

  @Test
  void fillsAWorkerFurtherOnceItsCodeIsCompiled() {
    cluster.addExecutors(4, 10_000);
    cluster.loadPerObject = 0.6 / 10_000;
    cluster.noise = _ -> random.nextInt(10) == 0 ? 2 : random.nextDouble(0.8, 1.2);
    cluster.addExecutors(4, 0);
    cluster.executors.subList(4, 8).forEach(executor -> executor.speed = 0.25);
    cluster.runForSeconds(20);
    assertThat(cluster.executors.getLast().objectCount).isLessThan(3_500);

    cluster.executors.forEach(executor -> executor.speed = 1);
    cluster.runForSeconds(12);

    assertThat(cluster.executors).allMatch(executor -> executor.objectCount > 4_250);
  }

  @Test
  void movesNothingWhileAllExecutorsAreBusy() {
    cluster.addExecutors(20, 15_000);
    cluster.loadPerObject = 0.9 / 15_000;
    // Every 5 s, others are slowed down by their compilers.
    cluster.noise = executor -> (executor.index + cluster.round / 10) % 3 == 0 ? 1.3 : 0.85;

    assertThat(cluster.runForSeconds(60)).isZero();
  }

  @Test
  void makesRoomForAHotObjectWhileAllExecutorsAreSaturated() {
    cluster.addExecutors(20, 15_000);
    cluster.loadPerObject = 1.5 / 15_000;
    cluster.executors.getFirst().hotLoads.put("auction/main", 1.5);

    assertThat(cluster.runForSeconds(10)).isLessThanOrEqualTo(15_000);

    assertThat(cluster.executors.getFirst().objectCount).isLessThan(1_500);
  }

  @Test
  void separatesHotObjects() {
    cluster.addExecutors(5, 400);
    cluster.loadPerObject = 0.05 / 400;
    IntStream.range(0, 5)
        .forEach(index -> cluster.executors.getFirst().hotLoads.put("boss/" + index, 0.3));

    cluster.runForSeconds(6);

    assertThat(cluster.executors).allMatch(executor -> executor.hotLoads.size() == 1);
    assertThat(cluster.runForSeconds(60)).isZero();
  }

  @Test
  void givesAHotObjectAFastExecutorToItself() {
    cluster.addExecutors(10, 5_000);
    cluster.loadPerObject = 0.1 / 5_000;
    cluster.executors.getFirst().speed = 0.4;
    cluster.runForSeconds(10);
    cluster.executors.getFirst().hotLoads.put("auction/main", 0.35);

    cluster.runForSeconds(10);

    assertThat(cluster.executors)
        .filteredOn(executor -> !executor.hotLoads.isEmpty())
        .singleElement()
        .matches(executor -> executor.speed == 1 && executor.objectCount == 0);
  }

  @ParameterizedTest
  @CsvSource({
    "20, 0.6, 0.6, 0.1, 0.25",
    "20, 0.75, 0.4, 0.25, 0.5",
    "20, 0.6, 0.2, 0.55, 0.7",
    "20, 0.1, 0.5, 0.08, 0.13",
    "3, 0.4, 0.6, 0.45, 0.6"
  })
  void keepsRoomOnTheSuccessorOfAHotObjectIfOthersCanTakeItsLoad(
      int executorCount, double load, double hotLoad, double minDemand, double maxDemand) {
    cluster.addExecutors(executorCount, 15_000);
    cluster.loadPerObject = load / 15_000;
    cluster.noise = _ -> random.nextDouble(0.9, 1.1);
    cluster.executors.getFirst().hotLoads.put("auction/main", hotLoad);
    cluster.executors.get(1).standbyLoad = hotLoad;

    cluster.runForSeconds(30);

    assertThat(cluster.getDemand(cluster.executors.get(1))).isBetween(minDemand, maxDemand);
    assertThat(cluster.runForSeconds(300)).isZero();
  }

  @Test
  void relievesASaturatedExecutorWithinSeconds() {
    cluster.addExecutors(20, 15_000);
    cluster.loadPerObject = 0.6 / 15_000;
    cluster.runForSeconds(20);

    cluster.executors.getFirst().speed = 0.4;
    cluster.runForSeconds(6);

    assertThat(cluster.getDemand(cluster.executors.getFirst())).isLessThan(0.8);
  }

  @Test
  void keepsGrowingObjectsBelowTheLimitOfASmallHeap() {
    cluster.addExecutors(2, 100);
    cluster.executors.getFirst().limitBytes = 90 << 20;
    cluster.executors.getLast().limitBytes = 360 << 20;

    for (int step = 0; step < 9; step++) {
      cluster.bytesPerObject += 200 << 10;
      assertThat(cluster.executors)
          .allMatch(
              executor -> executor.objectCount * cluster.bytesPerObject < executor.limitBytes);
      cluster.runForSeconds(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"0.1", "0.45", "0.7"})
  void movesNothingInAnHourOfNoise(double load) {
    cluster.addExecutors(20, 15_000);
    cluster.loadPerObject = load / 15_000;
    // Every 25th report contains a pause.
    cluster.noise =
        executor -> (cluster.round + executor.index) % 25 == 0 ? 3 : random.nextDouble(0.75, 1.25);

    assertThat(cluster.runForSeconds(3_600)).isZero();
  }

  @Test
  void returnsObjectsEverMoreRarelyToAnExecutorThatIsSlowAtTimes() {
    cluster.addExecutors(20, 15_000);
    cluster.loadPerObject = 0.45 / 15_000;
    cluster.noise = executor -> executor.index == 0 && cluster.round % 120 < 30 ? 3 : 1;

    // Following each of the 60 slow periods would move 20,000 objects.
    assertThat(cluster.runForSeconds(3_600)).isLessThan(12 * 20_000);
  }

  /**
   * Each line has the reported loads of one executor of the benchmark's world, under steal time.
   */
  @Test
  void movesNothingUnderRecordedNoise() throws IOException {
    List<double[]> recordings;
    try (InputStream input = getClass().getResourceAsStream("recorded-loads.txt")) {
      recordings =
          new String(input.readAllBytes(), UTF_8)
              .lines()
              .map(
                  line -> Arrays.stream(line.split(" ")).mapToDouble(Double::parseDouble).toArray())
              .toList();
    }
    cluster.addExecutors(recordings.size(), 10_000);
    cluster.loadPerObject = 0.6 / 10_000;
    cluster.noise =
        executor -> {
          double[] loads = recordings.get(executor.index);
          return loads[cluster.round % loads.length] / Arrays.stream(loads).average().orElseThrow();
        };

    assertThat(cluster.runForSeconds(600)).isZero();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 300);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void convergesFromAnyStateAndStays(int seed) {
    SplittableRandom seeded = new SplittableRandom(seed);
    int maxCount = 1 << seeded.nextInt(3, 15);
    cluster.addExecutors(seeded.nextInt(2, 30), 0);
    for (Executor executor : cluster.executors) {
      executor.objectCount = seeded.nextInt(maxCount);
      executor.speed = seeded.nextInt(4) == 0 ? seeded.nextDouble(0.3, 1) : 1;
      executor.limitBytes = seeded.nextLong(100, 400) << 20;
    }
    cluster.loadPerObject = seeded.nextDouble(0.8) / maxCount;
    cluster.bytesPerObject = seeded.nextLong(200 << 20) / maxCount;
    int hotCount = seeded.nextInt(cluster.executors.size() / 2 + 1);
    for (int index = 0; index < hotCount; index++) {
      cluster
          .executors
          .get(seeded.nextInt(2))
          .hotLoads
          .put("boss/" + index, seeded.nextDouble(0.06, 0.28));
    }
    int objectCount = cluster.executors.stream().mapToInt(executor -> executor.objectCount).sum();
    while (countComfortableObjects() < objectCount) {
      cluster.loadPerObject /= 2;
      cluster.bytesPerObject /= 2;
    }
    cluster.noise = _ -> seeded.nextDouble(0.9, 1.1);

    assertThat(cluster.runForSeconds(120)).isLessThan(2L * objectCount + 10L * hotCount + 10);

    assertThat(cluster.executors).allMatch(executor -> executor.objectCount >= 0);
    assertThat(cluster.executors)
        .allMatch(executor -> executor.objectCount * cluster.bytesPerObject < executor.limitBytes);
    assertThat(cluster.runForSeconds(300)).isLessThanOrEqualTo(objectCount / 50 + 5);
    assertThat(cluster.executors).allMatch(executor -> cluster.getDemand(executor) < 1);
  }

  /** Returns how many ordinary objects fit into 60% of each executor's time and memory. */
  private double countComfortableObjects() {
    return 0.6
        * cluster.executors.stream()
            .mapToDouble(
                executor ->
                    Math.min(
                        executor.speed / cluster.loadPerObject,
                        (double) executor.limitBytes / cluster.bytesPerObject))
            .sum();
  }

  @Test
  void spreadsSuccessorsEvenlyOverOtherWorkersAndKeepsThemWhenOneFails() {
    cluster.addExecutors(10, 1_000);
    SuccessorTable table =
        PlacementPlanner.createPlan(0, cluster.describeExecutors(), 0, 0).successors();

    Map<Integer, Long> counts =
        IntStream.range(0, 9_000)
            .mapToObj(key -> table.findSuccessor(key, "worker-0", _ -> true))
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));

    assertThat(counts).hasSize(9).doesNotContainKey(0);
    assertThat(counts.values()).allMatch(count -> count > 900 && count < 1_100);
    for (int key = 0; key < 9_000; key++) {
      int first = table.findSuccessor(key, "worker-0", _ -> true);
      int second = table.findSuccessor(key, "worker-0", index -> index != 5);
      assertThat(first == second).isEqualTo(first != 5);
    }
  }

  @Test
  void reservesAnIdleSuccessorInAnotherZone() {
    cluster.addExecutors(4, 1_000);
    cluster.executors.get(1).hotLoads.put("boss/1", 0.1);
    SuccessorTable table =
        PlacementPlanner.createPlan(0, cluster.describeExecutors(), 0, 0).successors();

    assertThat(table.findIdleSuccessor("worker-0", "zone-0", _ -> true, _ -> 0)).isEqualTo(2);
    assertThat(table.findIdleSuccessor("worker-0", "zone-0", index -> index == 3, _ -> 0))
        .isEqualTo(3);
    assertThat(table.findIdleSuccessor("worker-0", "zone-0", index -> index == 0, _ -> 0))
        .isEqualTo(SuccessorTable.NO_EXECUTOR);
  }
}
