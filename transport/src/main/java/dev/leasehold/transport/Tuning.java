package dev.leasehold.transport;

/** Temporary: the commit path's intervals, reloaded from the file in leasehold.tuningFile. */
public final class Tuning {
  public static volatile long frameNanos = 125_000;
  public static volatile long itemNanos = 6_000;
  public static volatile long timerNanos = 250_000;
  public static volatile long entryNanos = 1_000_000;
  public static volatile long entriesInFlight =
      Integer.getInteger("leasehold.maxEntriesInFlight", 4);
  public static volatile long gatewayNanos = 2_000_000;
  public static volatile long socketNanos = 300_000;
  public static volatile long groupNanos = 1_000_000;
  public static volatile long executorNanos = 0;
  public static volatile long alarmNanos = 8_000_000;
  public static volatile long sliceNanos = 1_000_000;

  public static volatile long polls = 1;

  private Tuning() {}
}
