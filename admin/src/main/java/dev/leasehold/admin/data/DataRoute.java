package dev.leasehold.admin.data;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.bulk.CheckedBatch;
import dev.leasehold.object.bulk.ImportBatch;
import dev.leasehold.object.bulk.ImportRelease;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.List;
import java.util.Map;

/**
 * One binary admin route, with the types of its request and response. Every one is safe to repeat.
 */
public record DataRoute<Q, R>(String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
  /**
   * A consistent cut. Messages between objects were held for at most {@code holdMillis} to take it.
   *
   * @param activeRelease as of just before the cut
   */
  public record Cut(
      long id, ShardMap shardMap, long holdMillis, long eventNumberOffset, int activeRelease) {}

  /** {@code baseCutIds} has the last cut that the archive has of each shard, by shard ID. */
  public record ArchiveCutRequest(long archiveId, Map<Integer, Long> baseCutIds) {}

  /**
   * A cut whose changes can be read.
   *
   * @param timeMillis the cluster's time just after the capture
   * @param restoreId rises whenever versions of objects may repeat
   */
  public record ArchiveCut(Cut cut, String clusterId, long timeMillis, long restoreId) {}

  public record ChangeRequest(int shardId, ShardRequest.ReadCutChanges read) {}

  /** The archived objects of a planned restore, and the size of its request. */
  public record RestorationSummary(List<ObjectImage> images, long planBytes) {}

  public record RestorationCall(String callId, ObjectRequest.Restore request) {}

  public record ExchangeResult(String json) {}

  public record ActiveRelease(int number) {}

  /** Asks for what follows the key or UTF-8 object ID {@code after}. An empty page is the last. */
  public record PageRequest(long cutId, int groupId, byte[] after) {}

  public record LogRequest(int shardId, ShardRequest.ContinueLog continuation) {}

  /** {@code names} have the form {@code type.method}. A runtime file stores this record. */
  public record DisabledMethods(List<String> names) {}

  /** The exported world's {@code eventNumberOffset}. A runtime file stores this record. */
  public record EventNumbering(long offset) {}

  public record ClusterTime(long timeMillis) {}

  /** The size of the largest record that each shard accepts, by shard ID. */
  public record RecordLimits(ShardMap shardMap, Map<Integer, Long> maxBytesByShard) {
    public long getMaxBytes(String objectId) {
      return requireNonNull(maxBytesByShard.get(shardMap.getShardId(objectId)));
    }
  }

  /** What a cluster adopts once from the runtime file whose digest is {@code exportDigest}. */
  public record ExportedSettings(
      String exportDigest, long eventNumberOffset, List<String> disabledMethods) {}

  public static final DataRoute<ShardResponse.Done, DisabledMethods> READ_DISABLED_METHODS =
      defineRoute("read-disabled-methods", ShardResponse.Done.class, DisabledMethods.class);
  public static final DataRoute<ShardResponse.Done, ActiveRelease> READ_ACTIVE_RELEASE =
      defineRoute("read-active-release", ShardResponse.Done.class, ActiveRelease.class);
  public static final DataRoute<ShardResponse.Done, EventNumbering> READ_EVENT_NUMBERING =
      defineRoute("read-event-numbering", ShardResponse.Done.class, EventNumbering.class);
  public static final DataRoute<ShardResponse.Done, ClusterTime> READ_TIME =
      defineRoute("read-time", ShardResponse.Done.class, ClusterTime.class);
  public static final DataRoute<ShardResponse.Done, RecordLimits> READ_RECORD_LIMITS =
      defineRoute("read-record-limits", ShardResponse.Done.class, RecordLimits.class);
  public static final DataRoute<ExportedSettings, ShardResponse.Done> RECORD_IMPORT =
      defineRoute("record-import", ExportedSettings.class, ShardResponse.Done.class);
  public static final DataRoute<ShardRequest.ImportExpiredPeriods, ShardResponse.Done>
      IMPORT_EXPIRED_PERIODS =
          defineRoute(
              "import-expired-periods",
              ShardRequest.ImportExpiredPeriods.class,
              ShardResponse.Done.class);
  public static final DataRoute<ImportBatch, CheckedBatch> CHECK_LINES =
      defineRoute("check-lines", ImportBatch.class, CheckedBatch.class);
  public static final DataRoute<ImportBatch, ShardResponse.Imported> IMPORT_LINES =
      defineRoute("import-lines", ImportBatch.class, ShardResponse.Imported.class);

  /** Lists the objects whose stored log is not exactly what their line imports. */
  public static final DataRoute<ImportBatch, ShardResponse.Imported> FIND_DIFFERING_OBJECTS =
      defineRoute("find-differing-objects", ImportBatch.class, ShardResponse.Imported.class);

  public static final DataRoute<ShardRequest.FindObjects, ShardResponse.ObjectPage> FIND_OBJECTS =
      defineRoute("find-objects", ShardRequest.FindObjects.class, ShardResponse.ObjectPage.class);
  public static final DataRoute<ShardRequest.FindImportConflicts, ShardResponse.Imported>
      FIND_IMPORT_CONFLICTS =
          defineRoute(
              "find-import-conflicts",
              ShardRequest.FindImportConflicts.class,
              ShardResponse.Imported.class);
  public static final DataRoute<ShardResponse.Done, ImportRelease> READ_RELEASE =
      defineRoute("read-release", ShardResponse.Done.class, ImportRelease.class);
  public static final DataRoute<ShardRequest.ImportObjects, ShardResponse.Imported> IMPORT_OBJECTS =
      defineRoute("import-objects", ShardRequest.ImportObjects.class, ShardResponse.Imported.class);
  public static final DataRoute<ShardRequest.ReserveIds, ShardResponse.Imported> RESERVE_IDS =
      defineRoute("reserve-ids", ShardRequest.ReserveIds.class, ShardResponse.Imported.class);

  /** Is answered once every destruction that a holder had agreed to has been decided. */
  public static final DataRoute<ShardRequest.ReserveHolders, ShardResponse.Done> RESERVE_HOLDERS =
      defineRoute("reserve-holders", ShardRequest.ReserveHolders.class, ShardResponse.Done.class);

  public static final DataRoute<ShardRequest.SetImportPhase, ShardResponse.Done> SET_IMPORT_PHASE =
      defineRoute("set-import-phase", ShardRequest.SetImportPhase.class, ShardResponse.Done.class);
  public static final DataRoute<ShardRequest.RenewImportPhase, ShardResponse.Done>
      RENEW_IMPORT_PHASE =
          defineRoute(
              "renew-import-phase", ShardRequest.RenewImportPhase.class, ShardResponse.Done.class);

  /** Is never answered: the worker renews the phase until the request's connection closes. */
  public static final DataRoute<ShardRequest.RenewImportPhase, ShardResponse.Done>
      HOLD_IMPORT_PHASE =
          defineRoute(
              "hold-import-phase", ShardRequest.RenewImportPhase.class, ShardResponse.Done.class);

  public static final DataRoute<ShardResponse.Done, Cut> TAKE_CUT =
      defineRoute("take-cut", ShardResponse.Done.class, Cut.class);
  public static final DataRoute<ShardResponse.Done, Cut> TAKE_SETTLED_CUT =
      defineRoute("take-settled-cut", ShardResponse.Done.class, Cut.class);
  public static final DataRoute<ArchiveCutRequest, ArchiveCut> TAKE_ARCHIVE_CUT =
      defineRoute("take-archive-cut", ArchiveCutRequest.class, ArchiveCut.class);
  public static final DataRoute<ClusterTime, ShardResponse.Done> REPORT_ARCHIVED_CUT =
      defineRoute("report-archived-cut", ClusterTime.class, ShardResponse.Done.class);
  public static final DataRoute<ChangeRequest, ShardResponse> READ_CHANGES =
      defineRoute("read-changes", ChangeRequest.class, ShardResponse.class);
  public static final DataRoute<ShardRequest.ReadObjects, ShardResponse.ImagePage>
      READ_LIVE_OBJECTS =
          defineRoute(
              "read-live-objects", ShardRequest.ReadObjects.class, ShardResponse.ImagePage.class);
  public static final DataRoute<RestorationSummary, ShardResponse.Done> CHECK_RESTORATION =
      defineRoute("check-restoration", RestorationSummary.class, ShardResponse.Done.class);
  public static final DataRoute<RestorationCall, ExchangeResult> RESTORE_OBJECTS =
      defineRoute("restore-objects", RestorationCall.class, ExchangeResult.class);
  public static final DataRoute<Cut, ShardResponse.Done> RELEASE_CUT =
      defineRoute("release-cut", Cut.class, ShardResponse.Done.class);
  public static final DataRoute<PageRequest, ShardResponse.PageBounds> LIST_PAGES =
      defineRoute("list-pages", PageRequest.class, ShardResponse.PageBounds.class);
  public static final DataRoute<PageRequest, ShardResponse.ImagePage> READ_OBJECTS =
      defineRoute("read-objects", PageRequest.class, ShardResponse.ImagePage.class);
  public static final DataRoute<LogRequest, ShardResponse.ImagePage> CONTINUE_LOG =
      defineRoute("continue-log", LogRequest.class, ShardResponse.ImagePage.class);
  public static final DataRoute<PageRequest, ShardResponse.SegmentWritePage> READ_SEGMENT_WRITES =
      defineRoute("read-segment-writes", PageRequest.class, ShardResponse.SegmentWritePage.class);
  public static final DataRoute<PageRequest, ShardResponse.EntryPage> READ_ENTRIES =
      defineRoute("read-entries", PageRequest.class, ShardResponse.EntryPage.class);

  public static final DataRoute<PageRequest, ShardResponse.RuntimeRecordPage> READ_RUNTIME_RECORDS =
      defineRoute("read-runtime-records", PageRequest.class, ShardResponse.RuntimeRecordPage.class);
  public static final DataRoute<ShardRequest.ImportRuntimeRecords, ShardResponse.Done>
      IMPORT_RUNTIME_RECORDS =
          defineRoute(
              "import-runtime-records",
              ShardRequest.ImportRuntimeRecords.class,
              ShardResponse.Done.class);

  private static <Q, R> DataRoute<Q, R> defineRoute(
      String name, Class<Q> requestType, Class<R> responseType) {
    return new DataRoute<>(name, Codec.of(requestType), Codec.of(responseType));
  }
}
