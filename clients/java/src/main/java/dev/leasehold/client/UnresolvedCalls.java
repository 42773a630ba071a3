package dev.leasehold.client;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The latest calls that ended with {@code outcome_unknown}, and that the application may repeat.
 */
final class UnresolvedCalls {
  private static final int MAX_KEY_COUNT = 10_000;

  /** Oldest first. */
  private final Set<String> keys = new LinkedHashSet<>();

  boolean contains(PendingCall call) {
    return !keys.isEmpty() && keys.contains(call.getKey());
  }

  void recordOutcome(PendingCall call, boolean isUnknown) {
    if (isUnknown) {
      keys.add(call.getKey());
    } else if (!keys.isEmpty()) {
      keys.remove(call.getKey());
    }
    if (keys.size() > MAX_KEY_COUNT) {
      keys.remove(keys.iterator().next());
    }
  }
}
