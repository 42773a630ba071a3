package dev.leasehold.protocol.control;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The recent cost of one object or method on one worker.
 *
 * @param name an object ID, or {@code type.method}
 */
public record CostEntry(String name, double turnsPerSecond, double cpuMillisPerSecond) {
  /** Sums the entries of equal name, and returns the {@code limit} with the most CPU time. */
  public static List<CostEntry> mergeEntries(Stream<CostEntry> entries, int limit) {
    Map<String, CostEntry> totals = new TreeMap<>();
    entries.forEach(entry -> totals.merge(entry.name, entry, CostEntry::plus));
    return totals.values().stream()
        .sorted(Comparator.comparingDouble(CostEntry::cpuMillisPerSecond).reversed())
        .limit(limit)
        .toList();
  }

  private CostEntry plus(CostEntry other) {
    return new CostEntry(
        name, turnsPerSecond + other.turnsPerSecond, cpuMillisPerSecond + other.cpuMillisPerSecond);
  }
}
