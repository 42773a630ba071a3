package dev.leasehold.store.shard.leader;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sessions to which the leader delivers inputs and grants leases. */
final class AttachedSessions {
  private final List<WorkerSession> sessions = new ArrayList<>();
  private final Int2ObjectOpenHashMap<WorkerSession> sessionsByNumber =
      new Int2ObjectOpenHashMap<>(16, 0.25f);

  List<WorkerSession> listSessions() {
    return sessions;
  }

  @Nullable WorkerSession findSession(int number) {
    return sessionsByNumber.get(number);
  }

  void addSession(WorkerSession session) {
    sessions.add(session);
    sessionsByNumber.put(session.number, session);
  }

  void removeSession(WorkerSession session) {
    if (sessionsByNumber.remove(session.number) != null) {
      sessions.remove(session);
    }
  }
}
