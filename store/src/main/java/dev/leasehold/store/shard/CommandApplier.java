package dev.leasehold.store.shard;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.protocol.shard.WorldSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deterministic state machine that enforces the promises. It reads no clock, so every replica
 * computes the same state.
 *
 * <p>A turn record is accepted only under a current lease, with the next version, and with an input
 * that was not consumed before. Otherwise the lease is revoked, so the activation's later records
 * fail too.
 */
final class CommandApplier {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommandApplier.class);
  private static final ShardResponse DONE = new ShardResponse.Done();

  private final ShardState state;
  private ShardObserver observer = ShardObserver.NONE;

  CommandApplier(ShardState state) {
    this.state = state;
  }

  void setObserver(ShardObserver observer) {
    this.observer = observer;
  }

  ShardResponse applyCommand(Command command) {
    switch (command) {
      case Command.Batch batch -> applyBatch(batch, true);
      case Command.ResentBatch resent ->
          applyBatch(resent.batch(), resent.settingsVersion() == state.settings.version());
      case Command.Barrier _ -> {}
      case Command.Register register -> {
        long id = ++state.lastRegistrationId;
        state.registrations.put(
            id, new Registration(new Registration.Row(id, register.workerName(), 0)));
      }
      case Command.Expire expire -> expireRegistration(expire.registrationId());
      case Command.Acquire acquire -> acquireLeases(acquire);
      case Command.Revoke revoke -> {
        StoredObject object = state.objects.getCached(revoke.objectId());
        if (object != null && object.owner != null && object.epoch == revoke.epoch()) {
          revokeLease(object);
        }
      }
      case Command.TrimOutbox trim ->
          state.outboxes[trim.targetShardId()].trim(new ConsumedSet(trim.consumed()));
      case Command.AdvanceWatermark advance -> state.calls.advanceWatermark(advance.timeMillis());
      case Command.SetSettings set -> setSettings(set.settings());
      case Command.SetQuarantine set ->
          setQuarantine(state.objects.load(set.objectId()), set.quarantine());
      case Command.ResetProbes reset -> resetProbes(state.objects.load(reset.objectId()));
      case Command.DeleteDeadLetter delete ->
          state.deadLetters.delete(delete.objectId(), delete.version());
      case Command.SetImportPhase(long importId, ImportPhase phase) ->
          state.importPhases.compute(importId, (_, _) -> phase == ImportPhase.ENDED ? null : phase);
      case Command.ReserveIds reserve -> {
        return reserveIds(reserve);
      }
      case Command.Import imported -> {
        return importObjects(imported.objects());
      }
    }
    return DONE;
  }

  private void applyBatch(Command.Batch batch, boolean acceptsCalls) {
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
      expireRegistration(batch.registrationId());
      return;
    }
    state.objects.prefetchObjects(records, TurnRecord::objectId);
    for (TurnRecord record : records) {
      StoredObject object = state.objects.getCached(record.objectId());
      if (object == null || !holdsLease(registration, object, record.epoch())) {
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
        revokeLease(object);
      }
    }
    if (registration != null) {
      observer.onBatchApplied(registration);
    }
  }

  private static boolean holdsLease(
      @Nullable Registration registration, StoredObject object, long epoch) {
    return registration != null && object.isOwnedBy(registration) && object.epoch == epoch;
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
    setFlags(object, record.flags());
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
      endLease(object);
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

  private void setFlags(StoredObject object, int flags) {
    state.objectCount +=
        Integer.signum(flags & ObjectFlags.EXISTS)
            - Integer.signum(object.flags & ObjectFlags.EXISTS);
    state.openWorkCount +=
        Integer.signum(flags & ObjectFlags.OPEN_WORK)
            - Integer.signum(object.flags & ObjectFlags.OPEN_WORK);
    object.flags = flags & ObjectFlags.STATUS_MASK;
  }

  private void acquireLeases(Command.Acquire acquire) {
    Registration registration = state.registrations.get(acquire.registrationId());
    if (registration == null) {
      return;
    }
    for (String objectId : acquire.objectIds()) {
      StoredObject object = state.objects.load(objectId);
      if (object.owner == null && !object.hasAnyFlag(ObjectFlags.IMPORT_RESERVED)) {
        object.epoch++;
        registration.addObject(object);
        state.objects.markModified(object);
        state.objects.updateTimerIndex(object);
      }
    }
  }

  private void expireRegistration(long registrationId) {
    Registration registration = state.registrations.remove(registrationId);
    if (registration == null) {
      return;
    }
    observer.onExpired(registration);
    while (!registration.objects.isEmpty()) {
      StoredObject object = registration.objects.getLast();
      object.failureCount++;
      endLease(object);
    }
  }

  private void revokeLease(StoredObject object) {
    if (object.owner != null) {
      observer.onRevoked(object.owner, object);
    }
    endLease(object);
  }

  private void endLease(StoredObject object) {
    if (object.owner != null) {
      object.owner.removeObject(object);
    }
    state.objects.markModified(object);
    state.objects.updateTimerIndex(object);
    observer.onUnowned(object);
  }

  private void setSettings(WorldSettings settings) {
    if (settings.version() <= state.settings.version()) {
      return;
    }
    if (settings.activeRelease() > state.settings.activeRelease()) {
      clearMigrationFailures();
    }
    state.settings = settings;
    observer.onSettingsChanged();
    state.objects.getCachedObjects().stream()
        .filter(object -> isObsolete(object.quarantine))
        .toList()
        .forEach(object -> setQuarantine(object, null));
  }

  private void clearMigrationFailures() {
    for (StoredObject object : state.objects.getCachedObjects()) {
      if (object.hasAnyFlag(ObjectFlags.MIGRATION_FAILED)) {
        object.flags &= ~ObjectFlags.MIGRATION_FAILED;
        state.objects.markModified(object);
      }
    }
  }

  private boolean isObsolete(@Nullable Quarantine quarantine) {
    return quarantine != null && quarantine.release() < state.settings.activeRelease();
  }

  private void resetProbes(StoredObject object) {
    Quarantine quarantine = object.quarantine;
    if (quarantine == null
        ? object.hasAnyFlag(ObjectFlags.PROBING)
        : quarantine.reason().equals(Quarantine.WORKER_DEATHS_REASON)) {
      setQuarantine(object, null);
    }
  }

  private void setQuarantine(StoredObject object, @Nullable Quarantine quarantine) {
    object.quarantine = isObsolete(quarantine) ? null : quarantine;
    object.failureCount = 0;
    object.flags &= ~ObjectFlags.PROBING;
    revokeLease(object);
  }

  private ShardResponse reserveIds(Command.ReserveIds command) {
    List<String> existingObjectIds = new ArrayList<>();
    for (String objectId : command.objectIds()) {
      StoredObject object = state.objects.load(objectId);
      if (!object.isAbsent()) {
        existingObjectIds.add(objectId);
      } else if (object.hasAnyFlag(ObjectFlags.IMPORT_RESERVED) != command.isReserved()) {
        object.flags ^= ObjectFlags.IMPORT_RESERVED;
        revokeLease(object);
      }
      state.objects.evictIfUnused(object);
    }
    return new ShardResponse.Imported(existingObjectIds);
  }

  private ShardResponse importObjects(List<ShardRequest.ImportedObject> objects) {
    List<String> existingObjectIds = new ArrayList<>();
    for (ShardRequest.ImportedObject imported : objects) {
      StoredObject object = state.objects.load(imported.objectId());
      if (!object.isAbsent()) {
        existingObjectIds.add(object.id);
        state.objects.evictIfUnused(object);
        continue;
      }
      // The version changes without a turn, so the old epoch must not vouch for it.
      object.epoch++;
      object.version++;
      object.release = 0;
      object.tickNumber = imported.tickNumber();
      object.wakeTimeMillis = imported.wakeTimeMillis();
      setFlags(object, imported.flags());
      state.objects.appendLog(
          object, imported.data(), ObjectFlags.BEGIN_SNAPSHOT | ObjectFlags.END_SNAPSHOT);
      revokeLease(object);
    }
    return new ShardResponse.Imported(existingObjectIds);
  }
}
