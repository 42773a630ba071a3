package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.TurnInput;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences and applies turn records.
 *
 * <p>A record is accepted only under a current lease, with the next version, and with an input that
 * exists and was not consumed before. Otherwise the lease is revoked, so the activation's later
 * records fail too. A message exists only if its sender's record was accepted, so the effects of a
 * message that was delivered early and then lost are rejected in turn.
 */
final class BatchApplier {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchApplier.class);

  private final ShardState state;
  private final LeaseApplier leases;
  private final ShardObserver observer;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT from removing prefetching reads.
  private long sink;

  BatchApplier(ShardState state, LeaseApplier leases, ShardObserver observer) {
    this.state = state;
    this.leases = leases;
    this.observer = observer;
  }

  /** Skips a batch that was applied before. */
  void applyBatch(Command.Batch batch, PreparedCommand prepared) {
    Registration registration = state.registrations.get(batch.registrationId());
    if (registration != null) {
      if (batch.batchNumber() != registration.lastBatchNumber + 1) {
        prepared.messages.forEach(InboxMessage::markRemoved);
        return;
      }
      registration.lastBatchNumber++;
    }
    boolean acceptsCalls = !batch.isResent() || batch.settingsVersion() == state.settings.version();
    int messageIndex = 0;
    for (int index = 0; index < prepared.records.size(); index++) {
      prefetchGroup(prepared, batch.records(), index, messageIndex);
      ParsedRecord record = prepared.records.get(index);
      boolean isAccepted = tryApplyRecord(registration, record, batch.records(), acceptsCalls);
      state.rejectedRecordCount += isAccepted ? 0 : 1;
      while (messageIndex < record.messageEndIndex) {
        InboxMessage message = prepared.messages.get(messageIndex++);
        if (isAccepted) {
          state.messages.addMessage(message);
          state.localMessageCount++;
        } else {
          message.markRemoved();
        }
      }
    }
    if (registration != null) {
      observer.onBatchApplied(registration, batch.records().length);
    }
  }

  /**
   * Other threads wrote the batch, and its objects are cold. Independent reads overlap the misses.
   */
  private void prefetchGroup(PreparedCommand prepared, byte[] buffer, int index, int messageIndex) {
    if (index % ObjectTable.PREFETCHED_OBJECT_COUNT != 0) {
      return;
    }
    List<ParsedRecord> group =
        prepared.records.subList(
            index, Math.min(prepared.records.size(), index + ObjectTable.PREFETCHED_OBJECT_COUNT));
    state.objects.prefetchObjects(prepared.records, index);
    long sum = 0;
    for (int offset = 0; offset < group.size(); offset++) {
      ParsedRecord record = group.get(offset);
      sum +=
          (long) buffer[record.dataOffset]
              + buffer[record.dataOffset + record.dataLength]
              + (record.input instanceof TurnInput.Tick ? 1 : 0)
              + (record.extras == null ? 0 : record.extras.readCacheLines());
    }
    for (int next = messageIndex; next < group.getLast().messageEndIndex; next++) {
      sum += prepared.messages.get(next).getPosition() + prepared.messages.get(next).id.index();
    }
    sink = sum;
    state.objects.prefetchLogEnd();
    state.messages.prefetchInputs(group);
  }

  private boolean tryApplyRecord(
      @Nullable Registration registration,
      ParsedRecord record,
      byte[] buffer,
      boolean acceptsCalls) {
    StoredObject object = state.objects.getCached(record);
    if (object == null || !object.isLeasedTo(registration, record.epoch)) {
      return false;
    }
    if (!object.isNextRecord(record) || !tryConsumeInput(object, record, acceptsCalls)) {
      LOGGER.debug(
          "Revoking {}: rejected version {}, release {} and input {}",
          object.id,
          record.version,
          record.release,
          record.input);
      leases.revokeLease(object);
      return false;
    }
    state.objects.markModified(object);
    object.advanceHeader(record);
    state.setStatusFlags(object, record.flags);
    state.objects.appendLog(object, buffer, record.dataOffset, record.dataLength, record.flags);
    if (record.extras != null) {
      applyExtras(object, record.extras);
    }
    if ((record.flags & ObjectFlags.RELEASE) != 0) {
      leases.endLease(object);
    }
    return true;
  }

  /** Returns false, and changes nothing, if the input is not available. */
  private boolean tryConsumeInput(StoredObject object, ParsedRecord record, boolean acceptsCalls) {
    if (record.input instanceof TurnInput.MessageId id) {
      return state.messages.consumeMessage(id, object, observer);
    } else if (record.input instanceof TurnInput.Tick tick) {
      return tick.tickNumber() == object.tickNumber + 1;
    } else if (record.input instanceof TurnInput.Call call) {
      StoredCallKey key = requireNonNull(record.getExtras().consumedCall);
      if (!acceptsCalls || !state.calls.canConsume(key)) {
        return false;
      }
      state.calls.startCall(key, call.digest());
      observer.onCallConsumed(key, call.digest());
    } else if (record.input instanceof TurnInput.ChannelPosition position) {
      return state.tryReceive(position.sourceShardId(), position.sequence());
    }
    return true;
  }

  private void applyExtras(StoredObject object, ParsedRecord.Extras extras) {
    for (ParsedRecord.RemoteMessage message : extras.remoteMessages) {
      observer.onMessageSent(
          message.shardId(),
          state.outboxes[message.shardId()].append(
              message.sender(), message.targets(), message.payload()));
    }
    for (byte[] event : extras.events) {
      state.appendEvent(object, event);
      observer.onEvent(object, event);
    }
    for (ParsedRecord.Reply reply : extras.replies) {
      if (state.calls.finishCall(reply.call(), reply.reply())) {
        observer.onCallFinished(reply.call(), reply.reply());
      }
    }
    if (extras.deadLetter != null) {
      state.deadLetters.put(object.id, object.version, extras.deadLetter);
    }
  }
}
