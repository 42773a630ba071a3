package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import java.util.Comparator;
import java.util.List;

/**
 * Asks executors to move objects away when they have far more than their peers, or are far busier.
 */
final class Rebalancer {
  private static final long INTERVAL_MILLIS = 500;
  private static final int MAX_OBJECTS_PER_ROUND = 1_000;
  private static final double COUNT_TOLERANCE = 0.15;

  // A busy executor gets no objects and an overloaded one sheds them. The gap prevents oscillation.
  private static final int BUSY_EXCESS_PERMILLE = 100;
  private static final int OVERLOADED_EXCESS_PERMILLE = 180;

  /** Below this load, queueing delay is too small to justify moving objects. */
  private static final int MIN_REFERENCE_PERMILLE = 300;

  private final LeaderTerm term;
  private final AttachedSessions attached;
  private final Placement placement;
  private final ExecutorSelector selector;

  Rebalancer(
      LeaderTerm term, AttachedSessions attached, Placement placement, ExecutorSelector selector) {
    this.selector = selector;
    this.term = term;
    this.attached = attached;
    this.placement = placement;
  }

  void start() {
    term.scheduleRepeating(INTERVAL_MILLIS, this::rebalance);
  }

  private void rebalance() {
    List<WorkerSession> available =
        attached.listSessions().stream().filter(WorkerSession::isAvailable).toList();
    balanceLoads(available);
    selector.startRound(available, placement.getUnownedCount());
    term.requestFlush(placement);
    if (placement.getUnownedCount() < MAX_OBJECTS_PER_ROUND) {
      balanceCounts(available.stream().filter(session -> !session.isBusy).toList());
    }
  }

  static void balanceLoads(List<WorkerSession> available) {
    double meanLoad =
        available.stream().mapToInt(session -> session.loadPermille).average().orElse(0);
    for (WorkerSession session : available) {
      double excessPermille = session.loadPermille - Math.max(MIN_REFERENCE_PERMILLE, meanLoad);
      session.isBusy = excessPermille > BUSY_EXCESS_PERMILLE;
      if (excessPermille > OVERLOADED_EXCESS_PERMILLE) {
        shedObjects(session, session.getObjectCount() / 10);
      }
    }
  }

  private void balanceCounts(List<WorkerSession> sessions) {
    double mean = sessions.stream().mapToInt(WorkerSession::getObjectCount).average().orElse(0);
    double tolerance = mean * COUNT_TOLERANCE + 2;
    // An executor without credit cannot take objects, so shedding for its benefit would never end.
    int minimum =
        sessions.stream()
            .filter(WorkerSession::hasCredit)
            .mapToInt(WorkerSession::getObjectCount)
            .min()
            .orElse(Integer.MAX_VALUE);
    long receiverCount =
        sessions.stream().filter(session -> session.getObjectCount() < mean - tolerance).count();
    int remainingCount = (int) Math.max(1, receiverCount) * selector.getQuota();
    for (WorkerSession session :
        sessions.stream()
            .sorted(Comparator.comparingInt(WorkerSession::getObjectCount).reversed())
            .toList()) {
      if (minimum < mean - tolerance
          || (minimum < mean && session.getObjectCount() > mean + tolerance)) {
        int objectCount =
            Math.clamp(
                (int) (session.getObjectCount() - mean),
                0,
                Math.min(remainingCount, MAX_OBJECTS_PER_ROUND));
        shedObjects(session, objectCount);
        remainingCount -= objectCount;
      }
    }
  }

  private static void shedObjects(WorkerSession session, int objectCount) {
    if (objectCount > 0) {
      session.send(new WorkerMessage.Shed(Math.min(objectCount, MAX_OBJECTS_PER_ROUND)));
    }
  }
}
