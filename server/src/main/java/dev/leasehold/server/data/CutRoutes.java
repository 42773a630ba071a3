package dev.leasehold.server.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.admin.data.DataRoute;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.admin.ClusterAccess;
import dev.leasehold.gateway.admin.ShardMapLock;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.transport.control.ControlClient;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates a consistent cut over all shards and relays its pages. The shards keep the cut, so
 * any worker can serve any page.
 */
final class CutRoutes {
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Bounds how long an unreachable shard makes the others hold their channels. */
  private static final Duration STEP_TIMEOUT = Duration.ofMillis(450);

  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

  /** The delay of new work in each attempt at a settled cut. */
  private static final List<Integer> SETTLING_DELAYS_MILLIS = List.of(0, 500, 1_000, 2_000, 4_000);

  private static final Duration SETTLING_POLL_INTERVAL = Duration.ofMillis(10);

  private final ClusterAccess cluster;
  private final ShardRequests shards;
  private final SecureRandom random = new SecureRandom();

  CutRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
    this.shards = new ShardRequests(cluster);
  }

  void register(Routes routes) {
    DataRoutes.addBinaryRoute(
        routes, DataRoute.TAKE_CUT, _ -> takeCut(/* requiresSettledState= */ false));
    DataRoutes.addBinaryRoute(routes, DataRoute.TAKE_SETTLED_CUT, _ -> takeSettledCut());
    DataRoutes.addBinaryRoute(routes, DataRoute.RELEASE_CUT, cut -> releaseCut(cut.id()));
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.LIST_PAGES,
        page ->
            (ShardResponse.PageBounds)
                readPage(
                    page,
                    new ShardRequest.ListCutPages(page.cutId(), new String(page.after(), UTF_8))));
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.READ_OBJECTS,
        page ->
            (ShardResponse.ImagePage)
                readPage(
                    page,
                    new ShardRequest.ReadCutObjects(
                        page.cutId(), new String(page.after(), UTF_8))));
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.READ_RUNTIME_RECORDS,
        page ->
            (ShardResponse.RuntimeRecordPage)
                readPage(page, new ShardRequest.ReadCutRuntimeRecords(page.cutId(), page.after())));
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.CONTINUE_LOG,
        log -> (ShardResponse.ImagePage) readShard(log.shardId(), log.continuation()));
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.READ_SEGMENT_WRITES,
        page ->
            (ShardResponse.SegmentWritePage)
                readPage(page, new ShardRequest.ReadCutSegmentWrites(page.cutId(), page.after())));
    DataRoutes.addBinaryRoute(routes, DataRoute.TAKE_ARCHIVE_CUT, this::takeArchiveCut);
    DataRoutes.addBinaryRoute(
        routes, DataRoute.READ_CHANGES, changes -> readShard(changes.shardId(), changes.read()));
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.REPORT_ARCHIVED_CUT,
        time -> {
          cluster.applyChange(new ControlChange.RecordArchivedCut(time.timeMillis()));
          return new ShardResponse.Done();
        });
    DataRoutes.addBinaryRoute(routes, DataRoute.READ_ENTRIES, this::readEntries);
  }

  /** Takes a cut without messages, handlers or exchanges. */
  private DataRoute.Cut takeSettledCut() {
    for (int delayMillis : SETTLING_DELAYS_MILLIS) {
      long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
      if (delayMillis > 0) {
        shards.sendToAllShards(new ShardRequest.DelayNewWork(delayMillis), LEADER_TIMEOUT);
      }
      do {
        DataRoute.Cut cut = tryTakeSettledCut();
        if (cut != null) {
          return cut;
        }
        LockSupport.parkNanos(SETTLING_POLL_INTERVAL.toNanos());
      } while (System.nanoTime() - deadlineNanos < 0);
    }
    throw new ApiException(
        ErrorCode.REFUSED,
        "messages, handlers or exchanges stayed open although new calls and ticks were delayed, and an export would lose them. See 'leasehold handlers list', use 'leasehold backup', or add --omit-open-work");
  }

  /** Returns null if any shard has open work. */
  private DataRoute.@Nullable Cut tryTakeSettledCut() {
    // The capture decides. This only avoids the checkpoints of a cut that is likely to fail.
    if (!shards.sendToAllShards(new ShardRequest.GetStatus(), LEADER_TIMEOUT).stream()
        .allMatch(status -> ((ShardResponse.Status) status).isSettled())) {
      return null;
    }
    try {
      return takeCut(/* requiresSettledState= */ true);
    } catch (ApiException error) {
      if (error.getCode() != ErrorCode.REFUSED) {
        throw error;
      }
      return null;
    }
  }

  private DataRoute.Cut takeCut(boolean requiresSettledState) {
    DataRoute.Cut cut =
        captureCut((cutId, _) -> new ShardRequest.CaptureCut(cutId, requiresSettledState)).cut();
    createReadLock(cut.id()).renew();
    return cut;
  }

  /** Ranges may move while a cut is read, but its shards must stay. */
  private ShardMapLock createReadLock(long cutId) {
    return new ShardMapLock(
        cluster.getControl(),
        cutId,
        "a backup, export or audit",
        ControlRequest.LockMode.KEEP_SHARDS);
  }

  /** It delays no shard's removal, because a follower loses little by starting again. */
  private DataRoute.ArchiveCut takeArchiveCut(DataRoute.ArchiveCutRequest request) {
    return captureCut(
        (cutId, shardId) ->
            new ShardRequest.CaptureCut(
                cutId,
                /* requiresSettledState= */ false,
                new ShardRequest.ArchiveBase(
                    request.archiveId(), request.baseCutIds().getOrDefault(shardId, 0L))));
  }

  /** {@code createCapture} takes the IDs of the cut and of a shard. */
  private DataRoute.ArchiveCut captureCut(BiFunction<Long, Integer, ShardRequest> createCapture) {
    List<DataRoute.ArchiveCut> cuts = new ArrayList<>();
    return cluster.runWithStableMap(
        "a cut",
        () -> {
          // An earlier run has lost the lock.
          cuts.forEach(obsolete -> releaseCut(obsolete.cut().id()));
          cuts.add(captureWithRetries(createCapture));
          return cuts.getLast();
        });
  }

  private DataRoute.ArchiveCut captureWithRetries(
      BiFunction<Long, Integer, ShardRequest> createCapture) {
    for (int attempt = 1; ; attempt++) {
      // No channel is held until every shard has a leader.
      ShardResponse.Status status =
          (ShardResponse.Status)
              shards.sendToAllShards(new ShardRequest.GetStatus(), LEADER_TIMEOUT).getFirst();
      long cutId = random.nextLong(Long.MAX_VALUE);
      long startNanos = System.nanoTime();
      try {
        shards.sendToAllShards(new ShardRequest.HoldChannels(cutId), STEP_TIMEOUT);
        shards.sendToEachShard(shardId -> createCapture.apply(cutId, shardId), STEP_TIMEOUT);
        long timeMillis = cluster.getTimeMillis();
        shards.sendToAllShards(new ShardRequest.ResumeChannels(cutId), LEADER_TIMEOUT);
        return new DataRoute.ArchiveCut(
            new DataRoute.Cut(
                cutId,
                cluster.getShardMap(),
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                status.settings().eventNumberOffset(),
                status.settings().activeRelease()),
            requireNonNull(cluster.getControl().getRouter().getCluster()).clusterId(),
            timeMillis,
            status.settings().getRestoreId());
      } catch (ApiException error) {
        releaseCut(cutId);
        if (attempt == MAX_ATTEMPT_COUNT || error.getCode() == ErrorCode.REFUSED) {
          throw error;
        }
      }
    }
  }

  /** Does not wait for the shards, because each also frees an unused cut by itself. */
  private ShardResponse.Done releaseCut(long cutId) {
    shards.notifyAllShards(new ShardRequest.ReleaseCut(cutId), LEADER_TIMEOUT);
    createReadLock(cutId).release();
    return new ShardResponse.Done();
  }

  private ShardResponse.EntryPage readEntries(DataRoute.PageRequest page) {
    if (page.groupId() == Frame.CONTROL_GROUP_ID) {
      return new ShardResponse.EntryPage(
          cluster
              .getControl()
              .sendRequest(
                  new ControlRequest.ReadEntries(page.after()),
                  ControlResponse.EntryPage.class,
                  ControlClient.DEFAULT_TIMEOUT)
              .join()
              .entries());
    }
    return (ShardResponse.EntryPage)
        readPage(page, new ShardRequest.ReadCutEntries(page.cutId(), page.after()));
  }

  private ShardResponse readPage(DataRoute.PageRequest page, ShardRequest request) {
    createReadLock(page.cutId()).renew();
    return readShard(page.groupId(), request);
  }

  private ShardResponse readShard(int shardId, ShardRequest request) {
    if (!cluster.getShardMap().hasShard(shardId)) {
      throw new ApiException(ErrorCode.UNAVAILABLE, "the cluster has no shard " + shardId);
    }
    return shards.sendToShard(shardId, request);
  }
}
