package dev.leasehold.testkit.history;

import dev.leasehold.testkit.history.HistoryEvent.Completion;
import dev.leasehold.testkit.history.HistoryEvent.Fault;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The result of every {@link Check} on one history.
 *
 * @param errorCounts the number of attempts by error code
 * @param violations the violations that each check found, possibly none
 */
public record CheckReport(
    int operationCount,
    long successCount,
    int tradeCount,
    long tickCount,
    int faultCount,
    Map<String, Long> errorCounts,
    Map<Check, List<String>> violations) {
  private static final int MAX_PRINTED_VIOLATIONS = 5;

  /** Runs every check. It is a pure function of {@code history}. */
  public static CheckReport check(History history) {
    Map<Check, List<String>> violations = new EnumMap<>(Check.class);
    for (Check check : Check.values()) {
      violations.put(check, check.findViolations(history));
    }
    Map<String, Long> errorCounts =
        history.listEvents(Completion.class).stream()
            .filter(completion -> completion.outcome() != Outcome.OK)
            .collect(Collectors.groupingBy(Completion::code, TreeMap::new, Collectors.counting()));
    long tickCount =
        history.getDocuments().keySet().stream()
            .mapToLong(object -> history.getLog(object).listTicks().size())
            .sum();
    return new CheckReport(
        history.getCalls().size(),
        CoverageChecker.countSuccesses(history),
        Trade.listAll(history).size(),
        tickCount,
        history.listEvents(Fault.class).size(),
        errorCounts,
        violations);
  }

  public boolean isPassed() {
    return violations.values().stream().allMatch(List::isEmpty);
  }

  /** Throws an {@link AssertionError} that lists the violations, if there are any. */
  public void requirePassed() {
    if (!isPassed()) {
      throw new AssertionError(formatSummary() + "\n" + formatChecks());
    }
  }

  /** Returns the run's counts on one line. */
  public String formatSummary() {
    return "%d operations, %d successes, %d trades, %d ticks, %d faults, attempts with errors %s"
        .formatted(operationCount, successCount, tradeCount, tickCount, faultCount, errorCounts);
  }

  /** Returns one line per check, each followed by its first violations. */
  public String formatChecks() {
    List<String> lines = new ArrayList<>();
    violations.forEach(
        (check, messages) -> {
          lines.add(
              "%-8s %s: %s"
                  .formatted(
                      check,
                      check.getDescription(),
                      messages.isEmpty() ? "ok" : messages.size() + " violations"));
          messages.stream()
              .limit(MAX_PRINTED_VIOLATIONS)
              .forEach(message -> lines.add("    " + message));
        });
    return String.join("\n", lines);
  }
}
