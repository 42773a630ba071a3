package dev.leasehold.client;

import java.util.function.LongSupplier;

/** Estimates the server's time, by which call IDs are dated. */
final class ServerClock {
  /** Far below the 10 minutes after which a call ID expires. */
  private static final long MAX_CLOCK_DIVERGENCE_MILLIS = 30_000;

  private final LongSupplier monotonicMillis;
  private final LongSupplier wallMillis;

  /** The server's wall clock minus the local monotonic clock. */
  private long serverOffsetMillis;

  /** The local wall clock minus the local monotonic clock. */
  private long wallOffsetMillis;

  ServerClock(LongSupplier monotonicMillis, LongSupplier wallMillis) {
    this.monotonicMillis = monotonicMillis;
    this.wallMillis = wallMillis;
  }

  void synchronize(long serverTimeMillis) {
    serverOffsetMillis = serverTimeMillis - monotonicMillis.getAsLong();
    wallOffsetMillis = wallMillis.getAsLong() - monotonicMillis.getAsLong();
  }

  long getTimeMillis() {
    return serverOffsetMillis + monotonicMillis.getAsLong();
  }

  /**
   * The local clocks diverge if the device has slept or its wall clock was set. Only the server can
   * tell which.
   */
  boolean isSynchronized() {
    return Math.abs(wallMillis.getAsLong() - monotonicMillis.getAsLong() - wallOffsetMillis)
        <= MAX_CLOCK_DIVERGENCE_MILLIS;
  }
}
