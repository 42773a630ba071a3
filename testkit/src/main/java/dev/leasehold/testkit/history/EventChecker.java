package dev.leasehold.testkit.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A subscriber gets each event number once and in order, as an event or within a gap. Event N
 * carries the Nth log entry that emitted one. A history has at most one subscriber per object,
 * which starts at number 1.
 */
final class EventChecker {
  private final History history;
  private final Consumer<String> violations;
  private final Map<String, Long> lastNumbers = new HashMap<>();
  private final Map<String, List<EffectLog.Entry>> emittingEntries = new HashMap<>();

  private EventChecker(History history, Consumer<String> violations) {
    this.history = history;
    this.violations = violations;
  }

  static void check(History history, Consumer<String> violations) {
    history
        .listEvents(HistoryEvent.class)
        .forEach(new EventChecker(history, violations)::checkEvent);
  }

  private void checkEvent(HistoryEvent event) {
    switch (event) {
      case HistoryEvent.Notification notification -> {
        advanceSubscriber(
            notification.object(), notification.eventNumber(), notification.eventNumber());
        checkContent(notification);
      }
      case HistoryEvent.EventGap gap ->
          advanceSubscriber(gap.object(), gap.fromNumber(), gap.toNumber());
      case HistoryEvent.EndOfEvents(String object) -> {
        long lastNumber = lastNumbers.getOrDefault(object, 0L);
        if (lastNumber != getEmittingEntries(object).size()) {
          violations.accept(
              "the subscriber of %s ended at event %d of %d"
                  .formatted(object, lastNumber, getEmittingEntries(object).size()));
        }
      }
      default -> {}
    }
  }

  private void advanceSubscriber(String object, long fromNumber, long toNumber) {
    long expectedNumber = lastNumbers.getOrDefault(object, 0L) + 1;
    if (fromNumber != expectedNumber || toNumber < fromNumber) {
      violations.accept(
          "the subscriber of %s got numbers %d to %d where %d was expected"
              .formatted(object, fromNumber, toNumber, expectedNumber));
    }
    lastNumbers.put(object, toNumber);
  }

  private void checkContent(HistoryEvent.Notification notification) {
    List<EffectLog.Entry> entries = getEmittingEntries(notification.object());
    long number = notification.eventNumber();
    if (number < 1
        || number > entries.size()
        || entries.get((int) number - 1).index()
            != notification.data().path("length").asInt() - 1) {
      violations.accept(
          "event %d of %s is not the one that the final log emitted under that number: %s"
              .formatted(number, notification.object(), notification.data()));
    }
  }

  private List<EffectLog.Entry> getEmittingEntries(String object) {
    return emittingEntries.computeIfAbsent(
        object, _ -> history.getLog(object).listEmittingEntries());
  }
}
