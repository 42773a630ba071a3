package dev.leasehold.testkit.history;

import dev.leasehold.testkit.history.HistoryEvent.Fault;
import dev.leasehold.testkit.history.HistoryEvent.FinalState;
import dev.leasehold.testkit.history.HistoryEvent.Header;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Fails a run that proves nothing, such as one in which every call failed. */
final class CoverageChecker {
  /** From this many operations of one method on, at least one must have succeeded. */
  private static final int SIGNIFICANT_CALL_COUNT = 50;

  private CoverageChecker() {}

  static void check(History history, Consumer<String> violations) {
    Header header = history.getHeader();
    long successCount = countSuccesses(history);
    int minSuccessCount = Math.max(1, header.minSuccessCount());
    if (successCount < minSuccessCount) {
      violations.accept(
          "%d operations succeeded; minSuccessCount is %d"
              .formatted(successCount, minSuccessCount));
    }
    if (header.requiresFault() && history.listEvents(Fault.class).isEmpty()) {
      violations.accept("no fault was injected");
    }
    Set<String> missingObjects =
        new TreeSet<>(Workload.listObjectIds(history.listEvents(HistoryEvent.class)));
    history.listEvents(FinalState.class).forEach(state -> missingObjects.remove(state.object()));
    missingObjects.forEach(
        object -> violations.accept("the final state of %s was not recorded".formatted(object)));

    Map<String, List<Call>> callsByMethod =
        history.getCalls().stream()
            .collect(
                Collectors.groupingBy(
                    call -> call.operation().method(), TreeMap::new, Collectors.toList()));
    callsByMethod.forEach(
        (method, calls) -> {
          if (calls.size() >= SIGNIFICANT_CALL_COUNT
              && calls.stream().noneMatch(call -> hasExpectedResult(history, call))) {
            violations.accept(
                "none of %d calls of %s had its intended result".formatted(calls.size(), method));
          }
        });
  }

  /** Counts the operations that returned a result, except those that start and stop counters. */
  static long countSuccesses(History history) {
    return history.getCalls().stream()
        .filter(
            call ->
                !List.of("start", "stop").contains(call.operation().method())
                    && !call.listSuccesses().isEmpty())
        .count();
  }

  private static boolean hasExpectedResult(History history, Call call) {
    return switch (call.operation().method()) {
      case "appendThenRefuse" ->
          call.listCompletions().stream()
              .anyMatch(completion -> completion.code().equals("refused"));
      case "provision", "consume", "move", "purchase", "use", "craft", "payPoints", "sumPoints" ->
          history.hasEndedUnrefused(call.operation());
      default -> !call.listSuccesses().isEmpty();
    };
  }
}
