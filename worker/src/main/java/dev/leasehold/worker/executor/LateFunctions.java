package dev.leasehold.worker.executor;

import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.GatewayMessage.QueueReport;
import dev.leasehold.protocol.shard.WorkerMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The functions whose commands, or the messages that descend from them, have recently waited for
 * this executor. It reports them to the gateways, and measures which of them cause the queue.
 */
final class LateFunctions {
  private static final long REPORT_INTERVAL_NANOS =
      QueueReport.INTERVAL_MILLIS * TurnClock.NANOS_PER_MILLI;

  /** A function is forgotten this long after its last late input. */
  private static final long RETENTION_NANOS = 5_000_000_000L;

  private final TurnClock clock;

  /** By type root. */
  private final Map<ChainRoot, Entry> entries = new HashMap<>();

  private long nextExpiryNanos;

  private final class Entry {
    final long startNanos = clock.getNanoTime();

    /** The turns of other objects in the function's chains, since {@link #startNanos}. */
    final CostCounter chainCost = new CostCounter();

    /** Null until a command itself is late. */
    @Nullable MethodBinding function;

    long lateNanos;
    long reportNanos = startNanos - REPORT_INTERVAL_NANOS;

    /** Returns the fraction of the executor's time that {@link #chainCost} has recently been. */
    double computeChainLoad() {
      double seconds =
          Math.min(
              CostCounter.getRecentSeconds(clock.getUptimeMillis()),
              Math.max(REPORT_INTERVAL_NANOS, clock.getNanoTime() - startNanos) / 1e9);
      return chainCost.getRecentNanos(clock.getUptimeMillis()) / 1e9 / seconds;
    }

    double computeLoad() {
      long uptimeMillis = clock.getUptimeMillis();
      long ownNanos = function == null ? 0 : function.cost.getRecentNanos(uptimeMillis);
      return computeChainLoad() + ownNanos / 1e9 / CostCounter.getRecentSeconds(uptimeMillis);
    }
  }

  LateFunctions(TurnClock clock) {
    this.clock = clock;
  }

  /** {@code function} is null unless the late input is the command itself. */
  void addLateInput(ChainRoot typeRoot, @Nullable MethodBinding function) {
    removeExpiredEntries();
    long nowNanos = clock.getNanoTime();
    nextExpiryNanos = entries.isEmpty() ? nowNanos + RETENTION_NANOS : nextExpiryNanos;
    Entry entry = entries.computeIfAbsent(typeRoot, _ -> new Entry());
    entry.function = function == null ? entry.function : function;
    entry.lateNanos = nowNanos;
  }

  /** Tells the gateways that a function of {@link #addLateInput} has a queue. */
  void reportFunction(ShardRegistration registration, ChainRoot typeRoot) {
    Entry entry = Objects.requireNonNull(entries.get(typeRoot));
    long nowNanos = clock.getNanoTime();
    if (nowNanos - entry.reportNanos >= REPORT_INTERVAL_NANOS) {
      entry.reportNanos = nowNanos;
      registration.sendIfConnected(new WorkerMessage.QueuedFunctions(List.of(typeRoot)));
    }
  }

  boolean isEmpty() {
    removeExpiredEntries();
    return entries.isEmpty();
  }

  /** Counts a turn of another object in a chain of {@code typeRoot}. */
  void chargeChain(ChainRoot typeRoot, long turnNanos) {
    Entry entry = entries.get(typeRoot);
    if (entry != null) {
      entry.chainCost.addTurn(clock.getUptimeMillis(), turnNanos);
    }
  }

  /** Returns whether the function uses at least half of an equal share of these functions' time. */
  boolean isCauseOfQueue(ChainRoot typeRoot) {
    Entry entry = entries.get(typeRoot);
    double load = entry == null ? 0 : entry.computeLoad();
    double totalLoad = 0;
    for (Entry other : entries.values()) {
      totalLoad += other.computeLoad();
    }
    return load > 0 && 2 * entries.size() * load >= totalLoad;
  }

  /** Returns the fraction of the executor's time that the chains of these functions use. */
  double computeChainLoad() {
    double load = 0;
    for (Entry entry : entries.values()) {
      load += entry.computeChainLoad();
    }
    return load;
  }

  /** Returns the mean duration of a turn in those chains, or 0 before the first. */
  long computeMeanTurnNanos() {
    long totalNanos = 0;
    long turnCount = 0;
    for (Entry entry : entries.values()) {
      totalNanos += entry.chainCost.getRecentNanos(clock.getUptimeMillis());
      turnCount += entry.chainCost.getTurnCount();
    }
    return totalNanos / Math.max(1, turnCount);
  }

  private void removeExpiredEntries() {
    long nowNanos = clock.getNanoTime();
    if (!entries.isEmpty() && nowNanos - nextExpiryNanos >= 0) {
      entries.values().removeIf(entry -> nowNanos - entry.lateNanos >= RETENTION_NANOS);
      nextExpiryNanos = nowNanos + REPORT_INTERVAL_NANOS;
    }
  }
}
