package dev.leasehold.worker.executor;

import dev.leasehold.protocol.control.CostEntry;

/** The turns and running time of one object or method in the current and the previous window. */
final class CostCounter {
  private static final long WINDOW_MILLIS = 4096;

  private int window;
  private int turnCount;
  private int previousTurnCount;
  private long nanos;
  private long previousNanos;

  void addTurn(long uptimeMillis, long turnNanos) {
    advanceWindow(uptimeMillis);
    turnCount++;
    nanos += turnNanos;
  }

  long getRecentNanos(long uptimeMillis) {
    advanceWindow(uptimeMillis);
    return nanos + previousNanos;
  }

  int getTurnCount() {
    return turnCount + previousTurnCount;
  }

  CostEntry createEntry(String name, long uptimeMillis) {
    double millis = getRecentNanos(uptimeMillis) / 1e6;
    double seconds = getRecentSeconds(uptimeMillis);
    return new CostEntry(name, getTurnCount() / seconds, millis / seconds);
  }

  /** Returns the period that {@link #getRecentNanos} covers. */
  static double getRecentSeconds(long uptimeMillis) {
    return (WINDOW_MILLIS + uptimeMillis % WINDOW_MILLIS) / 1e3;
  }

  private void advanceWindow(long uptimeMillis) {
    int current = (int) (uptimeMillis / WINDOW_MILLIS);
    if (current != window) {
      boolean isAdjacent = current == window + 1;
      previousTurnCount = isAdjacent ? turnCount : 0;
      previousNanos = isAdjacent ? nanos : 0;
      turnCount = 0;
      nanos = 0;
      window = current;
    }
  }
}
