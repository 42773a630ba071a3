package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wide sends, large calls and dead letters take a bounded share of a shard. */
class ResourceBoundsTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";

      export default defineObject({
        tickIntervalMs: 100,
        init: () => ({ count: 0 }),
        tick(ctx) {
          if (ctx.state.failingId) ctx.send(ctx.state.failingId, "reject", {});
          if (ctx.state.isTicking) ctx.state.count++;
          else ctx.stopTicks();
        },
        methods: {
          startTicks(ctx) { ctx.state.isTicking = true; },
          receive() {},
          publish(ctx, index) { ctx.publish(`topic${index}`, 0); },
          reject() { throw new Error("rejected"); },
          relay(ctx) { ctx.send(ctx.id, "reject", {}); },
          sendTo(ctx, id) { ctx.send(id, "relay", {}); },
          sendOnTicks(ctx, id) { Object.assign(ctx.state, { failingId: id, isTicking: true }); },
          broadcast(ctx, count) {
            ctx.send(Array.from({ length: count }, (_, index) => `box/${index}`), "receive", {});
          },
          save(ctx, text) { ctx.state.text = String(ctx.state.count++ % 10).repeat(text.length); },
          async sleep(ctx) { await ctx.sleep(8000); },
          fail(ctx) { if (Date.now() < ctx.state.recoveryTimeMs) throw new Error("failed"); },
          sendFailures(ctx, count) {
            ctx.state.recoveryTimeMs = Date.now() + 5000;
            for (let index = 0; index < count; index++) ctx.send(ctx.id, "fail", "x".repeat(10000));
          },
        },
        queries: { getCount: (ctx) => ctx.state.count },
      });
      """;
  private static final SimulatedWorld WORLD =
      new SimulatedWorld(
          List.of(
              Map.of(
                  "scripts/box.js",
                  SCRIPT,
                  "scripts/shop.js",
                  SCRIPT,
                  "leasehold.json",
                  "{\"maxQueueCount\": 10}")));

  private SimulatedCluster cluster;
  private SimulatedGroup shard;
  private int saveCount;

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  @Test
  void wideSendReadsStorageOnlyOnReaderThreads() {
    startCluster(1);
    callMethod("box/sender", "receive", "{}");
    SimulatedProcess leader = cluster.getProcess(shard.findLeaderName());
    long initialReadCount = leader.getBlockingReadCount();
    callMethod("box/sender", "broadcast", "10000");
    cluster.waitUntilIdle();

    assertThat(leader.getBlockingReadCount() - initialReadCount)
        .as("reads for the call ID, and none for a target")
        .isLessThan(10);
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ALL))
        .hasSizeGreaterThanOrEqualTo(10_000);
  }

  @Test
  void largeSavesWithSlowCommitsDelayNoTicks() {
    startCluster(1);
    IntStream.range(0, 50).forEach(index -> callMethod("box/" + index, "startTicks", "{}"));
    shard.addCommitDelay(30 * Scheduler.MILLISECOND);
    // Eight evenly staggered clients, so that several saves are uncommitted at all times.
    cluster.scheduler.scheduleWhile(
        4 * Scheduler.MILLISECOND,
        () -> {
          submitSave();
          return true;
        });
    cluster.runFor(Duration.ofSeconds(1));
    long initialTickCount = sumTickNumbers();
    cluster.runFor(Duration.ofSeconds(4));

    assertThat(sumTickNumbers() - initialTickCount).as("of 2,000 ticks").isGreaterThan(1_950);
    assertThat(saveCount).isGreaterThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void largeCallsToAReservedIdLeaveRoomForOtherObjects(int methodCount) {
    startCluster(1);
    cluster.sendRequest(0, new ShardRequest.ReserveIds(List.of("box/reserved"), true));
    String text = createText(1_000_000);
    for (String method : List.of("receive", "save", "sleep").subList(0, methodCount)) {
      IntStream.range(0, 70).forEach(_ -> cluster.submitCall("box/reserved", method, text));
    }
    cluster.runFor(Duration.ofMillis(200));

    assertBusyObjectAnswers();
  }

  @Test
  void leaderKeepsNoArgumentsOfSuspendedCalls() throws IllegalAccessException {
    startCluster(8);
    String text = createText(500_000);
    List<CompletableFuture<ObjectReply>> replies = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      replies.add(cluster.submitCall("box/" + index, "sleep", text));
      cluster.runFor(Duration.ofMillis(10));
    }
    assertBusyObjectAnswers();

    assertThat(replies).noneMatch(CompletableFuture::isDone);
    assertThat(measurePayloadBytes(shard.getLeaderHost()))
        .as("of 100 MB of arguments")
        .isLessThan(1_000_000);
    replies.forEach(this::assertSuccess);
  }

  @Test
  void keepsAllDeadLettersAndRefusesOnlyTheirSourceAboveTheirLimit() {
    startCluster(1);
    limitDeadLetters(215_000);
    sendFailures("box/1", 25);
    assertThat(listDeadLetters()).hasSize(25);

    cluster.storeNames.forEach(cluster::killNode);
    cluster.storeNames.forEach(cluster::startNode);
    cluster.runFor(Duration.ofSeconds(5));
    sendFailures("box/1", 1);
    cluster.runFor(Duration.ofSeconds(5));
    assertOverloaded("box/1", "sendFailures", "1");
    callMethod("box/1", "save", createText(1));
    callMethod("box/2", "sendFailures", "0");
    assertThat(listDeadLetters()).hasSize(26);
    DeadLetterContent content =
        DeadLetterContent.CODEC.decode(listDeadLetters().getFirst().payload());
    assertSuccess(
        cluster.submitRequest(
            "box/1", GatewayMessage.CallMode.CREATE, new ObjectRequest.RetryDeadLetter(content)));
    callMethod("box/1", "getCount", "{}");

    listDeadLetters()
        .forEach(
            letter ->
                cluster.sendRequest(
                    0, new ShardRequest.DeleteDeadLetter(letter.objectId(), letter.version())));
    cluster.runFor(Duration.ofSeconds(2));
    sendFailures("box/1", 1);
  }

  @Test
  void stopsMethodAndTicksOfATypeThatKeepAddingDeadLettersOnAnyShard() {
    startCluster(2, 2);
    String targetId =
        IntStream.range(0, 100)
            .mapToObj(index -> "shop/" + index)
            .filter(id -> ShardMap.createUniform(2, false).getShardId(id) == 0)
            .findFirst()
            .orElseThrow();
    String targetJson = '"' + targetId + '"';
    limitDeadLetters(215_000);
    callMethod(targetId, "startTicks", "{}");
    sendFailures(targetId, 25);
    for (int index = 0; index < 6; index++) {
      cluster.submitCall("box/" + index, "sendTo", targetJson);
      cluster.submitCall("box/" + index, "sendOnTicks", targetJson);
    }
    cluster.runFor(Duration.ofSeconds(2));
    int letterCount = listDeadLetters().size();
    long initialTickCount = sumTickNumbers();

    for (int index = 6; index < 12; index++) {
      assertOverloaded("box/" + index, "sendTo", targetJson);
      callMethod("box/" + index, "sendOnTicks", targetJson);
    }
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(listDeadLetters()).hasSize(letterCount).hasSizeBetween(32, 99);
    assertThat(sumTickNumbers() - initialTickCount)
        .as("ticks of the shop")
        .isGreaterThanOrEqualTo(19);
  }

  @Test
  void limitsTopicsAcrossTypesWorkersAndShards() {
    startCluster(2, 3);
    for (int index = 0; index < 30; index++) {
      ObjectReply reply =
          cluster.waitFor(
              cluster.submitCall(
                  (index % 2 == 0 ? "box/" : "shop/") + index, "publish", String.valueOf(index)));
      assertThat(reply)
          .isInstanceOf(index < 10 ? ObjectReply.Success.class : ObjectReply.Failure.class);
      cluster.runFor(Duration.ofMillis(200));
    }
    IntStream.range(0, 10)
        .forEach(index -> callMethod("box/other" + index, "publish", String.valueOf(index)));
  }

  private void limitDeadLetters(long maxBytes) {
    shard.commitBetweenTerms(
        Command.Entry.CODEC.encode(
            new Command.Entry(
                Command.Entry.FORMAT_VERSION, List.of(new Command.LimitDeadLetters(maxBytes)))));
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void assertOverloaded(String objectId, String method, String arguments) {
    assertThat(cluster.waitFor(cluster.submitCall(objectId, method, arguments)))
        .isInstanceOfSatisfying(
            ObjectReply.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED));
  }

  private void startCluster(int workerCount) {
    startCluster(1, workerCount);
  }

  private void startCluster(int shardCount, int workerCount) {
    cluster =
        new SimulatedCluster(
            1,
            WORLD,
            new SimulatedCluster.Options(
                3, shardCount, workerCount, 500_000, ExecutorLimits.DEFAULT));
    shard = cluster.shards.getFirst();
    // The gateway learns of the release within this time.
    cluster.runFor(Duration.ofMillis(100));
  }

  private void assertBusyObjectAnswers() {
    IntStream.range(0, 100)
        .mapToObj(_ -> cluster.submitCall("box/other", "save", createText(1_000)))
        .toList()
        .forEach(this::assertSuccess);
  }

  private void submitSave() {
    cluster
        .submitCall("box/document", "save", createText(40_000))
        .thenAccept(
            reply -> {
              if (reply instanceof ObjectReply.Success) {
                saveCount++;
              }
            });
  }

  private long sumTickNumbers() {
    return cluster.listObjects(ShardRequest.ObjectFilter.ALL).stream()
        .mapToLong(object -> object.header().tickNumber())
        .sum();
  }

  private void sendFailures(String objectId, int count) {
    callMethod(objectId, "sendFailures", Integer.toString(count));
    cluster.waitUntilIdle();
  }

  private List<ShardResponse.DeadLetter> listDeadLetters() {
    return ((ShardResponse.DeadLetterPage)
            cluster.sendRequest(0, new ShardRequest.ListDeadLetters("", 0, 100)))
        .deadLetters();
  }

  private void callMethod(String objectId, String method, String arguments) {
    assertSuccess(cluster.submitCall(objectId, method, arguments));
  }

  private void assertSuccess(CompletableFuture<ObjectReply> reply) {
    assertThat(cluster.waitFor(reply)).isInstanceOf(ObjectReply.Success.class);
  }

  private static String createText(int length) {
    return '"' + "x".repeat(length) + '"';
  }

  /** Sums the byte arrays that {@code root} reaches without passing through replicated state. */
  private static long measurePayloadBytes(Object root) throws IllegalAccessException {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Object> pending = new ArrayList<>(List.of(root));
    long byteCount = 0;
    while (!pending.isEmpty()) {
      Object next = pending.removeLast();
      if (next == null || !visited.add(next)) {
        continue;
      }
      switch (next) {
        case byte[] bytes -> byteCount += bytes.length;
        case Object[] array -> pending.addAll(Arrays.asList(array));
        case Collection<?> collection -> pending.addAll(collection);
        case Map<?, ?> map -> pending.addAll(List.of(map.keySet(), map.values()));
        default -> addFieldValues(next, pending);
      }
    }
    return byteCount;
  }

  private static void addFieldValues(Object object, List<Object> values)
      throws IllegalAccessException {
    for (Class<?> type = object.getClass();
        type.getName().matches("dev.leasehold.(protocol|store.group|store.shard.leader).*");
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          values.add(field.get(object));
        }
      }
    }
  }
}
