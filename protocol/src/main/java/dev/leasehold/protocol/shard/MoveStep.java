package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.index.IndexKeys;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A change to a shard's part in a range move. The source's leader sends these to the other shards,
 * which log them as they are. Each is idempotent, and has no effect once its slice or move has
 * ended. See journal/decisions/store/range-moves.md.
 *
 * <p>A step that cannot apply yet is answered with {@code UNAVAILABLE}, and one that never will
 * with {@code REFUSED}.
 */
public sealed interface MoveStep {
  /** One attempt to hand over a part of a move's range. */
  record SliceId(long moveId, int number) {
    public static final SliceId NONE = new SliceId(0, 0);

    /** Returns the ID that follows all slices of the move. */
    public static SliceId createEnd(long moveId) {
      return new SliceId(moveId, Integer.MAX_VALUE);
    }

    public boolean isEnd() {
      return number == Integer.MAX_VALUE;
    }

    public boolean isAfter(SliceId other) {
      return moveId != other.moveId ? moveId > other.moveId : number > other.number;
    }
  }

  /**
   * A header, and the log from {@code logOffset} on. Offset 0 replaces the log.
   *
   * @param groupKey the hint with which objects that call each other are placed together
   * @param logStartVersion see {@link LogPosition#startVersion}
   * @param events retained events, which end at the header's event count
   */
  record ObjectPart(
      ObjectHeader header,
      int groupKey,
      long logStartVersion,
      long logOffset,
      List<byte[]> segments,
      List<byte[]> events,
      @Added byte[] indexKeys) {
    public ObjectPart(
        ObjectHeader header,
        int groupKey,
        long logStartVersion,
        long logOffset,
        List<byte[]> segments,
        List<byte[]> events) {
      this(header, groupKey, logStartVersion, logOffset, segments, events, IndexKeys.NONE);
    }
  }

  record RunningCall(String objectId, CallKey key, long digest) {}

  /** What decides whether a call ID has expired. */
  record CallExpiry(
      long watermarkMillis, List<CallIdPeriod> usedPeriods, List<CallIdPeriod> expiredPeriods) {}

  /**
   * What the destination needs to own a slice, besides its copied rows and its messages.
   *
   * @param receivedEnds by shard, the end of the sequence numbers that it has received under the
   *     destination's ID. A removed shard may have had that ID
   */
  record Handover(
      WorldSettings settings,
      long maxDeletedEpoch,
      long maxDeletedVersion,
      CallExpiry callExpiry,
      List<RunningCall> runningCalls,
      Map<Integer, Long> receivedEnds,
      @Added List<Long> completeIndexIds) {}

  /** See {@link ShardRequest.SetShardMap}. */
  @Tag(0)
  record SetMap(ShardMap shardMap) implements MoveStep {}

  /** On the source. See {@link ShardRequest.MoveRange}. */
  @Tag(1)
  record BeginMove(long moveId, HashRange range, int destinationShardId, long mapVersion)
      implements MoveStep {}

  /** On the source: the move does not begin, unless it has begun already. */
  @Tag(2)
  record RejectMove(long moveId) implements MoveStep {}

  /** On the destination: it accepts pages, once it has deleted the rows of all earlier moves. */
  @Tag(3)
  record BeginCopy(long moveId, HashRange range) implements MoveStep {}

  /**
   * On the destination: stores objects that it does not own yet.
   *
   * @param pageNumber consecutive from 1, or {@link #UNORDERED} for a page of finished calls only
   * @param rows finished calls, and dead letters. An empty value deletes a letter
   */
  @Tag(4)
  record StorePage(
      long moveId, long pageNumber, List<ObjectPart> objects, List<ShardResponse.StorageEntry> rows)
      implements MoveStep {
    public static final long UNORDERED = 0;
  }

  /**
   * On every shard. The source grants no lease in {@code range}, and only its current owners can
   * change it. Every other shard keeps its later messages to the range in its outbox to itself.
   */
  @Tag(5)
  record Hold(
      SliceId slice, HashRange range, int sourceShardId, int destinationShardId, long mapVersion)
      implements MoveStep {}

  /**
   * On the source: <b>the commit point</b>. Its map assigns the held range to the destination, and
   * the unconsumed messages to that range enter its outbox. If they are many, its hold lasts until
   * {@link ForwardMessages} has moved the rest.
   */
  @Tag(6)
  record Commit(SliceId slice, Handover handover) implements MoveStep {}

  /**
   * On every shard: it sends its held messages to their owner by {@code shardMap}, and adopts that
   * map.
   *
   * @param handover null except for the destination of a committed slice
   * @param endSequence the shard must first have received the source's messages below this number
   */
  @Tag(7)
  record EndHold(
      SliceId slice,
      int sourceShardId,
      ShardMap shardMap,
      @Nullable Handover handover,
      long endSequence)
      implements MoveStep {}

  /**
   * Deletes the headers, with their logs, and the other rows in {@code keys}, unless the shard owns
   * or is copying their objects.
   *
   * @param completedSweep the number of the sweep that this step completes, or 0
   */
  @Tag(8)
  record DropRows(List<String> objectIds, List<byte[]> keys, long completedSweep)
      implements MoveStep {}

  /** On the source: all shards have ended the move. */
  @Tag(9)
  record EndMove(long moveId, @Nullable String failure) implements MoveStep {}

  /** On the source: moves further messages of the committed slice into its outbox. */
  @Tag(10)
  record ForwardMessages() implements MoveStep {}
}
