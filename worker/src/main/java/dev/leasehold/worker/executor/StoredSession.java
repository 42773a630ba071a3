package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.protocol.release.RuntimeTypes;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A session, which its object stores as a timer. The timer's method names the phase, and its
 * arguments are the session's ID followed by those of its connections.
 */
record StoredSession(
    String timerName, String id, Phase phase, List<String> connectionIds, long endTimeMillis) {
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
        return new StoredSession(
            timer.name(), ids.getFirst(), phase, ids.subList(1, ids.size()), timer.dueTimeMillis());
      }
    }
    return null;
  }

  ObjectTimer toTimer() {
    List<String> ids = Stream.concat(Stream.of(id), connectionIds.stream()).toList();
    return new ObjectTimer(
        timerName, endTimeMillis, phase.timerMethod, StringArrays.formatJson(ids));
  }

  StoredSession withPhase(Phase newPhase) {
    return new StoredSession(timerName, id, newPhase, connectionIds, endTimeMillis);
  }

  StoredSession withConnections(List<String> newConnectionIds, long newEndTimeMillis) {
    return new StoredSession(timerName, id, phase, newConnectionIds, newEndTimeMillis);
  }

  byte[] encodeHookArgument() {
    return ("{\"id\":" + StringArrays.quoteString(id) + "}").getBytes(UTF_8);
  }
}
