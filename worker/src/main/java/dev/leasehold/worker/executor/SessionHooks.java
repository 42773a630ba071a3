package dev.leasehold.worker.executor;

import static dev.leasehold.protocol.shard.TurnRecord.NEVER_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.ChainRoot;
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
 * <p>The timer of a {@link StoredSession} is due only while it has no connection, or one from
 * before a recovery, whose detachment may be lost. A hook starts only after the object's previous
 * one has returned or thrown. Until then a new session is refused, which its gateway retries, and
 * the end of a session is postponed.
 *
 * <p>A timer overtakes queued requests, one of which may attach a connection in time. So the timer
 * sends {@link #CONFIRM_EXPIRY} behind them, and repeats that in case a recovery has lost it.
 */
final class SessionHooks {
  /** The arguments of these two are the client's session key and the connection's ID. */
  private static final String ATTACH = "leasehold:attach";

  private static final String DETACH = "leasehold:detach";

  /** Sent to a gateway object. If that no longer exists, the answer is {@link #DETACH}. */
  private static final String CHECK_CONNECTION = "leasehold:checkConnection";

  /** Sent by an object to itself. The arguments are those of the session's timer. */
  private static final String CONFIRM_EXPIRY = "leasehold:confirmExpiry";

  /** {@code leasehold-gateway.js} knows this reason. */
  private static final String HOOK_RUNNING = "session_hook_running";

  private static final long GRACE_PERIOD_MILLIS = 10_000;
  private static final long MIN_POSTPONEMENT_MILLIS = 100;

  private static final long MIN_CHECK_INTERVAL_MILLIS = 5_000;
  private static final long MAX_CHECK_INTERVAL_MILLIS = 600_000;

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
        failure =
            attachConnection(StringArrays.parseJson(arguments), requireNonNull(sender), chain);
      }
      if (failure == null) {
        handlers.getReplies().sendResult(replyAddress, "null".getBytes(UTF_8));
      } else {
        handlers.getReplies().sendFailure(replyAddress, method, chain.callId(), failure);
      }
    } else if (isFromGateway && method.equals(DETACH)) {
      detachConnection(StringArrays.parseJson(arguments));
    } else if (sender != null
        && method.equals(CHECK_CONNECTION)
        && turn.getActivation().objectId.startsWith(RuntimeTypes.GATEWAY.name())) {
      if (!turn.getActivation().exists()) {
        sendRequest(sender, DETACH, arguments, chain);
      }
    } else if (method.equals(CONFIRM_EXPIRY) && turn.getActivation().objectId.equals(sender)) {
      confirmExpiry(arguments);
    } else {
      return false;
    }
    return true;
  }

  /** Makes the timers of a loaded object's sessions from before a recovery due, in memory only. */
  static void scheduleConnectionChecks(Activation activation) {
    long offset = getEventNumberOffset(activation);
    if (offset != 0 && activation.isLoaded() && !activation.isLogUnusable()) {
      streamSessions(activation)
          .filter(session -> !session.listConnectionsBefore(offset).isEmpty())
          .map(session -> session.withConnections(session.connections(), 1).toTimer())
          .forEach(activation.getSchedule()::applyChange);
    }
  }

  private static long getEventNumberOffset(Activation activation) {
    return activation.registration.getSettings().eventNumberOffset();
  }

  /** Repeats while such a connection remains. It may be open, so the interval grows with time. */
  private void checkConnections(StoredSession session) {
    long offset = getEventNumberOffset(turn.getActivation());
    String key = session.timerName().substring(RuntimeTypes.SESSION_TIMER_PREFIX.length());
    for (StoredSession.Connection connection : session.listConnectionsBefore(offset)) {
      sendRequest(
          requireNonNull(connection.gatewayId()),
          CHECK_CONNECTION,
          StringArrays.formatJson(List.of(key, connection.id())),
          handlers.createOwnChain());
    }
    writeConnections(session, session.connections());
  }

  private void sendRequest(String target, String method, byte[] arguments, Chain chain) {
    int releaseNumber = turn.getActivation().getBoundReleaseNumber();
    turn.sendInScriptOrder(
        List.of(target),
        new ObjectMessage.Request(
            method, arguments, null, false, releaseNumber, chain.extendBySend(releaseNumber)));
  }

  private void writeConnections(StoredSession session, List<StoredSession.Connection> connections) {
    long nowMillis = clock.getWallTimeMillis();
    long offset = getEventNumberOffset(turn.getActivation());
    StoredSession updated =
        session.withConnections(
            connections, connections.isEmpty() ? nowMillis + GRACE_PERIOD_MILLIS : NEVER_MILLIS);
    if (!updated.listConnectionsBefore(offset).isEmpty()) {
      // The offset is the time of the recovery in microseconds.
      long delayMillis =
          Math.clamp(
              (nowMillis - offset / 1000) / 32,
              MIN_CHECK_INTERVAL_MILLIS,
              MAX_CHECK_INTERVAL_MILLIS);
      long dueMillis = nowMillis + delayMillis;
      ObjectTimer pending = turn.getActivation().getSchedule().findTimer(session.timerName());
      updated =
          updated.withConnections(
              connections,
              pending == null ? dueMillis : Math.min(dueMillis, pending.dueTimeMillis()));
    }
    writeSession(updated);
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

  /** Handles the timer of {@code session}, which has fired and been removed. */
  void runTimer(StoredSession session) {
    if (!session.connections().isEmpty()) {
      checkConnections(session);
    } else if (StoredSession.CONFIRMED_EXPIRY.equals(session.expiry())) {
      endSession(session);
    } else {
      StoredSession expired = session.withExpiry(clock.getWallTimeMillis() + GRACE_PERIOD_MILLIS);
      writeSession(expired);
      // With the schedule as its root, this message would stop a congested object's own ticks.
      turn.setRoot(new ChainRoot("", ChainRoot.hashMethod(CONFIRM_EXPIRY)));
      sendRequest(
          turn.getActivation().objectId,
          CONFIRM_EXPIRY,
          expired.toTimer().arguments(),
          handlers.createOwnChain());
    }
  }

  /** Has no effect if a connection has been attached since the message was sent. */
  private void confirmExpiry(byte[] timerArguments) {
    Activation activation = turn.getActivation();
    StoredSession session =
        streamSessions(activation)
            .filter(stored -> stored.expiry() != null)
            .filter(stored -> Arrays.equals(stored.toTimer().arguments(), timerArguments))
            .findFirst()
            .orElse(null);
    if (session == null) {
      return;
    }
    MigrationWait wait = activation.getMigrationWait();
    if (activation.acceptsTick()
        && (wait == null || !wait.holdsMethod(TypeManifest.ON_DISCONNECT))) {
      turn.setRoot(null);
      activation.getSchedule().removeTimer(session.timerName());
      endSession(session);
    } else {
      writeSession(session.withConfirmedExpiry(clock.getWallTimeMillis()));
    }
  }

  /** Ends {@code session}, whose timer has been removed, unless a hook is running. */
  private void endSession(StoredSession session) {
    Activation activation = turn.getActivation();
    SuspendedHandler hook = findRunningHook(activation);
    if (hook != null) {
      // Each attempt adds to the log that the hook retains, so the delay grows with the hook's age.
      long nowMillis = clock.getWallTimeMillis();
      long ageMillis = nowMillis - HandlerContext.CODEC.decode(hook.attachment()).startTimeMillis();
      long delayMillis = Math.clamp(ageMillis / 32, MIN_POSTPONEMENT_MILLIS, GRACE_PERIOD_MILLIS);
      writeSession(session.withConfirmedExpiry(nowMillis + delayMillis));
    } else if (activation.hasHook(TypeManifest.ON_DISCONNECT)) {
      startHook(TypeManifest.ON_DISCONNECT, session, handlers.createOwnChain());
    } else if (session.phase().expectsOnDisconnect()) {
      handlers
          .getReplies()
          .sendFailure(
              new ReplyAddress.SettlementHook(session.encodeHookArgument()),
              TypeManifest.ON_DISCONNECT,
              null,
              RequestFailures.createNotFound(
                  "%s runs release %d, which lacks the onDisconnect of the release that began session %s"
                      .formatted(
                          activation.objectId, activation.getReleaseNumber(), session.id())));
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
        : handlers.getCreator().initObject(HandlerRunner.NO_ARGUMENTS, activation.objectId, chain);
  }

  /** Returns why the connection must be attached later, or null. */
  private @Nullable Failure attachConnection(
      List<String> keyAndConnection, String gatewayId, Chain chain) {
    String timerName = RuntimeTypes.SESSION_TIMER_PREFIX + keyAndConnection.getFirst();
    String connectionId = keyAndConnection.getLast();
    var connection =
        new StoredSession.Connection(
            connectionId, gatewayId, getEventNumberOffset(turn.getActivation()));
    StoredSession session = readSession(timerName);
    if (session != null) {
      List<StoredSession.Connection> connections = new ArrayList<>(session.connections());
      connections.add(connection);
      writeConnections(session, connections);
      return null;
    }
    MigrationWait wait = turn.getActivation().getMigrationWait();
    if (wait != null && wait.holdNewSession(clock.getNanoTime())) {
      // Holding the request would also hold the resumptions that follow it from its gateway.
      return RequestFailures.createRefusal(
          HOOK_RUNNING, turn.getActivation().objectId + " awaits its migration");
    }
    Failure failure = checkNoHookRunning(turn.getActivation());
    if (failure == null) {
      beginSession(
          new StoredSession(
              timerName, connectionId, Phase.PENDING, List.of(connection), NEVER_MILLIS, null),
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
    List<StoredSession.Connection> connections = new ArrayList<>(session.connections());
    if (connections.removeIf(connection -> connection.id().equals(keyAndConnection.getLast()))) {
      writeConnections(session, connections);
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
