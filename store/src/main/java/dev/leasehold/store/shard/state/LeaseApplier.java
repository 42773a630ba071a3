package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.ObjectFlags;

/** Begins and ends the leases of objects. Every lease has a higher epoch than the previous one. */
final class LeaseApplier {
  private final ShardState state;
  private final ShardObserver observer;

  LeaseApplier(ShardState state, ShardObserver observer) {
    this.state = state;
    this.observer = observer;
  }

  void acquireLeases(Command.Acquire acquire) {
    Registration registration = state.registrations.get(acquire.registrationId());
    if (registration == null) {
      return;
    }
    for (String objectId : acquire.objectIds()) {
      StoredObject object = state.objects.load(objectId);
      if (object.owner == null && !object.hasAnyFlag(ObjectFlags.IMPORT_RESERVED)) {
        raiseEpoch(object);
        registration.addObject(object);
        state.objects.updateTimerIndex(object);
      } else {
        state.objects.evictIfUnused(object);
      }
    }
  }

  void raiseEpoch(StoredObject object) {
    state.objects.markModified(object);
    if (object.epoch == 0) {
      // The ID may have had a header that was deleted.
      object.epoch = state.maxDeletedEpoch;
      object.version = state.maxDeletedVersion;
    }
    object.epoch++;
  }

  void expireRegistration(long registrationId) {
    Registration registration = state.registrations.remove(registrationId);
    if (registration == null) {
      return;
    }
    observer.onExpired(registration);
    while (!registration.objects.isEmpty()) {
      StoredObject object = registration.objects.getLast();
      state.objects.markModified(object);
      object.failureCount++;
      endLease(object);
    }
  }

  void revokeLease(StoredObject object) {
    if (object.owner != null) {
      observer.onRevoked(object.owner, object);
    }
    endLease(object);
  }

  void endLease(StoredObject object) {
    state.objects.markModified(object);
    if (object.owner != null) {
      observer.beforeLeaseEnd(object);
      object.owner.removeObject(object);
    }
    if (object.flags == 0 && !object.toHeader().hasContent()) {
      deleteHeader(object);
    }
    state.objects.updateTimerIndex(object);
    observer.onUnowned(object);
  }

  /**
   * Forgets an ID that a message reached without creating it. Players can choose such IDs, so their
   * number has no bound.
   */
  private void deleteHeader(StoredObject object) {
    state.maxDeletedEpoch = Math.max(state.maxDeletedEpoch, object.epoch);
    state.maxDeletedVersion = Math.max(state.maxDeletedVersion, object.version);
    object.epoch = 0;
    object.version = 0;
    object.release = 0;
    state.objects.appendLog(
        object, StorageKeys.EMPTY, 0, 0, ObjectFlags.BEGIN_SNAPSHOT | ObjectFlags.END_SNAPSHOT);
  }
}
