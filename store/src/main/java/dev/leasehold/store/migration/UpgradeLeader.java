package dev.leasehold.store.migration;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.Leader;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.store.shard.state.ChunkParser;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Link;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads a shard until its upgrade has ended. A new leader repeats these steps, which are
 * idempotent:
 *
 * <ol>
 *   <li>It receives the messages that format 1 left in the shard's outbox to itself, or between
 *       consumed messages of another shard. One number then describes each channel.
 *   <li>It scans the shard, saves call IDs in their normalized spelling, and looks for object IDs
 *       with a partition key. No ID can appear meanwhile, because no shard serves clients.
 *   <li>Shard 0 collects all reports and logs the map, which decides on partition keys. The other
 *       shards log the same map when any store node announces it.
 * </ol>
 */
final class UpgradeLeader implements Leader {
  private static final Logger LOGGER = LoggerFactory.getLogger(UpgradeLeader.class);
  private static final int DECIDING_SHARD_ID = 0;
  private static final long POLL_INTERVAL_NANOS = 50_000_000;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final int PAGE_BYTES = 1 << 20;

  private final ShardContext context;
  private final ShardState state;
  private final LegacyEntries entries;
  private final ReplicatedLog log;
  private final ClusterRouter router;
  private final Supplier<Leader> successorFactory;
  private final Runnable stopCallback;
  private final int shardCount;
  private final Queue<Runnable> proposalCallbacks = new ArrayDeque<>();
  private final List<Link> links = new ArrayList<>();
  private ShardResponse.@Nullable UpgradeReport report;
  private @Nullable Leader successor;

  /** The view of the scan, while that waits for a proposal. */
  private @Nullable StorageView scannedView;

  /** Set at the end of the term, and with the last proposal. */
  private boolean hasEnded;

  /** {@code successorFactory} starts the ordinary leader, which serves the rest of the term. */
  UpgradeLeader(
      ShardContext context,
      ShardState state,
      LegacyEntries entries,
      ReplicatedLog log,
      Supplier<Leader> successorFactory,
      Runnable stopCallback) {
    this.context = context;
    this.state = state;
    this.entries = entries;
    this.log = log;
    this.successorFactory = successorFactory;
    this.stopCallback = stopCallback;
    shardCount = state.getShardMap().getShardCount();
    router = context.routerFactory().get();
  }

  void start() {
    LOGGER.info("Upgrading shard {} to format {}", context.shardId(), FormatVersions.BASE_VERSION);
    router.acceptProvisionalMap();
    router.start();
    if (context.isDataLossAccepted().getAsBoolean()) {
      propose(List.of(new LegacyCommand.RecordDataLoss(context.loop().getTimeMillis())), () -> {});
    }
    receiveMessages(0, 0);
    pollShardMap();
  }

  void onEntryApplied() {
    proposalCallbacks.remove().run();
  }

  private void propose(List<LegacyCommand> commands, Runnable callback) {
    proposalCallbacks.add(callback);
    log.propose(LegacyEntries.encodeEntry(commands));
  }

  /** Continues step 1 at {@code firstSequence} of {@code sourceShardId}. */
  private void receiveMessages(int sourceShardId, long firstSequence) {
    if (hasEnded) {
      return;
    }
    if (sourceShardId == shardCount) {
      log.forceCheckpoint(
          view -> scanPage(view, new UpgradeScan(/* searchesPartitionKeys= */ shardCount > 1)));
    } else if (sourceShardId == context.shardId()) {
      receivePage(sourceShardId, readOutbox(sourceShardId, firstSequence), Long.MAX_VALUE);
    } else if (entries.getConsumedSets().get(sourceShardId).hasGaps()) {
      sendRequest(
          sourceShardId,
          new ShardRequest.ReadOutbox(context.shardId(), firstSequence),
          ShardResponse.OutboxPage.class,
          page -> receivePage(sourceShardId, page, state.getReceivedEnd(sourceShardId)));
    } else {
      receiveMessages(sourceShardId + 1, 0);
    }
  }

  /** Logs the chunks of {@code page} that begin below {@code endSequence}. */
  private void receivePage(int sourceShardId, ShardResponse.OutboxPage page, long endSequence) {
    List<ChannelMessage.Chunk> chunks =
        page.chunks().stream().filter(chunk -> chunk.firstSequence() < endSequence).toList();
    if (chunks.isEmpty()) {
      receiveMessages(sourceShardId + 1, 0);
      return;
    }
    long nextSequence =
        chunks.getLast().firstSequence()
            + ChunkParser.parseChunk(sourceShardId, chunks.getLast()).size();
    List<LegacyCommand> commands = new ArrayList<>();
    commands.add(new LegacyCommand.Receive(sourceShardId, chunks, /* skipsGaps= */ true));
    if (sourceShardId == context.shardId()) {
      commands.add(
          new LegacyCommand.TrimOutbox(
              sourceShardId, new ConsumedSet.SequenceSet(nextSequence, List.of())));
    }
    propose(commands, () -> receiveMessages(sourceShardId, nextSequence));
  }

  private ShardResponse.OutboxPage readOutbox(int targetShardId, long firstSequence) {
    List<ChannelMessage.Chunk> chunks = new ArrayList<>();
    long[] byteCount = {0};
    state.outboxes[targetShardId].scanChunks(
        firstSequence,
        entry -> {
          chunks.add(entry.chunk());
          byteCount[0] += entry.estimatedBytes();
          return byteCount[0] < PAGE_BYTES;
        });
    return new ShardResponse.OutboxPage(chunks);
  }

  /** Continues step 2, and closes {@code view} at its end or at the end of the term. */
  private void scanPage(StorageView view, UpgradeScan scan) {
    if (hasEnded || scan.isDone()) {
      view.close();
      if (!hasEnded) {
        report = new ShardResponse.UpgradeReport(scan.hasPartitionKeys());
        if (context.shardId() == DECIDING_SHARD_ID) {
          collectReports(DECIDING_SHARD_ID + 1, scan.hasPartitionKeys());
        }
      }
      return;
    }
    CompletableFuture.supplyAsync(() -> scan.readPage(view), context.backgroundExecutor())
        .whenCompleteAsync(
            (calls, error) -> {
              if (error != null) {
                view.close();
                LOGGER.error("Cannot scan shard {} for its upgrade", context.shardId(), error);
                if (!hasEnded) {
                  log.transferLeadership();
                }
              } else if (hasEnded || calls.isEmpty()) {
                scanPage(view, scan);
              } else {
                scannedView = view;
                propose(
                    List.of(new LegacyCommand.SaveCalls(calls)),
                    () -> {
                      scannedView = null;
                      scanPage(view, scan);
                    });
              }
            },
            context.loop());
  }

  /** Continues step 3 at {@code shardId}. */
  private void collectReports(int shardId, boolean hasPartitionKeys) {
    if (shardId == shardCount) {
      if (hasPartitionKeys) {
        LOGGER.warn("Partition keys stay off, because an existing object ID has the form of one");
      }
      finishUpgrade(ShardMap.createUniform(shardCount, /* usesPartitionKeys= */ !hasPartitionKeys));
    } else {
      sendRequest(
          shardId,
          new ShardRequest.GetUpgradeReport(),
          ShardResponse.UpgradeReport.class,
          other -> collectReports(shardId + 1, hasPartitionKeys || other.hasPartitionKeys()));
    }
  }

  /** Any final map shows that this shard has reported, perhaps under an earlier leader. */
  private void pollShardMap() {
    if (hasEnded) {
      return;
    }
    LinkMessage.Welcome cluster = router.getCluster();
    if (cluster != null && !cluster.shardMap().isProvisional()) {
      finishUpgrade(cluster.shardMap());
    } else {
      context.loop().schedule(POLL_INTERVAL_NANOS, this::pollShardMap);
    }
  }

  private void finishUpgrade(ShardMap shardMap) {
    hasEnded = true;
    propose(
        List.of(new LegacyCommand.FinishUpgrade(shardMap)),
        () -> {
          LOGGER.info("Upgraded shard {}", context.shardId());
          router.close();
          successor = successorFactory.get();
          // Their clients connect again, and repeat what this leader has ignored.
          List.copyOf(links).forEach(Link::closeConnection);
        });
  }

  /** Repeats {@code request} until it gets a response of {@code responseType}. */
  private <T extends ShardResponse> void sendRequest(
      int shardId, ShardRequest request, Class<T> responseType, Consumer<T> callback) {
    router
        .sendShardRequest(shardId, request, REQUEST_TIMEOUT)
        .whenComplete(
            (response, error) -> {
              if (hasEnded) {
                return;
              }
              if (responseType.isInstance(response)) {
                callback.accept(responseType.cast(response));
                return;
              }
              if (error != null) {
                LOGGER.warn(
                    "The upgrade waits for shard {}; it needs a majority of the replicas of every shard",
                    shardId);
              }
              context
                  .loop()
                  .schedule(
                      POLL_INTERVAL_NANOS,
                      () -> sendRequest(shardId, request, responseType, callback));
            });
  }

  @Override
  public LinkHandler acceptLink(Link link) {
    if (successor != null) {
      return successor.acceptLink(link);
    }
    links.add(link);
    return new LinkHandler() {
      @Override
      public void onMessage(Message message) {
        if (successor == null
            && message instanceof LinkMessage.Request(long requestId, byte[] body)) {
          ShardResponse response = answerRequest(ShardRequest.CODEC.decode(body));
          if (response != null) {
            link.send(new LinkMessage.Response(requestId, ShardResponse.CODEC.encode(response)));
          }
        }
      }

      @Override
      public void onClosed() {
        links.remove(link);
      }
    };
  }

  /** Returns null for a request that is not part of the upgrade. */
  private @Nullable ShardResponse answerRequest(ShardRequest request) {
    return switch (request) {
      case ShardRequest.GetUpgradeReport _ ->
          report != null
              ? report
              : new ShardResponse.Failure(
                  ErrorCode.UNAVAILABLE, "Shard " + context.shardId() + " is still being scanned");
      case ShardRequest.ReadOutbox(int targetShardId, long firstSequence)
          when state.getShardMap().hasShard(targetShardId) ->
          readOutbox(targetShardId, firstSequence);
      default -> null;
    };
  }

  @Override
  public void stop() {
    hasEnded = true;
    router.close();
    if (scannedView != null) {
      scannedView.close();
    }
    if (successor != null) {
      successor.stop();
    }
    stopCallback.run();
  }
}
