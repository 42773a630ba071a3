package dev.leasehold.gateway.forwarding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.gateway.json.JsonOutput;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A call from its submission to its answer, and what is known about its attempts. */
final class ForwardedCall {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final int MAX_RESENDS = 1024;

  /** Equal for a call and its resends. */
  record Identity(String objectId, CallKey key, long digest) {}

  final long requestId;
  final Identity identity;

  /** Belongs to {@link AdmissionLimit}. */
  boolean isCountedForCaller;

  /** Belongs to {@link ShardCalls}, which thus never hashes the identity of a query. */
  boolean acceptsResends;

  private final Consumer<ObjectReply> replyConsumer;
  private final Call call;
  private final long submitNanos;
  private final FunctionLoad load;
  private CallPlan plan;
  private long planVersion;

  /** Later submissions of this call, which wait for its answer and are not forwarded. */
  private @Nullable Set<ForwardedCall> resends;

  /** The call whose {@link #resends} has this one. */
  private @Nullable ForwardedCall original;

  /** False while this resend could not have been forwarded, so that it has executed nothing. */
  private boolean sharesAttempts;

  /** Whether the latest attempt is on the open link, and has no verdict yet. */
  private boolean isInFlight;

  /** Whether an attempt that could change the object ended without a verdict. */
  private boolean hasLostAttempt;

  private long minSettingsVersion;

  ForwardedCall(
      long requestId,
      Call call,
      CallPlan plan,
      long planVersion,
      FunctionLoad load,
      long nowNanos,
      Consumer<ObjectReply> replyConsumer) {
    this.requestId = requestId;
    this.call = call;
    this.plan = plan;
    this.planVersion = planVersion;
    this.load = load;
    this.submitNanos = nowNanos;
    this.replyConsumer = replyConsumer;
    identity = new Identity(call.objectId(), call.key().normalize(), call.digest());
  }

  /** Returns this call for another shard, without its attempt in flight and its resends. */
  ForwardedCall copyForShard(long newRequestId, AdmissionLimit limit) {
    ForwardedCall copy =
        new ForwardedCall(
            newRequestId,
            call,
            plan,
            planVersion,
            limit.findLoad(call, plan),
            submitNanos,
            replyConsumer);
    copy.hasLostAttempt = hasLostAttempt;
    copy.minSettingsVersion = minSettingsVersion;
    return copy;
  }

  FunctionLoad getLoad() {
    return load;
  }

  int getArgumentBytes() {
    return call.request() instanceof ObjectRequest.Invoke invoke ? invoke.arguments().length : 0;
  }

  long getAgeNanos(long nowNanos) {
    return nowNanos - submitNanos;
  }

  /** Returns whether the call runs no script function on a client's behalf. */
  boolean isOperatorRequest() {
    return !call.isFromPlayer()
        && !(call.request() instanceof ObjectRequest.Invoke)
        && plan.mode() != CallMode.LOOKUP;
  }

  boolean isWrite() {
    return plan.isWrite();
  }

  boolean isResend() {
    return original != null;
  }

  boolean sharesAttempts() {
    return sharesAttempts;
  }

  boolean canAddResend() {
    return resends == null || resends.size() < MAX_RESENDS;
  }

  void addResend(ForwardedCall resend, boolean isShardReachable) {
    resend.sharesAttempts = isShardReachable;
    if (resends == null) {
      resends = new LinkedHashSet<>();
    }
    resends.add(resend);
    resend.original = this;
  }

  /** Ends this resend's wait for the original call, which may still be executed. */
  void leaveOriginal() {
    requireNonNull(requireNonNull(original).resends).remove(this);
    original = null;
    hasLostAttempt |= sharesAttempts;
  }

  /** Returns the resends, oldest first. They inherit what is known of this call's attempts. */
  List<ForwardedCall> detachResends() {
    List<ForwardedCall> detached = resends == null ? List.of() : List.copyOf(resends);
    resends = null;
    for (ForwardedCall resend : detached) {
      resend.original = null;
      resend.hasLostAttempt |= hasLostAttempt && resend.sharesAttempts;
    }
    return detached;
  }

  /** Passes on an answer that the gateway wrote. */
  void sendFailure(ObjectReply.Failure failure) {
    replyConsumer.accept(failure);
  }

  /** Passes on an answer that a worker wrote. */
  void sendWorkerReply(ObjectReply reply) {
    ObjectReply visible =
        call.isFromPlayer() ? PlayerReplies.redactReply(reply, identity.key().callId()) : reply;
    replyConsumer.accept(
        visible instanceof ObjectReply.Failure failure && failure.isRetrySafe()
            ? qualifyFailure(failure)
            : visible);
  }

  boolean isInFlight() {
    return isInFlight;
  }

  long getRemainingNanos(long nowNanos) {
    return call.timeoutMillis() * NANOS_PER_MILLI - getAgeNanos(nowNanos);
  }

  boolean canStartAttempt(WorldView world, long nowNanos) {
    return !isInFlight
        && !isResend()
        && world.getVersion() >= minSettingsVersion
        && getRemainingNanos(nowNanos) > 0;
  }

  CallRequest startAttempt(WorldView world, long nowNanos) {
    if (planVersion != world.getVersion()) {
      plan = call.planner().apply(world);
      planVersion = world.getVersion();
    }
    isInFlight = true;
    if (resends != null) {
      resends.forEach(resend -> resend.sharesAttempts = true);
    }

    return new CallRequest(
        requestId,
        call.objectId(),
        plan.mode(),
        identity.key(),
        call.digest(),
        (int) Math.ceilDiv(getRemainingNanos(nowNanos), NANOS_PER_MILLI),
        planVersion,
        ObjectRequest.CODEC.encode(call.request()),
        beginsNoChain());
  }

  /** An operator's repair, or a call of a runtime object that ends or keeps up earlier work. */
  private boolean beginsNoChain() {
    return switch (call.request()) {
      case ObjectRequest.Edit _, ObjectRequest.CancelHandler _ -> true;
      case ObjectRequest.Invoke _ -> call.objectId().startsWith(RuntimeTypes.PREFIX);
      case ObjectRequest.InvokeForGateway invoke -> !invoke.function().equals("open");
      default -> false;
    };
  }

  /** Records that the shard answered the attempt. */
  void finishAttempt() {
    isInFlight = false;
  }

  /** Records that the attempt in flight, if any, will get no verdict. */
  void abandonAttempt() {
    if (isInFlight) {
      hasLostAttempt |= plan.isWrite();
      isInFlight = false;
    }
  }

  void requireNewerSettings() {
    minSettingsVersion = planVersion + 1;
  }

  ObjectReply.Failure createNotFoundFailure() {
    ObjectReply.Failure refusal = plan.refusal();
    ObjectReply.Failure failure =
        refusal == null
            ? new ObjectReply.Failure(
                ErrorCode.NOT_FOUND,
                "object " + call.objectId() + " does not exist" + plan.absenceHint())
            : refusal;
    return qualifyFailure(failure.withRetrySafe(plan.mode() != CallMode.READ));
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
