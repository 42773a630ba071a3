package dev.leasehold.store.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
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
  void ignoresAColdStartAndASinglePause() {
    addSamples(32, 200);
    assertThat(window.getUpperQuartileMicros()).isZero();
    addSamples(32, 1);
    addSamples(7, 700);
    assertThat(window.getUpperQuartileMicros()).isEqualTo(1_000);
    addSamples(1, 600);
    assertThat(window.getUpperQuartileMicros()).isEqualTo(600_000);
  }
}
