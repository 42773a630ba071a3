package dev.leasehold.store.shard.leader;

import dev.leasehold.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** What a range move is waiting for, and how long it has waited for each thing. */
final class MoveActivities {
  private final EventLoop loop;
  private final Map<String, Long> totalNanos = new LinkedHashMap<>();
  private String current = "the start";
  private long startNanos;

  MoveActivities(EventLoop loop) {
    this.loop = loop;
    startNanos = loop.getNanoTime();
  }

  /** {@code activity} is a noun phrase. */
  void beginActivity(String activity) {
    long nowNanos = loop.getNanoTime();
    totalNanos.merge(current, nowNanos - startNanos, Long::sum);
    current = activity;
    startNanos = nowNanos;
  }

  String getCurrent() {
    return current;
  }

  String formatTotals() {
    beginActivity(current);
    return totalNanos.entrySet().stream()
        .map(total -> "%d ms for %s".formatted(total.getValue() / 1_000_000, total.getKey()))
        .collect(Collectors.joining(", "));
  }
}
