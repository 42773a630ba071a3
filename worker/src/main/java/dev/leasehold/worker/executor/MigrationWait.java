package dev.leasehold.worker.executor;

import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.SuspendedHandler;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which new handlers may start on an object's old release while its migration waits for
 * suspended ones.
 *
 * <ol>
 *   <li>Most handlers end within milliseconds. So at first every call, send and timer is held back,
 *       and then runs the new release.
 *   <li>When a hold times out, everything runs until the handlers that were suspended at that time
 *       have ended, because they may depend on new work.
 *   <li>Later handlers could overlap without end. So a function is held back once the oldest
 *       suspended handler is one of its own. Long-running functions are thus held first, and those
 *       that never suspend are not held at all. This hold times out into stage 2 after twice the
 *       wait so far, which eventually exceeds the duration of any handler that ends by itself.
 * </ol>
 */
final class MigrationWait {
  static final long INITIAL_HOLD_NANOS = 1_000_000_000L;

  /** All requests of a new session wait for it to begin, and its gateway fails them after 10 s. */
  private static final long MAX_SESSION_HOLD_NANOS = 8_000_000_000L;

  private enum Stage {
    HOLDING_ALL,
    OPEN,
    HOLDING_FUNCTIONS
  }

  private final ScriptInstance script;
  private final long startNanos;
  private final Set<String> heldFunctions = new HashSet<>();

  /** The objects with a held request, whose later requests must not overtake it. */
  private final Set<String> heldSenders = new HashSet<>();

  /** The handlers that were suspended when they were last listed, oldest first. */
  private final ArrayDeque<SuspendedHandler> listedHandlers = new ArrayDeque<>();

  private Stage stage = Stage.HOLDING_ALL;
  private long holdEndNanos;

  /** When the current hold first held a new session; otherwise null. */
  private @Nullable Long sessionHoldStartNanos;

  MigrationWait(ScriptInstance script, long nowNanos, long initialHoldNanos) {
    this.script = script;
    startNanos = nowNanos;
    holdEndNanos = nowNanos + initialHoldNanos;
  }

  /** Call it before each turn. Returns whether a hold has ended. */
  boolean advanceStage(long nowNanos) {
    if (stage != Stage.OPEN && nowNanos - holdEndNanos >= 0) {
      stage = Stage.OPEN;
      heldFunctions.clear();
      heldSenders.clear();
      sessionHoldStartNanos = null;
      listedHandlers.clear();
      listedHandlers.addAll(script.listHandlers());
      return true;
    }
    while (!listedHandlers.isEmpty()
        && script.getAttachment(listedHandlers.getFirst().id()) == null) {
      listedHandlers.removeFirst();
    }
    if (stage == Stage.OPEN && listedHandlers.isEmpty()) {
      stage = Stage.HOLDING_FUNCTIONS;
      holdEndNanos = nowNanos + Math.max(INITIAL_HOLD_NANOS, 2 * (nowNanos - startNanos));
    }
    if (stage == Stage.HOLDING_FUNCTIONS
        && (!listedHandlers.isEmpty() || listedHandlers.addAll(script.listHandlers()))) {
      heldFunctions.add(listedHandlers.getFirst().invocation().name());
    }
    return false;
  }

  boolean holdsMethod(String name) {
    return stage == Stage.HOLDING_ALL || heldFunctions.contains(name);
  }

  /** No caller expects the new release of a tick, so the first hold leaves ticks on schedule. */
  boolean holdsTick(MethodBinding tick) {
    return heldFunctions.contains(tick.name);
  }

  /** Returns whether a new session must begin later, because of its {@code onConnect}. */
  boolean holdNewSession(long nowNanos) {
    if (!heldFunctions.contains(TypeManifest.ON_CONNECT)) {
      return false;
    }
    if (sessionHoldStartNanos == null) {
      sessionHoldStartNanos = nowNanos;
    }
    return nowNanos - sessionHoldStartNanos < MAX_SESSION_HOLD_NANOS;
  }

  /** Returns whether a request from the object {@code sender} must wait, and remembers if so. */
  boolean holdRequest(String sender, String method) {
    if (holdsMethod(method)) {
      heldSenders.add(sender);
    }
    return heldSenders.contains(sender);
  }

  /** Returns the time until the current hold ends, or {@link TimerWheel#NEVER}. */
  long getHoldMillis(long nowNanos) {
    return stage == Stage.OPEN
        ? TimerWheel.NEVER
        : Math.ceilDiv(holdEndNanos - nowNanos, TurnClock.NANOS_PER_MILLI);
  }
}
