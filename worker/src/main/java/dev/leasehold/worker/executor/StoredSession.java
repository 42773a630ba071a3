package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.protocol.release.RuntimeTypes;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A session, which its object stores as a timer. The timer's method names the phase, and its
 * arguments are the session's ID followed by those of its connections, or by {@code expiry}.
 *
 * @param expiry null until the grace period has passed. Then it names that period, until the object
 *     has run the requests that were queued at its end, and is {@link #CONFIRMED_EXPIRY} afterwards
 */
record StoredSession(
    String timerName,
    String id,
    Phase phase,
    List<Connection> connections,
    long endTimeMillis,
    @Nullable String expiry) {
  private static final String EXPIRY_PREFIX = "expiry:";
  static final String CONFIRMED_EXPIRY = EXPIRY_PREFIX + "confirmed";

  /**
   * One connection, stored as its components with spaces between them.
   *
   * @param gatewayId null if version 0.3.0 or earlier attached it
   * @param eventNumberOffset the shard's at the attachment; every recovery raises it
   */
  record Connection(String id, @Nullable String gatewayId, long eventNumberOffset) {
    static Connection parseText(String text) {
      String[] parts = text.split(" ", -1);
      return parts.length == 3
          ? new Connection(parts[0], parts[1], Long.parseLong(parts[2]))
          : new Connection(text, null, 0);
    }

    String formatText() {
      return gatewayId == null ? id : id + " " + gatewayId + " " + eventNumberOffset;
    }
  }

  enum Phase {
    /** {@code onConnect} has not run, because the object's release has had none. */
    PENDING("leasehold:endPendingSession"),
    /** Like {@link #PENDING}, but attached under a release with {@code onDisconnect}. */
    DISCONNECT_ONLY("leasehold:endDisconnectOnlySession"),
    /** Begun by a release without {@code onDisconnect}, or by version 0.2.0. */
    BEGUN("leasehold:endSession"),
    /** Begun, and attached or begun under a release with {@code onDisconnect}. */
    PAIRED("leasehold:endPairedSession");

    private final String timerMethod;

    Phase(String timerMethod) {
      this.timerMethod = timerMethod;
    }

    boolean hasBegun() {
      return this == BEGUN || this == PAIRED;
    }

    boolean expectsOnDisconnect() {
      return this == DISCONNECT_ONLY || this == PAIRED;
    }
  }

  /** Returns null unless {@code timer} stores a session. */
  static @Nullable StoredSession fromTimer(@Nullable ObjectTimer timer) {
    if (timer == null || !timer.name().startsWith(RuntimeTypes.SESSION_TIMER_PREFIX)) {
      return null;
    }
    List<String> ids = StringArrays.parseJson(timer.arguments());
    for (Phase phase : Phase.values()) {
      if (phase.timerMethod.equals(timer.method()) && !ids.isEmpty()) {
        boolean hasExpired = ids.size() == 2 && ids.getLast().startsWith(EXPIRY_PREFIX);
        return new StoredSession(
            timer.name(),
            ids.getFirst(),
            phase,
            hasExpired ? List.of() : ids.stream().skip(1).map(Connection::parseText).toList(),
            timer.dueTimeMillis(),
            hasExpired ? ids.getLast() : null);
      }
    }
    return null;
  }

  ObjectTimer toTimer() {
    List<String> ids =
        expiry != null
            ? List.of(id, expiry)
            : Stream.concat(Stream.of(id), connections.stream().map(Connection::formatText))
                .toList();
    return new ObjectTimer(
        timerName, endTimeMillis, phase.timerMethod, StringArrays.formatJson(ids));
  }

  StoredSession withPhase(Phase newPhase) {
    return new StoredSession(timerName, id, newPhase, connections, endTimeMillis, expiry);
  }

  StoredSession withConnections(List<Connection> newConnections, long newEndTimeMillis) {
    return new StoredSession(timerName, id, phase, newConnections, newEndTimeMillis, null);
  }

  /** Keeps the name of a grace period that has passed already. */
  StoredSession withExpiry(long newEndTimeMillis) {
    String name = expiry != null ? expiry : EXPIRY_PREFIX + endTimeMillis;
    return new StoredSession(timerName, id, phase, List.of(), newEndTimeMillis, name);
  }

  StoredSession withConfirmedExpiry(long newEndTimeMillis) {
    return new StoredSession(timerName, id, phase, List.of(), newEndTimeMillis, CONFIRMED_EXPIRY);
  }

  List<Connection> listConnectionsBefore(long eventNumberOffset) {
    return connections.stream()
        .filter(
            connection ->
                connection.gatewayId() != null
                    && connection.eventNumberOffset() < eventNumberOffset)
        .toList();
  }

  byte[] encodeHookArgument() {
    return ("{\"id\":" + StringArrays.quoteString(id) + "}").getBytes(UTF_8);
  }
}
