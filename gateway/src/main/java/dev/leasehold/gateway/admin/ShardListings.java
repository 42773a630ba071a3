package dev.leasehold.gateway.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.ShardResponse.DeadLetter;
import dev.leasehold.protocol.shard.ShardResponse.ObjectSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the paged listings of all shards into one page, in ascending UTF-8 order of object ID. */
final class ShardListings {
  private static final Comparator<String> UTF8_ORDER =
      Comparator.comparing(text -> text.getBytes(UTF_8), Arrays::compareUnsigned);

  private interface PageReader<T> {
    /** Reads the page after {@code previous}, or the first page if it is null. */
    List<T> readPage(int shardId, @Nullable T previous);
  }

  private final ClusterAccess cluster;

  ShardListings(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<ObjectSummary> listObjects(
      ShardRequest.ObjectFilter filter,
      String prefix,
      @Nullable String workerName,
      String afterObjectId,
      int limit) {
    PageReader<ObjectSummary> reader =
        (shardId, previous) ->
            cluster
                .queryShard(
                    shardId,
                    new ShardRequest.ListObjects(
                        filter,
                        prefix,
                        workerName,
                        previous == null ? afterObjectId : previous.header().objectId(),
                        limit),
                    ShardResponse.ObjectPage.class)
                .objects();
    return mergePages(
        reader, Comparator.comparing(object -> object.header().objectId(), UTF8_ORDER), limit);
  }

  List<DeadLetter> listDeadLetters(String afterObjectId, long afterVersion, int limit) {
    PageReader<DeadLetter> reader =
        (shardId, previous) ->
            cluster
                .queryShard(
                    shardId,
                    previous == null
                        ? new ShardRequest.ListDeadLetters(afterObjectId, afterVersion, limit)
                        : new ShardRequest.ListDeadLetters(
                            previous.objectId(), previous.version(), limit),
                    ShardResponse.DeadLetterPage.class)
                .deadLetters();
    return mergePages(
        reader,
        Comparator.comparing(DeadLetter::objectId, UTF8_ORDER)
            .thenComparingLong(DeadLetter::version),
        limit);
  }

  /**
   * A shard may return a short page before its end, so each is read until it has given {@code
   * limit} rows or none.
   */
  private <T> List<T> mergePages(PageReader<T> reader, Comparator<T> order, int limit) {
    return cluster.runWithStableMap("a listing", () -> mergeStablePages(reader, order, limit));
  }

  private <T> List<T> mergeStablePages(PageReader<T> reader, Comparator<T> order, int limit) {
    List<T> merged = List.of();
    for (int shardId : cluster.getShardMap().getShardIds()) {
      List<T> rows = new ArrayList<>();
      boolean hasMore = true;
      while (hasMore && rows.size() < limit) {
        hasMore = rows.addAll(reader.readPage(shardId, rows.isEmpty() ? null : rows.getLast()));
      }
      merged = Stream.concat(merged.stream(), rows.stream()).sorted(order).limit(limit).toList();
    }
    return merged;
  }
}
