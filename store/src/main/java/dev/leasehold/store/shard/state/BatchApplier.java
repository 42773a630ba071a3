package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences and applies turn records.
 *
 * <p>A record is accepted only under a current lease, with the next version, and with an input that
 * was not consumed before. Otherwise the lease is revoked, so the activation's later records fail
 * too.
 */
final class BatchApplier {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchApplier.class);

  private final ShardState state;
  private final LeaseApplier leases;
  private final ShardObserver observer;

  BatchApplier(ShardState state, LeaseApplier leases, ShardObserver observer) {
    this.state = state;
    this.leases = leases;
    this.observer = observer;
  }

  /**
   * Skips a batch that was applied before. {@link Command.ResentBatch} explains {@code
   * acceptsCalls}.
   */
  void applyBatch(Command.Batch batch, boolean acceptsCalls) {
    Registration registration = state.registrations.get(batch.registrationId());
    if (registration != null) {
      if (batch.batchNumber() != registration.lastBatchNumber + 1) {
        return;
      }
      registration.lastBatchNumber++;
    }
    ByteReader input = new ByteReader(batch.records());
    List<TurnRecord> records = new ArrayList<>();
    try {
      while (input.hasRemaining()) {
        records.add(TurnRecord.CODEC.read(input));
      }
    } catch (DecodingException error) {
      LOGGER.error(
          "Expiring registration {}: batch {} is malformed",
          batch.registrationId(),
          batch.batchNumber(),
          error);
      leases.expireRegistration(batch.registrationId());
      return;
    }
    state.objects.prefetchObjects(records, TurnRecord::objectId);
    for (TurnRecord record : records) {
      StoredObject object = state.objects.getCached(record.objectId());
      if (object == null || !object.isLeasedTo(registration, record.epoch())) {
        state.rejectedRecordCount++;
      } else if (isNextTurn(object, record)
          && (acceptsCalls || !(record.input() instanceof TurnInput.Call))) {
        applyRecord(object, record);
      } else {
        LOGGER.warn(
            "Revoking {}: rejected version {}, release {} and input {}",
            object.toHeader(),
            record.version(),
            record.release(),
            record.input());
        state.rejectedRecordCount++;
        leases.revokeLease(object);
      }
    }
    if (registration != null) {
      observer.onBatchApplied(registration);
    }
  }

  private boolean isNextTurn(StoredObject object, TurnRecord record) {
    if (record.version() != object.version + 1 || record.release() < object.release) {
      return false;
    }
    return switch (record.input()) {
      case TurnInput.MessageId message ->
          message.sourceShardId() >= 0
              && message.sourceShardId() < state.consumedSets.length
              && state.consumedSets[message.sourceShardId()].canAdd(message.sequence());
      case TurnInput.Tick tick -> tick.tickNumber() == object.tickNumber + 1;
      case TurnInput.Call call -> state.calls.canConsume(new CallIdentity(object.id, call.key()));
      case TurnInput.None _ -> true;
    };
  }

  private void applyRecord(StoredObject object, TurnRecord record) {
    object.version = record.version();
    object.release = record.release();
    object.wakeTimeMillis = record.wakeTimeMillis();
    state.setStatusFlags(object, record.flags());
    if ((record.flags() & ObjectFlags.RECOVERING) == 0) {
      object.failureCount = 0;
    }
    state.objects.appendLog(object, record.data(), record.flags());
    consumeInput(object, record.input());
    for (int index = 0; index < record.messages().size(); index++) {
      sendMessage(object.id, record.messages().get(index));
    }
    for (int index = 0; index < record.events().size(); index++) {
      state.appendEvent(object, record.events().get(index));
      observer.onEvent(object, record.events().get(index));
    }
    for (int index = 0; index < record.replies().size(); index++) {
      saveReply(object, record.input(), record.replies().get(index));
    }
    if (record.deadLetter() != null) {
      state.deadLetters.put(object.id, object.version, record.deadLetter());
    }
    if ((record.flags() & ObjectFlags.RELEASE) != 0) {
      leases.endLease(object);
    }
  }

  private void consumeInput(StoredObject object, TurnInput input) {
    switch (input) {
      case TurnInput.MessageId message -> {
        state.consumedSets[message.sourceShardId()].add(message.sequence());
        observer.onMessageConsumed(message);
      }
      case TurnInput.Tick tick -> object.tickNumber = tick.tickNumber();
      case TurnInput.Call call -> {
        CallIdentity identity = new CallIdentity(object.id, call.key());
        state.calls.startCall(identity, call.digest());
        observer.onCallConsumed(identity, call.digest());
      }
      case TurnInput.None _ -> {}
    }
  }

  private void saveReply(StoredObject object, TurnInput input, TurnRecord.CallReply reply) {
    CallKey key =
        reply.key() == null && input instanceof TurnInput.Call call ? call.key() : reply.key();
    if (key == null) {
      return;
    }
    CallIdentity identity = new CallIdentity(object.id, key);
    if (state.calls.finishCall(identity, reply.reply())) {
      observer.onCallFinished(identity, reply.reply());
    }
  }

  private void sendMessage(String sender, TurnRecord.OutgoingMessage message) {
    int shardCount = state.outboxes.length;
    if (message.targets().size() == 1) {
      appendToOutbox(
          ObjectIds.getShardId(message.targets().getFirst(), shardCount),
          sender,
          message.targets(),
          message.payload());
      return;
    }
    Map<Integer, List<String>> targetsByShard = new HashMap<>();
    for (String target : message.targets()) {
      targetsByShard
          .computeIfAbsent(ObjectIds.getShardId(target, shardCount), _ -> new ArrayList<>())
          .add(target);
    }
    targetsByShard.forEach(
        (shardId, targets) -> appendToOutbox(shardId, sender, targets, message.payload()));
  }

  private void appendToOutbox(int shardId, String sender, List<String> targets, byte[] payload) {
    observer.onMessageSent(shardId, state.outboxes[shardId].append(sender, targets, payload));
  }
}
