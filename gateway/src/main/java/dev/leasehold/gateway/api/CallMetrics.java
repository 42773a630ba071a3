package dev.leasehold.gateway.api;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Counts calls and errors, and records latency. Thread-safe. */
public final class CallMetrics {
  private final Counter calls;
  private final Timer latency;
  private final Map<ErrorCode, Counter> errors = new EnumMap<>(ErrorCode.class);

  public CallMetrics(MeterRegistry registry) {
    calls =
        Counter.builder("leasehold.gateway.calls")
            .description("Calls answered, including errors")
            .register(registry);
    latency =
        Timer.builder("leasehold.gateway.call.latency")
            .description("Time from a call's arrival to its answer")
            .register(registry);
    for (ErrorCode code : ErrorCode.values()) {
      errors.put(
          code,
          Counter.builder("leasehold.gateway.errors")
              .description("Calls and subscriptions answered with an error")
              .tag("code", code.getWireName())
              .register(registry));
    }
  }

  /** A consumer's poll waits by design, so it has no latency. */
  void recordReply(ObjectReply reply, long latencyNanos, boolean isPoll) {
    calls.increment();
    ErrorCode code = reply instanceof ObjectReply.Failure failure ? failure.code() : null;
    if (code != null) {
      countError(code);
    }
    // Immediate refusals would hide the latency of the calls that ran.
    if (code != ErrorCode.OVERLOADED && !isPoll) {
      latency.record(latencyNanos, TimeUnit.NANOSECONDS);
    }
  }

  void countError(ErrorCode code) {
    requireNonNull(errors.get(code)).increment();
  }
}
