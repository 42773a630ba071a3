package dev.leasehold.worker.executor;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.LinkedHashMap;
import java.util.function.Function;

/**
 * The series of a metric with an unbounded label, for its most recently used values. Thread-safe.
 */
final class RecentSeries<M extends Meter> {
  private final MeterRegistry registry;
  private final int maxCount;
  private final Function<String, M> factory;
  private final LinkedHashMap<String, M> meters = new LinkedHashMap<>();

  RecentSeries(MeterRegistry registry, int maxCount, Function<String, M> factory) {
    this.registry = registry;
    this.maxCount = maxCount;
    this.factory = factory;
  }

  synchronized M getMeter(String labelValue) {
    M meter = meters.computeIfAbsent(labelValue, factory);
    meters.putLast(labelValue, meter);
    if (meters.size() > maxCount) {
      registry.remove(meters.pollFirstEntry().getValue());
    }
    return meter;
  }
}
