package dev.leasehold.testkit.history;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.testkit.history.HistoryEvent.Completion;
import dev.leasehold.testkit.history.HistoryEvent.Deployment;
import dev.leasehold.testkit.history.HistoryEvent.ViewValue;
import dev.leasehold.testkit.history.HistoryEvent.WatchEnd;
import dev.leasehold.testkit.history.HistoryEvent.WatchStart;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Each value of a {@link Watcher} is the view of a prefix of the final log, at the version that
 * calls report for that prefix. It is no older than the previous value, or than a reply that
 * preceded the watch request, and the last one shows the whole log.
 */
final class ViewChecker {
  private static final int TAIL_LENGTH = 4;

  /** The object had a log of {@code length} entries at {@code version}. */
  private record Reading(long version, int length, long endMicros, String source) {}

  private final History history;
  private final Consumer<String> violations;
  private final Map<String, WatchStart> starts = new HashMap<>();
  private final Map<String, ViewValue> latestValues = new HashMap<>();

  /** The watchers whose next value is the first of a request. */
  private final Set<String> startingWatchers = new HashSet<>();

  private final Map<String, List<Reading>> replies = new HashMap<>();
  private final Map<String, List<Reading>> watchedValues = new TreeMap<>();

  private ViewChecker(History history, Consumer<String> violations) {
    this.history = history;
    this.violations = violations;
  }

  static void check(History history, Consumer<String> violations) {
    ViewChecker checker = new ViewChecker(history, violations);
    history.getCalls().forEach(checker::addReplies);
    history.listEvents(HistoryEvent.class).forEach(checker::checkEvent);
    checker.watchedValues.forEach(checker::checkVersions);
  }

  /** These two functions take one turn, so their observation is that of the reply's version. */
  private void addReplies(Call call) {
    Operation operation = call.operation();
    if (operation.method().equals("append") || operation.method().equals("read")) {
      for (Completion success : call.listSuccesses()) {
        replies
            .computeIfAbsent(operation.object(), _ -> new ArrayList<>())
            .add(
                new Reading(
                    success.version(),
                    success.body().path(0).path("length").asInt(),
                    success.timeMicros(),
                    operation.token()));
      }
    }
  }

  private void checkEvent(HistoryEvent event) {
    switch (event) {
      case WatchStart start -> {
        starts.put(start.watcher(), start);
        startingWatchers.add(start.watcher());
      }
      case ViewValue value when starts.containsKey(value.watcher()) -> checkValue(value);
      case ViewValue value -> report(value.watcher(), "got a value without a request");
      case WatchEnd end -> checkEnd(end);
      default -> {}
    }
  }

  private void checkValue(ViewValue value) {
    String watcher = value.watcher();
    WatchStart start = requireNonNull(starts.get(watcher));
    int length = value.value().path("length").asInt();
    if (!matchesFinalLog(start.object(), value.value())) {
      report(watcher, "got a value that no committed version had: " + value);
    }
    String expectedCaller = watcher.startsWith(Watcher.PRIVATE_PREFIX) ? watcher : "";
    if (!value.value().path("caller").asText().equals(expectedCaller)) {
      report(watcher, "got the value of another caller: " + value);
    }
    if (startingWatchers.remove(watcher)) {
      checkFirstValue(start, value);
    }
    ViewValue previous = latestValues.put(watcher, value);
    if (previous != null && !isValidSuccessor(previous, value)) {
      report(watcher, "got %s after %s".formatted(value, previous));
    }
    watchedValues
        .computeIfAbsent(start.object(), _ -> new ArrayList<>())
        .add(new Reading(value.version(), length, value.timeMicros(), watcher));
  }

  private boolean matchesFinalLog(String object, JsonNode value) {
    List<EffectLog.Entry> entries = history.getLog(object).getEntries();
    int length = value.path("length").asInt();
    if (length < 1 || length > entries.size() || !value.path("object").asText().equals(object)) {
      return false;
    }
    List<String> expectedTokens =
        entries.subList(Math.max(0, length - TAIL_LENGTH), length).stream()
            .map(EffectLog.Entry::token)
            .toList();
    return entries.get(length - 1).digest() == value.path("digest").asLong()
        && expectedTokens.equals(
            value
                .path("entries")
                .valueStream()
                .map(entry -> entry.path("token").asText())
                .toList());
  }

  private void checkFirstValue(WatchStart start, ViewValue value) {
    if (value.isPatch()) {
      report(value.watcher(), "got a patch before its snapshot: " + value);
    }
    replies.getOrDefault(start.object(), List.of()).stream()
        .filter(
            reply -> reply.endMicros() < start.timeMicros() && reply.version() > value.version())
        .findFirst()
        .ifPresent(
            reply -> report(value.watcher(), "began with %s after %s".formatted(value, reply)));
  }

  /** Only a snapshot of the same value repeats a version. */
  private static boolean isValidSuccessor(ViewValue previous, ViewValue next) {
    return next.version() > previous.version()
        || (next.version() == previous.version()
            && !next.isPatch()
            && next.value().equals(previous.value()));
  }

  private static int getRevision(ViewValue value) {
    return value.value().path("revision").asInt();
  }

  private void checkEnd(WatchEnd end) {
    ViewValue last = latestValues.get(end.watcher());
    if (!end.error().isEmpty() || last == null) {
      report(end.watcher(), last == null ? "got no value" : "failed with " + end.error());
      return;
    }
    int finalLength =
        history.getLog(requireNonNull(starts.get(end.watcher())).object()).getEntries().size();
    int finalRevision =
        history.listEvents(Deployment.class).stream()
            .mapToInt(Deployment::revision)
            .max()
            .orElse(1);
    if (last.value().path("length").asInt() != finalLength || getRevision(last) < finalRevision) {
      report(
          end.watcher(),
          "ended with %s, not with %d entries and revision %d"
              .formatted(last, finalLength, finalRevision));
    }
  }

  /** The log grows with the version, whoever reports them. */
  private void checkVersions(String object, List<Reading> values) {
    List<Reading> readings = new ArrayList<>(values);
    readings.addAll(replies.getOrDefault(object, List.of()));
    readings.sort(
        Comparator.comparingLong(Reading::version).thenComparingInt(reading -> -reading.length()));
    for (int index = 1; index < readings.size(); index++) {
      if (readings.get(index).length() < readings.get(index - 1).length()) {
        violations.accept(
            "the versions of %s contradict each other: %s and %s"
                .formatted(object, readings.get(index - 1), readings.get(index)));
      }
    }
  }

  private void report(String watcher, String problem) {
    violations.accept("the watcher " + watcher + " " + problem);
  }
}
