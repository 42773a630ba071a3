package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.testkit.history.HistoryEvent.Inspection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * P1: a write with an outdated epoch never becomes visible.
 *
 * <p>A stale owner extends its own copy of the log with its own nonces. If a client sees any such
 * turn, its observation is not a prefix of the final log.
 */
final class FencingChecker {
  private FencingChecker() {}

  static void check(History history, Consumer<String> violations) {
    for (Observation observation : history.getObservations()) {
      List<EffectLog.Entry> entries = history.getLog(observation.object()).getEntries();
      if (observation.length() > 0 && observation.length() <= entries.size()) {
        EffectLog.Entry entry = entries.get(observation.length() - 1);
        if (entry.digest() != observation.digest()) {
          violations.accept(
              "%s saw %s with digest %d at length %d, but the final log has digest %d there (entry %s)"
                  .formatted(
                      observation.source(),
                      observation.object(),
                      observation.digest(),
                      observation.length(),
                      entry.digest(),
                      entry.token()));
        }
      }
    }
    Map<String, List<Inspection>> inspectionsByObject =
        history.listEvents(Inspection.class).stream()
            .collect(Collectors.groupingBy(Inspection::object, TreeMap::new, Collectors.toList()));
    inspectionsByObject.forEach(
        (object, inspections) ->
            checkEpochs(inspections, history.getDocuments().get(object), violations));
  }

  private static void checkEpochs(
      List<Inspection> inspections, @Nullable JsonNode finalDocument, Consumer<String> violations) {
    for (Inspection first : inspections) {
      if (finalDocument != null && finalDocument.path("epoch").asLong() < first.epoch()) {
        violations.accept(
            "the final epoch (%s) is lower than in %s"
                .formatted(finalDocument.path("epoch"), first));
      }
      for (Inspection second : inspections) {
        if (first.epoch() == second.epoch() && first.worker().compareTo(second.worker()) < 0) {
          violations.accept("one epoch has two workers: %s and %s".formatted(first, second));
        }
        if (first.endMicros() < second.startMicros() && first.epoch() > second.epoch()) {
          violations.accept("the epoch decreased from %s to %s".formatted(first, second));
        }
        if (first.epoch() < second.epoch() && first.version() > second.version()) {
          violations.accept(
              "an outdated epoch has a higher version: %s and %s".formatted(first, second));
        }
      }
    }
  }
}
