package dev.leasehold.gateway.admin;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.ShardRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Asks objects for their suspended handlers. Each row has the member {@code object}, and either the
 * members of one handler or, if the object did not answer, {@code error}.
 */
final class SuspendedHandlers {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int MAX_CONCURRENT_REQUESTS = 1_000;

  private final ShardListings listings;
  private final ObjectCaller caller;

  SuspendedHandlers(ClusterAccess cluster, ObjectCaller caller) {
    this.listings = new ShardListings(cluster);
    this.caller = caller;
  }

  /** Covers all objects except those of the {@link RuntimeTypes}, whose code no release changes. */
  Stream<ObjectNode> fetchWorldRows() {
    return fetchRows(
        listings
            .listObjects(ShardRequest.ObjectFilter.OPEN_WORK, "", null, "", Integer.MAX_VALUE)
            .stream()
            .map(object -> object.header().objectId())
            .filter(objectId -> !objectId.startsWith(RuntimeTypes.PREFIX)));
  }

  Stream<ObjectNode> fetchRows(Stream<String> objectIds) {
    return objectIds
        .gather(Gatherers.windowFixed(MAX_CONCURRENT_REQUESTS))
        .flatMap(this::fetchBatch);
  }

  private Stream<ObjectNode> fetchBatch(List<String> objectIds) {
    List<CompletableFuture<ObjectReply.Success>> replies =
        objectIds.stream()
            .map(
                objectId ->
                    caller.callObject(
                        objectId, new ObjectRequest.ListHandlers(), CallMode.READ, null))
            .toList();
    return IntStream.range(0, objectIds.size())
        .boxed()
        .flatMap(index -> awaitRows(objectIds.get(index), replies.get(index)));
  }

  private static Stream<ObjectNode> awaitRows(
      String objectId, CompletableFuture<ObjectReply.Success> reply) {
    ObjectNode row = JSON.createObjectNode().put("object", objectId);
    try {
      return JSON.readTree(ClusterAccess.awaitResult(reply).result())
          .valueStream()
          .map(handler -> row.deepCopy().<ObjectNode>setAll((ObjectNode) handler));
    } catch (ApiException error) {
      // An object that is being created or destroyed has open work, but does not exist.
      return error.getCode() == ErrorCode.NOT_FOUND
          ? Stream.empty()
          : Stream.of(row.put("error", error.getMessage()));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
