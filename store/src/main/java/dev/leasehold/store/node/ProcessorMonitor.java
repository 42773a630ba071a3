package dev.leasehold.store.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Measures the load of this node's sequencers, and while one is busy, the speed of its processors.
 * Methods run on the transport's loop unless stated otherwise.
 */
final class ProcessorMonitor {
  private static final double AVERAGE_NANOS = 2e9;

  /** The followers of a saturated leader have more than this load. */
  private static final double MIN_BUSY_LOAD = 0.03;

  // A sequencer is saturated once it has had this load for this long. Flow control holds its CPU
  // time near that share, and congestion counts as full load.
  private static final double SATURATED_LOAD = 0.75;
  private static final double MIN_SATURATED_NANOS = 2.5e9;

  private static final class Sequencer {
    final LongSupplier cpuClock;
    final BooleanSupplier isCongested;
    long cpuNanos;
    double load;
    double saturatedNanos;

    Sequencer(LongSupplier cpuClock, BooleanSupplier isCongested) {
      this.cpuClock = cpuClock;
      this.isCongested = isCongested;
      cpuNanos = cpuClock.getAsLong();
    }
  }

  private final SpeedMeter speedMeter;
  private final Map<Integer, Sequencer> sequencers = new ConcurrentHashMap<>();
  private long updateNanos;

  ProcessorMonitor(SpeedMeter speedMeter, long nowNanos) {
    this.speedMeter = speedMeter;
    updateNanos = nowNanos;
  }

  void registerMeters(MeterRegistry registry) {
    Gauge.builder("leasehold.store.processor.task", () -> getTaskNanos() / 1e9)
        .baseUnit("seconds")
        .description("CPU time of a fixed task, which is longer on a slower machine; 0 while idle")
        .register(registry);
  }

  /** See {@link NodeCoordinator#addSequencer}. Thread-safe. */
  void addSequencer(int groupId, LongSupplier cpuClock, BooleanSupplier isCongested) {
    sequencers.put(groupId, new Sequencer(cpuClock, isCongested));
  }

  /** Call it about ten times a second. */
  void updateLoads(long nowNanos) {
    double elapsedNanos = (double) Math.max(1, nowNanos - updateNanos);
    updateNanos = nowNanos;
    boolean isBusy = false;
    for (Sequencer sequencer : sequencers.values()) {
      long cpuNanos = sequencer.cpuClock.getAsLong();
      // The socket threads, which have the same processors, may be what is saturated.
      double load =
          sequencer.isCongested.getAsBoolean()
              ? 1
              : Math.clamp((cpuNanos - sequencer.cpuNanos) / elapsedNanos, 0, 1);
      sequencer.cpuNanos = cpuNanos;
      sequencer.load += (load - sequencer.load) * Math.min(1, elapsedNanos / AVERAGE_NANOS);
      sequencer.saturatedNanos =
          sequencer.load < SATURATED_LOAD ? 0 : sequencer.saturatedNanos + elapsedNanos;
      isBusy |= sequencer.load >= MIN_BUSY_LOAD;
    }
    if (isBusy) {
      speedMeter.startSample();
    } else {
      speedMeter.reset();
    }
  }

  boolean isSaturated(int groupId) {
    Sequencer sequencer = sequencers.get(groupId);
    return sequencer != null && sequencer.saturatedNanos >= MIN_SATURATED_NANOS;
  }

  /** See {@link SpeedMeter#getTaskNanos}. Thread-safe. */
  int getTaskNanos() {
    return speedMeter.getTaskNanos();
  }
}
