package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.protocol.object.WatchRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The guarantees of signals and of views of the volatile state, under the simulator's faults. */
class VolatileFaultTest {
  private static final int OBJECT_COUNT = 4;

  /** A token names its object and its index in that object's durable log. */
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      const record = (ctx, id) => console.log(`${ctx.volatile.incarnation} ${id}`);
      export default defineObject({
        init: () => ({ tokens: [] }),
        initVolatile: () => ({ incarnation: String(Math.random()), copied: null, heard: null, numbers: {} }),
        frameIntervalMs: 50,
        frame(ctx) { ctx.volatile.copied = ctx.state.tokens.at(-1) ?? null; },
        signals: {
          count(ctx, number) {
            record(ctx, `${ctx.caller} ${number}`);
            if (number <= ctx.volatile.numbers[ctx.caller]) throw new Error("out of order");
            ctx.volatile.numbers[ctx.caller] = number;
          },
          hear(ctx, token) { record(ctx, token); ctx.volatile.heard = token; },
        },
        methods: {
          append(ctx, peer) {
            ctx.state.tokens.push(`${ctx.id} ${ctx.state.tokens.length} ${Math.random()}`);
            if (peer) ctx.signal([ctx.id, peer], "hear", ctx.state.tokens.at(-1));
          },
        },
        queries: { listTokens: (ctx) => ctx.state.tokens },
        views: { all: (ctx) => ({ ...ctx.volatile, count: ctx.state.tokens.length, last: ctx.state.tokens.at(-1) }) },
      });
      """;

  private final SimulatedWorld world =
      new SimulatedWorld(Collections.nCopies(4, Map.of("scripts/box.js", SCRIPT)));
  private final Set<String> revealedTokens = new TreeSet<>();
  private final Map<String, Integer> confirmedCounts = new HashMap<>();
  private SimulatedCluster cluster;
  private boolean isStopped;
  private int signalCount;

  @AfterEach
  void closeWorld() {
    world.close();
  }

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("leasehold.volatileSeedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsGuaranteesUnderFaults(int seed) {
    checkGuarantees(seed, /* movesRanges= */ false);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsGuaranteesUnderFaultsAndRangeMoves(int seed) {
    checkGuarantees(seed, /* movesRanges= */ true);
  }

  private void checkGuarantees(int seed, boolean movesRanges) {
    cluster =
        new SimulatedCluster(
            seed,
            world,
            new SimulatedCluster.Options(3, 2, 3, 2_000_000, ExecutorLimits.DEFAULT)
                .withLayout(3, 3, 2, 3));
    List<String> objectIds =
        IntStream.range(0, OBJECT_COUNT).mapToObj(index -> "box/" + index).toList();
    objectIds.forEach(objectId -> cluster.waitFor(cluster.submitCall(objectId, "append", "null")));
    List<Client> clients =
        IntStream.range(0, 2 * OBJECT_COUNT)
            .mapToObj(
                index ->
                    new Client(
                        objectIds.get(index / 2), objectIds.get((index / 2 + 1) % OBJECT_COUNT)))
            .toList();
    FaultInjector faults = new FaultInjector(cluster, new ArrayList<>(), () -> {});
    clients.forEach(
        client -> cluster.scheduler.scheduleWhile(40 * Scheduler.MILLISECOND, client::runStep));

    SimulatedMoves moves = movesRanges ? new SimulatedMoves(cluster, seed) : null;
    if (moves != null) {
      moves.startRandomChanges();
    }
    faults.start();
    cluster.runFor(Duration.ofSeconds(15));
    faults.stop();
    if (moves != null) {
      moves.stopChanges();
      moves.finishChanges();
    }
    cluster.runFor(Duration.ofSeconds(12));
    isStopped = true;
    cluster.runFor(Duration.ofSeconds(3));

    Set<String> savedTokens = new HashSet<>();
    objectIds.forEach(
        objectId ->
            queryObject(objectId, "listTokens").forEach(token -> savedTokens.add(token.asText())));
    checkSignalLog();
    assertThat(revealedTokens).hasSizeGreaterThan(100).isSubsetOf(savedTokens);
    for (Client client : clients) {
      assertThat(client.value).isEqualTo(queryObject(client.objectId, "all"));
      assertThat(client.value.path("numbers").path(client.subject).asInt())
          .isEqualTo(client.lastNumber);
    }
  }

  /** Each signal has run at most once on each object, and no two incarnations have overlapped. */
  private void checkSignalLog() {
    Set<String> runs = new HashSet<>();
    Map<String, Incarnations> incarnations = new HashMap<>();
    for (ScriptLogEntry entry : cluster.getScriptLog()) {
      assertThat(entry.level()).as(entry.message()).isEqualTo("info");
      String[] parts = entry.message().split(" ", 2);
      assertThat(runs.add(entry.objectId() + " " + parts[1])).as("first run of %s", entry).isTrue();
      incarnations.computeIfAbsent(entry.objectId(), _ -> new Incarnations()).observe(parts[0]);
      if (entry.method().equals("hear")) {
        revealedTokens.add(parts[1]);
      }
    }
  }

  private JsonNode queryObject(String objectId, String query) {
    return SimulatedClient.parseJson(
        ((ObjectReply.Success) cluster.waitFor(cluster.submitCall(objectId, query, "{}")))
            .result());
  }

  /** Fails if an incarnation returns after a later one. */
  private static final class Incarnations {
    private final SequencedSet<String> seen = new LinkedHashSet<>();

    void observe(String incarnation) {
      seen.add(incarnation);
      assertThat(incarnation).isEqualTo(seen.getLast());
    }
  }

  /** Watches, signals and calls one object through one gateway at a time. */
  private final class Client {
    final String objectId;
    final String peerId;
    JsonNode value = NullNode.instance;
    String subject = "";
    int lastNumber;
    private Incarnations incarnations = new Incarnations();
    private @Nullable SimulatedApiNode gateway;
    private long version;

    Client(String objectId, String peerId) {
      this.objectId = objectId;
      this.peerId = peerId;
    }

    boolean runStep() {
      if (isStopped) {
        return false;
      } else if (gateway == null || gateway.process.isKilled()) {
        connect(cluster.pickApiNode());
      } else if (gateway.process.isRunning()) {
        lastNumber = ++signalCount;
        gateway
            .forwarder
            .getRoutes()
            .sendSignal(
                objectId,
                new Signal("count", String.valueOf(lastNumber).getBytes(UTF_8), subject, false),
                _ -> {});
        if (cluster.random.nextInt(4) == 0) {
          appendToken(gateway);
        }
      }
      return true;
    }

    private void appendToken(SimulatedApiNode node) {
      node.forwarder.submitCall(
          Call.createInvocation(
              Role.SERVICE,
              objectId,
              "append",
              Arguments.parse(("\"" + peerId + "\"").getBytes(UTF_8)),
              new CallKey(subject, "call-" + lastNumber),
              Call.DEFAULT_TIMEOUT_MILLIS),
          reply ->
              confirmedCounts.merge(
                  objectId, reply instanceof ObjectReply.Success ? 1 : 0, Integer::sum));
    }

    /** The order of signals holds only within one connection, so each has its own subject. */
    private void connect(SimulatedApiNode node) {
      if (!node.process.isRunning()) {
        return;
      }
      gateway = node;
      subject = "client" + ++signalCount;
      incarnations = new Incarnations();
      int minCount = confirmedCounts.getOrDefault(objectId, 0);
      node.forwarder.startWatch(
          new SimulatedWatch(
                  objectId,
                  new WatchRequest("all", new byte[0], subject, false),
                  update -> acceptUpdate(update, minCount),
                  _ -> gateway = null)
              .watch);
    }

    private void acceptUpdate(SimulatedWatch.Update update, int minCount) {
      assertThat(update.version()).isGreaterThanOrEqualTo(version);
      assertThat(update.value().path("count").asInt()).isGreaterThan(minCount);
      version = update.version();
      value = update.value();
      incarnations.observe(value.path("incarnation").asText());
      Stream.of("copied", "heard", "last")
          .map(value::path)
          .filter(JsonNode::isTextual)
          .forEach(token -> revealedTokens.add(token.asText()));
    }
  }
}
