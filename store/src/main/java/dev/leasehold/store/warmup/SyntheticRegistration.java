package dev.leasehold.store.warmup;

import dev.leasehold.protocol.shard.LogPosition;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.transport.FrameSource;
import dev.leasehold.transport.Link;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An executor's side of {@link WorkerMessage} for one shard, with {@link SyntheticTurns}. */
final class SyntheticRegistration implements FrameSource {
  private static final WorkerMessage.Credit INITIAL_CREDIT = new WorkerMessage.Credit(256, 1 << 20);
  private static final int LOAD_PERMILLE = 300;

  private final String workerName;
  private final SyntheticWorld world;
  private final ArrayDeque<WorkerMessage.Batch> uncommitted = new ArrayDeque<>();
  private SyntheticTurns turns;
  private @Nullable Link link;
  private boolean isAttached;
  private long registrationId;
  private long lastBatchNumber;

  SyntheticRegistration(String workerName, SyntheticWorld world) {
    this.workerName = workerName;
    this.world = world;
    turns = new SyntheticTurns(world);
  }

  void runStep() {
    if (link != null && isAttached) {
      turns.runTicks();
      link.requestFrame(this);
    }
  }

  void sendRenewal(Link leaseLink, long nowNanos) {
    leaseLink.send(
        new WorkerMessage.Renew(
            nowNanos,
            /* requestedNanos= */ 0,
            /* pauseNanos= */ 0,
            List.of(new WorkerMessage.ExecutorLoad(registrationId, LOAD_PERMILLE))));
    if (link != null && isAttached) {
      link.send(new WorkerMessage.LoadReport(LOAD_PERMILLE, 1 << 20, 1 << 30, List.of()));
    }
  }

  /** Null stands for a closed link. */
  void setLink(@Nullable Link newLink) {
    link = null;
    isAttached = false;
    turns.outputs.clear();
    sealBatch();
    link = newLink;
    if (newLink != null) {
      newLink.send(
          new WorkerMessage.Attach(
              registrationId, workerName, lastBatchNumber, turns.listLeaseHashes()));
      uncommitted.forEach(batch -> newLink.send(batch.toResent()));
    }
  }

  void acceptMessage(Link currentLink, Message message) {
    switch (message) {
      case WorkerMessage.Deliveries deliveries -> {
        acknowledgeBatches(deliveries.committedBatchNumber());
        deliveries.deliveries().forEach(turns::acceptDelivery);
      }
      case WorkerMessage.Attached attached -> {
        registrationId = attached.registrationId();
        isAttached = true;
        acknowledgeBatches(attached.lastBatchNumber());
        currentLink.send(INITIAL_CREDIT);
      }
      case WorkerMessage.Grant(List<WorkerMessage.GrantedObject> objects) -> {
        objects.forEach(granted -> turns.addActivation(granted.header()));
        currentLink.send(
            new WorkerMessage.Credit(
                objects.size(),
                objects.stream().mapToLong(WorkerMessage.GrantedObject::logLength).sum()));
      }
      case WorkerMessage.Prepare prepare when prepare.purpose() == WorkerMessage.Purpose.MOVE ->
          currentLink.send(
              new WorkerMessage.Prepared(
                  prepare.logs().stream().map(LogPosition::objectId).toList(), List.of()));
      case WorkerMessage.Release release -> release.leases().forEach(turns::releaseLease);
      case WorkerMessage.Revoked revoked -> turns.discardActivation(revoked.lease());
      case WorkerMessage.RevokedHashes revoked -> turns.discardActivations(revoked.leaseHashes());
      case WorkerMessage.Expired _ -> {
        turns = new SyntheticTurns(world);
        uncommitted.clear();
        registrationId = 0;
        lastBatchNumber = 0;
        setLink(currentLink);
      }
      default -> {}
    }
  }

  @Override
  public void writeMessages() {
    if (link != null && isAttached) {
      sealBatch();
      if (!turns.outputs.isEmpty()) {
        link.send(new WorkerMessage.ReadResponses(turns.outputs));
        turns.outputs.clear();
      }
    }
  }

  private void sealBatch() {
    if (turns.records.size() > 0) {
      uncommitted.addLast(
          new WorkerMessage.Batch(
              registrationId,
              ++lastBatchNumber,
              /* isResent= */ false,
              /* settingsVersion= */ 0,
              turns.records.toByteArray()));
      turns.records.truncate(0);
      if (link != null) {
        link.send(uncommitted.getLast());
      }
    }
  }

  private void acknowledgeBatches(long batchNumber) {
    uncommitted.removeIf(batch -> batch.batchNumber() <= batchNumber);
  }
}
