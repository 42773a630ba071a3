package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;

/**
 * Three shards on separate store nodes. {@link #RANGE} moves from {@link #SOURCE} to {@link
 * #DESTINATION}, in slices of two active objects.
 */
abstract class RangeMoveTestBase {
  static final int SOURCE = 0;
  static final int DESTINATION = 1;
  static final int OTHER = 2;
  static final HashRange RANGE = new HashRange(0, ShardMap.HASH_LIMIT / 6);
  static final ShardMap INITIAL_MAP = ShardMap.createUniform(3, true);
  static final List<String> MOVING_IDS = findObjectIds(RANGE, 3);

  /** Three objects of the range, and one that stays on each shard. */
  static final List<String> STREAMING_IDS =
      Stream.of(
              MOVING_IDS,
              findObjectIds(new HashRange(RANGE.endHash(), ShardMap.HASH_LIMIT / 3), 1),
              findObjectIds(INITIAL_MAP.listRanges(DESTINATION).getFirst(), 1),
              findObjectIds(INITIAL_MAP.listRanges(OTHER).getFirst(), 1))
          .flatMap(List::stream)
          .toList();

  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";

      export default defineObject({
        init: () => ({ sentCount: 0, received: {}, errors: [], count: 0, isStreaming: false }),
        methods: {
          startStream(ctx, targets) {
            ctx.state.isStreaming = true;
            ctx.setTimer("stream", 1, "sendNumber", targets);
          },
          sendNumber(ctx, targets) {
            if (!ctx.state.isStreaming) return;
            const number = ++ctx.state.sentCount;
            for (const target of targets) ctx.send(target, "receiveNumber", [ctx.id, number]);
            ctx.setTimer("stream", 15, "sendNumber", targets);
          },
          receiveNumber(ctx, [sender, number]) {
            const previous = ctx.state.received[sender] ?? 0;
            if (number !== previous + 1) ctx.state.errors.push(`${number} after ${previous} from ${sender}`);
            ctx.state.received[sender] = number;
          },
          stopStream(ctx) {
            ctx.state.isStreaming = false;
          },
          add(ctx) {
            ctx.emit("added", ++ctx.state.count);
            return ctx.state.count;
          },
          async addAndSleep(ctx, millis) {
            const count = ++ctx.state.count;
            await ctx.sleep(millis);
            return count;
          },
          addLater(ctx, millis) {
            ctx.setTimer("add", millis, "recordTime");
          },
          recordTime(ctx) {
            ctx.state.timeMillis = Date.now();
          },
          grow(ctx, key) {
            ctx.state[key] = key.repeat(900000);
          },
          requestTexts(ctx, [target, count]) {
            for (let index = 0; index < count; index++) ctx.call(target, "getText").then(() => ctx.state.count++);
          },
          getText: (ctx) => ctx.sleep(1000).then(() => "x".repeat(1000000)),
          sendFailure: (ctx, target) => ctx.send(target, "fail"),
          fail() {
            throw new Error("expected");
          },
        },
        queries: { read: (ctx) => ctx.state },
      });
      """;

  private static @Nullable SimulatedWorld sharedWorld;

  final SimulatedCluster cluster;
  final SimulatedMoves moves;

  RangeMoveTestBase() {

    var options =
        new SimulatedCluster.Options(
            9,
            3,
            2,
            1_000_000,
            ExecutorLimits.DEFAULT.withIdleTimeout(500),
            _ -> 64 << 10,
            true,
            0,
            3);
    cluster = new SimulatedCluster(1, getWorld(), options);
    cluster.shards.forEach(shard -> shard.addCommitDelay(10 * Scheduler.MILLISECOND));
    moves = new SimulatedMoves(cluster, 1);
  }

  private static SimulatedWorld getWorld() {
    if (sharedWorld == null) {
      sharedWorld = new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));
    }
    return sharedWorld;
  }

  @AfterAll
  static void closeWorld() {
    if (sharedWorld != null) {
      sharedWorld.close();
      sharedWorld = null;
    }
  }

  /** Returns IDs in {@code range} by ascending hash. */
  static List<String> findObjectIds(HashRange range, int count) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "box/" + index)
        .filter(id -> range.contains(INITIAL_MAP.computeRoutingHash(id)))
        .limit(count)
        .sorted(Comparator.comparingLong(INITIAL_MAP::computeRoutingHash))
        .toList();
  }

  /**
   * Passes each step that a leader proposes to {@code selector}. A crashed node restarts after 300
   * ms.
   */
  final void watchSteps(MoveStepFaults.Selector selector) {
    cluster.proposalListener =
        new MoveStepFaults(
                cluster,
                selector,
                name -> {
                  if (!cluster.getProcess(name).isKilled()) {
                    cluster.killNode(name);
                    cluster.scheduler.schedule(
                        300 * Scheduler.MILLISECOND, () -> cluster.startNode(name));
                  }
                })
            ::onProposed;
  }

  /** Runs {@code action} when {@code shardId} first proposes a step of the class {@code type}. */
  final void runAtStep(int shardId, Class<? extends MoveStep> type, Runnable action) {
    CompletableFuture<Boolean> trigger = new CompletableFuture<>();
    watchSteps(
        (proposerId, step) -> {
          if (proposerId == shardId && type.isInstance(step) && trigger.complete(true)) {
            cluster.scheduler.schedule(0, action);
          }
          return null;
        });
  }

  /** Makes every object send consecutive numbers to all others. */
  final void startStreams() {
    STREAMING_IDS.stream()
        .map(id -> cluster.submitCall(id, "add", "null"))
        .toList()
        .forEach(this::awaitResult);
    STREAMING_IDS.stream()
        .map(
            id ->
                cluster.submitCall(
                    id,
                    "startStream",
                    STREAMING_IDS.stream()
                        .filter(other -> !other.equals(id))
                        .collect(Collectors.joining("\",\"", "[\"", "\"]"))))
        .toList()
        .forEach(this::awaitResult);
  }

  /** Requires that every number has arrived once and in order. */
  final void checkStreams() {
    cluster.proposalListener = (_, _) -> {};
    STREAMING_IDS.stream()
        .map(id -> cluster.submitCall(id, "stopStream", "null"))
        .toList()
        .forEach(this::awaitResult);
    cluster.waitUntilIdle();
    Map<String, JsonNode> states = new HashMap<>();
    STREAMING_IDS.forEach(id -> states.put(id, callMethod(id, "read", "null")));
    states.forEach(
        (target, state) -> {
          assertThat(state.path("errors")).as("order of the messages to %s", target).isEmpty();
          states.forEach(
              (sender, senderState) ->
                  assertThat(state.path("received").path(sender).asInt())
                      .as("messages from %s to %s", sender, target)
                      .isEqualTo(
                          sender.equals(target) ? 0 : senderState.path("sentCount").asInt()));
        });
  }

  final ShardResponse.MoveStatus moveRange() {
    return cluster.waitFor(moves.moveRange(RANGE, DESTINATION));
  }

  final void moveWholeRange() {
    cluster.waitFor(moves.moveWholeRange(RANGE, DESTINATION));
  }

  final JsonNode callMethod(String objectId, String method, String arguments) {
    return awaitResult(cluster.submitCall(objectId, method, arguments));
  }

  final JsonNode awaitResult(CompletableFuture<ObjectReply> reply) {
    assertThat(cluster.waitFor(reply)).as("reply").isInstanceOf(ObjectReply.Success.class);
    byte[] result = ((ObjectReply.Success) reply.join()).result();
    return SimulatedClient.parseJson(result.length == 0 ? "null".getBytes(UTF_8) : result);
  }
}
