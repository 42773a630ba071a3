package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Refuses new commands to, and delays the ticks of, objects whose messages wait at a congested
 * receiver. This bounds every queue without failing a call inside a chain.
 */
final class SenderThrottle {
  /** How often congestion is reported while it lasts. */
  static final long REPORT_INTERVAL_MILLIS = 500;

  private static final int DURATION_MILLIS = 750;

  private final LeaderTerm term;
  private final Map<String, Long> deadlinesNanos = new HashMap<>();

  SenderThrottle(LeaderTerm term) {
    this.term = term;
    term.scheduleRepeating(
        REPORT_INTERVAL_MILLIS / 2,
        () -> {
          long now = term.loop.getNanoTime();
          deadlinesNanos.values().removeIf(deadline -> now - deadline >= 0);
        });
  }

  boolean isThrottled(String objectId) {
    return deadlinesNanos.containsKey(objectId);
  }

  void throttleSenders(Collection<String> objectIds) {
    Long deadline = term.loop.getNanoTime() + DURATION_MILLIS * 1_000_000L;
    Map<WorkerSession, List<String>> idsBySession = new LinkedHashMap<>();
    for (String objectId : objectIds) {
      deadlinesNanos.put(objectId, deadline);
      StoredObject object = term.state.objects.getCached(objectId);
      WorkerSession session = object == null ? null : term.queues.findSession(object);
      if (session != null) {
        idsBySession.computeIfAbsent(session, _ -> new ArrayList<>()).add(objectId);
      }
    }
    idsBySession.forEach(
        (session, ids) -> session.send(new WorkerMessage.Throttle(ids, DURATION_MILLIS)));
  }
}
