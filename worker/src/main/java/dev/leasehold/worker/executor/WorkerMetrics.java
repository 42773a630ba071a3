package dev.leasehold.worker.executor;

import dev.leasehold.transport.FailoverTimeline;
import dev.leasehold.transport.HopStages;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The meters that all executors of a process share. */
public final class WorkerMetrics {
  private static final String KEPT_CHANGES = "leasehold.script.kept.changes";
  private static final int MAX_FUNCTION_COUNT = 100;

  /** One of this many inputs has its time in the mailbox recorded. */
  private static final int QUEUE_SAMPLE_INTERVAL = 16;

  private static final int MAX_RELEASE_COUNT = 4;
  private static final int MAX_TOPIC_COUNT = 16;

  final LongAdder turns;
  final LongAdder ticks;
  final LongAdder signals;
  final LongAdder droppedSignals;
  final LongAdder frames;
  final LongAdder objectMessages;
  final LongAdder localMessages;
  final LongAdder activations;
  final LongAdder revokedLeases;
  final LongAdder expiredRegistrations;
  final LongAdder rejectedCalls;
  final LongAdder deadLetters;
  final LongAdder batches;
  final LongAdder batchBytes;

  final AtomicLong lastRecoveryMillis = new AtomicLong();
  final Timer tickLateness;
  final FailoverTimeline<FailoverStep> timeline = new FailoverTimeline<>(FailoverStep.class);

  /** From the end of a batch until the worker learns of its commit. */
  final Timer batchCommits;

  private final Timer commandQueueDelays;
  private final Timer messageQueueDelays;
  private final RecentSeries<Counter> scriptErrors;
  private final RecentSeries<Counter> keptChanges;
  private final RecentSeries<DistributionSummary> feedLags;
  private final MeterRegistry registry;

  public WorkerMetrics(MeterRegistry registry) {
    this.registry = registry;
    scriptErrors =
        new RecentSeries<>(
            registry,
            MAX_RELEASE_COUNT,
            release -> registry.counter("leasehold.script.errors", "release", release));
    feedLags = new RecentSeries<>(registry, MAX_TOPIC_COUNT, this::registerFeedLag);
    // Without a label, so that the metric exists on a healthy worker.
    registerFeedLag("");
    keptChanges =
        new RecentSeries<>(
            registry,
            MAX_FUNCTION_COUNT,
            function -> registry.counter(KEPT_CHANGES, "function", function));
    // The series of a function appears only with its first count.
    registry.counter(KEPT_CHANGES, "function", "");
    turns = registerCounter("leasehold.turns", "Turns run, including reads, signals and frames");
    ticks = registerCounter("leasehold.ticks", "Ticks run");
    signals = registerCounter("leasehold.signals", "Signals run");
    droppedSignals =
        registerCounter(
            "leasehold.signals.dropped", "Signals that reached this worker and were not run");
    frames = registerCounter("leasehold.frames", "Frames run");
    objectMessages =
        registerCounter(
            "leasehold.object.messages", "Calls and sends from objects that were handled");
    localMessages =
        registerCounter(
            "leasehold.local.messages",
            "Calls, sends and responses that ran on the sender's executor without being logged");
    activations = registerCounter("leasehold.activations", "Objects loaded");
    revokedLeases =
        registerCounter("leasehold.leases.revoked", "Object leases that a shard revoked");
    expiredRegistrations =
        registerCounter("leasehold.registrations.expired", "Registrations that a shard expired");
    rejectedCalls =
        registerCounter("leasehold.calls.overloaded", "Client calls rejected as overloaded");
    deadLetters = registerCounter("leasehold.dead.letters", "Sends and timers that failed");
    batches = registerCounter("leasehold.batches", "Batches of turn records sent");
    batchBytes = registerCounter("leasehold.batch.bytes", "Bytes of turn records sent");
    Gauge.builder("leasehold.recovery.last.millis", lastRecoveryMillis::get)
        .description(
            "Wall-clock time at which the latest ticking object resumed after its lease had expired")
        .register(registry);
    timeline.addGauges(
        (step, edge, seconds) ->
            Gauge.builder(FailoverTimeline.METRIC_NAME, seconds)
                .description(FailoverTimeline.METRIC_DESCRIPTION)
                .tags("step", step, "edge", edge)
                .register(registry));
    batchCommits = HopStages.registerTimer(registry, "batch_acknowledgement");
    commandQueueDelays = HopStages.registerTimer(registry, "command_queue");
    messageQueueDelays = HopStages.registerTimer(registry, "message_queue");
    tickLateness =
        Timer.builder("leasehold.tick.lateness")
            .description(
                "Time from a tick's planned time to its start, or until now if it cannot start")
            .register(registry);
  }

  /**
   * Samples the time from the arrival of {@code input} to {@code nowNanos}, when its turn starts.
   */
  void sampleQueueDelay(Input input, long nowNanos) {
    if (ThreadLocalRandom.current().nextInt(QUEUE_SAMPLE_INTERVAL) == 0) {
      (input instanceof Input.FromClient ? commandQueueDelays : messageQueueDelays)
          .record(nowNanos - input.arrivalNanos(), TimeUnit.NANOSECONDS);
    }
  }

  void countScriptError(int release) {
    scriptErrors.getMeter(Integer.toString(release)).increment();
  }

  void recordFeedLag(String topic, long byteCount) {
    feedLags.getMeter(topic).record((double) byteCount);
  }

  /** Its maximum covers the last two to three minutes. */
  private DistributionSummary registerFeedLag(String topic) {
    return DistributionSummary.builder("leasehold.feed.lag")
        .baseUnit("bytes")
        .description(
            "Unacknowledged entries of a topic that exceeds its retention, at each new entry")
        .tag("topic", topic)
        .register(registry);
  }

  /** See {@link dev.leasehold.script.StepResult#hasKeptChanges}. */
  void countKeptChanges(String qualifiedName) {
    keptChanges.getMeter(qualifiedName).increment();
  }

  private LongAdder registerCounter(String name, String description) {
    LongAdder count = new LongAdder();
    FunctionCounter.builder(name, count, LongAdder::sum)
        .description(description)
        .register(registry);
    return count;
  }
}
