package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How many objects a worker gets in its first seconds, in which its code is not compiled. */
class StartingWorkerTest extends PlacementTestBase {
  private static final int WORKER_COUNT = 3;
  private static final int BOX_COUNT = 6_000;

  StartingWorkerTest() {
    super(WORKER_COUNT, BOX_COUNT);
  }

  @Test
  void getsFewObjectsOfADrainAndFewNewOnesAtFirst() {
    cluster.waitFor(cluster.setTicksPaused(true));
    runForSeconds(5);
    cluster.startNode("worker-3");
    runForSeconds(1);

    cluster.drainWorker("worker-0");
    IntStream.range(BOX_COUNT, BOX_COUNT + 60).forEach(box -> submitCall(box, "add", "{}"));
    runForSeconds(1);

    assertThat(countObjects("worker-3")).isBetween(1, 100);
    runForSeconds(20);
    assertThat(countObjects("worker-3")).isGreaterThan(BOX_COUNT / 4);
  }

  @Test
  void leavesObjectsForTheWorkersThatStartLaterAfterARestartOfEverything() {
    cluster.waitFor(cluster.setTicksPaused(true));
    cluster.workers.keySet().forEach(cluster::killNode);
    cluster.storeNames.forEach(cluster::killNode);
    cluster.storeNames.forEach(cluster::startNode);
    cluster.startNode("worker-0");
    runForSeconds(3);
    assertThat(countObjects("worker-0")).isBetween(1, BOX_COUNT / 2);
    assertThat(measureLongestCall(Duration.ofMillis(400))).isLessThan(Duration.ofMillis(250));

    cluster.startNode("worker-1");
    cluster.startNode("worker-2");
    runForSeconds(2);

    assertThat(findOwners()).hasSize(BOX_COUNT);
    assertThat(countObjects("worker-0")).isLessThan(BOX_COUNT / 2);
  }
}
