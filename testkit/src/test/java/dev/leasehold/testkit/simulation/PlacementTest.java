package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The planner's moves on a running cluster. */
class PlacementTest extends PlacementTestBase {
  private static final int WORKER_COUNT = 4;
  private static final int BOX_COUNT = 400;
  private static final int GROUP_SIZE = 5;

  PlacementTest() {
    super(WORKER_COUNT, BOX_COUNT);
  }

  @Test
  void fillsAddedWorkersWithWholeGroupsAndThenStops() {
    formGroups();
    long splitCount = countSplitGroups();
    IntStream.range(WORKER_COUNT, 2 * WORKER_COUNT)
        .forEach(index -> cluster.startNode("worker-" + index));

    long moveCount =
        countMoves(
            () ->
                assertThat(measureLongestCall(Duration.ofSeconds(5)))
                    .isLessThan(Duration.ofMillis(250)));

    assertThat(cluster.workers.keySet())
        .map(this::countObjects)
        .allMatch(count -> count >= 42 && count <= 58);
    assertThat(moveCount).isLessThan(BOX_COUNT * 6 / 10);
    assertThat(countSplitGroups()).isLessThanOrEqualTo(splitCount);
    assertThat(countMoves(() -> runForSeconds(10))).as("moves after convergence").isZero();
  }

  @Test
  void drainsHalfOfTheWorkersEvenly() {
    cluster.drainWorker("worker-0");
    cluster.drainWorker("worker-1");

    assertThat(measureLongestCall(Duration.ofSeconds(15))).isLessThan(Duration.ofMillis(250));

    assertThat(countObjects("worker-2")).isBetween(180, 220);
    assertThat(countObjects("worker-2") + countObjects("worker-3")).isEqualTo(BOX_COUNT);
  }

  @Test
  void failsOverEachGroupTogether() {
    formGroups();
    long splitCount = countSplitGroups();
    cluster.waitFor(cluster.setTicksPaused(true));

    cluster.killNode("worker-1");
    runForSeconds(1);

    assertThat(findOwners()).hasSize(BOX_COUNT).doesNotContainValue("worker-1");
    assertThat(countSplitGroups()).isLessThanOrEqualTo(splitCount);
  }

  @Test
  void keepsGroupsTogetherAfterEveryNodeHasRestarted() {
    formGroups();
    long splitCount = countSplitGroups();
    cluster.waitFor(cluster.setTicksPaused(true));

    cluster.workers.keySet().forEach(cluster::killNode);
    cluster.storeNames.forEach(cluster::killNode);
    cluster.storeNames.forEach(cluster::startNode);
    runForSeconds(5);
    IntStream.range(10, 13).forEach(index -> cluster.startNode("worker-" + index));
    runForSeconds(5);

    assertThat(findOwners().values())
        .hasSize(BOX_COUNT)
        .containsOnly("worker-10", "worker-11", "worker-12");
    assertThat(countSplitGroups()).isLessThanOrEqualTo(splitCount);
  }

  @Test
  void givesEachHotObjectAnExecutorToItself() {
    checkIsolationOfHotObjects(/* turnCostNanos= */ 210_000);
  }

  @Test
  void isolatesAHotObjectAtTheEdgeOfTheTolerance() {
    checkIsolationOfHotObjects(/* turnCostNanos= */ 170_000);
  }

  private void checkIsolationOfHotObjects(long turnCostNanos) {
    cluster
        .workers
        .values()
        .forEach(worker -> worker.executorThread.setTurnCostNanos(turnCostNanos));
    Map<Integer, String> initialOwners = findOwners();
    List<Integer> hotBoxes =
        initialOwners.keySet().stream()
            .filter(box -> initialOwners.get(box).equals("worker-0"))
            .limit(2)
            .toList();
    cluster.scheduler.scheduleWhile(
        Scheduler.MILLISECOND,
        () -> {
          hotBoxes.forEach(box -> submitCall(box, "add", "{}"));
          return true;
        });

    runForSeconds(6);

    assertThat(hotBoxes).map(findOwners()::get).map(this::countObjects).containsExactly(1, 1);
    assertThat(countMoves(() -> runForSeconds(35))).as("moves after convergence").isZero();
  }

  private void formGroups() {
    setPeers(box -> box / GROUP_SIZE * GROUP_SIZE);
    runForSeconds(40);
    assertThat(countSplitGroups()).isLessThan(BOX_COUNT / GROUP_SIZE / 5);
  }

  private long countSplitGroups() {
    Map<Integer, String> owners = findOwners();
    return IntStream.range(0, BOX_COUNT)
        .filter(box -> !owners.get(box).equals(owners.get(box / GROUP_SIZE * GROUP_SIZE)))
        .map(box -> box / GROUP_SIZE)
        .distinct()
        .count();
  }
}
