package dev.leasehold.benchmark.store;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.protocol.shard.WorkerMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/** The executor's side of {@link WorkerMessage} on one link, for the records of a generator. */
final class SyntheticRegistration {
  private static final WorkerMessage.Credit INITIAL_CREDIT =
      new WorkerMessage.Credit(1024, 16 << 20);

  private record SentBatch(long number, int recordCount, int byteCount, long sendNanos) {}

  private final Consumer<Message> link;
  private final TurnGenerator turns;
  private final FleetStatistics statistics;
  private final ByteWriter openBatch = new ByteWriter();
  private final ArrayDeque<SentBatch> uncommittedBatches = new ArrayDeque<>();
  private Load load = Load.NONE;
  private long registrationId;
  private long settingsVersion;
  private long lastBatchNumber;
  private int openRecordCount;
  private boolean hasSentRecently;

  SyntheticRegistration(Consumer<Message> link, TurnGenerator turns, FleetStatistics statistics) {
    this.link = link;
    this.turns = turns;
    this.statistics = statistics;
  }

  void setLoad(Load newLoad) {
    load = newLoad;
    runTurns();
  }

  /** Sends a partial batch if none has become full since the previous call. */
  void flushIfIdle() {
    if (!hasSentRecently && openRecordCount > 0) {
      sendBatch();
    }
    hasSentRecently = false;
  }

  void onMessage(Message message) {
    switch (message) {
      case WorkerMessage.Deliveries deliveries -> {
        acknowledgeBatches(deliveries.committedBatchNumber());
        turns.addDeliveries(deliveries.deliveries());
        runTurns();
      }
      case WorkerMessage.Attached attached -> {
        registrationId = attached.registrationId();
        settingsVersion = attached.settings().version();
        link.accept(INITIAL_CREDIT);
        statistics.attachedRegistrationCount.increment();
      }
      case WorkerMessage.Grant grant -> {
        grant.objects().forEach(granted -> turns.addObject(granted.header()));
        returnCredit(grant.objects());
      }

      case WorkerMessage.SettingsChanged changed -> applySettings(changed.settings().version());
      // Objects stay with their first owner, and the limit on open calls replaces backpressure.
      case WorkerMessage.Throttle _ -> {}
      case WorkerMessage.Prepare _, WorkerMessage.ChannelOutage _ -> {}
      case WorkerMessage.LowDiskSpace _, WorkerMessage.TurnLimit _ -> {}
      default ->
          throw new IllegalStateException("registration " + registrationId + " got " + message);
    }
  }

  private void applySettings(long version) {
    settingsVersion = version;
    link.accept(new WorkerMessage.SettingsApplied(version));
  }

  private void returnCredit(List<WorkerMessage.GrantedObject> objects) {
    link.accept(
        new WorkerMessage.Credit(
            objects.size(),
            objects.stream().mapToLong(WorkerMessage.GrantedObject::logLength).sum()));
  }

  private void runTurns() {
    while (uncommittedBatches.size() < load.maxUncommittedBatchCount()) {
      TurnRecord record = turns.runTurn(load);
      if (record == null) {
        return;
      }
      TurnRecord.CODEC.write(openBatch, record);
      if (++openRecordCount >= load.recordsPerBatch()) {
        sendBatch();
      }
    }
  }

  private void sendBatch() {
    uncommittedBatches.addLast(
        new SentBatch(++lastBatchNumber, openRecordCount, openBatch.size(), System.nanoTime()));
    link.accept(
        new WorkerMessage.Batch(
            registrationId,
            lastBatchNumber,
            /* isResent= */ false,
            settingsVersion,
            openBatch.toByteArray()));
    openBatch.truncate(0);
    openRecordCount = 0;
    hasSentRecently = true;
  }

  private void acknowledgeBatches(long committedBatchNumber) {
    long nowNanos = System.nanoTime();
    while (!uncommittedBatches.isEmpty()
        && uncommittedBatches.getFirst().number() <= committedBatchNumber) {
      SentBatch batch = uncommittedBatches.removeFirst();
      statistics.commitLatencies.recordNanos(nowNanos - batch.sendNanos());
      statistics.committedBatchCount.increment();
      statistics.committedBytes.add(batch.byteCount());
      statistics.committedRecordCount.add(batch.recordCount());
    }
  }
}
