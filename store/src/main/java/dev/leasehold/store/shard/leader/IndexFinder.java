package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.index.IndexQuery;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.transport.ClusterRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers a find with the merged pages of all shards. Pages under one version of the map have each
 * object once, so it asks again while the versions differ.
 */
final class IndexFinder {
  /** Covers an election, and the build of a small world's index. */
  private static final long TIMEOUT_NANOS = 5_000_000_000L;

  private static final long MIN_RETRY_DELAY_NANOS = 2_000_000;
  private static final long MAX_RETRY_DELAY_NANOS = 200_000_000;

  /** A shard that has been removed never answers. */
  private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(2);

  private static final int MAX_OPEN_COUNT = 1_024;

  private final LeaderTerm term;
  private final Proposer proposer;
  private final ClusterRouter router;
  private final IndexReader reader;
  private final TypeScans scans;
  private int openFindCount;
  private int openScanCount;

  IndexFinder(LeaderTerm term, ShardState state, Proposer proposer, ClusterRouter router) {
    this.term = term;
    this.proposer = proposer;
    this.router = router;
    reader = new IndexReader(term, state);
    scans = new TypeScans(term, state.objects);
  }

  void findEntries(IndexQuery query, Consumer<ShardResponse> callback) {
    if (openFindCount == MAX_OPEN_COUNT) {
      callback.accept(createOverloadFailure());
      return;
    }
    openFindCount++;
    askShards(
        query,
        term.loop.getNanoTime(),
        response -> {
          openFindCount--;
          callback.accept(response);
        });
  }

  /** Reads this shard's page, once a quorum has confirmed that it lacks no committed change. */
  void scanEntries(IndexQuery query, Consumer<ShardResponse> callback) {
    if (openScanCount == MAX_OPEN_COUNT) {
      callback.accept(createOverloadFailure());
      return;
    }
    openScanCount++;
    Consumer<ShardResponse> counted =
        response -> {
          openScanCount--;
          callback.accept(response);
        };
    proposer.confirmLeadership(
        () -> {
          IndexQuery.TypeScan scan = query.scan();
          if (scan == null) {
            reader.readPage(query, counted);
          } else {
            term.runWithSpareCapacity(() -> scans.readPage(query, scan, counted));
          }
        });
  }

  void close() {
    reader.close();
  }

  private void askShards(IndexQuery query, long startNanos, Consumer<ShardResponse> callback) {
    ShardMap ownMap = term.getShardMap();
    ShardMap announcedMap = router.findShardMap();
    ShardMap shardMap =
        announcedMap != null && announcedMap.version() > ownMap.version() ? announcedMap : ownMap;
    List<Integer> shardIds =
        shardMap.ranges().stream().map(ShardMap.Range::shardId).distinct().toList();
    List<ShardResponse> responses = new ArrayList<>();
    Consumer<ShardResponse> collector =
        response -> {
          responses.add(response);
          if (responses.size() < shardIds.size()) {
            return;
          }
          ShardResponse merged = mergePages(query, shardMap.version(), responses);
          long elapsedNanos = term.loop.getNanoTime() - startNanos;
          if (merged instanceof ShardResponse.IndexPage || elapsedNanos >= TIMEOUT_NANOS) {
            callback.accept(merged);
          } else {
            term.schedule(
                Math.clamp(elapsedNanos / 4, MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS),
                () -> askShards(query, startNanos, callback));
          }
        };
    for (int shardId : shardIds) {
      if (shardId == term.shardId) {
        scanEntries(query, collector);
      } else {
        router
            .sendShardRequest(shardId, new ShardRequest.ScanIndex(query), SHARD_TIMEOUT)
            .exceptionally(
                _ ->
                    new ShardResponse.Failure(
                        ErrorCode.UNAVAILABLE, "Shard " + shardId + " does not answer"))
            .thenAcceptAsync(
                response -> term.bindToTerm(() -> collector.accept(response)).run(), term.loop);
      }
    }
  }

  private static ShardResponse mergePages(
      IndexQuery query, long mapVersion, List<ShardResponse> responses) {
    List<byte[]> entries = new ArrayList<>();
    for (ShardResponse response : responses) {
      if (!(response instanceof ShardResponse.IndexPage page)) {
        return response;
      }
      if (page.mapVersion() != mapVersion) {
        return new ShardResponse.Failure(ErrorCode.UNAVAILABLE, "A range move is being committed");
      }
      entries.addAll(page.entries());
    }
    return new ShardResponse.IndexPage(
        mapVersion, responses.size() == 1 ? entries : query.selectEntries(entries.stream()));
  }

  private ShardResponse createOverloadFailure() {
    return new ShardResponse.Failure(
        ErrorCode.OVERLOADED, "Shard %d has %d open finds".formatted(term.shardId, MAX_OPEN_COUNT));
  }
}
