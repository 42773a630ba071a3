package dev.leasehold.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeArgumentsTest {
  /** 14:10 in Berlin. */
  private static final Instant NOW = Instant.parse("2027-01-10T13:10:00Z");

  private final TimeArguments times =
      new TimeArguments(Clock.fixed(NOW, ZoneId.of("Europe/Berlin")));

  @ParameterizedTest
  @CsvSource({
    "14:00, 2027-01-10T13:00:00Z",
    "14:00:30, 2027-01-10T13:00:30Z",
    "02:05, 2027-01-10T01:05:00Z",
    "9:30, 2027-01-10T08:30:00Z",
    "2pm, 2027-01-10T13:00:00Z",
    "2:05 PM, 2027-01-10T13:05:00Z",
    "12am, 2027-01-09T23:00:00Z",
    "13:00 utc, 2027-01-10T13:00:00Z",
    "13:00Z, 2027-01-10T13:00:00Z",
    "14:00 UTC+2, 2027-01-10T12:00:00Z",
    "07:00 America/New_York, 2027-01-10T12:00:00Z",
    "7am America/New_York, 2027-01-10T12:00:00Z",
    "today 14:00, 2027-01-10T13:00:00Z",
    "Yesterday at 23:59, 2027-01-09T22:59:00Z",
    "2027-01-09 14:00, 2027-01-09T13:00:00Z",
    "2027-01-09T14:00:01.250Z, 2027-01-09T14:00:01.250Z",
    "2027-01-09T14:00-05:00, 2027-01-09T19:00:00Z",
    "2026-10-25 02:30 +02:00, 2026-10-25T00:30:00Z",
    "10 minutes ago, 2027-01-10T13:00:00Z",
    "1h30m ago, 2027-01-10T11:40:00Z",
    "-90s, 2027-01-10T13:08:30Z",
    "2d, 2027-01-08T13:10:00Z",
    "now, 2027-01-10T13:10:00Z",
    "1799586000, 2027-01-10T13:00:00Z",
    "1799586000250, 2027-01-10T13:00:00.250Z"
  })
  void parsesTime(String text, Instant expected) {
    assertThat(times.parseTime("--at", text)).isEqualTo(expected);
    assertThat(times.parseTime("--at", times.formatTime(expected))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "2:05, write 02:05 or 14:05",
    "yesterday 9:30, write 09:30 or 21:30",
    "14:30, is in the future",
    "14, time of day is ambiguous",
    "yesterday, time of day is ambiguous",
    "2027-01-09, time of day is ambiguous",
    "01/02/2027 14:00, order of day and month",
    "9.1.2027 14:00, order of day and month",
    "08:00 CST, zone CST is ambiguous",
    "2026-10-25 02:30, add +02:00 for the first or +01:00 for the second",
    "2026-03-29 02:30, skipped",
    "25:00, 25",
    "2027-02-30 14:00, FEBRUARY 30",
    "14pm, from 1 to 12",
    "5 months ago, expected a time",
    "'', expected a time",
    "noon, expected a time"
  })
  void refusesAmbiguousOrInvalidTime(String text, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> times.parseTime("--at", text))
        .withMessageStartingWith("--at '" + text + "'")
        .withMessageContaining(expectedMessage);
  }

  @Test
  void durationNeedsAUnit() {
    assertThat(TimeArguments.parseDuration("--retention", "1d 12h"))
        .isEqualTo(Duration.ofHours(36));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TimeArguments.parseDuration("--retention", "7"))
        .withMessageContaining("--retention (7)");
  }
}
