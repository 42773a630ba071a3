package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.RuntimeRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;

/** The changes to a {@link ShardState} that no command makes, for the {@code migration} package. */
public final class StateEditor {
  private final ShardState state;

  public StateEditor(ShardState state) {
    this.state = state;
  }

  /**
   * As {@link ShardState#prepareCommand}, but the IDs of the batch's messages count only its local
   * targets. Callable from any thread.
   */
  public PreparedCommand prepareWithConsecutiveIds(Command.Batch batch, ShardRouting routing) {
    PreparedCommand prepared = PreparedCommand.prepare(batch, routing);
    if (prepared.records != null && prepared.records.remoteSends != null) {
      MessageBatch messages = prepared.messages.getFirst();
      MessageBatch.Builder builder = new MessageBatch.Builder();
      for (int index = 0; index < messages.size; index++) {
        if (index == 0 || messages.getContentIndex(index) != messages.getContentIndex(index - 1)) {
          builder.setContent(index, messages.copyContent(index));
        }
        builder.addMessage(index, messages.getObjectId(index));
      }
      prepared =
          new PreparedCommand(
              batch,
              routing,
              prepared.records,
              builder.build(messages.sourceId, messages.batchNumber));
    }
    return state.lookUpObjects(prepared);
  }

  public void setLastBatchNumber(Registration registration, long batchNumber) {
    registration.lastBatchNumber = batchNumber;
  }

  /** Makes every later send to another shard a chunk of its own, or ends that. */
  public void setSingleSendChunks(boolean isEnabled) {
    for (Outbox outbox : state.outboxes) {
      outbox.fullChunkBytes = isEnabled ? 0 : Outbox.FULL_CHUNK_BYTES;
    }
  }

  public void addMessage(MessageBatch chunk, int index) {
    state.messages.addMessage(chunk, index);
  }

  /** Makes {@code objectId} absent if it is an unused feed. A reservation of it must follow. */
  public void clearUnusedFeed(String objectId) {
    StoredObject object = state.objects.load(objectId);
    if (object.hasAnyFlag(ObjectFlags.UNUSED_FEED)) {
      state.setStatusFlags(object.handle, 0);
    }
  }

  public void setReceivedEnd(int sourceShardId, long endSequence) {
    state.receivedEnds[sourceShardId] = endSequence;
  }

  /** {@code shardMap} must have the same shards. */
  public void setShardMap(ShardMap shardMap) {
    state.setShardMap(shardMap);
  }

  /** Returns the finished call in a row with the prefix {@link StorageKeys#CALL}. */
  public static RuntimeRecord.UsedCallId decodeCall(byte[] key, byte[] value) {
    CallIdentity call = CallIdentity.fromStorageKey(key);
    CallTable.SavedCall saved = CallTable.SavedCall.CODEC.decode(value);
    return new RuntimeRecord.UsedCallId(
        call.objectId(), call.key(), saved.digest(), requireNonNull(saved.reply()));
  }

  /** Saves {@code call} unless its ID is used or expired. */
  public void saveCall(RuntimeRecord.UsedCallId call) {
    StoredCallKey key = new StoredCallKey(call.objectId(), call.key());
    if (tryStartCall(key, call.digest())) {
      state.calls.finishCall(key, call.reply());
    }
  }

  /**
   * Gives each running call the key that {@code mapper} returns, unless that is used or expired.
   */
  public void replaceRunningCallKeys(UnaryOperator<CallKey> mapper) {
    List<OpenCalls.Entry> entries = new ArrayList<>(state.calls.open.listEntries());
    entries.sort(Comparator.comparing(entry -> entry.key.bytes, Arrays::compareUnsigned));
    for (OpenCalls.Entry entry : entries) {
      CallIdentity call = CallIdentity.fromStorageKey(entry.key.bytes);
      CallKey newKey = mapper.apply(call.key());
      if (!newKey.equals(call.key())) {
        state.calls.open.closeEntry(entry);
        tryStartCall(new StoredCallKey(call.objectId(), newKey), entry.digest);
      }
    }
  }

  private boolean tryStartCall(StoredCallKey key, long digest) {
    // If the clocks are ahead, an expired ID must stay expired after their correction.
    state.calls.markTimeUsed(key.timestampMillis);
    if (!state.calls.canConsume(key)) {
      return false;
    }
    state.calls.startCall(key, digest);
    return true;
  }
}
