package dev.leasehold.gateway.api;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.auth.PlayerQuotas;
import dev.leasehold.gateway.auth.Principal;
import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.forwarding.CallPlan;
import dev.leasehold.gateway.forwarding.Forwarder;
import dev.leasehold.gateway.forwarding.LongPoll;
import dev.leasehold.gateway.forwarding.SessionRegistry;
import dev.leasehold.gateway.forwarding.Subscriber;
import dev.leasehold.gateway.forwarding.Subscription;
import dev.leasehold.gateway.forwarding.TypeCalls;
import dev.leasehold.gateway.forwarding.Watch;
import dev.leasehold.gateway.forwarding.WorldView;
import dev.leasehold.gateway.json.JsonInput;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.protocol.object.WatchRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.transport.EventLoop;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The operations that HTTP and WebSocket share, with their role rules. It belongs to one loop. */
public final class ObjectApi {
  /** The scope of operators' call IDs. */
  private static final String OPERATOR = "leasehold:operator";

  /** The gateway, the shard and the worker each keep them while the watch lasts. */
  private static final int MAX_WATCH_ARGUMENT_BYTES = 4 << 10;

  private static final ObjectReply.Failure SESSION_REQUIRED =
      new ObjectReply.Failure(ErrorCode.UNAVAILABLE, "the connection's session has not begun");

  private final EventLoop loop;
  private final LongSupplier clockMillis;
  private final Forwarder forwarder;

  /** See {@link TypeCalls#submitCall}. */
  private final BiConsumer<Call, Consumer<ObjectReply>> typeCalls;

  private final PlayerQuotas quotas;
  private final CallMetrics metrics;
  private final CallStatistics statistics = new CallStatistics();

  /** A player that could predict the ID of a service's call on its behalf could read the reply. */
  private final RandomGenerator secureRandom = new SecureRandom();

  /** Other assigned call IDs need only be unique across gateways. */
  private final RandomGenerator random = new SplittableRandom(secureRandom.nextLong());

  private final SessionRegistry sessions;
  private boolean isStopping;

  public ObjectApi(
      EventLoop loop,
      LongSupplier clockMillis,
      Forwarder forwarder,
      BiConsumer<Call, Consumer<ObjectReply>> typeCalls,
      PlayerQuotas quotas,
      CallMetrics metrics) {
    this.typeCalls = typeCalls;
    this.loop = loop;
    this.clockMillis = clockMillis;
    this.forwarder = forwarder;
    this.quotas = quotas;
    this.metrics = metrics;
    sessions = new SessionRegistry(loop, clockMillis, forwarder, random);
  }

  public CallStatistics getStatistics() {
    return statistics;
  }

  /** Sends later calls and subscriptions to other gateways. */
  public void refuseNewRequests() {
    isStopping = true;
  }

  /** Submits an operator's request, under a new call ID if {@code callId} is null. */
  public void submitOperatorCall(
      String objectId,
      ObjectRequest request,
      CallMode mode,
      @Nullable String callId,
      Consumer<ObjectReply> replyConsumer) {
    InvocationRequest.validateObjectId(objectId);
    CallKey key = new CallKey(OPERATOR, callId == null ? createCallId(random) : callId);
    long digest = Arrays.hashCode(ObjectRequest.CODEC.encode(request));
    forwarder.submitCall(
        new Call(
            objectId, key, digest, request, Call.DEFAULT_TIMEOUT_MILLIS, _ -> CallPlan.allow(mode)),
        replyConsumer);
  }

  /** Either throws an {@link ApiException} or passes one reply to {@code replyConsumer}. */
  void submitCall(
      Principal principal, InvocationRequest invocation, Consumer<ObjectReply> replyConsumer) {
    submitCall(principal, invocation, null, replyConsumer);
  }

  /**
   * Like the other overload.
   *
   * @param onSessionRequired for a player's connection without a session. It runs instead of the
   *     call and {@code replyConsumer} if newer settings give the subject a session hook
   */
  void submitCall(
      Principal principal,
      InvocationRequest invocation,
      @Nullable Runnable onSessionRequired,
      Consumer<ObjectReply> replyConsumer) {
    long startNanos = loop.getNanoTime();
    admitRequest(principal, invocation.arguments().json().length, startNanos);
    String caller = resolveCaller(principal, invocation);
    String callId =
        invocation.callId() == null
            ? createCallId(invocation.caller() == null ? random : secureRandom)
            : invocation.callId();
    int timeoutMillis = (int) invocation.timeoutMillis();
    if (principal.role() == Role.PLAYER) {
      // With the rate limit, this bounds a player's share of the pending calls.
      timeoutMillis = Math.min(timeoutMillis, Call.DEFAULT_TIMEOUT_MILLIS);
      PlayerQuotas.requireExpiringCallId(CallIds.normalize(callId), clockMillis.getAsLong());
    }
    // The reply callback must not keep the invocation alive.
    String objectId = invocation.objectId();
    String method = invocation.method();
    boolean isPoll = LongPoll.isClaim(principal.role(), objectId, method);
    Call call =
        Call.createInvocation(
            principal.role(),
            objectId,
            method,
            invocation.arguments(),
            new CallKey(caller, callId),
            timeoutMillis);
    forwardCall(
        isPoll,
        onSessionRequired == null ? call : refuseIfSessionRequired(call),
        reply -> {
          if (onSessionRequired != null
              && reply instanceof ObjectReply.Failure failure
              && failure.withRetrySafe(false).equals(SESSION_REQUIRED)) {
            onSessionRequired.run();
            return;
          }
          long endNanos = loop.getNanoTime();
          metrics.recordReply(reply, endNanos - startNanos, isPoll);
          if (isPoll) {
            // A consumer's poll waits by design, so it is no slow call.
            replyConsumer.accept(reply);
            return;
          }
          statistics.recordReply(objectId, method, callId, reply, startNanos, endNanos);
          WorldView world = forwarder.getWorld();
          if (world.getCanaryRelease() != 0) {
            statistics
                .getReleaseStatistics(world.getCanaryRelease(), world.selectRelease(objectId))
                .recordReply(objectId, method, callId, reply, startNanos, endNanos);
          }
          replyConsumer.accept(reply);
        });
  }

  /**
   * Returns a subscription that counts against the principal's quotas, for {@link
   * #startSubscription}.
   */
  Subscription createSubscription(
      Principal principal,
      String objectId,
      long afterNumber,
      Subscriber subscriber,
      PlayerQuotas.@Nullable SessionShare share) {
    InvocationRequest.validateObjectId(objectId);
    if (afterNumber < 0) {
      throw JsonInput.createError("the last event ID (" + afterNumber + ") must not be negative");
    }
    admitRequest(principal, 0, loop.getNanoTime());
    Subscription subscription =
        new Subscription(principal.role(), principal.subject(), objectId, afterNumber, subscriber);
    if (principal.role() == Role.PLAYER) {
      subscription.addEndAction(acquireSubscription(principal, share));
      subscription.setReplayObserver(
          byteCount -> quotas.chargeReplay(principal.subject(), byteCount));
    }
    return subscription;
  }

  /**
   * Returns a watch that counts as one of the principal's subscriptions, for {@link #startWatch}.
   */
  Watch createWatch(
      Principal principal,
      InvocationRequest invocation,
      Watch.Listener listener,
      PlayerQuotas.@Nullable SessionShare share) {
    byte[] arguments = invocation.arguments().json();
    admitRequest(principal, arguments.length, loop.getNanoTime());
    if (arguments.length > MAX_WATCH_ARGUMENT_BYTES) {
      throw new ApiException(
          ErrorCode.TOO_LARGE,
          "the arguments of a watch (%d bytes) exceed the limit of %d bytes"
              .formatted(arguments.length, MAX_WATCH_ARGUMENT_BYTES));
    }
    boolean isFromPlayer = principal.role() == Role.PLAYER;
    Watch watch =
        new Watch(
            invocation.objectId(),
            new WatchRequest(
                invocation.method(), arguments, resolveCaller(principal, invocation), isFromPlayer),
            listener);
    if (isFromPlayer) {
      watch.addEndAction(acquireSubscription(principal, share));
    }
    return watch;
  }

  void startWatch(Watch watch) {
    forwarder.startWatch(watch);
  }

  /**
   * Sends a signal, whose name is the invocation's method, or throws an {@link ApiException}.
   * {@code onRefusal} may learn why it did not reach its object.
   */
  void sendSignal(
      Principal principal, InvocationRequest invocation, Consumer<ObjectReply.Failure> onRefusal) {
    requireRunning();
    Signal signal =
        invocation
            .arguments()
            .toSignal(
                invocation.method(),
                resolveCaller(principal, invocation),
                principal.role() == Role.PLAYER);
    if (signal.isFromPlayer()) {
      quotas.chargeSignal(principal.subject(), signal.arguments().length, loop.getNanoTime());
    }
    forwarder.getRoutes().sendSignal(invocation.objectId(), signal, onRefusal);
  }

  /** Adds the size of a watch's first value to the cost of a player's request. */
  void chargeSnapshot(Principal principal, int byteCount) {
    if (principal.role() == Role.PLAYER) {
      quotas.chargeReplay(principal.subject(), byteCount);
    }
  }

  /** Returns the action that releases the player's subscription. */
  private Runnable acquireSubscription(
      Principal player, PlayerQuotas.@Nullable SessionShare share) {
    if (share == null) {
      quotas.acquireSubscription(player.subject());
      return () -> quotas.releaseSubscription(player.subject());
    }
    share.acquireSubscription();
    return share::releaseSubscription;
  }

  private static String resolveCaller(Principal principal, InvocationRequest invocation) {
    String caller = invocation.caller() == null ? principal.subject() : invocation.caller();
    if (principal.role() == Role.PLAYER && !caller.equals(principal.subject())) {
      throw new ApiException(ErrorCode.FORBIDDEN, "a player cannot act for another caller");
    }
    return caller;
  }

  /** {@code onEviction} runs on this loop. */
  PlayerQuotas.SessionShare createSessionShare(
      String subject, String sessionKey, Runnable onEviction) {
    return quotas.createSessionShare(subject, sessionKey, () -> loop.execute(onEviction));
  }

  /**
   * See {@link SessionRegistry#attachConnection}. Returns null if {@code principal} has no
   * sessions.
   */
  SessionRegistry.@Nullable Attachment attachConnection(
      Principal principal,
      @Nullable String sessionKey,
      Consumer<ObjectReply.@Nullable Failure> listener) {
    if (principal.role() != Role.PLAYER || !forwarder.hasSessionHook(principal.subject())) {
      return null;
    }
    requireRunning();
    quotas.chargeAttachment(principal.subject(), loop.getNanoTime());
    return sessions.attachConnection(principal.subject(), sessionKey, listener);
  }

  void startSubscription(Subscription subscription) {
    forwarder.subscribe(subscription);
  }

  /** Counts a request that was refused before it was forwarded. */
  void countRefusal(ApiException error) {
    metrics.countError(error.getCode());
  }

  long getSettingsVersion() {
    return forwarder.getWorld().getVersion();
  }

  long getTimeMillis() {
    return clockMillis.getAsLong();
  }

  private static Call refuseIfSessionRequired(Call call) {
    return new Call(
        call.objectId(),
        call.key(),
        call.digest(),
        call.request(),
        call.timeoutMillis(),
        world ->
            world.hasSessionHook(call.key().caller())
                ? CallPlan.refuse(SESSION_REQUIRED)
                : call.planner().apply(world),
        call.isFromPlayer());
  }

  private void forwardCall(boolean isLongPoll, Call call, Consumer<ObjectReply> replyConsumer) {
    if (isLongPoll) {
      new LongPoll(loop, forwarder, call, replyConsumer).start();
    } else if (TypeCalls.isTypeCall(call)) {
      typeCalls.accept(call, replyConsumer);
    } else {
      forwarder.submitCall(call, replyConsumer);
    }
  }

  private void requireRunning() {
    if (isStopping) {
      throw ApiException.createGatewayUnavailable("this gateway is shutting down");
    }
  }

  private void admitRequest(Principal principal, int byteCount, long nowNanos) {
    requireRunning();
    if (principal.role() == Role.PLAYER) {
      quotas.chargeRequest(principal.subject(), byteCount, nowNanos);
    }
  }

  private String createCallId(RandomGenerator source) {
    return CallIds.createUuidV7(clockMillis.getAsLong(), source);
  }
}
