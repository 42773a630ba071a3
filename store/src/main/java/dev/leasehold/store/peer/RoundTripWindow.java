package dev.leasehold.store.peer;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Times the status messages of one connection, which the peer acknowledges in order. */
final class RoundTripWindow {
  /** About 3 s. A single pause of up to 0.7 s then leaves the upper quartile unchanged. */
  private static final int SAMPLE_COUNT = 32;

  private final Queue<Long> sendNanos = new ArrayDeque<>();
  private final long[] sampleNanos = new long[SAMPLE_COUNT];

  /** Starts below 0, which skips the samples of a process that has just started. */
  private int nextIndex = -SAMPLE_COUNT;

  private long upperQuartileMicros;

  void recordStatus(long nowNanos) {
    sendNanos.add(nowNanos);
  }

  void recordAcknowledgement(long nowNanos) {
    Long startNanos = sendNanos.poll();
    if (nextIndex < 0) {
      nextIndex++;
    } else if (startNanos != null) {
      sampleNanos[nextIndex] = nowNanos - startNanos;
      nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
      long[] sorted = sampleNanos.clone();
      Arrays.sort(sorted);
      upperQuartileMicros = TimeUnit.NANOSECONDS.toMicros(sorted[SAMPLE_COUNT * 3 / 4]);
    }
  }

  long getUpperQuartileMicros() {
    return upperQuartileMicros;
  }
}
