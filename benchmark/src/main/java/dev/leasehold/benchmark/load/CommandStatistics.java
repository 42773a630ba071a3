package dev.leasehold.benchmark.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** The outcomes of the commands that fell due during one phase of a run. Thread-safe. */
public final class CommandStatistics {
  private final Map<String, LatencySummary.Recorder> recordersByMethod = new ConcurrentHashMap<>();
  private final LatencySummary.Recorder unaffectedRecorder = new LatencySummary.Recorder();
  private final Map<String, LongAdder> outcomeCounts = new ConcurrentHashMap<>();
  private final Set<String> failedObjects;

  /** Takes the objects on the worker that fails during the phase; none in other phases. */
  public CommandStatistics(Set<String> failedObjects) {
    this.failedObjects = failedObjects;
  }

  /** Summarizes the commands whose method matches {@code methodFilter}. */
  public LatencySummary summarize(Predicate<String> methodFilter) {
    var total = new LatencySummary.Recorder();
    recordersByMethod.forEach(
        (method, recorder) -> {
          if (methodFilter.test(method)) {
            total.addAll(recorder);
          }
        });
    return total.summarize();
  }

  public Map<String, LatencySummary> summarizeByMethod() {
    Map<String, LatencySummary> summaries = new TreeMap<>();
    recordersByMethod.forEach((method, recorder) -> summaries.put(method, recorder.summarize()));
    return summaries;
  }

  /** Summarizes the commands that used neither the failed worker's gateway nor its objects. */
  public LatencySummary summarizeUnaffected() {
    return unaffectedRecorder.summarize();
  }

  /** Returns the counts of refusals by reason, of retries by cause, and of unsent commands. */
  public Map<String, Long> getOutcomeCounts() {
    Map<String, Long> counts = new TreeMap<>();
    outcomeCounts.forEach((outcome, count) -> counts.put(outcome, count.sum()));
    return counts;
  }

  void countOutcome(String outcome) {
    outcomeCounts.computeIfAbsent(outcome, _ -> new LongAdder()).increment();
  }

  void recordLatency(String method, long latencyNanos) {
    recordersByMethod
        .computeIfAbsent(method, _ -> new LatencySummary.Recorder())
        .recordNanos(latencyNanos);
  }

  void recordUnaffected(long latencyNanos) {
    if (!failedObjects.isEmpty()) {
      unaffectedRecorder.recordNanos(latencyNanos);
    }
  }

  boolean reachesFailedObject(Command command, JsonNode reply) {
    return !failedObjects.isEmpty()
        && (failedObjects.contains(command.object())
            || !Collections.disjoint(failedObjects, command.relatedObjects())
            || namesFailedObject(reply.path("result"))
            || namesFailedObject(reply.path("error").path("details")));
  }

  private boolean namesFailedObject(JsonNode fields) {
    for (JsonNode value : fields) {
      if (value.isTextual() && failedObjects.contains(value.textValue())) {
        return true;
      }
    }
    return false;
  }
}
