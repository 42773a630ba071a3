package dev.leasehold.gateway.forwarding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.gateway.json.JsonOutput;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A call from its submission to its answer, and what is known about its attempts. */
final class ForwardedCall {
  private static final long NANOS_PER_MILLI = 1_000_000;

  final long requestId;
  final Consumer<ObjectReply> replyConsumer;

  private final Call call;
  private final byte[] payload;
  private final long deadlineNanos;
  private @Nullable CallPlan plan;

  /** Whether the latest attempt is on the open link, and has no verdict yet. */
  private boolean isInFlight;

  /** Whether an attempt that could change the object ended without a verdict. */
  private boolean hasLostAttempt;

  private long sentSettingsVersion;
  private long minSettingsVersion;

  ForwardedCall(long requestId, Call call, long nowNanos, Consumer<ObjectReply> replyConsumer) {
    this.requestId = requestId;
    this.call = call;
    this.payload = ObjectRequest.CODEC.encode(call.request());
    this.deadlineNanos = nowNanos + call.timeoutMillis() * NANOS_PER_MILLI;
    this.replyConsumer = replyConsumer;
  }

  int getPayloadBytes() {
    return payload.length;
  }

  boolean isInFlight() {
    return isInFlight;
  }

  boolean hasLostAttempt() {
    return hasLostAttempt;
  }

  long getRemainingNanos(long nowNanos) {
    return deadlineNanos - nowNanos;
  }

  boolean canStartAttempt(WorldView world, long nowNanos) {
    return !isInFlight
        && world.getVersion() >= minSettingsVersion
        && getRemainingNanos(nowNanos) > 0;
  }

  CallRequest startAttempt(WorldView world, long nowNanos) {
    plan = call.planner().apply(world);
    isInFlight = true;
    sentSettingsVersion = world.getVersion();
    return new CallRequest(
        requestId,
        call.objectId(),
        plan.mode(),
        call.key(),
        call.digest(),
        (int) Math.ceilDiv(getRemainingNanos(nowNanos), NANOS_PER_MILLI),
        sentSettingsVersion,
        payload);
  }

  /** Records that the shard answered the attempt. */
  void finishAttempt() {
    isInFlight = false;
  }

  /** Records that the attempt in flight, if any, will get no verdict. */
  void abandonAttempt() {
    if (isInFlight) {
      CallMode mode = requireNonNull(plan).mode();
      hasLostAttempt |= mode == CallMode.CREATE || mode == CallMode.WRITE;
      isInFlight = false;
    }
  }

  void requireNewerSettings() {
    minSettingsVersion = sentSettingsVersion + 1;
  }

  ObjectReply.Failure createNotFoundFailure() {
    ObjectReply.Failure refusal = requireNonNull(plan).refusal();
    return refusal == null
        ? new ObjectReply.Failure(
            ErrorCode.NOT_FOUND,
            "object " + call.objectId() + " does not exist" + plan.absenceHint())
        : qualifyFailure(refusal);
  }

  ObjectReply.Failure createFailure(ErrorCode code, String message, @Nullable String reason) {
    return qualifyFailure(
        new ObjectReply.Failure(code, call.objectId() + ": " + message, reason, null));
  }

  /** {@code failure} claims that the call was not executed, which a lost attempt leaves unknown. */
  private ObjectReply.Failure qualifyFailure(ObjectReply.Failure failure) {
    if (!hasLostAttempt) {
      return failure;
    }
    // The client may not know the ID, because the gateway assigns one where none was given.
    String callIdJson = new String(JsonOutput.quoteString(call.key().callId()), UTF_8);
    return new ObjectReply.Failure(
        ErrorCode.OUTCOME_UNKNOWN,
        failure.message() + "; the call may have been executed, so retry it with the same call ID",
        failure.reason(),
        ("{\"callId\":" + callIdJson + "}").getBytes(UTF_8));
  }
}
