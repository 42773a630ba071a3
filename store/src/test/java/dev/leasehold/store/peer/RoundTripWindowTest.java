package dev.leasehold.store.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RoundTripWindowTest {
  private final RoundTripWindow window = new RoundTripWindow();

  private void addSamples(int count, long millis) {
    for (int index = 0; index < count; index++) {
      window.recordStatus(0);
      window.recordAcknowledgement(TimeUnit.MILLISECONDS.toNanos(millis));
    }
  }

  @Test
  void countsEachRunOfLateAcknowledgementsAsOneLoss() {
    addSamples(64, 1);
    for (int count = 1; count <= 3; count++) {
      addSamples(count, 200);
      addSamples(4, 1);
    }
    assertThat(window.countLosses()).isEqualTo(3);
    addSamples(32, 1);
    assertThat(window.countLosses()).isZero();
  }

  @Test
  void ignoresTheQueueingOfALoadedNode() {
    addSamples(64, 1);
    for (int count = 0; count < 4; count++) {
      LongStream.of(40, 150, 60, 25, 90, 70, 30, 2).forEach(millis -> addSamples(1, millis));
    }
    assertThat(window.getBaseMicros()).isEqualTo(2_000);
    assertThat(window.countLosses()).isZero();
  }

  @Test
  void ignoresAColdStartAndASinglePause() {
    addSamples(32, 200);
    assertThat(window.getBaseMicros()).isZero();
    addSamples(32, 1);
    addSamples(7, 700);
    assertThat(window.getBaseMicros()).isEqualTo(1_000);
    addSamples(1, 600);
    assertThat(window.getBaseMicros()).isEqualTo(600_000);
  }

  @Test
  void reportsAModerateDelayOnceItHasLasted() {
    addSamples(64, 1);
    addSamples(31, 50);
    assertThat(window.getBaseMicros()).isEqualTo(1_000);
    addSamples(1, 50);
    assertThat(window.getBaseMicros()).isEqualTo(50_000);
  }
}
