package dev.leasehold.worker.executor;

import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.WorkerMessage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Stops the commands whose calls and sends overload this executor, until their backlog has drained.
 * Their own executors may be idle, and the store notices only a long queue of a single object.
 *
 * <p>Messages are judged like clients' calls in {@link AdmissionControl}: by an {@link
 * OverloadDetector}, and by their function's share of the time. A pause, or an overload by ticks,
 * also makes them late, so nothing is stopped unless these chains use half of the executor's time.
 * A root that uses far less time than the others is not stopped, whatever its function uses.
 */
final class LateChains {
  private static final long REPORT_INTERVAL_NANOS = 500_000_000L;
  private static final int THROTTLE_MILLIS = 750;
  private static final int MAX_ROOT_COUNT = 4096;
  private static final double MIN_LOAD = 0.5;
  private static final double MIN_RELATIVE_ROOT_COST = 0.25;

  private final TurnClock clock;
  private final long maxDelayNanos;
  private final OverloadDetector overload;

  /** The turns of the functions that have had late messages recently, by type root. */
  private final Map<ChainRoot, CostCounter> costs = new HashMap<>();

  /** The same turns by root. */
  private final Map<ChainRoot, CostCounter> rootCosts = new LinkedHashMap<>();

  /** For each root, the time of the last late message that was a reason to stop it. */
  private final Map<ChainRoot, Long> stoppedRoots = new HashMap<>();

  /** When {@link #costs} began to count. */
  private long firstLateNanos;

  private long lastLateNanos;
  private long lastStopNanos;
  private int queuedCount;
  private long lastReportNanos;

  LateChains(TurnClock clock, long maxDelayNanos) {
    this.clock = clock;
    this.maxDelayNanos = maxDelayNanos;
    overload = new OverloadDetector(maxDelayNanos, clock.getNanoTime());
    lastReportNanos = clock.getNanoTime();
  }

  /** Counts the calls and sends of commands that enter or leave the mailboxes. */
  void adjustQueuedCount(int difference) {
    queuedCount += difference;
  }

  /**
   * Call it for a late message whose root is stopped already. Its receiver may have moved here with
   * its backlog, and the previous executor will soon release that root.
   */
  void continueOverload() {
    overload.recordDelay(Long.MAX_VALUE, clock.getNanoTime());
  }

  /** Counts a late call or send of the command {@code root}, which is about to run. */
  void recordDelay(ShardRegistration registration, ChainRoot root, Chain chain, long delayNanos) {
    if (root.objectId().startsWith(RuntimeTypes.PREFIX)) {
      return;
    }
    long nowNanos = clock.getNanoTime();
    clearExpiredCosts();
    firstLateNanos = costs.isEmpty() ? nowNanos : firstLateNanos;
    lastLateNanos = nowNanos;
    overload.recordDelay(Math.max(delayNanos, estimateBacklogNanos()), nowNanos);
    CostCounter cost = costs.computeIfAbsent(root.toTypeRoot(), _ -> new CostCounter());
    if (rootCosts.size() < MAX_ROOT_COUNT) {
      rootCosts.computeIfAbsent(root, _ -> new CostCounter());
    }
    if (!overload.isOverloaded(nowNanos) || !isCauseOfOverload(cost)) {
      return;
    }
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
      stoppedRoots.put(root, nowNanos);
    }
    if (nowNanos - lastReportNanos >= REPORT_INTERVAL_NANOS) {
      lastReportNanos = nowNanos;
      List<ChainRoot> roots = selectCostlyRoots();
      if (!roots.isEmpty()) {
        registration.sendIfConnected(
            new WorkerMessage.Throttle(roots, THROTTLE_MILLIS, null, /* allowsServices= */ false));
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
    stoppedRoots.values().removeIf(lateNanos -> clock.getNanoTime() - lateNanos > maxDelayNanos);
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

  /** See {@link AdmissionControl#chargeRoot}. */
  void chargeRoot(ChainRoot root, long turnNanos) {
    clearExpiredCosts();
    CostCounter cost = costs.isEmpty() ? null : costs.get(root.toTypeRoot());
    if (cost != null) {
      cost.addTurn(clock.getUptimeMillis(), turnNanos);
      CostCounter rootCost = rootCosts.get(root);
      if (rootCost != null) {
        rootCost.addTurn(clock.getUptimeMillis(), turnNanos);
      }
    }
  }

  /** Returns the recent time of the late chains whose type root is not in {@code excludedRoots}. */
  long getRecentNanos(Set<ChainRoot> excludedRoots) {
    long totalNanos = 0;
    for (Map.Entry<ChainRoot, CostCounter> entry : costs.entrySet()) {
      if (!excludedRoots.contains(entry.getKey())) {
        totalNanos += entry.getValue().getRecentNanos(clock.getUptimeMillis());
      }
    }
    return totalNanos;
  }

  /**
   * Returns how long a message that arrives now would wait. By the time that it has, a load of
   * several times the capacity has queued several times as much.
   */
  private long estimateBacklogNanos() {
    long totalNanos = getRecentNanos(Set.of());
    long turnCount = 0;
    for (CostCounter cost : costs.values()) {
      turnCount += cost.getTurnCount();
    }
    return turnCount == 0 ? 0 : queuedCount * (totalNanos / turnCount);
  }

  private boolean isCauseOfOverload(CostCounter cost) {
    long uptimeMillis = clock.getUptimeMillis();
    long totalNanos = getRecentNanos(Set.of());
    double countedSeconds =
        Math.min(
            CostCounter.getRecentSeconds(uptimeMillis),
            (clock.getNanoTime() - firstLateNanos) / 1e9);
    return totalNanos / 1e9 >= MIN_LOAD * countedSeconds
        && 2L * costs.size() * cost.getRecentNanos(uptimeMillis) >= totalNanos;
  }

  private void clearExpiredCosts() {
    if (!costs.isEmpty() && clock.getNanoTime() - lastLateNanos > maxDelayNanos) {
      costs.clear();
      rootCosts.clear();
      stoppedRoots.clear();
    }
  }
}
