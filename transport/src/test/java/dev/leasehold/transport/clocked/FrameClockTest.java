package dev.leasehold.transport.clocked;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameClockTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos = MILLISECOND;
  private final FrameClock clock = new FrameClock(() -> nowNanos);

  /** Each active connection has a queueing delay of 2 ms, whatever the period. */
  @ParameterizedTest
  @CsvSource({"44, 0, 2", "44, 352, 2", "396, 0, 6"})
  void periodGrowsWithActiveConnectionsOnly(int activeCount, int idleCount, long expectedMillis) {
    clock.addSequencer(0, Runnable::run, () -> true);
    List<FrameClock.Client> clients =
        Stream.generate(() -> clock.new Client()).limit(activeCount + idleCount).toList();
    clients.forEach(client -> client.countMessage(0));
    for (int step = 0; step < 5_000; step++) {
      nowNanos += MILLISECOND;
      for (FrameClock.Client client : clients.subList(0, activeCount)) {
        client.countMessage(0);
        client.countReceivedFrame(3 * MILLISECOND, MILLISECOND);
        client.countSentFrame(nowNanos);
      }
    }

    assertThat(Math.round((double) clock.getPeriodNanos() / MILLISECOND)).isEqualTo(expectedMillis);
  }

  /** The first connection has 16 times the bytes per second of the 199 others. */
  @Test
  void periodFallsWithTheSquareRootOfTheByteRate() {
    clock.addSequencer(0, Runnable::run, () -> true);
    List<FrameClock.Client> clients = Stream.generate(() -> clock.new Client()).limit(200).toList();
    long[] periodNanos = new long[clients.size()];
    long[] sendNanos = new long[clients.size()];
    for (int step = 0; step < 20_000; step++) {
      nowNanos += MILLISECOND / 4;
      for (int index = 0; index < clients.size(); index++) {
        long elapsedNanos = nowNanos - sendNanos[index];
        if (elapsedNanos >= periodNanos[index]) {
          FrameClock.Client client = clients.get(index);
          client.countMessage(0);
          client.countReceivedFrame(11 * MILLISECOND, MILLISECOND);
          periodNanos[index] =
              client.shortenPeriod(
                  client.countSentFrame(nowNanos), (index == 0 ? 16 : 1) * elapsedNanos / 10_000);
          sendNanos[index] = nowNanos;
        }
      }
    }

    assertThat(periodNanos[1]).isCloseTo(clock.getPeriodNanos(), withPercentage(25));
    assertThat(periodNanos[0]).isCloseTo(periodNanos[1] / 4, withPercentage(25));
  }
}
