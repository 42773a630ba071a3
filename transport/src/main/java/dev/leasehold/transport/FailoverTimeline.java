package dev.leasehold.transport;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/**
 * The times at which one node did each step of the most recent failover, for its first and its last
 * object. Thread-safe.
 *
 * @param <S> the steps of the node's role
 */
@SuppressWarnings("EnumOrdinal") // The indexes are never stored.
public final class FailoverTimeline<S extends Enum<S>> {
  public static final String METRIC_NAME = "leasehold.failover.step.seconds";
  public static final String METRIC_DESCRIPTION =
      "Unix time of a step for the first or last object of the most recent failover";

  /** A step that follows all others by more than this begins the next failover. */
  private static final long MAX_GAP_MILLIS = 3_000;

  /** Registers one gauge, whose value is NaN unless the most recent failover had the step. */
  public interface GaugeFactory {
    void addGauge(String step, String edge, Supplier<Number> seconds);
  }

  private final List<S> steps;

  // Guarded by this. By step; 0 if it has not happened.
  private final long[] firstMillis;
  private final long[] lastMillis;
  private long latestMillis;

  public FailoverTimeline(Class<S> stepType) {
    steps = List.of(stepType.getEnumConstants());
    firstMillis = new long[steps.size()];
    lastMillis = new long[steps.size()];
  }

  public void addGauges(GaugeFactory factory) {
    for (S step : steps) {
      String name = step.name().toLowerCase(Locale.ROOT);
      factory.addGauge(name, "first", () -> getSeconds(firstMillis, step));
      factory.addGauge(name, "last", () -> getSeconds(lastMillis, step));
    }
  }

  public synchronized void markStep(S step, long timeMillis) {
    if (timeMillis - latestMillis > MAX_GAP_MILLIS) {
      Arrays.fill(firstMillis, 0);
      Arrays.fill(lastMillis, 0);
    }
    if (firstMillis[step.ordinal()] == 0) {
      firstMillis[step.ordinal()] = timeMillis;
    }
    lastMillis[step.ordinal()] = timeMillis;
    latestMillis = timeMillis;
  }

  private synchronized double getSeconds(long[] timesMillis, S step) {
    return timesMillis[step.ordinal()] == 0 ? Double.NaN : timesMillis[step.ordinal()] / 1e3;
  }
}
