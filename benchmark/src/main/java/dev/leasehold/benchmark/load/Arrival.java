package dev.leasehold.benchmark.load;

/**
 * A command that has fallen due. The client chooses the command only when it can be sent.
 *
 * @param statistics those of the phase in which it fell due
 */
record Arrival(long dueNanos, Kind kind, CommandStatistics statistics) {
  enum Kind {
    STEADY,
    /** Part of the usual rate, during a burst. */
    BURST,
    /** Beyond the usual rate, during a burst. */
    EXTRA
  }

  boolean isInBurst() {
    return kind != Kind.STEADY;
  }
}
