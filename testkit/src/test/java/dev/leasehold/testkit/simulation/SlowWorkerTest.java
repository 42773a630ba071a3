package dev.leasehold.testkit.simulation;

import static dev.leasehold.testkit.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker that renews its leases, but serves far worse than its peers, loses its objects. */
class SlowWorkerTest extends PlacementTestBase {
  private static final String SLOW_WORKER = "worker-1";
  private static final int BOX_COUNT = 90;

  SlowWorkerTest() {
    super(3, BOX_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "30, false",
    "60, false",
    "120, false",
    "200, false",
    "300, false",
    "600, false",
    "1200, true",
    "1800, true"
  })
  void leavesAWorkerOnASlowLink(long roundTripMillis, boolean expectsExpiry) {
    cluster.network.setExtraLatency(SLOW_WORKER, () -> roundTripMillis * MILLISECOND / 2);

    assertNormalAfterFiveSeconds();

    assertThat(countExpiries() > 0).isEqualTo(expectsExpiry);
  }

  @Test
  void leavesAWorkerWithIrregularDelaysOnlyOnceTheyHaveLasted() {
    cluster.network.setExtraLatency(
        SLOW_WORKER, () -> cluster.random.nextLong(10 * MILLISECOND, 50 * MILLISECOND));
    assertThat(countMoves(() -> runForSeconds(15))).isZero();

    runForSeconds(10);

    assertThat(countObjects(SLOW_WORKER)).isZero();
    assertNormal();
    assertThat(countExpiries()).isZero();
  }

  @Test
  void keepsObjectsFromAWorkerThatIsModeratelySlowOnlyUnderLoad() {
    cluster.network.setExtraLatency(SLOW_WORKER, () -> 30 * MILLISECOND);
    runForSeconds(25);
    assertThat(countObjects(SLOW_WORKER)).isZero();
    cluster.network.setExtraLatency(SLOW_WORKER, () -> 0);

    assertThat(countMoves(() -> runForSeconds(120))).isZero();

    runForSeconds(60);
    assertThat(countObjects(SLOW_WORKER)).isPositive();
  }

  @Test
  void movesNothingBecauseOfStealTime() {
    // As on virtual machines whose round trips averaged 26 to 66 ms, against their peers' 5.
    cluster
        .workers
        .keySet()
        .forEach(name -> cluster.network.setExtraLatency(name, () -> 5 * MILLISECOND / 2));
    cluster.network.setExtraLatency(
        SLOW_WORKER, () -> (long) (cluster.random.nextExponential() * 12 * MILLISECOND));

    assertThat(countMoves(() -> runForSeconds(120))).isZero();
  }

  @Test
  void leavesAWorkerThatLosesPackets() {
    cluster.network.setExtraLatency(
        SLOW_WORKER, () -> cluster.random.nextInt(20) == 0 ? 200 * MILLISECOND : 0);
    cluster.scheduler.scheduleWhile(
        5 * MILLISECOND, () -> submitCall(cluster.random.nextInt(BOX_COUNT), "add", "{}") != null);

    assertNormalAfterFiveSeconds();

    assertThat(countExpiries()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "2", "3"})
  void leavesAnIdleWorkerThatLosesPackets(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    cluster.network.setExtraLatency(
        SLOW_WORKER, () -> random.nextInt(20) == 0 ? 200 * MILLISECOND : 0);

    assertNormalAfterFiveSeconds();
  }

  @ParameterizedTest
  @CsvSource({"100", "250", "1000"})
  void leavesAWorkerThatRunsAFifthOfTheTime(long periodMillis) {
    cluster.scheduler.scheduleWhile(
        periodMillis * MILLISECOND,
        () -> {
          pauseWorker(SLOW_WORKER, periodMillis * 4 / 5);
          return true;
        });

    assertNormalAfterFiveSeconds();
  }

  @Test
  void returnsObjectsToARecoveredWorkerEverLater() {
    for (int probationSeconds : List.of(10, 20, 40)) {
      cluster.network.setExtraLatency(SLOW_WORKER, () -> 100 * MILLISECOND);
      runForSeconds(5);
      cluster.network.setExtraLatency(SLOW_WORKER, () -> 0);
      runForSeconds(probationSeconds - 1);
      assertThat(countObjects(SLOW_WORKER)).isZero();

      runForSeconds(5);
      assertThat(countObjects(SLOW_WORKER)).isGreaterThan(BOX_COUNT / 4);
    }
  }

  @Test
  void usesASlowWorkerWhenNoOtherRemains() {
    cluster.network.setExtraLatency(SLOW_WORKER, () -> 100 * MILLISECOND);
    runForSeconds(5);

    cluster.killNode("worker-0");
    cluster.killNode("worker-2");
    runForSeconds(4);

    assertThat(countObjects(SLOW_WORKER)).isEqualTo(BOX_COUNT);
  }

  @Test
  void movesNothingWhileAllWorkersAreSlow() {
    cluster
        .workers
        .keySet()
        .forEach(name -> cluster.network.setExtraLatency(name, () -> 150 * MILLISECOND));

    assertThat(countMoves(() -> runForSeconds(20))).isZero();
  }

  @Test
  void movesNothingBecauseOfOccasionalPauses() {
    cluster.scheduler.scheduleWhile(
        700 * MILLISECOND,
        () -> {
          pauseWorker("worker-" + cluster.random.nextInt(3), cluster.random.nextLong(10, 300));
          return true;
        });

    assertThat(countMoves(() -> runForSeconds(120))).isZero();
  }

  @Test
  void doesNotBlameAWorkerForLongTurns() {
    SimulatedThread thread = cluster.workers.get(SLOW_WORKER).executorThread;
    thread.execute(() -> thread.stallTask(8 * Scheduler.SECOND));

    assertThat(countMoves(() -> runForSeconds(12))).isZero();
  }

  private void pauseWorker(String name, long millis) {
    cluster.pauseNode(name);
    cluster.scheduler.schedule(millis * MILLISECOND, () -> cluster.resumeNode(name));
  }

  private void assertNormalAfterFiveSeconds() {
    assertThat(countObjects(SLOW_WORKER)).isPositive();
    runForSeconds(5);
    assertNormal();
  }

  private void assertNormal() {
    assertThat(measureLongestCall(Duration.ofSeconds(15))).isLessThan(Duration.ofMillis(50));
    assertThat(findOwners()).hasSize(BOX_COUNT).doesNotContainValue(SLOW_WORKER);
  }

  private long countExpiries() {
    return cluster.readWorkerCounter("leasehold.registrations.expired");
  }
}
