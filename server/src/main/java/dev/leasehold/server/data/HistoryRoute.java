package dev.leasehold.server.data;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.admin.ClusterAccess;
import dev.leasehold.gateway.http.RouteRequest;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.asset.MoveRecord;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectImage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads an item's moves from the store, because no worker activates a destroyed object. */
record HistoryRoute(ClusterAccess cluster) {
  /** A destroyed item has its last {@code holder}. */
  record History(
      String item,
      @Nullable String holder,
      long moveCount,
      List<MoveRecord> moves,
      boolean destroyed,
      AssetLedger.@Nullable Destruction destruction) {}

  RouteResponse readHistory(RouteRequest request) {
    String item = request.getQueryParameter("id");
    if (item == null || !ObjectIds.isValid(item)) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "id must be " + ObjectIds.SYNTAX);
    }
    ObjectImage image = cluster.readImages(List.of(item)).toList().getFirst();
    int flags = image.header().flags();
    if ((flags & (ObjectFlags.EXISTS | ObjectFlags.DESTROYED)) == 0) {
      throw new ApiException(ErrorCode.NOT_FOUND, item + " does not exist");
    }
    AssetLedger custody = ObjectLog.load(item, image.log()).getExchanges().getLedger();
    return RouteResponse.json(
        new History(
            item,
            custody.getHolder(),
            custody.getMoveCount(),
            custody.getMoveRecords(),
            (flags & ObjectFlags.DESTROYED) != 0,
            custody.getDestruction()));
  }
}
