package dev.leasehold.gateway.forwarding;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells which callers of limited functions wait for each reply. They slow down with the delay by
 * themselves, and refusing them only turns a short wait into retries.
 */
final class SequentialCallers {
  private static final int MAX_OVERLAPPING_CALLER_COUNT = 1 << 16;

  private final Object2IntOpenHashMap<String> callCountsByCaller = new Object2IntOpenHashMap<>();

  /** Those that have sent a call while another was unanswered. */
  private Set<String> overlappingCallers = new HashSet<>();

  /** Call it for each arriving call. Returns whether {@code caller} has waited for each reply. */
  boolean recordArrival(String caller) {
    if (!callCountsByCaller.containsKey(caller)) {
      return !overlappingCallers.contains(caller);
    }
    if (overlappingCallers.size() == MAX_OVERLAPPING_CALLER_COUNT) {
      forgetOverlaps();
    }
    overlappingCallers.add(caller);
    return false;
  }

  void forgetOverlaps() {
    overlappingCallers = new HashSet<>();
  }

  void addCall(String caller) {
    callCountsByCaller.addTo(caller, 1);
  }

  void removeCall(String caller) {
    if (callCountsByCaller.addTo(caller, -1) == 1) {
      callCountsByCaller.removeInt(caller);
    }
  }
}
