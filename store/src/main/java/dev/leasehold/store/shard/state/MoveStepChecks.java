package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.index.IndexKeys;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ShardResponse;
import org.jspecify.annotations.Nullable;

/** Keeps a malformed step from another shard out of the log, where it would fail every replica. */
public final class MoveStepChecks {
  private MoveStepChecks() {}

  /** Returns why no source can have sent {@code step}, or null. Callable from any thread. */
  public static @Nullable String findError(MoveStep step, ShardRouting routing) {
    return switch (step) {
      case MoveStep.BeginCopy _ -> null;
      case MoveStep.StorePage page -> findPageError(page);
      case MoveStep.Hold hold ->
          isPeer(hold.sourceShardId(), routing)
              ? null
              : "sourceShardId (%d) is not another shard".formatted(hold.sourceShardId());
      case MoveStep.EndHold end -> findEndError(end, routing);
      default -> "a shard logs %s only on its own".formatted(step.getClass().getSimpleName());
    };
  }

  /** Returns whether {@code page} is not stored yet, and would replace an object of this shard. */
  public static boolean replacesOwnObject(
      MoveStep.StorePage page, ShardState state, ShardRouting routing) {
    MoveState.Staging staging = state.moves.staging;
    boolean isRepeated =
        staging != null
            && (page.moveId() < staging.moveId()
                || (page.moveId() == staging.moveId()
                    && page.pageNumber() <= staging.lastPageNumber()));
    return !isRepeated
        && page.objects().stream().anyMatch(part -> routing.isLocal(part.header().objectId()));
  }

  private static boolean isPeer(int shardId, ShardRouting routing) {
    return isShardId(shardId) && shardId != routing.localShardId();
  }

  private static boolean isShardId(int shardId) {
    return shardId >= 0 && shardId < Frame.MAX_SHARD_COUNT;
  }

  private static @Nullable String findEndError(MoveStep.EndHold end, ShardRouting routing) {
    if (!isPeer(end.sourceShardId(), routing)) {
      return "sourceShardId (%d) is not another shard".formatted(end.sourceShardId());
    }
    MoveStep.Handover handover = end.handover();
    return handover == null
            || handover.receivedEnds().keySet().stream().allMatch(MoveStepChecks::isShardId)
        ? null
        : "receivedEnds has an invalid shard ID";
  }

  private static @Nullable String findPageError(MoveStep.StorePage page) {
    if (!page.objects().stream().allMatch(part -> ObjectIds.isValid(part.header().objectId()))) {
      return "a page has an invalid object ID";
    }
    if (!page.objects().stream().allMatch(part -> IndexKeys.isWellFormed(part.indexKeys()))) {
      return "a page has malformed index keys";
    }
    return page.rows().stream().allMatch(MoveStepChecks::isCallOrDeadLetter)
        ? null
        : "a page has a row that is neither a finished call nor a dead letter";
  }

  private static boolean isCallOrDeadLetter(ShardResponse.StorageEntry row) {
    byte[] key = row.key();
    if (key.length <= 2 + Long.BYTES || key[0] != StorageKeys.CALL) {
      return key.length > 2 + Long.BYTES && key[0] == StorageKeys.DEAD_LETTER;
    }
    try {
      return StorageKeys.decodeTimedKeyTime(key) >= 0
          && ObjectIds.isValid(CallIdentity.fromStorageKey(key).objectId())
          && CallTable.SavedCall.CODEC.decode(row.value()).reply() != null;
    } catch (DecodingException _) {
      return false;
    }
  }
}
