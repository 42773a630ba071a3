package dev.leasehold.store.migration;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.RuntimeRecord;
import java.util.List;

/**
 * The commands in a shard's log that {@link Command} lacks: those of formats 1 to 4, and those of
 * the upgrade. Entries before the end of the upgrade mix both kinds, and a tag of this one takes
 * precedence.
 */
sealed interface LegacyCommand {
  Codec<LegacyCommand> CODEC = Codec.of(LegacyCommand.class);

  /**
   * Messages within the shard passed through an outbox too. {@code records} are {@link
   * Version1Record}s.
   */
  @Tag(5)
  record Version1Batch(long registrationId, long batchNumber, byte[] records)
      implements LegacyCommand {}

  @Tag(20)
  record Version1ResentBatch(Version1Batch batch, long settingsVersion) implements LegacyCommand {}

  @Tag(6)
  record TrimOutbox(int targetShardId, ConsumedSet.SequenceSet consumed) implements LegacyCommand {}

  @Tag(13)
  record Version2Receive(int sourceShardId, List<Version2Envelope> envelopes)
      implements LegacyCommand {}

  /**
   * {@code skipsGaps} makes the numbers before each chunk count as received; it is false before
   * format 4.
   */
  @Tag(60)
  record Receive(int sourceShardId, List<ChannelMessage.Chunk> chunks, @Added boolean skipsGaps)
      implements LegacyCommand {}

  /** Unlike {@link Command.ReserveIds}, it also replaces the unused feeds of a restored cluster. */
  @Tag(31)
  record ReserveIds(List<String> objectIds, boolean isReserved) implements LegacyCommand {}

  /** Stands for {@link Command.SkipSequences}. */
  @Tag(103)
  record RecordDataLoss(long timeMillis) implements LegacyCommand {}

  /** Saves the calls of format 1 again, under their normalized IDs. */
  @Tag(104)
  record SaveCalls(List<RuntimeRecord.UsedCallId> calls) implements LegacyCommand {}

  /** The last command before the entries of the current format. */
  @Tag(105)
  record FinishUpgrade(ShardMap shardMap) implements LegacyCommand {}
}
