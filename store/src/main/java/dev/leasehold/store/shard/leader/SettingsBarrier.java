package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardState;
import java.util.function.Consumer;

/**
 * Holds the response to a change of the settings until each executor that owns objects has them or
 * has lost its leases. Signals bypass the leader, so one could otherwise follow a deployment and
 * still run under the previous access rules.
 */
final class SettingsBarrier {
  private static final long POLL_INTERVAL_NANOS = 1_000_000;

  private SettingsBarrier() {}

  /** Returns the callback for the proposal of the settings. */
  static Consumer<ShardResponse> delayResponse(
      LeaderTerm term,
      ShardState state,
      WorkerSessions sessions,
      Consumer<ShardResponse> callback) {
    return response ->
        waitForExecutors(
            term, state, sessions, state.getSettings().version(), () -> callback.accept(response));
  }

  private static void waitForExecutors(
      LeaderTerm term, ShardState state, WorkerSessions sessions, long version, Runnable action) {
    for (Registration registration : state.registrations.values()) {
      WorkerSession session = sessions.getSession(registration);
      if (!registration.objects.isEmpty()
          && (session == null || session.settingsVersion < version)) {
        term.schedule(
            POLL_INTERVAL_NANOS, () -> waitForExecutors(term, state, sessions, version, action));
        return;
      }
    }
    action.run();
  }
}
