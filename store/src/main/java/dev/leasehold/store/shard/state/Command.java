package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.shard.CallIdPeriod;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.RuntimeRecord;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.WorldSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to a shard's replicated state. Tags 5, 6, 13, 20, 60 and 103 to 105 belong to the {@code
 * migration} package.
 */
public sealed interface Command {
  /** One entry of the replicated log. */
  record Entry(int formatVersion, List<Command> commands) {
    public static final int FORMAT_VERSION = 5;
    public static final Codec<Entry> CODEC = Codec.of(Entry.class);
  }

  /** Changes nothing; its callback runs after all earlier proposals. */
  @Tag(0)
  record Barrier() implements Command {}

  @Tag(1)
  record Register(String workerName) implements Command {}

  @Tag(2)
  record Expire(long registrationId) implements Command {}

  /** Raises the epoch and sets the owner of each unowned object. */
  @Tag(3)
  record Acquire(long registrationId, List<String> objectIds) implements Command {}

  /**
   * As {@link Expire} followed by {@code acquisitions}, but these take only the objects of the
   * expired registration, which therefore are never unowned.
   */
  @Tag(255)
  record Failover(long registrationId, List<Acquire> acquisitions) implements Command {}

  @Tag(4)
  record Revoke(String objectId, long epoch) implements Command {}

  /**
   * Adds the messages of another shard that were not received before. A source sends in order, so
   * the numbers that it has skipped never arrive.
   */
  @Tag(100)
  record Receive(int sourceShardId, List<ChannelMessage.Chunk> chunks) implements Command {}

  /**
   * Moves the sequence numbers of all outboxes above those of any lost entries. Other shards may
   * have received those numbers, and would discard new messages with them as duplicates. Also
   * raises the restore ID, so that feeds report the offsets that they reuse.
   */
  @Tag(61)
  record SkipSequences(long timeMillis) implements Command {}

  /**
   * Turn records. {@code isResent} means that an earlier link delivered their inputs. If the
   * settings have changed since such a batch's turns ran, its clients' calls are rejected, because
   * of this interleaving:
   *
   * <ol>
   *   <li>A new leader commits new settings, and {@code deploy} returns.
   *   <li>A client then sends a call, which the deposed leader delivers under the old settings.
   *   <li>The executor runs it on the old release, and resends the record to the new leader.
   * </ol>
   */
  @Tag(12)
  record Batch(
      long registrationId, long batchNumber, boolean isResent, long settingsVersion, byte[] records)
      implements Command {}

  /**
   * Sets the group keys of those objects that have an owner. Objects with an equal key other than 0
   * call each other, and are placed together. No promise depends on it.
   */
  @Tag(244)
  record SetGroups(List<String> objectIds, List<Integer> groupKeys) implements Command {}

  @Tag(101)
  record TrimOutbox(int targetShardId, long endSequence) implements Command {}

  @Tag(7)
  record AdvanceWatermark(long timeMillis) implements Command {}

  /**
   * Lowers the watermark to {@code timeMillis} if it is still {@code previousMillis}. IDs in {@code
   * expiredRanges} stay expired.
   */
  @Tag(62)
  record LowerWatermark(long previousMillis, long timeMillis, List<TimeRanges.Range> expiredRanges)
      implements Command {}

  /** {@code keepsManualQuarantines} is false only in entries of formats 1 and 2. */
  @Tag(8)
  record SetSettings(WorldSettings settings, @Added boolean keepsManualQuarantines)
      implements Command {
    public SetSettings(WorldSettings settings) {
      this(settings, true);
    }
  }

  @Tag(9)
  record SetQuarantine(String objectId, @Nullable Quarantine quarantine) implements Command {}

  @Tag(35)
  record ResetProbes(String objectId) implements Command {}

  @Tag(10)
  record DeleteDeadLetter(String objectId, long version) implements Command {}

  /** Sets the size above which the {@link DeadLetterTable} is full. */
  @Tag(47)
  record LimitDeadLetters(long maxBytes) implements Command {}

  @Tag(11)
  record Import(List<ShardRequest.ImportedObject> objects) implements Command {}

  @Tag(30)
  record SetImportPhase(long importId, ImportPhase phase) implements Command {}

  @Tag(31)
  record ReserveIds(List<String> objectIds, boolean isReserved) implements Command {}

  @Tag(73)
  record ReserveHolders(List<String> objectIds, boolean isReserved) implements Command {}

  @Tag(82)
  record ImportExpiredPeriods(@Nullable List<CallIdPeriod> periods) implements Command {}

  @Tag(32)
  record ImportRuntimeRecords(List<RuntimeRecord> records, @Added @Nullable String exportDigest)
      implements Command {
    public int estimateBytes() {
      return ShardRequest.CODEC.encode(new ShardRequest.ImportRuntimeRecords(records)).length;
    }
  }

  @Tag(190)
  record ApplyMoveStep(MoveStep step) implements Command {}

  /** Makes these the indexes of {@code type}. See {@link ShardIndexes}. */
  @Tag(405)
  record BeginIndexBuild(String type, List<Long> indexIds) implements Command {}

  /** Every object has been seen with these indexes' keys since the {@link BeginIndexBuild}. */
  @Tag(406)
  record CompleteIndexBuild(List<Long> indexIds) implements Command {}
}
