package dev.leasehold.store.shard.leader;

import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.transport.DurationSum;
import dev.leasehold.transport.FailoverTimeline;
import dev.leasehold.transport.HopStages;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * The meters of a shard, exported by its leader only, so that a sum over nodes counts each shard
 * once. They read plain fields without synchronization.
 */
final class LeaderMetrics {
  private final MeterRegistry registry;
  private final Tags tags;
  private final ShardState state;
  private final List<Meter> meters = new ArrayList<>();

  /** From the decoding of a batch on a socket thread until the sequencer takes it. */
  final Timer receiveDelays;

  final DurationSum timerDelays = new DurationSum();
  long appliedRecordCount;

  LeaderMetrics(
      ShardContext context,
      ShardState state,
      Proposer proposer,
      Placement placement,
      CallDispatcher calls) {
    this.state = state;
    registry = context.meterRegistry();
    String shard = Integer.toString(context.shardId());
    tags = Tags.of("shard", shard);
    addTimer(
        "leasehold.shard.timer.lateness",
        "Lateness of a periodic timer of the sequencer",
        tags,
        timerDelays);
    addCounter(
        "leasehold.shard.records",
        "Turn records that this leader has applied",
        _ -> appliedRecordCount);
    addTimer(
        "leasehold.shard.commit",
        "Log entries, from proposal to commit",
        tags,
        proposer.commitTimes);
    receiveDelays = HopStages.registerTimer(registry, "sequencer_queue", shard);
    Timer commits = HopStages.registerTimer(registry, "commit", shard);
    proposer.commitTimes.copyTo(commits);
    Collections.addAll(meters, receiveDelays, commits);

    addGauge(
        "leasehold.shard.backlog.bytes",
        "Waiting messages that have moved to storage",
        ShardState::getStoredMessageBytes);
    addGauge(
        "leasehold.shard.dead.letter.bytes",
        "Stored dead letters",
        _ -> state.deadLetters.getByteCount());
    addGauge(
        "leasehold.shard.permanent.call.bytes",
        "Call IDs that never expire, with their replies",
        _ -> state.calls.getPermanentBytes());
    addGauge(
        "leasehold.shard.permanent.call.limit.bytes",
        "The size of those above which new ones are refused",
        _ -> calls.permanentCallLimit.computeLimitBytes());
    addGauge("leasehold.shard.objects", "Stored objects", _ -> state.getObjectCount());
    addGauge(
        "leasehold.shard.registrations",
        "Live registrations of executors",
        _ -> state.registrations.size());
    addGauge(
        "leasehold.shard.unowned.objects",
        "Objects that wait for an owner",
        _ -> placement.getUnownedCount());
    addGauge(
        "leasehold.shard.queued.inputs",
        "Calls and messages whose consumption is not committed",
        _ -> calls.getQueuedInputCount());
    addGauge(
        "leasehold.shard.outbox.messages",
        "Messages to other shards that are not acknowledged",
        ShardState::getOutboxSize);
    addCounter(
        "leasehold.shard.sent.messages",
        "Committed messages between objects",
        ShardState::getSentMessageCount);
    addCounter(
        "leasehold.shard.rejected.writes",
        "Turn records refused by fencing",
        _ -> state.getRejectedRecordCount());
    addCounter(
        "leasehold.shard.expired.registrations",
        "Registrations whose lease expired",
        ShardState::getExpiredRegistrationCount);
  }

  void addTimeline(FailoverTimeline<?> timeline) {
    timeline.addGauges(
        (step, edge, seconds) ->
            meters.add(
                Gauge.builder(FailoverTimeline.METRIC_NAME, seconds)
                    .description(FailoverTimeline.METRIC_DESCRIPTION)
                    .tags(tags.and("step", step, "edge", edge))
                    .register(registry)));
  }

  void close() {
    meters.forEach(registry::remove);
  }

  void addPlanner(GroupMoves moves, WorkerHealth health) {
    addCounter(
        "leasehold.shard.planned.moves",
        "Objects that began to move for balance",
        _ -> moves.getMoveCount());
    addGauge(
        "leasehold.shard.slow.workers",
        "Workers that get no objects because they are slow",
        _ -> health.getSlowWorkerCount());
  }

  private void addTimer(String name, String description, Tags timerTags, DurationSum durations) {
    meters.add(
        FunctionTimer.builder(
                name,
                durations,
                DurationSum::getCount,
                DurationSum::getTotalNanos,
                TimeUnit.NANOSECONDS)
            .description(description)
            .tags(timerTags)
            .register(registry));
  }

  private void addGauge(String name, String description, ToLongFunction<ShardState> reader) {
    meters.add(
        Gauge.builder(name, state, reader::applyAsLong)
            .description(description)
            .tags(tags)
            .register(registry));
  }

  private void addCounter(String name, String description, ToLongFunction<ShardState> reader) {
    meters.add(
        FunctionCounter.builder(name, state, reader::applyAsLong)
            .description(description)
            .tags(tags)
            .register(registry));
  }
}
