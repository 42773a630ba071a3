package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.index.IndexQuery;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Administrative requests to a shard leader. Each is idempotent. Listings are paged in ascending
 * UTF-8 order of ID; start with "" and stop at an empty page.
 */
public sealed interface ShardRequest {
  Codec<ShardRequest> CODEC = Codec.of(ShardRequest.class);

  enum ObjectFilter {
    ALL,
    ACTIVE,
    OPEN_WORK,
    QUARANTINED
  }

  /** Answered with {@link ShardResponse.Status}. */
  @Tag(0)
  record GetStatus() implements ShardRequest {}

  /**
   * Answered with {@link ShardResponse.Workers}, without confirming the leader.
   *
   * @param includesNames false asks for the counts alone, which may be 100 ms old
   */
  @Tag(110)
  record ListWorkers(boolean includesNames) implements ShardRequest {}

  /** Answered with {@link ShardResponse.Done} once these or newer settings are committed. */
  @Tag(1)
  record SetSettings(WorldSettings settings) implements ShardRequest {}

  /**
   * Answered with {@link ShardResponse.ObjectPage}; only of {@code workerName}'s objects if set.
   */
  @Tag(2)
  record ListObjects(
      ObjectFilter filter,
      String prefix,
      @Nullable String workerName,
      String afterObjectId,
      int limit)
      implements ShardRequest {
    public ListObjects(ObjectFilter filter, String prefix, String afterObjectId, int limit) {
      this(filter, prefix, null, afterObjectId, limit);
    }
  }

  /** Answered with {@link ShardResponse.Done} once {@code workerName} owns the object. */
  @Tag(3)
  record MoveObject(String objectId, String workerName) implements ShardRequest {}

  /**
   * Sets or lifts the quarantine and revokes the lease. Answered with {@link ShardResponse.Done}.
   */
  @Tag(4)
  record SetQuarantine(String objectId, @Nullable Quarantine quarantine) implements ShardRequest {}

  /**
   * A worker lost the object's lease while {@link ObjectFlags#PROBING} was set, but is alive.
   * Clears that flag, and a quarantine that {@link Quarantine#isInferred}. Answered with {@link
   * ShardResponse.Done}.
   */
  @Tag(25)
  record ReportSurvivedProbe(String objectId) implements ShardRequest {}

  /** Answered with {@link ShardResponse.DeadLetterPage}. */
  @Tag(5)
  record ListDeadLetters(String afterObjectId, long afterVersion, int limit)
      implements ShardRequest {}

  @Tag(6)
  record DeleteDeadLetter(String objectId, long version) implements ShardRequest {}

  /**
   * A new object whose log is {@code data}. It starts at version 1 and release 0.
   *
   * @param originDigest unless null, is saved for {@link FindImportConflicts}
   * @param part null if {@code data} is the whole log
   */
  record ImportedObject(
      String objectId,
      int flags,
      long tickNumber,
      long wakeTimeMillis,
      byte[] data,
      @Added @Nullable String originDigest,
      @Added @Nullable ImportPart part) {
    public ImportedObject(
        String objectId, int flags, long tickNumber, long wakeTimeMillis, byte[] data) {
      this(objectId, flags, tickNumber, wakeTimeMillis, data, null, null);
    }
  }

  /**
   * The position of a part in the log of a reserved ID. The last part creates the object.
   *
   * @param previousChecksum of the parts before this one; 0 for the first
   * @param checksum of the parts up to this one; positive
   */
  record ImportPart(long previousChecksum, long checksum, boolean isLast) {}

  /**
   * Answered with a {@link ShardResponse.Imported} of the objects that exist, but were not imported
   * with the given {@link ImportedObject#originDigest}.
   */
  @Tag(47)
  record FindImportConflicts(Map<String, String> originDigestsById) implements ShardRequest {}

  /**
   * Creates those of {@code objects} that never existed; send about 1 MiB at a time. Answered with
   * {@link ShardResponse.Imported}.
   */
  @Tag(7)
  record ImportObjects(List<ImportedObject> objects) implements ShardRequest {}

  /**
   * Step 1 of a consistent cut; finish each step on all shards before the next. The leader defers
   * incoming channel messages until {@link ResumeChannels}, for 2 s at most. All steps are answered
   * with {@link ShardResponse.Done}. After any {@link ShardResponse.Failure} (timeout, or a new
   * leader), start again with another {@code cutId}.
   */
  @Tag(8)
  record HoldChannels(long cutId) implements ShardRequest {}

  /**
   * Step 2: captures the shard's state.
   *
   * @param requiresSettledState whether to answer {@code REFUSED} instead, unless that state {@link
   *     ShardResponse.Status#isSettled}
   * @param archiveBase null unless the cut is for {@link ReadCutChanges}
   */
  @Tag(9)
  record CaptureCut(
      long cutId, @Added boolean requiresSettledState, @Added @Nullable ArchiveBase archiveBase)
      implements ShardRequest {
    public CaptureCut(long cutId) {
      this(cutId, false);
    }

    public CaptureCut(long cutId, boolean requiresSettledState) {
      this(cutId, requiresSettledState, null);
    }
  }

  /** The last cut of this shard that an archive has; {@code cutId} is 0 if it has none. */
  record ArchiveBase(long archiveId, long cutId) {}

  /**
   * The keys that an archive has above some key, with the fingerprints of their values.
   *
   * @param isLast whether it has no higher key
   */
  record ArchivedKeys(byte[] fingerprints, boolean isLast) {}

  /**
   * Reads the rows above {@code afterKey} in which the cut differs from {@code archivedKeys}, or
   * without those from its {@link ArchiveBase}. Answered with {@link ShardResponse.ChangePage}, or
   * with {@link ShardResponse.UnknownBase} if the leader needs {@code archivedKeys}.
   */
  @Tag(315)
  record ReadCutChanges(
      long cutId, byte[] afterKey, @Nullable ArchivedKeys archivedKeys, int pageBytes)
      implements ShardRequest {}

  /** Step 3: succeeds only if this leader held its channels without interruption. */
  @Tag(10)
  record ResumeChannels(long cutId) implements ShardRequest {}

  /**
   * Reads the cut's raw keys above {@code afterKey}; writing all of them to empty storage restores
   * the shard. Answered with {@link ShardResponse.EntryPage}.
   */
  @Tag(11)
  record ReadCutEntries(long cutId, byte[] afterKey) implements ShardRequest {}

  /**
   * Reads the cut's objects, destroyed ones included. Answered with {@link
   * ShardResponse.ImagePage}.
   */
  @Tag(12)
  record ReadCutObjects(long cutId, String afterObjectId) implements ShardRequest {}

  /**
   * Tells where the next pages of {@link ReadCutObjects} end, so that several can be read at once.
   * Answered with {@link ShardResponse.PageBounds}.
   */
  @Tag(485)
  record ListCutPages(long cutId, String afterObjectId) implements ShardRequest {}

  /** Frees the cut, as 5 minutes without a read also do. */
  @Tag(13)
  record ReleaseCut(long cutId) implements ShardRequest {}

  /** Answered with a {@link ShardResponse.ObjectPage} of those that exist or were destroyed. */
  @Tag(14)
  record FindObjects(List<String> objectIds) implements ShardRequest {}

  /**
   * The phase ends by itself unless it is renewed within 6 s. Answered with {@link
   * ShardResponse.Done}.
   */
  @Tag(20)
  record SetImportPhase(long importId, ImportPhase phase) implements ShardRequest {}

  /** Answered with {@link ShardResponse.Done}, or with {@code REFUSED} if the phase has ended. */
  @Tag(71)
  record RenewImportPhase(long importId) implements ShardRequest {}

  /**
   * Sets or clears {@link ObjectFlags#IMPORT_RESERVED} of those that never existed. Answered with
   * {@link ShardResponse.Imported}.
   */
  @Tag(21)
  record ReserveIds(List<String> objectIds, boolean isReserved) implements ShardRequest {}

  /**
   * Sets {@link ObjectFlags#HOLDER_RESERVED} of those that exist, or clears it. Answered with
   * {@link ShardResponse.Done}.
   */
  @Tag(73)
  record ReserveHolders(List<String> objectIds, boolean isReserved) implements ShardRequest {}

  /**
   * Delays ticks and clients' new calls, so that open work can finish. Answered with {@link
   * ShardResponse.Done}.
   */
  @Tag(22)
  record DelayNewWork(int delayMillis) implements ShardRequest {}

  /**
   * Reads on from the {@code lastKey} of the previous {@link ShardResponse.RuntimeRecordPage}, or
   * from an empty key.
   */
  @Tag(23)
  record ReadCutRuntimeRecords(long cutId, byte[] afterKey) implements ShardRequest {}

  /**
   * Stores the records of objects that never existed, so send them before {@link ImportObjects}.
   * Answered with {@link ShardResponse.Done}.
   *
   * @param exportDigest unless null, each dead letter and quarantine is stored once with this value
   */
  @Tag(24)
  record ImportRuntimeRecords(List<RuntimeRecord> records, @Added @Nullable String exportDigest)
      implements ShardRequest {
    public ImportRuntimeRecords(List<RuntimeRecord> records) {
      this(records, null);
    }
  }

  /** Passes on an encoded read for a node that cannot reach the control group's leader. */
  @Tag(30)
  record ForwardControlRequest(byte[] body) implements ShardRequest {}

  /**
   * Answered with a {@link ShardResponse.ImagePage} of the first of {@code objectIds}: at least
   * one, and about 1 MiB.
   */
  @Tag(31)
  record ReadObjects(List<String> objectIds) implements ShardRequest {}

  /**
   * Reads on in the last log of a {@link ShardResponse.ImagePage}, of which the caller has {@code
   * segmentCount} segments with {@code byteCount} bytes. Answered with a page of the next segments.
   */
  @Tag(61)
  record ContinueLog(long readId, int segmentCount, long byteCount) implements ShardRequest {}

  /**
   * Searches one page of the unconsumed messages, outboxes included, for a call or send of one of
   * {@code methods}, which have the form {@code type.method}. An empty {@code afterKey} captures
   * the shard's state as {@code cutId}, and the last page frees it. Answered with {@link
   * ShardResponse.MessageSearchPage}.
   */
  @Tag(72)
  record FindQueuedRequest(long cutId, List<String> methods, byte[] afterKey)
      implements ShardRequest {}

  /** Answered with a {@link ShardResponse.SegmentWritePage} of the cut's unconsumed messages. */
  @Tag(81)
  record ReadCutSegmentWrites(long cutId, byte[] afterKey) implements ShardRequest {}

  /**
   * Keeps the call IDs of {@code periods} expired, because an exported world has deleted them. Null
   * stands for all that are expired now, for an export of formats 1 to 3.
   */
  @Tag(82)
  record ImportExpiredPeriods(@Nullable List<CallIdPeriod> periods) implements ShardRequest {}

  /** Asks a shard that is being upgraded whether it has finished its conversion. */
  @Tag(100)
  record GetUpgradeReport() implements ShardRequest {}

  /** Asks a shard that is being upgraded for its next chunks to {@code targetShardId}. */
  @Tag(101)
  record ReadOutbox(int targetShardId, long firstSequence) implements ShardRequest {}

  /** Is answered after the shard has measured its load for one second. */
  @Tag(102)
  record MeasureLoad() implements ShardRequest {}

  /**
   * Makes the shard adopt {@code shardMap}, unless it has that version or a later one. Answered
   * with {@link ShardResponse.Done}. Send it to every shard, and only while no move is open.
   *
   * <p>It adds and removes shards that own no range. After a loss of log entries, it also ends the
   * remains of a move: send the highest map of any shard, with the next version.
   */
  @Tag(190)
  record SetShardMap(ShardMap shardMap) implements ShardRequest {}

  /**
   * Asks the owner of {@code range} to move it. The shard copies the range, and then hands it over
   * in slices, each of which pauses its objects briefly and raises the map's version. Answered with
   * {@link ShardResponse.MoveStatus} once the move has begun, or with {@code REFUSED}.
   *
   * @param moveId positive, and above that of every earlier move in the cluster
   * @param mapVersion the version that all shards have
   */
  @Tag(191)
  record MoveRange(long moveId, HashRange range, int destinationShardId, long mapVersion)
      implements ShardRequest {}

  /** Answered with the {@link ShardResponse.MoveStatus} of the shard's latest move as a source. */
  @Tag(192)
  record GetMoveStatus() implements ShardRequest {}

  /**
   * Ends the move early, or keeps it from beginning. The slices that were handed over stay with the
   * destination. Answered with {@link ShardResponse.MoveStatus}.
   */
  @Tag(193)
  record AbortMove(long moveId) implements ShardRequest {}

  /**
   * Keeps the source from beginning another slice of the move, until a request with a higher {@code
   * requestNumber} resumes it. A suspension is answered with {@link ShardResponse.Done} once all
   * shards have the same map and hold no message, so that a cut or search can run.
   */
  @Tag(194)
  record SuspendMove(long moveId, long requestNumber, boolean isSuspended)
      implements ShardRequest {}

  /** Answered with {@link ShardResponse.HashLoad} after a measurement of one second. */
  @Tag(195)
  record MeasureHashLoad() implements ShardRequest {}

  /** From the leader of a move's source. */
  @Tag(196)
  record ApplyMoveStep(MoveStep step) implements ShardRequest {}

  /**
   * From the leader of a move's source: these active objects are about to be handed over. Answered
   * with {@link ShardResponse.Done} once the shard's executors can take them.
   */
  @Tag(197)
  record PrepareSlice(List<String> objectIds) implements ShardRequest {}

  /**
   * Asks any shard to merge the {@link ScanIndex} pages of all. Answered with {@link
   * ShardResponse.IndexPage}, or with {@link ShardResponse.IndexBuilding} after a wait.
   *
   * @param release unless 0, a shard with a later one answers {@link ShardResponse.NewerSettings},
   *     because the name may now mean another index
   */
  @Tag(405)
  record Find(IndexQuery query, int release) implements ShardRequest {}

  /** As {@link Find}, for the shard's own objects and without a wait. */
  @Tag(406)
  record ScanIndex(IndexQuery query) implements ShardRequest {}
}
