package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the sessions of the current turn's object, and runs {@code onConnect} and {@code
 * onDisconnect}. Gateway objects attach each connection once and detach it once, in that order.
 *
 * <p>A session is stored as a timer, which is due only while the session has no connection. The
 * turn that adds the timer starts {@code onConnect}, and the one that removes it starts {@code
 * onDisconnect}. Its arguments are the session's ID, followed by the IDs of its connections.
 */
final class SessionHooks {
  /** The arguments of these two are the client's session key and the connection's ID. */
  private static final String ATTACH = "leasehold:attach";

  private static final String DETACH = "leasehold:detach";
  private static final String END = "leasehold:endSession";

  private static final long GRACE_PERIOD_MILLIS = 10_000;

  /** The highest time of a JavaScript date. */
  private static final long NEVER_MILLIS = 8_640_000_000_000_000L;

  private final TurnClock clock;
  private final Turn turn;
  private final HandlerRunner handlers;

  SessionHooks(TurnClock clock, Turn turn, HandlerRunner handlers) {
    this.clock = clock;
    this.turn = turn;
    this.handlers = handlers;
  }

  /** Returns false if the request, from a timer if {@code sender} is null, concerns no session. */
  boolean tryRunRequest(
      String method,
      byte[] arguments,
      @Nullable String sender,
      Chain chain,
      ReplyAddress replyAddress) {
    boolean isFromGateway = sender != null && sender.startsWith(RuntimeTypes.GATEWAY.name());
    if (isFromGateway && method.equals(ATTACH)) {
      Failure failure = prepareObject(chain);
      if (failure == null) {
        attachConnection(StringArrays.parseJson(arguments), chain);
        handlers.sendResult(replyAddress, "null".getBytes(UTF_8));
      } else {
        handlers.sendFailure(replyAddress, method, chain.callId(), failure);
      }
    } else if (isFromGateway && method.equals(DETACH)) {
      detachConnection(StringArrays.parseJson(arguments));
    } else if (sender == null && method.equals(END)) {
      startHook(TypeManifest.ON_DISCONNECT, StringArrays.parseJson(arguments).getFirst(), chain);
    } else {
      return false;
    }
    return true;
  }

  /**
   * Creates the object if that is needed and allowed. Returns why it can have no session, or null.
   */
  private @Nullable Failure prepareObject(Chain chain) {
    Activation activation = turn.getActivation();
    TypeBinding type = activation.getType();
    if (activation.getBlockingFailure() != null) {
      return activation.getBlockingFailure();
    } else if (type == null) {
      return RequestFailures.createUnknownType(activation);
    } else if (activation.exists()) {
      return activation.isDestructionPending()
          ? RequestFailures.createPendingDestruction(activation)
          : null;
    }
    return activation.isDestroyed() || !type.manifest.autoCreate()
        ? RequestFailures.createMissingObject(activation)
        : handlers.initObject(HandlerRunner.NO_ARGUMENTS, activation.objectId, chain);
  }

  private void attachConnection(List<String> keyAndConnection, Chain chain) {
    String timerName = RuntimeTypes.SESSION_TIMER_PREFIX + keyAndConnection.getFirst();
    String connectionId = keyAndConnection.getLast();
    List<String> ids = readSession(timerName);
    if (ids.isEmpty()) {
      writeSession(timerName, List.of(connectionId, connectionId));
      startHook(TypeManifest.ON_CONNECT, connectionId, chain);
    } else {
      ids.add(connectionId);
      writeSession(timerName, ids);
    }
  }

  private void detachConnection(List<String> keyAndConnection) {
    String timerName = RuntimeTypes.SESSION_TIMER_PREFIX + keyAndConnection.getFirst();
    List<String> ids = readSession(timerName);
    if (!ids.isEmpty() && ids.subList(1, ids.size()).remove(keyAndConnection.getLast())) {
      writeSession(timerName, ids);
    }
  }

  private List<String> readSession(String timerName) {
    ObjectTimer timer = turn.getActivation().getSchedule().findTimer(timerName);
    return timer == null ? new ArrayList<>() : StringArrays.parseJson(timer.arguments());
  }

  private void writeSession(String timerName, List<String> ids) {
    long dueTimeMillis =
        ids.size() > 1 ? NEVER_MILLIS : clock.getWallTimeMillis() + GRACE_PERIOD_MILLIS;
    turn.getActivation()
        .getSchedule()
        .setTimer(new ObjectTimer(timerName, dueTimeMillis, END, StringArrays.formatJson(ids)));
  }

  private void startHook(String name, String sessionId, Chain chain) {
    Activation activation = turn.getActivation();
    MethodBinding hook = requireNonNull(activation.getType()).findHook(name);
    if (hook != null) {
      byte[] session = ("{\"id\":" + StringArrays.quoteString(sessionId) + "}").getBytes(UTF_8);
      handlers.startHandler(
          hook, session, activation.objectId, chain, new ReplyAddress.SettlementHook(session));
    }
  }
}
