package dev.leasehold.testkit.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Checks that each object's writes and reads are linearizable.
 *
 * <p>No search is needed: the final log fixes the order of the writes, and a read names the prefix
 * that it saw. It remains to check that this order agrees with real time, which takes a sort.
 */
final class LinearizabilityChecker {
  /** A write of entry n (from 1) has {@code rank} 2n; a read of the first n entries has 2n + 1. */
  private record Access(long rank, long startMicros, long endMicros, String description) {}

  private LinearizabilityChecker() {}

  static void check(History history, Consumer<String> violations) {
    Map<String, List<Access>> accessesByObject = new TreeMap<>();
    for (Observation observation : history.getObservations()) {
      accessesByObject
          .computeIfAbsent(observation.object(), _ -> new ArrayList<>())
          .add(
              new Access(
                  2L * observation.length() + 1,
                  observation.startMicros(),
                  observation.endMicros(),
                  observation.source()));
    }
    accessesByObject.forEach(
        (object, accesses) -> {
          for (EffectLog.Entry entry : history.getLog(object).getEntries()) {
            Call call = history.findCall(entry.getRootToken());
            if (call != null) {
              accesses.add(
                  new Access(
                      2L * (entry.index() + 1),
                      call.findEarliestExecutionMicros().orElse(Long.MIN_VALUE),
                      Long.MAX_VALUE,
                      "write " + entry.token()));
            }
          }
          checkRealTimeOrder(object, accesses, violations);
        });
  }

  private static void checkRealTimeOrder(
      String object, List<Access> accesses, Consumer<String> violations) {
    // Reads of equal rank are ordered by start time, so they never conflict with each other.
    accesses.sort(Comparator.comparingLong(Access::rank).thenComparingLong(Access::startMicros));
    Access latestStarted = accesses.getFirst();
    for (Access access : accesses) {
      if (access.endMicros() < latestStarted.startMicros()) {
        violations.accept(
            "%s is not linearizable: %s (log length %d) ended at %d, before %s (log length %d) began at %d"
                .formatted(
                    object,
                    access.description(),
                    access.rank() / 2,
                    access.endMicros(),
                    latestStarted.description(),
                    latestStarted.rank() / 2,
                    latestStarted.startMicros()));
      }
      if (access.startMicros() > latestStarted.startMicros()) {
        latestStarted = access;
      }
    }
  }
}
