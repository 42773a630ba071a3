package dev.leasehold.benchmark.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The outcomes of the commands that fell due during one phase of a run. Thread-safe. */
public final class CommandStatistics {
  /** What a generator needs to keep the statistics of a phase for the coordinator. */
  public record Definition(
      @Nullable String hotObject,
      Set<String> failedObjects,
      List<LatencyTimeline.Intervals> timelines) {
    public CommandStatistics createStatistics(ReferenceClock clock) {
      return new CommandStatistics(
          hotObject,
          failedObjects,
          timelines.stream()
              .map(
                  intervals ->
                      new LatencyTimeline(
                          clock.convertToLocalNanos(intervals.originNanos()),
                          Duration.ofNanos(intervals.intervalNanos())))
              .toList());
    }
  }

  /** What a generator has recorded since its previous increment. Histograms are encoded. */
  public record Increment(
      Map<String, byte[]> latenciesByMethod,
      List<byte[]> otherLatencies,
      List<Map<Long, byte[]>> timelines,
      Map<String, Long> outcomeCounts,
      Map<String, Long> recoveryNanosByPart) {}

  private final Map<String, LatencySummary.Recorder> recordersByMethod = new ConcurrentHashMap<>();
  private final LatencySummary.Recorder unaffectedRecorder = new LatencySummary.Recorder();
  private final Map<String, LongAdder> outcomeCounts = new ConcurrentHashMap<>();
  private final LatencySummary.Recorder hotObjectRecorder = new LatencySummary.Recorder();
  private final LatencySummary.Recorder eventRecorder = new LatencySummary.Recorder();
  private final LatencySummary.Recorder adminRecorder = new LatencySummary.Recorder();
  private final LatencySummary.Recorder generatorRecorder = new LatencySummary.Recorder();
  private final RecoveryMeter recoveryMeter = new RecoveryMeter();
  private final @Nullable String hotObject;
  private final Set<String> failedObjects;
  private final List<LatencyTimeline> timelines;

  /** For commands that are checked but not reported. */
  public CommandStatistics() {
    this(null, Set.of(), List.of());
  }

  /**
   * Creates the statistics of a phase.
   *
   * @param failedObjects the objects on the workers that fail during the phase
   * @param timelines also receive the latency of every command
   */
  public CommandStatistics(
      @Nullable String hotObject, Set<String> failedObjects, List<LatencyTimeline> timelines) {
    this.hotObject = hotObject;
    this.failedObjects = failedObjects;
    this.timelines = timelines;
  }

  public Definition getDefinition() {
    return new Definition(
        hotObject, failedObjects, timelines.stream().map(LatencyTimeline::getIntervals).toList());
  }

  /** Removes and returns everything that was recorded. */
  public Increment drainIncrement() {
    Map<String, Long> counts = new HashMap<>();
    outcomeCounts.forEach((outcome, count) -> counts.put(outcome, count.sumThenReset()));
    return new Increment(
        LatencySummary.Recorder.drainAll(recordersByMethod),
        listOtherRecorders().stream().map(LatencySummary.Recorder::drainEncoded).toList(),
        timelines.stream().map(LatencyTimeline::drainEncoded).toList(),
        counts,
        recoveryMeter.getElapsedNanosByPart());
  }

  /** {@code increment} comes from statistics with the same {@link Definition}. */
  public void addIncrement(Increment increment) {
    LatencySummary.Recorder.addAll(recordersByMethod, increment.latenciesByMethod());
    for (int index = 0; index < increment.otherLatencies().size(); index++) {
      listOtherRecorders().get(index).addEncoded(increment.otherLatencies().get(index));
    }
    for (int index = 0; index < timelines.size(); index++) {
      timelines.get(index).addEncoded(increment.timelines().get(index));
    }
    increment
        .outcomeCounts()
        .forEach(
            (outcome, count) ->
                outcomeCounts.computeIfAbsent(outcome, _ -> new LongAdder()).add(count));
    recoveryMeter.addElapsedNanos(increment.recoveryNanosByPart());
  }

  private List<LatencySummary.Recorder> listOtherRecorders() {
    return List.of(unaffectedRecorder, hotObjectRecorder, eventRecorder, generatorRecorder);
  }

  public RecoveryMeter getRecoveryMeter() {
    return recoveryMeter;
  }

  public LatencySummary summarizeHotObject() {
    return hotObjectRecorder.summarize();
  }

  /** Summarizes the times from sending a command until each subscriber had its event. */
  public LatencySummary summarizeEvents() {
    return eventRecorder.summarize();
  }

  public LatencySummary summarizeAdminRequests() {
    return adminRecorder.summarize();
  }

  /** Summarizes the time that the generator adds to a command. */
  public LatencySummary summarizeGeneratorDelay() {
    return generatorRecorder.summarize();
  }

  /** Summarizes the commands whose method matches {@code methodFilter}. */
  public LatencySummary summarize(Predicate<String> methodFilter) {
    var total = new LatencySummary.Recorder();
    recordersByMethod.forEach(
        (method, recorder) -> {
          if (methodFilter.test(method)) {
            recorder.addTo(total);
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

  /** Returns the counts of the outcomes that {@link LoadGenerator} defines. */
  public Map<String, Long> getOutcomeCounts() {
    Map<String, Long> counts = new TreeMap<>();
    outcomeCounts.forEach((outcome, count) -> counts.put(outcome, count.sum()));
    return counts;
  }

  public void countOutcome(String outcome) {
    outcomeCounts.computeIfAbsent(outcome, _ -> new LongAdder()).increment();
  }

  public void recordAdminRequest(long latencyNanos) {
    adminRecorder.recordNanos(latencyNanos);
  }

  void recordEvent(long latencyNanos) {
    eventRecorder.recordNanos(latencyNanos);
  }

  void recordGeneratorDelay(long delayNanos) {
    generatorRecorder.recordNanos(delayNanos);
  }

  void recordIfHot(Command command, long latencyNanos) {
    if (hotObject != null && command.reachesObject(hotObject)) {
      hotObjectRecorder.recordNanos(latencyNanos);
    }
  }

  void recordLatency(String method, long dueNanos, long latencyNanos) {
    for (LatencyTimeline timeline : timelines) {
      timeline.recordLatency(dueNanos, latencyNanos);
    }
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
