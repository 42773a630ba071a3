package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers to {@link ShardRequest}s. Any request may be answered with {@link Failure}. */
public sealed interface ShardResponse {
  Codec<ShardResponse> CODEC = Codec.of(ShardResponse.class);

  @Tag(0)
  record Done() implements ShardResponse {}

  @Tag(1)
  record Failure(ErrorCode code, String message) implements ShardResponse {}

  record RegistrationStatus(
      long registrationId,
      String workerName,
      int objectCount,
      int loadPermille,
      boolean isAttached) {}

  /**
   * The world is idle if two consecutive rounds over all shards find each one {@link #isIdle} with
   * the same {@code sentMessageCount}.
   *
   * @param rejectedRecordCount records that were refused by fencing since the shard was created
   */
  @Tag(2)
  record Status(
      WorldSettings settings,
      List<RegistrationStatus> registrations,
      long objectCount,
      long unownedObjectCount,
      long openWorkCount,
      long queuedInputCount,
      long outboxMessageCount,
      long sentMessageCount,
      long rejectedRecordCount,
      long expiredRegistrationCount,
      @Added long unconsumedMessageCount,
      @Added long maxTurnBytes)
      implements ShardResponse {
    /**
     * Returns whether the shard stores no open work. Unlike {@link #isIdle}, it ignores waiting
     * calls.
     */
    public boolean isSettled() {
      return openWorkCount == 0 && unconsumedMessageCount == 0 && outboxMessageCount == 0;
    }

    public boolean isIdle() {
      return openWorkCount == 0 && queuedInputCount == 0 && outboxMessageCount == 0;
    }
  }

  /**
   * The workers of this shard and of those that have recently reported to it.
   *
   * @param readyNames the workers to which this shard could grant an object now
   * @param countsByShard the numbers of registered workers that are not draining
   */
  @Tag(110)
  record Workers(List<String> readyNames, Map<Integer, Integer> countsByShard)
      implements ShardResponse {}

  record ObjectSummary(ObjectHeader header, @Nullable String workerName) {}

  @Tag(3)
  record ObjectPage(List<ObjectSummary> objects) implements ShardResponse {}

  record DeadLetter(String objectId, long version, byte[] payload) {}

  @Tag(4)
  record DeadLetterPage(List<DeadLetter> deadLetters) implements ShardResponse {}

  /** The objects in {@code existingObjectIds} were left unchanged. */
  @Tag(5)
  record Imported(List<String> existingObjectIds) implements ShardResponse {}

  record StorageEntry(byte[] key, byte[] value) {}

  @Tag(6)
  record EntryPage(List<StorageEntry> entries) implements ShardResponse {}

  /**
   * {@code rows} are compressed, and may be none. The next page begins above {@code lastKey}.
   *
   * @param callExpiryMillis saved calls with an earlier timestamp are no part of the cut
   */
  @Tag(315)
  record ChangePage(byte[] rows, byte[] lastKey, boolean isLast, long callExpiryMillis)
      implements ShardResponse {}

  /** The leader does not know what has changed since a {@link ShardRequest.ArchiveBase}. */
  @Tag(316)
  record UnknownBase() implements ShardResponse {}

  /** {@code openReadId} is 0 unless the log of the last object is incomplete. */
  @Tag(7)
  record ImagePage(List<ObjectImage> objects, @Added long openReadId) implements ShardResponse {

    public boolean isComplete() {
      return openReadId == 0;
    }

    public ShardRequest.ContinueLog createContinuation() {
      return new ShardRequest.ContinueLog(
          openReadId, objects.getLast().log().size(), objects.getLast().countLogBytes());
    }

    /** Returns this page with the segments of {@code next}, the answer to its continuation. */
    public ImagePage appendSegments(ImagePage next) {
      List<ObjectImage> merged = new ArrayList<>(objects);
      List<byte[]> log = new ArrayList<>(merged.removeLast().log());
      log.addAll(next.objects.getFirst().log());
      merged.add(new ObjectImage(objects.getLast().header(), log));
      return new ImagePage(merged, next.openReadId);
    }
  }

  /** Has no {@code bounds} after the last page. */
  @Tag(485)
  record PageBounds(List<PageBound> bounds) implements ShardResponse {}

  record PageBound(String lastObjectId, long logBytes) {}

  /**
   * The last page has an empty {@code lastKey}. Any page may have no records. The first has the
   * {@code expiredPeriods}, whose used call IDs the shard may have deleted.
   */
  @Tag(8)
  record RuntimeRecordPage(
      List<RuntimeRecord> records, byte[] lastKey, List<CallIdPeriod> expiredPeriods)
      implements ShardResponse {}

  /** Answers {@link ShardRequest.SetSettings} if the shard has a higher settings version. */
  @Tag(61)
  record NewerSettings(WorldSettings settings) implements ShardResponse {}

  @Tag(30)
  record ForwardedControlResponse(byte[] body) implements ShardResponse {}

  record QueuedRequest(String sender, String target, String method) {}

  /** The search continues after {@code lastKey}, unless that is empty. It ends with a match. */
  @Tag(72)
  record MessageSearchPage(@Nullable QueuedRequest match, byte[] lastKey)
      implements ShardResponse {}

  /** A message that replaces the state of a queue's segment with the JSON {@code state}. */
  record SegmentWrite(String objectId, byte[] state) {}

  /** The last page has an empty {@code lastKey}. A write may have been applied already. */
  @Tag(81)
  record SegmentWritePage(List<SegmentWrite> writes, byte[] lastKey) implements ShardResponse {}

  /** {@code hasPartitionKeys} tells whether any of the shard's data names an ID with such a key. */
  @Tag(100)
  record UpgradeReport(boolean hasPartitionKeys) implements ShardResponse {}

  /** {@code chunks} is empty at the end of the outbox. */
  @Tag(101)
  record OutboxPage(List<ChannelMessage.Chunk> chunks) implements ShardResponse {}

  /** {@code largePartitions} has the number of active objects by partition key, largest first. */
  @Tag(102)
  record Load(long activeObjectCount, long recordsPerSecond, Map<String, Long> largePartitions)
      implements ShardResponse {}

  /**
   * The request names an object that {@code shardMap} assigns to another shard. Nothing changed.
   */
  @Tag(190)
  record WrongShard(ShardMap shardMap) implements ShardResponse {}

  enum MoveStage {
    COPYING,
    HANDING_OVER,
    /** No further slice moves. The source informs all shards, and deletes the moved rows. */
    ENDING,
    /** All shards have the source's map and hold no message. Also the stage before any move. */
    ENDED
  }

  /**
   * The progress or outcome of a move.
   *
   * @param moveId 0 if the shard has never been a source
   * @param shardMap the shard's current map
   * @param failure why the move ends before all of its range is handed over, or null
   * @param copiedRowCount objects, call IDs and dead letters; like {@code maxPauseMillis}, it
   *     covers only the current leader's term
   * @param maxPauseMillis the longest time from the release of a slice's objects to their
   *     activation at the destination
   */
  @Tag(191)
  record MoveStatus(
      long moveId,
      MoveStage stage,
      ShardMap shardMap,
      @Nullable String failure,
      long copiedRowCount,
      long maxPauseMillis)
      implements ShardResponse {}

  /** Element {@code n} of each list covers the hashes from {@code n * BUCKET_WIDTH} on. */
  @Tag(192)
  record HashLoad(List<Integer> activeObjectCounts, List<Long> recordsPerSecond)
      implements ShardResponse {
    public static final int BUCKET_COUNT = 4096;
    public static final long BUCKET_WIDTH = ShardMap.HASH_LIMIT / BUCKET_COUNT;
  }

  /**
   * Answers a {@link MoveStep.Hold}.
   *
   * @param endSequence the end of the messages to the source that were not held
   * @param receivedEnd see {@link MoveStep.Handover#receivedEnds}
   */
  @Tag(193)
  record Held(long endSequence, long receivedEnd) implements ShardResponse {}

  /** Answers a {@link MoveStep.StorePage}. */
  @Tag(194)
  record PageStored(long settingsVersion) implements ShardResponse {}

  /** Has the entries of the objects that were the shard's under {@code mapVersion}. */
  @Tag(405)
  record IndexPage(long mapVersion, List<byte[]> entries) implements ShardResponse {}

  /** Some object lacks its key. */
  @Tag(406)
  record IndexBuilding(String message) implements ShardResponse {}
}
