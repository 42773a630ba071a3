package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.RuntimeRecord;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Records from which content an object was imported, as a permanent call ID of that object. */
public final class ImportOrigins {
  /** No client's call has an empty caller. */
  private static final String CALLER = "";

  private ImportOrigins() {}

  /** Lists those of {@code keys} that exist and were not imported with their digest. */
  public static ShardResponse findConflicts(
      ShardState state, ObjectKeys keys, Map<String, String> originDigestsById) {
    List<String> conflictingIds = new ArrayList<>();
    for (int index = 0; index < keys.size; index++) {
      StoredObject object = state.objects.load(keys, index);
      CallKey origin =
          new CallKey(CALLER, Objects.requireNonNull(originDigestsById.get(object.id)));
      if (!object.isImportable(state.settings)
          && state.calls.canConsume(new StoredCallKey(object.id, origin))) {
        conflictingIds.add(object.id);
      }
      state.objects.evictIfUnused(object);
    }
    return new ShardResponse.Imported(conflictingIds);
  }

  static RuntimeRecord.UsedCallId createRecord(String objectId, String originDigest) {
    return new RuntimeRecord.UsedCallId(
        objectId, new CallKey(CALLER, originDigest), 0, new byte[1]);
  }

  static boolean isOrigin(CallKey key) {
    return key.caller().equals(CALLER);
  }
}
