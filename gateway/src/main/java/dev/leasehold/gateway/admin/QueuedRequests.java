package dev.leasehold.gateway.admin;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse.MessageSearchPage;
import dev.leasehold.protocol.shard.ShardResponse.QueuedRequest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Searches the calls and sends between objects that are saved and have not run. */
final class QueuedRequests {
  private QueuedRequests() {}

  /** Returns a request of one of {@code methods}, which have the form {@code type.method}. */
  static Optional<QueuedRequest> findRequest(ClusterAccess cluster, List<String> methods) {

    // A message can move once, from an outbox to a shard that was searched earlier.
    List<Integer> shardIds = cluster.getShardMap().getShardIds();
    return IntStream.range(0, 2 * shardIds.size() - 1)
        .mapToObj(index -> searchShard(cluster, shardIds.get(index % shardIds.size()), methods))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private static Optional<QueuedRequest> searchShard(
      ClusterAccess cluster, int shardId, List<String> methods) {
    long cutId = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    MessageSearchPage page = new MessageSearchPage(null, new byte[0]);
    do {
      page =
          cluster.queryShard(
              shardId,
              new ShardRequest.FindQueuedRequest(cutId, methods, page.lastKey()),
              MessageSearchPage.class);
    } while (page.lastKey().length > 0);
    return Optional.ofNullable(page.match());
  }
}
