package dev.leasehold.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.auth.Authenticator;
import dev.leasehold.gateway.auth.PlayerQuotas;
import dev.leasehold.gateway.auth.Principal;
import dev.leasehold.gateway.connection.ClientConnection;
import dev.leasehold.gateway.forwarding.Subscriber;
import dev.leasehold.gateway.forwarding.Subscription;
import dev.leasehold.gateway.http.WebSocketConnection;
import dev.leasehold.gateway.json.JsonInput;
import dev.leasehold.gateway.json.JsonOutput;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One client's requests, subscriptions and watches in the protocol of {@code clients/README.md}.
 */
final class WebSocketSession implements WebSocketConnection.Listener {
  private static final int AUTHENTICATION_TIMEOUT_SECONDS = 10;
  private static final int MAX_SUBSCRIPTIONS = 100_000;

  /** The number of refused signals that are reported between two timer events. */
  private static final int MAX_SIGNAL_REFUSALS = 8;

  /** At 50,000 signals a second, one connection takes about a sixth of its gateway thread. */
  private static final long SIGNAL_INTERVAL_NANOS = 20_000;

  /** The capacity reserved for the members around a message's payload. */
  private static final int ENVELOPE_BYTES = 96;

  /** Above this size of {@link #deferredMessages}, further input stays in the socket. */
  private static final int MAX_DEFERRED_BYTES = 16 << 10;

  private final WebSocketConnection socket;
  private final ObjectApi api;
  private final Authenticator authenticator;
  private final Map<String, SocketSubscriber> subscribers = new HashMap<>();

  /** The subscribers whose latest events were not meant for them. */
  private final Set<SocketSubscriber> outdatedSubscribers = new LinkedHashSet<>();

  private final PlayerSession session;

  /** Null until the first watch. */
  private @Nullable SocketWatches watches;

  private @Nullable Principal principal;
  private PlayerQuotas.@Nullable SessionShare quotaShare;
  private int unauthenticatedSeconds;
  private long signalRefusalCount;
  private boolean hasSkippedEvents;

  /** While a token is being verified: the requests that were read after it, except pings. */
  private @Nullable List<byte[]> deferredMessages;

  private long deferredBytes;

  WebSocketSession(
      WebSocketConnection socket,
      ObjectApi api,
      Authenticator authenticator,
      @Nullable Principal principal) {
    this.socket = socket;
    this.api = api;
    this.authenticator = authenticator;
    this.principal = principal;
    session = new PlayerSession(api, this::closeAfterEviction);
  }

  @Override
  public void onMessage(byte[] message) {
    if (deferredMessages != null && !isPing(message)) {
      deferredMessages.add(message);
      deferredBytes += ENVELOPE_BYTES + message.length;
      if (deferredBytes > MAX_DEFERRED_BYTES) {
        socket.pauseReading();
      }
      return;
    }
    WebSocketRequest request = new WebSocketRequest();
    try {
      request.parseMessage(message);
      byte[] idJson = request.getIdJson();
      switch (WebSocketRequest.requireMember("op", request.operation)) {
        case "call", "signal", "subscribe", "unsubscribe", "watch", "unwatch" ->
            admitObjectRequest(request, message.length);
        case "authenticate" -> authenticate(request);
        case "ping" ->
            socket.sendMessage(
                beginResult(idJson).putNumber("serverTime", api.getTimeMillis()).endObject());
        default ->
            throw JsonInput.createError(
                "op must be call, signal, subscribe, unsubscribe, watch, unwatch, authenticate or ping");
      }
    } catch (ApiException error) {
      refuseRequest(request, error);
    }
  }

  private static boolean isPing(byte[] message) {
    WebSocketRequest request = new WebSocketRequest();
    try {
      request.parseMessage(message);
      return "ping".equals(request.operation);
    } catch (ApiException _) {
      return false;
    }
  }

  private void admitObjectRequest(WebSocketRequest request, int byteCount) {
    if (request.isSignal()) {
      socket.chargeInput(SIGNAL_INTERVAL_NANOS);
    }
    if (session.admitRequest(requirePrincipal())) {
      runObjectRequest(request, byteCount);
    } else {
      if (request.isSignal()) {
        session.requireSignalCapacity(byteCount);
      }
      session.deferRequest(
          byteCount,
          () -> runObjectRequest(request, byteCount),
          failure -> refuseRequest(request, new ApiException(failure)));
    }
  }

  /** Handles a call that outdated settings have admitted without a session. It has not run. */
  private void readmitCall(WebSocketRequest request, int byteCount) {
    try {
      if (!session.isClosed()) {
        admitObjectRequest(request, byteCount);
      }
    } catch (ApiException error) {
      refuseRequest(request, error);
    }
  }

  private void runObjectRequest(WebSocketRequest request, int byteCount) {
    byte[] idJson = request.getIdJson();
    try {
      switch (requireNonNull(request.operation)) {
        case "call" ->
            api.submitCall(
                requirePrincipal(),
                request.toInvocation(),
                requirePrincipal().role() == Role.PLAYER && !session.hasAttachment()
                    ? () -> readmitCall(request, byteCount)
                    : null,
                reply -> sendReply(idJson, reply));
        case "signal" ->
            api.sendSignal(
                requirePrincipal(),
                request.toSignalInvocation(),
                failure -> reportSignalRefusal(request, failure));
        case "subscribe" -> subscribe(request);
        case "watch" -> getWatches().startWatch(requirePrincipal(), request, getQuotaShare());
        case "unwatch" -> {
          getWatches().cancelWatch(request.requireWatchIdJson());
          socket.sendMessage(beginResult(idJson).endObject());
        }
        default -> {
          cancelSubscription(WebSocketRequest.requireMember("object", request.objectId));
          socket.sendMessage(beginResult(idJson).endObject());
        }
      }
    } catch (ApiException error) {
      refuseRequest(request, error);
    }
  }

  private void attachToSession(Principal current) {
    try {
      session.attachIfNeeded(current);
    } catch (ApiException error) {
      // The next request or timer event tries again, and a request reports the error.
      api.countRefusal(error);
    }
  }

  @Override
  public boolean isTrusted() {
    return principal != null && principal.role().includes(Role.SERVICE);
  }

  @Override
  public void onTimer() {
    signalRefusalCount = 0;
    if (principal == null) {
      unauthenticatedSeconds += ClientConnection.TIMER_SECONDS;
    }
    if (principal == null
        ? unauthenticatedSeconds > AUTHENTICATION_TIMEOUT_SECONDS
        : !authenticator.isValid(principal)) {
      socket.close(WebSocketCloseStatus.POLICY_VIOLATION, "no valid token");
    } else if (principal != null) {
      attachToSession(principal);
      List.copyOf(outdatedSubscribers).forEach(SocketSubscriber::sendPosition);
      outdatedSubscribers.clear();
      resumeWatches();
    }
  }

  @Override
  public void onWritable() {
    resumeWatches();
    if (hasSkippedEvents) {
      hasSkippedEvents = false;
      List.copyOf(subscribers.values()).forEach(subscriber -> subscriber.subscription.resume());
    }
  }

  @Override
  public void onClosed() {
    session.close();
    cancelSubscriptions();
  }

  private void closeAfterEviction() {
    socket.close(WebSocketCloseStatus.NORMAL_CLOSURE, "another connection has resumed the session");
    session.close();
    cancelSubscriptions();
  }

  private void cancelSubscriptions() {
    List.copyOf(subscribers.values()).forEach(subscriber -> subscriber.subscription.cancel());
    if (watches != null) {
      watches.cancelAllWatches();
    }
  }

  private SocketWatches getWatches() {
    if (watches == null) {
      watches =
          new SocketWatches(
              socket, api, () -> authenticator.isValid(requireNonNull(principal)), this::sendReply);
    }
    return watches;
  }

  private void resumeWatches() {
    if (watches != null) {
      watches.resumeWatches();
    }
  }

  /** Returns null for a connection without a session key. */
  private PlayerQuotas.@Nullable SessionShare getQuotaShare() {
    String sessionKey = session.getKey();
    if (quotaShare == null && sessionKey != null) {
      quotaShare =
          api.createSessionShare(
              requirePrincipal().subject(), sessionKey, this::closeAfterEviction);
    }
    return quotaShare;
  }

  private Principal requirePrincipal() {
    if (principal == null) {
      throw new ApiException(ErrorCode.UNAUTHENTICATED, "send an authenticate request first");
    }
    authenticator.requireValid(principal);
    return principal;
  }

  private void refuseRequest(WebSocketRequest request, ApiException error) {
    api.countRefusal(error);
    if (request.isSignal()) {
      reportSignalRefusal(request, error.getFailure());
    } else {
      sendReply(request.getIdJson(), error.getFailure());
    }
  }

  /**
   * A signal has no response. A few refusals are reported, so that a mistake does not go unseen.
   */
  private void reportSignalRefusal(WebSocketRequest request, ObjectReply.Failure failure) {
    if (signalRefusalCount++ < MAX_SIGNAL_REFUSALS) {
      socket.sendMessage(
          socket
              .createMessage(4 * ENVELOPE_BYTES)
              .putString("signal", requireNonNullElse(request.signal, ""))
              .putString("object", requireNonNullElse(request.objectId, ""))
              .beginObject("error")
              .putProblem(failure)
              .endObject());
    }
  }

  private void authenticate(WebSocketRequest request) {
    String token = WebSocketRequest.requireMember("token", request.token);
    CompletableFuture<Principal> verification = authenticator.startVerification(token);
    if (verification == null) {
      adoptPrincipal(request, authenticator.authenticate(token));
      return;
    }
    List<byte[]> laterMessages = new ArrayList<>();
    deferredMessages = laterMessages;
    deferredBytes = 0;
    socket.resumeAfter(
        verification,
        () -> {
          try {
            adoptPrincipal(request, Authenticator.getPrincipal(verification));
          } catch (ApiException error) {
            refuseRequest(request, error);
          }
          deferredMessages = null;
          laterMessages.forEach(this::onMessage);
        });
  }

  private void adoptPrincipal(WebSocketRequest request, Principal next) {
    // Subscriptions were authorized for the first principal, and must not outlive its tokens.
    if (principal != null
        && !(principal.role() == next.role() && principal.subject().equals(next.subject()))) {
      throw new ApiException(ErrorCode.FORBIDDEN, "a connection cannot change its subject or role");
    }
    session.setKey(request.sessionKey);
    principal = next;
    attachToSession(next);
    if (request.acceptsParts) {
      socket.enableParts();
    }
    if (request.acceptsBatches) {
      socket.enableBatches();
    }
    socket.sendMessage(
        beginResult(request.getIdJson())
            .putString("role", next.role().getExternalName())
            .putString("subject", next.subject())
            .putNumber("expiresAt", next.expiresAtMillis())
            .putNumber("serverTime", api.getTimeMillis())
            .endObject());
    onWritable();
  }

  private void subscribe(WebSocketRequest request) {
    String objectId = WebSocketRequest.requireMember("object", request.objectId);
    cancelSubscription(objectId);
    if (subscribers.size() >= MAX_SUBSCRIPTIONS) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "a connection may have " + MAX_SUBSCRIPTIONS + " subscriptions",
          "too_many_subscriptions",
          null);
    }
    SocketSubscriber subscriber =
        new SocketSubscriber(request.getIdJson(), objectId, request.afterNumber);
    subscribers.put(objectId, subscriber);
    subscriber.subscription.addEndAction(
        () -> outdatedSubscribers.remove(subscribers.remove(objectId)));
    api.startSubscription(subscriber.subscription);
  }

  private void cancelSubscription(String objectId) {
    SocketSubscriber subscriber = subscribers.get(objectId);
    if (subscriber != null) {
      subscriber.subscription.cancel();
      if (!subscriber.isStarted) {
        subscriber.onFailure(
            new ObjectReply.Failure(
                ErrorCode.REFUSED,
                "a later request cancelled the subscription",
                "cancelled",
                null));
      }
    }
  }

  private JsonOutput beginResult(byte[] idJson) {
    return socket.createMessage(ENVELOPE_BYTES).putJson("id", idJson).beginObject("result");
  }

  private void sendReply(byte[] idJson, ObjectReply reply) {
    socket.sendMessage(
        switch (reply) {
          case ObjectReply.Success(byte[] result, long version) ->
              socket
                  .createMessage(ENVELOPE_BYTES + result.length)
                  .putJson("id", idJson)
                  .putJson("result", result)
                  .putNumber("version", version);
          case ObjectReply.Failure failure ->
              socket
                  .createMessage(4 * ENVELOPE_BYTES)
                  .putJson("id", idJson)
                  .beginObject("error")
                  .putProblem(failure)
                  .endObject();
        });
  }

  private final class SocketSubscriber implements Subscriber {
    private final byte[] idJson;
    private final byte[] objectIdJson;
    private final Subscription subscription;
    private boolean isStarted;

    SocketSubscriber(byte[] idJson, String objectId, long afterNumber) {
      this.idJson = idJson;
      this.subscription =
          api.createSubscription(requirePrincipal(), objectId, afterNumber, this, getQuotaShare());
      this.objectIdJson = JsonOutput.quoteString(objectId);
    }

    @Override
    public void onStarted(long afterNumber) {
      isStarted = true;
      socket.sendMessage(beginResult(idJson).putNumber("after", afterNumber).endObject());
    }

    @Override
    public boolean shouldSkipEvents() {
      boolean shouldSkip =
          socket.isCongested() || !authenticator.isValid(requireNonNull(principal));
      hasSkippedEvents |= shouldSkip;
      return shouldSkip;
    }

    @Override
    public void onEvent(long number, ObjectEvent event) {
      socket.sendMessage(
          beginMessage(event.data().length)
              .putNumber("eventId", number)
              .putString("event", event.name())
              .putJson("data", event.data()));
    }

    @Override
    public void onHiddenEvent() {
      outdatedSubscribers.add(this);
    }

    void sendPosition() {
      if (!socket.isCongested()) {
        socket.sendMessage(beginMessage(0).putNumber("after", subscription.getReportedNumber()));
      }
    }

    @Override
    public void onGap(long fromNumber, long toNumber) {
      socket.sendMessage(
          beginMessage(0)
              .beginObject("gap")
              .putNumber("from", fromNumber)
              .putNumber("to", toNumber)
              .endObject());
    }

    @Override
    public void onFailure(ObjectReply.Failure failure) {
      if (isStarted) {
        socket.sendMessage(beginMessage(0).beginObject("error").putProblem(failure).endObject());
      } else {
        sendReply(idJson, failure);
      }
    }

    private JsonOutput beginMessage(int payloadBytes) {
      return socket.createMessage(ENVELOPE_BYTES + payloadBytes).putJson("object", objectIdJson);
    }
  }
}
