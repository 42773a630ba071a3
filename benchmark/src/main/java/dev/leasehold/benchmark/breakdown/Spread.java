package dev.leasehold.benchmark.breakdown;

import java.util.List;
import java.util.Map;

/** A figure that half of several nodes, 90% of them and the last one reach. */
public record Spread(int nodeCount, double half, double ninety, double last, String lastNode) {
  /** {@code valuesByNode} must not be empty. */
  static Spread compute(Map<String, Double> valuesByNode) {
    List<Map.Entry<String, Double>> entries =
        valuesByNode.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
    int count = entries.size();
    return new Spread(
        count,
        entries.get(Math.ceilDiv(count, 2) - 1).getValue(),
        entries.get(Math.ceilDiv(9 * count, 10) - 1).getValue(),
        entries.getLast().getValue(),
        entries.getLast().getKey());
  }
}
