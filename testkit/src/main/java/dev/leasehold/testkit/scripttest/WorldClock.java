package dev.leasehold.testkit.scripttest;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.index.BulkSend;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.testkit.simulation.SimulatedCluster;
import dev.leasehold.testkit.simulation.SimulatedGateway;
import dev.leasehold.testkit.simulation.VirtualClock;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The operations of a test that let virtual time pass. */
final class WorldClock {
  /** Lets a timer that is due at the very end of {@link #advanceTime} run and commit. */
  private static final long SETTLE_MILLIS = 10;

  /** Executors notice a jump of the wall clock within 5 s, and shards within 2 s. */
  private static final long JUMP_MARGIN_MILLIS = 6_000;

  private static final long MAX_POLL_INTERVAL_MILLIS = 100;

  private final SimulatedCluster cluster;
  private final SimulatedGateway gateway;
  private final VirtualClock clock;
  private final PriorityQueue<Long> pendingEndsMillis = new PriorityQueue<>();
  private long startedRequestCount;
  private long endedRequestCount;
  private long firstJumpMillis;

  WorldClock(SimulatedCluster cluster, SimulatedGateway gateway, VirtualClock clock) {
    this.cluster = cluster;
    this.clock = clock;
    this.gateway = gateway;
  }

  /** Prevents jumps while {@code request} is open, because the shard may not know of it yet. */
  CompletableFuture<?> trackRequest(CompletableFuture<?> request) {
    startedRequestCount++;
    return request.whenComplete((_, _) -> endedRequestCount++);
  }

  /** Prevents jumps until active objects have bound a new release, which can add ticks. */
  void delayJumps() {
    firstJumpMillis = clock.getTimeMillis() + JUMP_MARGIN_MILLIS;
  }

  CompletableFuture<?> advanceTime(long durationMillis, boolean skipsTicks) {
    long endMillis = clock.getTimeMillis() + durationMillis + SETTLE_MILLIS;
    pendingEndsMillis.add(endMillis);
    CompletableFuture<?> result =
        skipsTicks
            ? cluster
                .setTicksPaused(true)
                .thenCompose(_ -> advanceTo(endMillis))
                .thenCompose(_ -> cluster.setTicksPaused(false))
            : advanceTo(endMillis);
    return result.whenComplete((_, _) -> pendingEndsMillis.remove(endMillis));
  }

  CompletableFuture<?> waitUntilIdle(long timeoutMillis) {
    return waitUntil(
        "no message, handler, exchange or bulk send is open",
        timeoutMillis,
        () ->
            checkIdle()
                .thenCompose(
                    wasIdle ->
                        hasBulkSend()
                            .thenCompose(
                                hasSend ->
                                    checkIdle()
                                        .thenApply(isIdle -> wasIdle && !hasSend && isIdle))));
  }

  private CompletableFuture<Boolean> checkIdle() {
    return gateway
        .queryShard(0, new ShardRequest.GetStatus(), ShardResponse.Status.class)
        .thenApply(ShardResponse.Status::isIdle);
  }

  /** A job has no open work between its ticks. */
  private CompletableFuture<Boolean> hasBulkSend() {
    var request =
        new ShardRequest.ListObjects(
            ShardRequest.ObjectFilter.ACTIVE, BulkSend.getJobId(""), "", Integer.MAX_VALUE);
    return gateway
        .queryShard(0, request, ShardResponse.ObjectPage.class)
        .thenApply(
            page ->
                listHeaders(page).stream()
                    .anyMatch(header -> (header.flags() & ObjectFlags.TICKING) != 0));
  }

  CompletableFuture<Boolean> waitUntil(
      String description, long timeoutMillis, Supplier<CompletableFuture<Boolean>> condition) {
    long startMillis = clock.getTimeMillis();
    return repeatUntilTrue(
        () ->
            condition
                .get()
                .thenCompose(
                    isMet -> {
                      long waitedMillis = clock.getTimeMillis() - startMillis;
                      if (!isMet && waitedMillis > timeoutMillis) {
                        throw new ApiException(
                            ErrorCode.UNAVAILABLE,
                            "timed out after %d ms of virtual time, waiting until %s"
                                .formatted(timeoutMillis, description));
                      }
                      return clock
                          .completeAfter(
                              isMet ? 1 : Math.clamp(waitedMillis / 8, 1, MAX_POLL_INTERVAL_MILLIS))
                          .thenApply(_ -> isMet);
                    }));
  }

  /** Runs {@code step} until its result is true, without building a chain of futures. */
  static CompletableFuture<Boolean> repeatUntilTrue(Supplier<CompletableFuture<Boolean>> step) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    runStep(step, result);
    return result;
  }

  private static void runStep(
      Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Boolean> result) {
    step.get()
        .whenComplete(
            (isDone, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
              } else if (isDone) {
                result.complete(true);
              } else {
                runStep(step, result);
              }
            });
  }

  /**
   * Leases are renewed ten times per virtual second, so periods in which no script can run are
   * skipped.
   */
  private CompletableFuture<Boolean> advanceTo(long endMillis) {
    return repeatUntilTrue(
        () -> {
          if (endMillis - clock.getTimeMillis() <= 2 * JUMP_MARGIN_MILLIS) {
            return clock.completeAfter(endMillis - clock.getTimeMillis()).thenApply(_ -> true);
          }
          long settledRequestCount = endedRequestCount;
          boolean hasBoundRelease = clock.getTimeMillis() >= firstJumpMillis;
          return findNextWorkMillis()
              .thenCompose(
                  workMillis -> {
                    long firstEndMillis = pendingEndsMillis.element();
                    long idleMillis = Math.min(workMillis, firstEndMillis) - clock.getTimeMillis();
                    // A jump would lengthen the last wait of an overlapping call.
                    boolean isEnding =
                        firstEndMillis - clock.getTimeMillis() <= 2 * JUMP_MARGIN_MILLIS;
                    // The result is outdated if any request was open while it was computed.
                    if (hasBoundRelease
                        && !isEnding
                        && startedRequestCount == settledRequestCount) {
                      clock.skipTime(Math.max(0, idleMillis - JUMP_MARGIN_MILLIS));
                    }
                    return clock.completeAfter(JUMP_MARGIN_MILLIS).thenApply(_ -> false);
                  });
        });
  }

  /**
   * Returns the time before which no script runs. An idle world's timers can change only when one
   * is due.
   */
  private CompletableFuture<Long> findNextWorkMillis() {
    return findEarliestDueMillis()
        .thenCompose(
            before ->
                gateway
                    .queryShard(0, new ShardRequest.GetStatus(), ShardResponse.Status.class)
                    .thenCompose(
                        status ->
                            status.isIdle() && before > clock.getTimeMillis()
                                ? findEarliestDueMillis()
                                    .thenApply(after -> Math.min(before, after))
                                : CompletableFuture.completedFuture(0L)));
  }

  private CompletableFuture<Long> findEarliestDueMillis() {
    List<ObjectHeader> headers = new ArrayList<>();
    return repeatUntilTrue(
            () -> {
              String afterId = headers.isEmpty() ? "" : headers.getLast().objectId();
              ShardRequest request =
                  new ShardRequest.ListObjects(
                      ShardRequest.ObjectFilter.ALL, "", afterId, Integer.MAX_VALUE);
              return gateway
                  .queryShard(0, request, ShardResponse.ObjectPage.class)
                  .thenApply(page -> !headers.addAll(listHeaders(page)));
            })
        .thenApply(
            _ -> headers.stream().mapToLong(this::getDueMillis).min().orElse(Long.MAX_VALUE));
  }

  static List<ObjectHeader> listHeaders(ShardResponse.ObjectPage page) {
    return page.objects().stream().map(ShardResponse.ObjectSummary::header).toList();
  }

  private long getDueMillis(ObjectHeader header) {
    if ((header.flags() & ObjectFlags.TICKING) != 0 && !cluster.getSettings().ticksPaused()) {
      return 0;
    }
    return header.wakeTimeMillis() == 0 ? Long.MAX_VALUE : header.wakeTimeMillis();
  }
}
