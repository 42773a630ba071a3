package dev.leasehold.testkit.simulation;

import static dev.leasehold.testkit.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader of a large cell probes its workers in turn, here in three rounds. */
class LargeCellTest extends PlacementTestBase {
  LargeCellTest() {
    super(102, 408);
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker-1", "worker-2", "worker-3"})
  void leavesAWorkerOnASlowLink(String slowWorker) {
    assertThat(countObjects(slowWorker)).isPositive();
    cluster.network.setExtraLatency(slowWorker, () -> 150 * MILLISECOND);

    runForSeconds(5);

    assertThat(countObjects(slowWorker)).isZero();
  }
}
