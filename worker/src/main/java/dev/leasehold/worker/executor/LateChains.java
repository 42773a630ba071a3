package dev.leasehold.worker.executor;

import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.WorkerMessage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Stops the commands whose calls and sends overload this executor, until their backlog has drained.
 * Their own executors may be idle, and a gateway sees no latency of a send. A root that uses far
 * less time than the others is not stopped, whatever its function uses.
 */
final class LateChains {
  private static final long REPORT_INTERVAL_NANOS = 500_000_000L;

  /** A root that is not stopped yet can add many times this much work meanwhile. */
  private static final long NEW_ROOT_REPORT_INTERVAL_NANOS = 50_000_000L;

  private static final long ROOT_RETENTION_NANOS = 5_000_000_000L;
  private static final int THROTTLE_MILLIS = 750;
  private static final int RESUME_BACKLOG_MILLIS = 300;
  private static final int MAX_ROOT_COUNT = 4096;
  private static final double MIN_RELATIVE_ROOT_COST = 0.25;

  private final TurnClock clock;

  /** The turns of the roots that have had late messages recently. */
  private final Map<ChainRoot, CostCounter> rootCosts = new LinkedHashMap<>();

  /** For each root, the time of the last late message that was a reason to stop it. */
  private final Map<ChainRoot, Long> stoppedRoots = new HashMap<>();

  private long lastLateNanos;
  private long lastStopNanos;
  private long lastReportNanos;
  private long throttleEndNanos;
  private boolean hasNewRoot;

  LateChains(TurnClock clock) {
    this.clock = clock;
    lastReportNanos = clock.getNanoTime();
    throttleEndNanos = lastReportNanos;
  }

  /** Begins to measure the turns of {@code root}, which has a late message. */
  void addRoot(ChainRoot root) {
    if (clock.getNanoTime() - lastLateNanos > ROOT_RETENTION_NANOS) {
      rootCosts.clear();
    }
    lastLateNanos = clock.getNanoTime();
    if (rootCosts.size() < MAX_ROOT_COUNT) {
      rootCosts.computeIfAbsent(root, _ -> new CostCounter());
    }
  }

  void chargeRoot(ChainRoot root, long turnNanos) {
    CostCounter cost = rootCosts.get(root);
    if (cost != null) {
      cost.addTurn(clock.getUptimeMillis(), turnNanos);
    }
  }

  /**
   * Stops {@code root} because of a message of {@code chain} that waits for {@code delayNanos}. The
   * stop ends before the executor has run the {@code backlogNanos} of work that it has now.
   */
  void stopRoot(
      ShardRegistration registration,
      ChainRoot root,
      Chain chain,
      long delayNanos,
      long backlogNanos) {
    long nowNanos = clock.getNanoTime();
    if (nowNanos - lastStopNanos > THROTTLE_MILLIS * TurnClock.NANOS_PER_MILLI) {
      stoppedRoots.clear();
    }
    lastStopNanos = nowNanos;
    // A job that keeps sending to itself does not drain, and its root may be needed to end it.
    if (chain.hopCount() >= ChainBudget.DEEP_HOP_COUNT) {
      // Only such jobs remain if no other message of the root has run since this one arrived.
      stoppedRoots.computeIfPresent(
          root, (_, lateNanos) -> nowNanos - lateNanos > delayNanos ? null : lateNanos);
    } else if (rootCosts.containsKey(root)) {
      hasNewRoot |= stoppedRoots.put(root, nowNanos) == null;
    }
    int throttleMillis =
        Math.clamp(
            backlogNanos / TurnClock.NANOS_PER_MILLI - RESUME_BACKLOG_MILLIS, 0, THROTTLE_MILLIS);
    boolean isUrgent = hasNewRoot || nowNanos - throttleEndNanos >= 0;
    if (throttleMillis > 0
        && nowNanos - lastReportNanos
            >= (isUrgent ? NEW_ROOT_REPORT_INTERVAL_NANOS : REPORT_INTERVAL_NANOS)) {
      throttleEndNanos = nowNanos + throttleMillis * TurnClock.NANOS_PER_MILLI;
      lastReportNanos = nowNanos;
      hasNewRoot = false;
      List<ChainRoot> roots = selectCostlyRoots();
      if (!roots.isEmpty()) {
        registration.sendIfConnected(
            new WorkerMessage.Throttle(roots, throttleMillis, null, /* allowsServices= */ false));
      }
    }
  }

  /**
   * Forgets idle roots, and returns the stopped ones that are not far below the mean cost. The mean
   * is weighted by cost, so any number of cheap roots leaves it near that of the expensive ones.
   */
  private List<ChainRoot> selectCostlyRoots() {
    long uptimeMillis = clock.getUptimeMillis();
    rootCosts.values().removeIf(cost -> cost.getRecentNanos(uptimeMillis) == 0);
    stoppedRoots
        .values()
        .removeIf(lateNanos -> clock.getNanoTime() - lateNanos > ROOT_RETENTION_NANOS);
    double totalNanos = 0;
    double sumOfSquares = 0;
    for (CostCounter cost : rootCosts.values()) {
      double nanos = (double) cost.getRecentNanos(uptimeMillis);
      totalNanos += nanos;
      sumOfSquares += nanos * nanos;
    }
    double minNanos = MIN_RELATIVE_ROOT_COST * sumOfSquares / totalNanos;
    return rootCosts.entrySet().stream()
        .filter(entry -> (double) entry.getValue().getRecentNanos(uptimeMillis) >= minNanos)
        .map(Map.Entry::getKey)
        .filter(stoppedRoots::containsKey)
        .toList();
  }
}
