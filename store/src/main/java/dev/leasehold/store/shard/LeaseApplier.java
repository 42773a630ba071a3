package dev.leasehold.store.shard;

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
        object.epoch++;
        registration.addObject(object);
        state.objects.markModified(object);
        state.objects.updateTimerIndex(object);
      } else {
        state.objects.evictIfUnused(object);
      }
    }
  }

  void expireRegistration(long registrationId) {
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

  void revokeLease(StoredObject object) {
    if (object.owner != null) {
      observer.onRevoked(object.owner, object);
    }
    endLease(object);
  }

  void endLease(StoredObject object) {
    if (object.owner != null) {
      object.owner.removeObject(object);
    }
    state.objects.markModified(object);
    state.objects.updateTimerIndex(object);
    observer.onUnowned(object);
  }
}
