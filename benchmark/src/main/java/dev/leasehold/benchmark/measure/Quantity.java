package dev.leasehold.benchmark.measure;

import org.jspecify.annotations.Nullable;

/** A number that is read from each process and summed over the cluster. */
public enum Quantity {
  TURNS("leasehold_turns_total", false),
  TICKS("leasehold_ticks_total", false),
  OBJECT_CALLS("leasehold_object_messages_total", false),
  LOCAL_MESSAGES("leasehold_local_messages_total", false),
  ACTIVATIONS("leasehold_activations_total", false),
  EXPIRED_REGISTRATIONS("leasehold_registrations_expired_total", false),
  TICKING_OBJECTS("leasehold_objects_ticking", true),
  /** The ticks that the world's objects should have run. */
  DUE_TICKS(null, false),
  WORKER_CPU_SECONDS(null, false),
  STORE_CPU_SECONDS(null, false),
  GENERATOR_CPU_SECONDS(null, false),
  IDLE_SECONDS(null, false),
  STEAL_SECONDS(null, false),
  WORKER_RESIDENT_BYTES(null, true),
  STORE_RESIDENT_BYTES(null, true),
  DISK_USED_BYTES(null, true),
  DISK_WRITE_BYTES(null, false),
  LOOPBACK_BYTES(null, false);

  /** The name in a worker's metrics, or null if the quantity has another source. */
  final @Nullable String metricName;

  /** A gauge counts only while its process runs. The other quantities are cumulative. */
  final boolean isGauge;

  Quantity(@Nullable String metricName, boolean isGauge) {
    this.metricName = metricName;
    this.isGauge = isGauge;
  }
}
