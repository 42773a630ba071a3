package dev.leasehold.gateway.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.http.RouteRequest;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.index.BulkSend;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardRequest.ObjectFilter;
import dev.leasehold.protocol.shard.ShardResponse.ObjectSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lists, moves, edits and quarantines objects, and lists and cancels their suspended handlers. */
final class ObjectRoutes {
  /** An edit's number beyond the range of a double must stay invalid, and not become a string. */
  private static final ObjectMapper JSON =
      JsonMapper.builder().disable(JsonWriteFeature.WRITE_NAN_AS_STRINGS).build();

  private static final int MAX_BULK_SEND_COUNT = 10_000;

  private record MoveBody(@Nullable String id, @Nullable String worker) {}

  private record EditBody(
      @Nullable String id,
      @Nullable Long expectedVersion,
      @Nullable JsonNode state,
      int stateVersion) {}

  private record QuarantineBody(@Nullable String id, @Nullable String reason) {}

  private record CancelBody(
      @Nullable String id, @Nullable Long handlerId, @Nullable Boolean force) {}

  private final ClusterAccess cluster;
  private final ShardListings listings;
  private final ObjectCaller caller;

  ObjectRoutes(ClusterAccess cluster, ObjectCaller caller) {
    this.cluster = cluster;
    this.listings = new ShardListings(cluster);
    this.caller = caller;
  }

  void register(Routes routes) {
    routes.addAdmin("GET", "/v1/admin/objects", this::listObjects);
    routes.addAdmin("GET", "/v1/admin/type-methods", this::listMethods);
    routes.addAdmin("GET", "/v1/admin/bulk-sends", _ -> listBulkSends());
    routes.addAdmin(
        "POST", "/v1/admin/objects/move", request -> moveObject(request.readJson(MoveBody.class)));
    routes.addAdmin(
        "POST", "/v1/admin/objects/edit", request -> editObject(request.readJson(EditBody.class)));
    routes.addAdmin(
        "POST",
        "/v1/admin/quarantine/add",
        request -> addQuarantine(request.readJson(QuarantineBody.class)));
    routes.addAdmin(
        "POST",
        "/v1/admin/quarantine/release",
        request -> setQuarantine(request.readJson(QuarantineBody.class).id(), null));
    routes.addAdmin("GET", "/v1/admin/handlers", this::listHandlers);
    routes.addAdmin(
        "POST",
        "/v1/admin/handlers/cancel",
        request -> cancelHandler(request.readJson(CancelBody.class)));
  }

  private RouteResponse listObjects(RouteRequest request) {
    String filterName = RequestChecks.readText(request, "filter", "all");
    ObjectFilter filter =
        switch (filterName) {
          case "all" -> ObjectFilter.ALL;
          case "active" -> ObjectFilter.ACTIVE;
          case "quarantined" -> ObjectFilter.QUARANTINED;
          default ->
              throw new ApiException(
                  ErrorCode.INVALID_REQUEST,
                  "filter (" + filterName + ") must be all, active or quarantined");
        };

    ObjectNode listing = JSON.createObjectNode();
    ArrayNode rows = listing.putArray("objects");
    for (ObjectSummary object : readPage(request, filter, 10_000, listing)) {
      ObjectHeader header = object.header();
      Quarantine quarantine = header.quarantine();
      boolean isListed = (header.flags() & ObjectFlags.EXISTS) != 0 || quarantine != null;
      if (isListed) {
        rows.addObject()
            .put("id", header.objectId())
            .put("epoch", header.epoch())
            .put("release", header.release())
            .put("tickNumber", header.tickNumber())
            .put("ticking", (header.flags() & ObjectFlags.TICKING) != 0)
            .put("worker", object.workerName())
            .put("quarantineReason", findQuarantineReason(header));
      }
    }
    return RouteResponse.json(listing);
  }

  /** Lists the progress of the jobs, newest first. One that expires meanwhile is left out. */
  private RouteResponse listBulkSends() throws IOException {
    var query = new ObjectRequest.Invoke("getProgress", "{}".getBytes(UTF_8), null, false);
    List<JsonNode> jobs = new ArrayList<>();
    List<CompletableFuture<ObjectReply.Success>> replies =
        listings
            .listObjects(ObjectFilter.ALL, BulkSend.getJobId(""), null, "", MAX_BULK_SEND_COUNT)
            .stream()
            .map(job -> caller.callObject(job.header().objectId(), query, CallMode.READ, null))
            .toList();
    for (CompletableFuture<ObjectReply.Success> reply : replies) {
      try {
        jobs.add(JSON.readTree(ClusterAccess.awaitResult(reply).result()));
      } catch (ApiException error) {
        if (error.getCode() != ErrorCode.NOT_FOUND) {
          throw error;
        }
      }
    }
    jobs.sort(Comparator.comparingLong(job -> -job.path("startTimeMs").asLong()));
    return RouteResponse.json(Map.of("jobs", jobs));
  }

  /** Lists what the active release declares for a type, which is nothing if it lacks the type. */
  private RouteResponse listMethods(RouteRequest request) {
    int release = cluster.getControl().getConfiguration().settings().activeRelease();
    TypeManifest type =
        release == 0
            ? null
            : ClusterAccess.awaitResult(cluster.getControl().fetchRelease(release))
                .manifest()
                .findType(RequestChecks.readText(request, "type", ""));
    return RouteResponse.json(
        Map.of(
            "methods",
            type == null ? List.of() : type.methods(),
            "queries",
            type == null ? List.of() : type.queries(),
            "views",
            type == null ? List.of() : type.views(),
            "signals",
            type == null ? List.of() : type.listSignals(),
            "spatialViews",
            type == null ? Set.of() : type.getSpatialViews().keySet()));
  }

  private static @Nullable String findQuarantineReason(ObjectHeader header) {
    if (header.quarantine() != null) {
      return header.quarantine().reason();
    }
    return (header.flags() & ObjectFlags.MIGRATION_FAILED) == 0
        ? null
        : "its migration failed; 'inspect' shows the error. Deploy a corrected release, or edit its state";
  }

  private RouteResponse listHandlers(RouteRequest request) {
    ObjectNode listing = JSON.createObjectNode();
    ArrayNode rows = listing.putArray("handlers");
    new SuspendedHandlers(cluster, caller)
        .fetchRows(
            readPage(request, ObjectFilter.OPEN_WORK, 1000, listing).stream()
                .map(object -> object.header().objectId()))
        .forEach(rows::add);
    return RouteResponse.json(listing);
  }

  /**
   * Returns one page of objects, and puts the cursor of the following page into {@code listing}.
   */
  private List<ObjectSummary> readPage(
      RouteRequest request, ObjectFilter filter, int maxLimit, ObjectNode listing) {
    int limit = RequestChecks.readLimit(request, 100, maxLimit);
    List<ObjectSummary> page =
        listings.listObjects(
            filter,
            RequestChecks.readText(request, "prefix", ""),
            request.getQueryParameter("worker"),
            RequestChecks.readText(request, "after", ""),
            limit);
    listing.put("next", page.size() < limit ? null : page.getLast().header().objectId());
    return page;
  }

  private RouteResponse moveObject(MoveBody body) {
    String objectId = RequestChecks.requireObjectId(body.id());
    cluster.changeObject(
        objectId,
        new ShardRequest.MoveObject(objectId, RequestChecks.requireField(body.worker(), "worker")));
    return RouteResponse.json(body);
  }

  private RouteResponse editObject(EditBody body) throws IOException {
    if (body.stateVersion() < 0) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "stateVersion (" + body.stateVersion() + ") must not be negative");
    }
    byte[] state = JSON.writeValueAsBytes(RequestChecks.requireField(body.state(), "state"));
    return writeObject(
        body.id(),
        new ObjectRequest.Edit(
            RequestChecks.requireField(body.expectedVersion(), "expectedVersion"),
            state,
            body.stateVersion()));
  }

  private RouteResponse cancelHandler(CancelBody body) {
    String objectId = RequestChecks.requireObjectId(body.id());
    var request =
        new ObjectRequest.CancelHandler(
            RequestChecks.requireField(body.handlerId(), "handlerId"),
            Boolean.TRUE.equals(body.force()));
    ObjectReply.Success reply = caller.callObject(objectId, request, CallMode.WRITE, null).join();
    var result = new RawValue(new String(reply.result(), UTF_8));
    return RouteResponse.json(Map.of("id", objectId, "version", reply.version(), "result", result));
  }

  private RouteResponse writeObject(@Nullable String id, ObjectRequest request) {
    String objectId = RequestChecks.requireObjectId(id);
    long version = caller.callObject(objectId, request, CallMode.WRITE, null).join().version();
    return RouteResponse.json(Map.of("id", objectId, "version", version));
  }

  private RouteResponse addQuarantine(QuarantineBody body) {
    return setQuarantine(
        body.id(), Quarantine.createManual(RequestChecks.requireField(body.reason(), "reason")));
  }

  private RouteResponse setQuarantine(@Nullable String id, @Nullable Quarantine quarantine) {
    String objectId = RequestChecks.requireObjectId(id);
    cluster.changeObject(objectId, new ShardRequest.SetQuarantine(objectId, quarantine));
    return RouteResponse.json(Map.of("id", objectId, "quarantined", quarantine != null));
  }
}
