package dev.leasehold.transport;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;

/** The timers of the stages between two turns. Each stage is described where it is timed. */
public final class HopStages {
  public static final String METRIC_NAME = "leasehold.hop";

  private HopStages() {}

  /** Registers a stage that all shards of the node share. */
  public static Timer registerTimer(MeterRegistry registry, String stage) {
    return registerTimer(registry, stage, "");
  }

  public static Timer registerTimer(MeterRegistry registry, String stage, String shard) {
    return Timer.builder(METRIC_NAME)
        .description("Stages between two turns")
        .tags("shard", shard, "stage", stage)
        .register(registry);
  }
}
