package dev.leasehold.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Options for one call.
 *
 * @param callId the call ID; by default the client generates a UUIDv7
 * @param caller the caller on whose behalf a service or admin token acts
 * @param timeout the total time for all attempts; by default the client's call timeout
 */
public record CallOptions(
    @Nullable String callId, @Nullable String caller, @Nullable Duration timeout) {
  public static final CallOptions DEFAULTS = new CallOptions(null, null, null);

  public CallOptions withCallId(String newCallId) {
    return new CallOptions(newCallId, caller, timeout);
  }

  public CallOptions withCaller(String newCaller) {
    return new CallOptions(callId, newCaller, timeout);
  }

  public CallOptions withTimeout(Duration newTimeout) {
    return new CallOptions(callId, caller, newTimeout);
  }
}
