package dev.leasehold.server.data;

import dev.leasehold.admin.data.DataRoute;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.admin.ClusterAccess;
import dev.leasehold.gateway.admin.ObjectCaller;
import dev.leasehold.gateway.admin.ShardMapLock;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.object.bulk.CheckedBatch;
import dev.leasehold.object.bulk.ImportBatch;
import dev.leasehold.object.bulk.ImportRelease;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.RuntimeRecord;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.transport.control.ControlClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Converts batches of import lines and passes the objects to their shards. */
final class ImportRoutes {
  /** Short, so that a shard without a leader does not delay the next renewal on the others. */
  private static final Duration PHASE_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  private final ClusterAccess cluster;
  private final ControlClient control;
  private final ShardRequests shards;
  private final ObjectCaller caller;

  ImportRoutes(ClusterAccess cluster, ObjectCaller caller) {
    this.caller = caller;
    this.cluster = cluster;
    this.control = cluster.getControl();
    this.shards = new ShardRequests(cluster);
  }

  void register(Routes routes) {
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.CHECK_LINES,
        batch -> CheckedBatch.checkLines(batch, selectRelease(batch)));
    DataRoutes.addBinaryRoute(routes, DataRoute.FIND_OBJECTS, this::findObjects);
    DataRoutes.addBinaryRoute(routes, DataRoute.FIND_IMPORT_CONFLICTS, this::findConflicts);
    DataRoutes.addBinaryRoute(routes, DataRoute.RESERVE_HOLDERS, this::reserveHolders);
    DataRoutes.addBinaryRoute(routes, DataRoute.IMPORT_LINES, this::importLines);
    DataRoutes.addBinaryRoute(routes, DataRoute.FIND_DIFFERING_OBJECTS, this::findDifferingObjects);
    DataRoutes.addBinaryRoute(routes, DataRoute.IMPORT_OBJECTS, this::importObjects);
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.IMPORT_EXPIRED_PERIODS,
        request -> {
          shards.sendToAllShards(request, ShardRequests.DEFAULT_TIMEOUT);
          return new ShardResponse.Done();
        });
    DataRoutes.addBinaryRoute(routes, DataRoute.READ_RELEASE, _ -> fetchRelease());
    DataRoutes.addBinaryRoute(routes, DataRoute.READ_RECORD_LIMITS, _ -> fetchRecordLimits());
    DataRoutes.addBinaryRoute(
        routes, DataRoute.READ_TIME, _ -> new DataRoute.ClusterTime(cluster.getTimeMillis()));
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.READ_EVENT_NUMBERING,
        _ ->
            new DataRoute.EventNumbering(
                control.fetchConfiguration().join().settings().eventNumberOffset()));

    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.RECORD_IMPORT,
        exported -> {
          long nowMillis = cluster.getTimeMillis();
          // The exported world may have run on, so the import skips numbers as a restore does.
          long eventNumberOffset =
              WorldSettings.INITIAL
                  .withEventNumberOffset(exported.eventNumberOffset())
                  .createRestoreId(nowMillis);
          cluster.applyChange(
              new ControlChange.RecordImport(
                  nowMillis,
                  eventNumberOffset,
                  exported.exportDigest(),
                  exported.disabledMethods()));
          return new ShardResponse.Done();
        });
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.IMPORT_RUNTIME_RECORDS,
        request -> {
          shards.sendByObjectId(
              request.records(),
              RuntimeRecord::objectId,
              records -> new ShardRequest.ImportRuntimeRecords(records, request.exportDigest()));
          return new ShardResponse.Done();
        });
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.RESERVE_IDS,
        request ->
            mergeExistingIds(
                shards.sendByObjectId(
                    request.objectIds(),
                    objectId -> objectId,
                    objectIds -> new ShardRequest.ReserveIds(objectIds, request.isReserved()))));
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.SET_IMPORT_PHASE,
        request -> {
          ShardMapLock lock = createLock(request.importId());
          if (request.phase() != ImportPhase.ENDED) {
            lock.acquire();
          }
          shards.sendToAllShards(request, PHASE_TIMEOUT);
          if (request.phase() == ImportPhase.ENDED) {
            lock.release();
          }
          return new ShardResponse.Done();
        });
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.RENEW_IMPORT_PHASE,
        renewal -> {
          createLock(renewal.importId()).renew();
          shards.sendToAllShards(renewal, PHASE_TIMEOUT);
          return new ShardResponse.Done();
        });
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.HOLD_IMPORT_PHASE,
        (renewal, request) -> {
          request.repeatUntilDisconnected(
              RENEWAL_INTERVAL,
              () -> {
                createLock(renewal.importId()).renew();
                shards.notifyAllShards(renewal, RENEWAL_INTERVAL);
              });
          return new ShardResponse.Done();
        });
  }

  private ShardMapLock createLock(long importId) {
    return new ShardMapLock(control, importId, "an import", ControlRequest.LockMode.END_MOVES);
  }

  private ShardResponse.Done reserveHolders(ShardRequest.ReserveHolders request) {
    shards.sendByObjectId(
        request.objectIds(),
        objectId -> objectId,
        objectIds -> new ShardRequest.ReserveHolders(objectIds, request.isReserved()));
    if (request.isReserved()) {
      findObjects(new ShardRequest.FindObjects(request.objectIds())).objects().stream()
          .filter(object -> (object.header().flags() & ObjectFlags.OPEN_WORK) != 0)
          .map(object -> awaitUnlock(object.header().objectId()))
          .toList()
          .forEach(CompletableFuture::join);
    }
    return new ShardResponse.Done();
  }

  /** An object that an exchange has locked delays every query, even one that its type lacks. */
  private CompletableFuture<?> awaitUnlock(String objectId) {
    var query =
        new ObjectRequest.Invoke(
            "leasehold:absent",
            "null".getBytes(StandardCharsets.UTF_8),
            null,
            /* isFromPlayer= */ false);
    return caller
        .callObject(objectId, query, GatewayMessage.CallMode.READ, null)
        .handle(
            (_, error) -> {
              if (error == null
                  || (error.getCause() instanceof ApiException answer
                      && (answer.getCode() == ErrorCode.NOT_FOUND
                          || answer.getCode() == ErrorCode.SCRIPT_ERROR))) {
                return objectId;
              }
              throw new ApiException(
                  ErrorCode.UNAVAILABLE,
                  "holder "
                      + objectId
                      + " does not answer; an undecided exchange may be destroying it",
                  error);
            });
  }

  private ShardResponse.ObjectPage findObjects(ShardRequest.FindObjects request) {
    return new ShardResponse.ObjectPage(
        shards
            .sendByObjectId(
                request.objectIds(), objectId -> objectId, ShardRequest.FindObjects::new)
            .stream()
            .flatMap(response -> ((ShardResponse.ObjectPage) response).objects().stream())
            .toList());
  }

  private ShardResponse.Imported findConflicts(ShardRequest.FindImportConflicts request) {
    return mergeExistingIds(
        shards.sendByObjectId(
            List.copyOf(request.originDigestsById().entrySet()),
            Map.Entry::getKey,
            entries ->
                new ShardRequest.FindImportConflicts(
                    entries.stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)))));
  }

  private ShardResponse.Imported importLines(ImportBatch batch) {

    try {
      return importObjects(batch.buildObjects(selectRelease(batch)));
    } catch (IllegalArgumentException error) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "a line is no longer valid: " + error.getMessage(), error);
    }
  }

  private ShardResponse.Imported findDifferingObjects(ImportBatch batch) {
    Map<String, byte[]> logsById = new HashMap<>();
    for (var object : batch.buildObjects(selectRelease(batch)).objects()) {
      logsById.put(object.objectId(), object.data());
    }
    cluster
        .readImages(List.copyOf(logsById.keySet()))
        .filter(image -> (image.header().flags() & ObjectFlags.EXISTS) != 0)
        .filter(image -> image.log().size() == 1)
        .forEach(
            image ->
                logsById.computeIfPresent(
                    image.header().objectId(),
                    (_, log) -> Arrays.equals(log, image.log().getFirst()) ? null : log));
    return new ShardResponse.Imported(List.copyOf(logsById.keySet()));
  }

  private ShardResponse.Imported importObjects(ShardRequest.ImportObjects request) {
    return mergeExistingIds(
        shards.sendByObjectId(
            request.objects(),
            ShardRequest.ImportedObject::objectId,
            ShardRequest.ImportObjects::new));
  }

  private static ShardResponse.Imported mergeExistingIds(List<ShardResponse> responses) {
    return new ShardResponse.Imported(
        responses.stream()
            .flatMap(response -> ((ShardResponse.Imported) response).existingObjectIds().stream())
            .toList());
  }

  private DataRoute.RecordLimits fetchRecordLimits() {
    ShardMap shardMap = cluster.getShardMap();
    Map<Integer, Long> maxBytesByShard = new TreeMap<>();
    for (int shardId : shardMap.getShardIds()) {
      ShardResponse status = shards.sendToShard(shardId, new ShardRequest.GetStatus());
      maxBytesByShard.put(shardId, ((ShardResponse.Status) status).maxTurnBytes());
    }
    return new DataRoute.RecordLimits(shardMap, maxBytesByShard);
  }

  private ImportRelease selectRelease(ImportBatch batch) {
    return Objects.requireNonNullElseGet(batch.release(), this::fetchRelease);
  }

  private ImportRelease fetchRelease() {
    WorldSettings settings = control.fetchConfiguration().join().settings();
    int release = settings.activeRelease();
    if (release == 0) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "the cluster has no scripts; run 'leasehold deploy WORLD' before an import");
    }
    Release active = control.fetchRelease(release).join();
    Release base = control.fetchRelease(active.getBaseNumber()).join();
    return new ImportRelease(
        base.manifest(),
        active.canary(),
        active.manifest(),
        base.reversals().entrySet().stream()
            .filter(entry -> hasReverseMigration(entry.getKey(), entry.getValue()))
            .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().stateVersion())),
        settings.getTickClock());
  }

  private boolean hasReverseMigration(String typeName, Release.Reversal reversal) {
    TypeManifest type =
        control.fetchRelease(reversal.release()).join().manifest().findType(typeName);
    return type != null && type.reverseMigrations().contains(reversal.stateVersion() + 1);
  }
}
