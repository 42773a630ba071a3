package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.script.SuspendedHandler;
import dev.leasehold.worker.executor.StoredSession.Phase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the sessions of the current turn's object, and runs {@code onConnect} and {@code
 * onDisconnect}. Gateway objects attach each connection once and detach it once, in that order.
 *
 * <p>The timer of a {@link StoredSession} is due only while it has no connection. A hook starts
 * only after the object's previous one has returned or thrown. Until then a new session is refused,
 * which its gateway retries, and the end of a session is postponed.
 */
final class SessionHooks {
  /** The arguments of these two are the client's session key and the connection's ID. */
  private static final String ATTACH = "leasehold:attach";

  private static final String DETACH = "leasehold:detach";

  /** {@code leasehold-gateway.js} knows this reason. */
  private static final String HOOK_RUNNING = "session_hook_running";

  private static final long GRACE_PERIOD_MILLIS = 10_000;
  private static final long MIN_POSTPONEMENT_MILLIS = 100;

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

  /** Returns false if the request concerns no session. */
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
        failure = attachConnection(StringArrays.parseJson(arguments), chain);
      }
      if (failure == null) {
        handlers.sendResult(replyAddress, "null".getBytes(UTF_8));
      } else {
        handlers.sendFailure(replyAddress, method, chain.callId(), failure);
      }
    } else if (isFromGateway && method.equals(DETACH)) {
      detachConnection(StringArrays.parseJson(arguments));
    } else {
      return false;
    }
    return true;
  }

  /**
   * Returns the sorted IDs of the sessions that have not ended and do not await {@code onConnect}.
   */
  static List<String> listSessionIds(Activation activation) {
    boolean hasOnConnect = activation.hasHook(TypeManifest.ON_CONNECT);
    return streamSessions(activation)
        .filter(session -> !hasOnConnect || session.phase().hasBegun())
        .map(StoredSession::id)
        .sorted()
        .toList();
  }

  /**
   * Returns a session whose {@code onConnect} a new release has added and may start now, or null.
   */
  static @Nullable StoredSession findSessionToBegin(Activation activation) {
    if (!activation.mayHavePendingSession()) {
      return null;
    }
    StoredSession pending =
        streamSessions(activation)
            .filter(session -> !session.phase().hasBegun())
            .findFirst()
            .orElse(null);
    if (pending == null) {
      activation.markSessionsBegun();
      return null;
    }
    return activation.acceptsTick()
            && !activation.isAwaitingShard()
            && findRunningHook(activation) == null
        ? pending
        : null;
  }

  /** Stores {@code session}, and starts {@code onConnect} if the type has it. */
  void beginSession(StoredSession session, Chain chain) {
    Activation activation = turn.getActivation();
    boolean expectsOnDisconnect =
        session.phase().expectsOnDisconnect() || activation.hasHook(TypeManifest.ON_DISCONNECT);
    if (activation.hasHook(TypeManifest.ON_CONNECT)) {
      writeSession(session.withPhase(expectsOnDisconnect ? Phase.PAIRED : Phase.BEGUN));
      startHook(TypeManifest.ON_CONNECT, session, chain);
    } else {
      writeSession(expectsOnDisconnect ? session.withPhase(Phase.DISCONNECT_ONLY) : session);
    }
  }

  /** Ends {@code session}, whose timer has fired, or sets that again while a hook is running. */
  void endSession(StoredSession session) {
    Activation activation = turn.getActivation();
    SuspendedHandler hook = findRunningHook(activation);
    if (hook != null) {
      // Each attempt adds to the log that the hook retains, so the delay grows with the hook's age.
      long nowMillis = clock.getWallTimeMillis();
      long ageMillis = nowMillis - HandlerContext.CODEC.decode(hook.attachment()).startTimeMillis();
      long delayMillis = Math.clamp(ageMillis / 32, MIN_POSTPONEMENT_MILLIS, GRACE_PERIOD_MILLIS);
      writeSession(session.withConnections(List.of(), nowMillis + delayMillis));
    } else if (activation.hasHook(TypeManifest.ON_DISCONNECT)) {
      startHook(TypeManifest.ON_DISCONNECT, session, handlers.createOwnChain());
    } else if (session.phase().expectsOnDisconnect()) {
      handlers.sendFailure(
          new ReplyAddress.SettlementHook(session.encodeHookArgument()),
          TypeManifest.ON_DISCONNECT,
          null,
          RequestFailures.createNotFound(
              "%s runs release %d, which lacks the onDisconnect of the release that began session %s"
                  .formatted(activation.objectId, activation.getReleaseNumber(), session.id())));
    }
  }

  /** Returns why a retry of {@code letter} would run a session hook out of order, or null. */
  static @Nullable Failure checkRetry(Activation activation, DeadLetterContent letter) {
    if (!letter.isHook() || !isSessionHook(letter.method())) {
      return null;
    }
    if (letter.method().equals(TypeManifest.ON_CONNECT)
        && streamSessions(activation)
            .noneMatch(
                session -> Arrays.equals(session.encodeHookArgument(), letter.arguments()))) {
      return RequestFailures.createRefusal(
          "session_ended", "The session of this onConnect has ended; discard the dead letter");
    }
    return checkNoHookRunning(activation);
  }

  /**
   * Creates the object if that is needed and allowed. Returns why it can have no session, or null.
   */
  private @Nullable Failure prepareObject(Chain chain) {
    Activation activation = turn.getActivation();
    TypeBinding type = activation.getType();
    if (activation.getBlockingFailure() != null) {
      return RequestFailures.createRefusal(
          RuntimeTypes.SESSION_BLOCKED, activation.getBlockingFailure().message());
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

  /** Returns why the connection must be attached later, or null. */
  private @Nullable Failure attachConnection(List<String> keyAndConnection, Chain chain) {
    String timerName = RuntimeTypes.SESSION_TIMER_PREFIX + keyAndConnection.getFirst();
    String connectionId = keyAndConnection.getLast();
    StoredSession session = readSession(timerName);
    if (session != null) {
      List<String> connectionIds = new ArrayList<>(session.connectionIds());
      connectionIds.add(connectionId);
      writeSession(session.withConnections(connectionIds, NEVER_MILLIS));
      return null;
    }
    Failure failure = checkNoHookRunning(turn.getActivation());
    if (failure == null) {
      beginSession(
          new StoredSession(
              timerName, connectionId, Phase.PENDING, List.of(connectionId), NEVER_MILLIS),
          chain);
    }
    return failure;
  }

  private void detachConnection(List<String> keyAndConnection) {
    StoredSession session =
        readSession(RuntimeTypes.SESSION_TIMER_PREFIX + keyAndConnection.getFirst());
    if (session == null) {
      return;
    }
    List<String> connectionIds = new ArrayList<>(session.connectionIds());
    if (connectionIds.remove(keyAndConnection.getLast())) {
      long endTimeMillis =
          connectionIds.isEmpty() ? clock.getWallTimeMillis() + GRACE_PERIOD_MILLIS : NEVER_MILLIS;
      writeSession(session.withConnections(connectionIds, endTimeMillis));
    }
  }

  private @Nullable StoredSession readSession(String timerName) {
    return StoredSession.fromTimer(turn.getActivation().getSchedule().findTimer(timerName));
  }

  private void writeSession(StoredSession session) {
    turn.getActivation().getSchedule().setTimer(session.toTimer());
  }

  private void startHook(String name, StoredSession session, Chain chain) {
    Activation activation = turn.getActivation();
    MethodBinding hook = requireNonNull(requireNonNull(activation.getType()).findHook(name));
    byte[] argument = session.encodeHookArgument();
    handlers.startHandler(
        hook, argument, activation.objectId, chain, new ReplyAddress.SettlementHook(argument));
  }

  private static Stream<StoredSession> streamSessions(Activation activation) {
    return activation.getSchedule().listTimers().stream()
        .map(StoredSession::fromTimer)
        .filter(Objects::nonNull);
  }

  private static @Nullable Failure checkNoHookRunning(Activation activation) {
    SuspendedHandler hook = findRunningHook(activation);
    return hook == null
        ? null
        : RequestFailures.createRefusal(
            HOOK_RUNNING,
            hook.invocation().name() + " of " + activation.objectId + " has not returned yet");
  }

  private static @Nullable SuspendedHandler findRunningHook(Activation activation) {
    return activation.getScript().listHandlers().stream()
        .filter(handler -> !handler.hasReplied() && isSessionHook(handler.invocation().name()))
        .findFirst()
        .orElse(null);
  }

  private static boolean isSessionHook(String name) {
    return name.equals(TypeManifest.ON_CONNECT) || name.equals(TypeManifest.ON_DISCONNECT);
  }
}
