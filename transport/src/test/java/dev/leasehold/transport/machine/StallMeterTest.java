package dev.leasehold.transport.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallMeterTest {
  @TempDir Path root;

  @Test
  void measuresLateWakeUpsButNotOnePause() {
    StallMeter meter = new StallMeter(root);
    meter.sampleSteal();
    meter.addSleep(5_000_000_000L);
    assertThat(meter.getStallPermille()).isLessThan(50);

    for (int count = 0; count < 10_000; count++) {
      meter.addSleep(10_000_000);
    }
    assertThat(meter.getStallPermille()).isBetween(490, 500);
  }

  @ParameterizedTest
  @CsvSource({"80, 20, true", "400, 100, true", "50, 50, false"})
  void reportsOnlyASevereThrottlingWithinThreeSeconds(
      long stoppedMillis, long runningMillis, boolean isSevere) {
    StallMeter meter = new StallMeter(root);
    for (long millis = 0; millis < 3_000; millis += stoppedMillis + runningMillis) {
      meter.addSleep((stoppedMillis + 5) * 1_000_000);
      for (int count = 1; count < runningMillis / 5; count++) {
        meter.addSleep(5_000_000);
      }
    }
    assertThat(meter.getStallPermille() > 400).isEqualTo(isSevere);
  }

  @Test
  void measuresStealTimeAsAShareOfTheDemand() throws IOException {
    Path file = Files.createDirectory(root.resolve("proc")).resolve("stat");
    StallMeter meter = new StallMeter(root);
    for (int count = 0; count < 200; count++) {
      // Of 8 cores, 2.6 run, 1.3 are idle and 4.1 are stolen.
      Files.writeString(
          file,
          "cpu  %d 0 %d %d 0 0 0 %d 0 0\n"
              .formatted(65 * count, 65 * count, 65 * count, 205 * count));
      meter.sampleSteal();
    }
    assertThat(meter.getStallPermille()).isBetween(580, 620);
  }
}
