package dev.leasehold.store.control;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The time of the last cut that any archive has reported. The control group keeps it, so that its
 * metric goes on rising when the follower is dead.
 */
public final class ArchiveAge {
  private volatile long cutTimeMillis;
  private @Nullable MeterRegistry registry;
  private LongSupplier clockMillis = () -> 0;
  private @Nullable Gauge gauge;

  /** Call this before the replica leads. */
  public void exportTo(MeterRegistry meterRegistry, LongSupplier wallClockMillis) {
    registry = meterRegistry;
    clockMillis = wallClockMillis;
  }

  /** Returns 0 if no cut was reported. */
  long getCutTimeMillis() {
    return cutTimeMillis;
  }

  void setCutTimeMillis(long timeMillis) {
    cutTimeMillis = timeMillis;
  }

  /** Only the leader exports the metric, because a follower may be far behind. */
  void setLeading(boolean isLeading) {
    if (registry != null && isLeading) {
      gauge =
          Gauge.builder("leasehold.archive.age", this::computeAgeSeconds)
              .description("Age of the last cut of 'backup --follow'; NaN if there is none")
              .baseUnit("seconds")
              .register(registry);
    } else if (registry != null && gauge != null) {
      registry.remove(gauge);
      gauge = null;
    }
  }

  private double computeAgeSeconds() {
    return cutTimeMillis == 0 ? Double.NaN : (clockMillis.getAsLong() - cutTimeMillis) / 1000.0;
  }
}
