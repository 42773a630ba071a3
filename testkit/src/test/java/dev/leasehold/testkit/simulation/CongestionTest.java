package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Receivers that are slow, quarantined, numerous or locked, on a shard with a heap of 4 MiB. */
class CongestionTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";

      function broadcast(ctx, { targets = "box/sink", count = 1, length = 1000 }) {
        for (let index = 0; index < count; index++) ctx.send(targets, "receive", "x".repeat(length));
        ctx.state.count += count;
      }

      function pay(ctx, { to, requires = [] }) {
        ctx.balances.mint("gold", 1);
        return ctx.exchange(() => ({ requires, transfers: [{ currency: "gold", amount: 1, from: ctx.id, to }] }));
      }

      export default defineObject({
        tickIntervalMs: 100,
        init: () => ({ count: 0 }),
        async tick(ctx) {
          if (ctx.state.action === "broadcast") broadcast(ctx, { count: 20 });
          else if (ctx.state.action === "pay") await pay(ctx, { to: "box/shop" });
          else ctx.stopTicks();
        },
        onReceived(ctx) {
          if (ctx.id === "box/shop") broadcast(ctx, { count: 5 });
        },
        methods: {
          broadcast,
          pay,
          setAction(ctx, action) { ctx.state.action = action; },
          receive(ctx) { ctx.state.count++; },
          getText: () => "x".repeat(700000),
          async fetchTexts(ctx) {
            await Promise.all([1, 2, 3].map(() => ctx.call("box/source", "getText")));
            ctx.state.count++;
          },
          async createItems(ctx, items) {
            for (const item of items) await ctx.create(item, {}, { holder: ctx.id });
          },
          async lockItems(ctx, items) {
            const requires = [];
            for (const item of items) requires.push({ item, holder: ctx.id, version: await ctx.call(item, "getVersion") });
            await pay(ctx, { to: "box/payee", requires });
          },
        },
        queries: {
          getCount: (ctx) => ctx.state.count,
          getVersion: (ctx) => ctx.version,
        },
      });
      """;
  private static final SimulatedWorld WORLD =
      new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));
  private static final List<String> SINK = List.of("box/sink");
  private static final List<String> PAYEE = List.of("box/payee");
  private static final List<String> ROOTS = createIds(10);

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          WORLD,
          new SimulatedCluster.Options(
              3, 1, 1, 500_000, ExecutorLimits.DEFAULT, _ -> 4 << 20, /* checksState= */ false));

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  @Test
  void queueOfSlowReceiverLevelsOffWhileOtherObjectsAnswer() {
    setActions("broadcast");
    // The roots would send 2,000 messages a second, and the worker runs under 500 turns.
    cluster.workers.get("worker-0").executorThread.setTurnCostNanos(2 * Scheduler.MILLISECOND);
    for (int second = 0; second < 25; second++) {
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(countQueuedInputs()).isLessThan(3_000);
      assertOtherObjectAnswers();
    }
    setActions("none");
    cluster.waitUntilIdle();
    assertThat(sumCounts(SINK))
        .as("the roots resume after each pause")
        .isGreaterThan(3_000)
        .isEqualTo(sumCounts(ROOTS));
  }

  @Test
  void messagesToQuarantinedReceiverBecomeDeadLetters() {
    callMethod("box/sink", "setAction", "'none'");
    cluster.sendRequest(0, new ShardRequest.SetQuarantine("box/sink", new Quarantine(1, "test")));
    setActions("broadcast");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(countQueuedInputs()).isLessThanOrEqualTo(200);
    setActions("none");
    restartStores();
    cluster.waitUntilIdle();

    var page =
        (ShardResponse.DeadLetterPage)
            cluster.sendRequest(0, new ShardRequest.ListDeadLetters("", 0, 10_000));
    assertThat((long) page.deadLetters().size()).isGreaterThan(1_000).isEqualTo(sumCounts(ROOTS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backpressurePassesThroughExchangeHooks(boolean isRootACommand) {
    List<String> shop = List.of("box/shop");
    callMethod("box/shop", "setAction", "'none'");
    setReserved(SINK, true);
    setActions(isRootACommand ? "none" : "pay");
    List<Long> sentCounts = new ArrayList<>();
    for (int step = 0; step < 50; step++) {
      if (isRootACommand) {
        ROOTS.forEach(root -> submitCall(root, "pay", "{'to': 'box/shop'}"));
      }
      cluster.runFor(Duration.ofMillis(100));
      sentCounts.add(sumCounts(shop));
    }
    assertThat(sentCounts.getLast()).isGreaterThan(200).isEqualTo(sentCounts.get(20));

    setActions("none");
    setReserved(SINK, false);
    cluster.waitUntilIdle();
    assertThat(sumCounts(SINK)).isEqualTo(sentCounts.getLast());
  }

  @Test
  void newLeaderLoadsNoPayloadOfAWideBacklog() {
    List<String> targets = createIds(200);
    setReserved(targets, true);
    broadcast(targets, 1, 100_000);
    broadcast(targets, 1, 100_000);

    assertThat(measureElectionBytes()).as("of 40 MB of deliveries").isLessThan(10_000_000);
    setReserved(targets, false);
    cluster.waitUntilIdle();
    assertThat(sumCounts(targets)).isEqualTo(400);
  }

  @Test
  void newLeaderLeavesUndeliverableMessagesInStorage() {
    List<String> targets = createIds(40);
    setReserved(targets, true);
    broadcast(targets, 500, 1);

    assertThat(measureElectionBytes() / 20_000).as("bytes per message").isLessThan(200);
    setReserved(targets, false);
    cluster.waitUntilIdle();
    assertThat(sumCounts(targets)).isEqualTo(20_000);
  }

  @Test
  void fullWindowOfAnExecutorBlocksNeitherOtherObjectsNorTheEndOfALock() {
    List<String> items = createIds(20);
    callMethod("box/holder", "createItems", formatIds(items));
    lockItems(items);
    long initialBytes = cluster.network.getSentBytes();
    for (int index = 0; index < items.size(); index += 5) {
      broadcast(items.subList(index, index + 5), 1, 4_000_000);
    }
    cluster.runFor(Duration.ofMillis(200));
    assertThat(countQueuedInputs()).isGreaterThan(items.size());
    assertThat(cluster.network.getSentBytes() - initialBytes)
        .as("16 MB of records, and part of 80 MB of deliveries")
        .isLessThan(16_000_000 + (64 << 20));
    assertOtherObjectAnswers();

    setReserved(PAYEE, false);
    cluster.waitUntilIdle();
    assertThat(sumCounts(items)).isEqualTo(items.size());
  }

  @Test
  void largeResponsesToALockedItemDoNotBlockTheEndOfItsLock() {
    List<String> items = createIds(1);
    List<String> source = List.of("box/source");
    callMethod("box/holder", "createItems", formatIds(items));
    setReserved(source, true);
    CompletableFuture<ObjectReply> fetch = submitCall(items.getFirst(), "fetchTexts", "{}");
    cluster.runFor(Duration.ofMillis(50));
    lockItems(items);
    setReserved(source, false);
    cluster.runFor(Duration.ofMillis(20));
    assertThat(fetch).isNotDone();

    setReserved(PAYEE, false);
    cluster.waitUntilIdle();
    assertThat(sumCounts(items)).isOne();
  }

  @Test
  void leaderOfSeveralTermsDeliversABacklogOnce() {
    SimulatedGroup shard = cluster.shards.getFirst();
    shard.restrictLeaders(shard.findLeaderName()::equals);
    setReserved(SINK, true);
    // All enter the window, and the oldest then move to storage.
    broadcast(SINK, 300, 1_000);
    shard.deposeLeader(1);
    // The others move there from the next term's backlog.
    broadcast(SINK, 300, 1_000);
    setReserved(SINK, false);
    cluster.waitUntilIdle();
    assertThat(sumCounts(SINK)).isEqualTo(600);
  }

  private void broadcast(List<String> targets, int count, int length) {
    callMethod(
        "box/sender",
        "broadcast",
        "{'targets': %s, 'count': %d, 'length': %d}".formatted(formatIds(targets), count, length));
  }

  /** The items stay locked until {@link #PAYEE} can answer. */
  private void lockItems(List<String> items) {
    setReserved(PAYEE, true);
    CompletableFuture<ObjectReply> reply = submitCall("box/holder", "lockItems", formatIds(items));
    cluster.runFor(Duration.ofMillis(200));
    assertThat(reply).isNotDone();
  }

  /** Returns the heap that is allocated from the loss of a leader until the next one serves. */
  private long measureElectionBytes() {
    cluster.runFor(Duration.ofMillis(500));
    SimulatedGroup shard = cluster.shards.getFirst();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    shard.deposeLeader(1);
    cluster.runUntil("a leader is elected", () -> shard.findLeaderName() != null);
    return threads.getCurrentThreadAllocatedBytes() - initialBytes;
  }

  private void assertOtherObjectAnswers() {
    long startMicros = cluster.getTimeMicros();
    callMethod("box/other", "receive", "{}");
    assertThat(cluster.getTimeMicros() - startMicros).isLessThan(500_000);
  }

  private void restartStores() {
    cluster.storeNames.forEach(cluster::killNode);
    cluster.storeNames.forEach(cluster::startNode);
  }

  /** A reserved ID gets no owner, so its messages wait. */
  private void setReserved(List<String> objectIds, boolean isReserved) {
    cluster.sendRequest(0, new ShardRequest.ReserveIds(objectIds, isReserved));
  }

  private void setActions(String action) {
    ROOTS.forEach(root -> callMethod(root, "setAction", "'" + action + "'"));
  }

  private long countQueuedInputs() {
    return ((ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus()))
        .queuedInputCount();
  }

  private long sumCounts(List<String> objectIds) {
    return objectIds.stream()
        .mapToLong(id -> Long.parseLong(callMethod(id, "getCount", "{}")))
        .sum();
  }

  private CompletableFuture<ObjectReply> submitCall(
      String objectId, String method, String arguments) {
    return cluster.submitCall(objectId, method, arguments.replace('\'', '"'));
  }

  private String callMethod(String objectId, String method, String arguments) {
    ObjectReply reply = cluster.waitFor(submitCall(objectId, method, arguments));
    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
    return new String(((ObjectReply.Success) reply).result(), UTF_8);
  }

  private static List<String> createIds(int count) {
    return IntStream.range(0, count).mapToObj(index -> "box/" + index).toList();
  }

  private static String formatIds(List<String> objectIds) {
    return objectIds.stream().collect(Collectors.joining("', '", "['", "']"));
  }
}
