package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.Iterator;
import java.util.List;

/** Stores and deletes the rows of objects that the shard does not own. See {@link MoveState}. */
final class ForeignRowApplier {
  private static final int REPLACES_LOG = ObjectFlags.BEGIN_SNAPSHOT | ObjectFlags.END_SNAPSHOT;

  private final ShardState state;
  private final MoveState moves;
  private final HeaderTable headers;
  private final ShardObserver observer;

  ForeignRowApplier(ShardState state, ShardObserver observer) {
    this.state = state;
    this.observer = observer;
    moves = state.moves;
    headers = state.objects.headers;
  }

  ShardResponse storePage(MoveStep.StorePage page, PreparedCommand prepared) {
    MoveState.Staging staging = moves.staging;
    if (staging == null || staging.moveId() != page.moveId()) {
      return MoveApplier.refuse("move %d is not being copied".formatted(page.moveId()));
    }
    if (page.pageNumber() > staging.lastPageNumber() + 1) {
      return MoveApplier.postpone(
          "page %d follows page %d".formatted(page.pageNumber(), staging.lastPageNumber()));
    }
    if (page.pageNumber() == MoveStep.StorePage.UNORDERED) {
      storeRows(page.rows(), prepared.calls);
    } else if (page.pageNumber() > staging.lastPageNumber()) {
      moves.staging = new MoveState.Staging(page.moveId(), staging.range(), page.pageNumber());
      moves.countChangedObjects(page.objects().size());
      for (int index = 0; index < page.objects().size(); index++) {
        storeObject(state.objects.load(prepared.keys, index), page.objects().get(index));
      }
      storeRows(page.rows(), prepared.calls);
    }
    return new ShardResponse.PageStored(state.settings.version());
  }

  ShardResponse dropRows(MoveStep.DropRows drop, PreparedCommand prepared) {
    moves.countChangedObjects(prepared.keys.size);
    for (int index = 0; index < prepared.keys.size; index++) {
      StoredObject object = state.objects.load(prepared.keys, index);
      if (isObsolete(object.id, prepared.routing)) {
        storeObject(
            object,
            new MoveStep.ObjectPart(
                ObjectHeader.createEmpty(object.id, 0), 0, 0, 0, List.of(), List.of()));
      }
      state.objects.evictIfUnused(object);
    }
    for (StoredCallKey call : prepared.calls) {
      if (isObsolete(call.decodeObjectId(), prepared.routing)) {
        state.calls.deletePermanentCall(call);
      }
    }
    for (byte[] key : drop.keys()) {
      if (key[0] == StorageKeys.DEAD_LETTER
          && isObsolete(StorageKeys.decodeNumberedKeyId(key), prepared.routing)) {
        state.deadLetters.replaceRow(key, StorageKeys.EMPTY);
      }
    }
    moves.completedSweep = Math.max(moves.completedSweep, drop.completedSweep());
    return new ShardResponse.Done();
  }

  private boolean isObsolete(String objectId, ShardRouting routing) {
    long hash = routing.shardMap().computeRoutingHash(objectId);
    return !routing.isLocalHash(hash) && !moves.isStaging(hash);
  }

  private void storeRows(List<ShardResponse.StorageEntry> rows, List<StoredCallKey> calls) {
    Iterator<StoredCallKey> callKeys = calls.iterator();
    for (ShardResponse.StorageEntry row : rows) {
      if (row.key()[0] == StorageKeys.CALL) {
        state.calls.addCopiedCall(callKeys.next(), CallTable.SavedCall.CODEC.decode(row.value()));
      } else {
        state.deadLetters.replaceRow(row.key(), row.value());
      }
    }
  }

  private void storeObject(StoredObject object, MoveStep.ObjectPart part) {
    int handle = object.handle;
    ObjectHeader header = part.header();
    state.objects.markModified(handle);
    headers.setEpoch(handle, header.epoch());
    headers.setVersion(handle, header.version());
    headers.setRelease(handle, header.release());
    headers.setTickNumber(handle, header.tickNumber());
    headers.setWakeTimeMillis(handle, header.wakeTimeMillis());
    headers.setFailureCount(handle, header.failureCount());
    headers.setGroupKey(handle, part.groupKey());
    state.setCopiedStatusFlags(handle, header.flags());
    headers.setFlags(handle, header.flags());
    state.objects.setIndexKeys(handle, part.indexKeys());
    object.setQuarantine(header.quarantine());
    if (part.logOffset() == 0) {
      state.objects.appendLog(handle, StorageKeys.EMPTY, 0, 0, REPLACES_LOG);
    }
    part.segments()
        .forEach(segment -> state.objects.appendLog(handle, segment, 0, segment.length, 0));
    headers.setLogStartVersion(handle, part.logStartVersion());
    headers.resumeEventsAt(handle, header.eventCount() - part.events().size());
    part.events().forEach(payload -> state.appendEvent(handle, payload));
    state.objects.updateTimerIndex(object);
    if (object.hasPendingWork()) {
      observer.onUnowned(object);
    }
  }
}
