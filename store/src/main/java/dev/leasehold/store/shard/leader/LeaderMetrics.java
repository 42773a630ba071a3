package dev.leasehold.store.shard.leader;

import dev.leasehold.store.shard.state.ShardState;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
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

  LeaderMetrics(LeaderTerm term, Placement placement) {
    registry = term.context.meterRegistry();
    tags = Tags.of("shard", Integer.toString(term.context.shardId()));
    state = term.state;
    meters.add(
        FunctionTimer.builder(
                "leasehold.shard.commit",
                term.proposer,
                Proposer::getCommittedCount,
                Proposer::getCommitNanos,
                TimeUnit.NANOSECONDS)
            .description("Log entries, from proposal to commit")
            .tags(tags)
            .register(registry));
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
        _ -> placement.getInputCount());
    addGauge(
        "leasehold.shard.outbox.messages",
        "Sent messages that are not acknowledged",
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

  void close() {
    meters.forEach(registry::remove);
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
