package dev.leasehold.admin.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.RuntimeRecord;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.testkit.simulation.SimulatedCluster;
import dev.leasehold.testkit.simulation.SimulatedWorld;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code export --omit-open-work} against a simulated cluster. */
class OpenWorkExportTest {
  private static final int SHARD_COUNT = 2;
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({}),
        methods: {
          createItem: (ctx, item) => ctx.create(item, {}, { holder: ctx.id }),
          destroyItem: (ctx, item) => ctx.exchange(() => ({ destroys: [{ item, holder: ctx.id }] })),
          setCount(ctx, count) { ctx.state.count = count; ctx.balances.mint("gold", 1); ctx.setTimer("t" + count, 1e6, "setCount"); },
          shareCount: (ctx, count) => ctx.exchange(() => ({
            calls: [{ object: "box/callee", method: "setCount", args: count }],
            commit() { ctx.state.count = count; },
          })),
          fillSegment(ctx) { ctx.publish("news", "x".repeat(1 << 18)); },
        },
        onDisconnect(ctx) {},
      });
      """;

  private final SimulatedWorld world =
      new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          world,
          new SimulatedCluster.Options(1, SHARD_COUNT, 1, 500_000, ExecutorLimits.DEFAULT));
  private final List<RuntimeRecord> records = new ArrayList<>();
  private long cutId;

  @TempDir Path directory;

  @AfterEach
  void closeWorld() {
    world.close();
  }

  @Test
  void itemThatIsBeingDestroyedHasALineOrADestroyedId() throws Exception {
    Set<Boolean> outcomes = new HashSet<>();
    for (int delayMillis = 0; delayMillis < 24; delayMillis++) {
      String item = "box/item-" + delayMillis;
      callMethod("box/holder", "createItem", '"' + item + '"');
      var reply = cluster.submitCall("box/holder", "destroyItem", '"' + item + '"');
      cluster.runFor(Duration.ofMillis(delayMillis));

      boolean hasLine = exportWorld().containsKey(item);

      assertThat(records.contains(new RuntimeRecord.DestroyedId(item)))
          .as(item)
          .isEqualTo(!hasLine);
      outcomes.add(hasLine);
      cluster.waitFor(reply);
    }
    assertThat(outcomes).containsExactlyInAnyOrder(false, true);
  }

  @Test
  void transactionIsInEveryLineOrInNone() throws Exception {
    callMethod("box/callee", "setCount", "0");
    Set<Boolean> outcomes = new HashSet<>();
    for (int count = 1; count < 24; count++) {
      var reply = cluster.submitCall("box/holder", "shareCount", Integer.toString(count));
      cluster.runFor(Duration.ofMillis(count - 1));

      Map<String, JsonNode> lines = exportWorld();
      int decidedCount =
          lines.containsKey("box/holder") ? lines.get("box/holder").at("/state/count").asInt() : 0;
      JsonNode callee = lines.get("box/callee");
      assertThat(callee.at("/state/count").asInt()).isEqualTo(decidedCount);
      assertThat(callee.at("/balances/gold").asInt()).isEqualTo(decidedCount + 1);
      assertThat(callee.path("timers")).hasSize(decidedCount + 1);
      outcomes.add(decidedCount == count);
      cluster.waitFor(reply);
    }
    assertThat(outcomes).containsExactlyInAnyOrder(false, true);
  }

  @Test
  void segmentHasTheEntriesOfItsUndeliveredMessage() throws Exception {
    String prefix = "leasehold-segment/leasehold-feed:news:";
    cluster.sendRequest(
        ShardMap.createUniform(SHARD_COUNT, false).getShardId(prefix + 0),
        new ShardRequest.ReserveIds(List.of(prefix + 0), true));
    callMethod("box/a", "fillSegment", "{}");
    callMethod("box/a", "fillSegment", "{}");
    cluster.runFor(Duration.ofSeconds(1));

    Map<String, JsonNode> lines = exportWorld();

    assertThat(lines.keySet())
        .containsExactly("box/a", "leasehold-feed/news", prefix + 0, prefix + 1);
    for (int index = 0; index < 2; index++) {
      assertThat(lines.get(prefix + index).at("/state/from").asInt()).isEqualTo(index);
      assertThat(lines.get(prefix + index).at("/state/entries/0").asText())
          .hasSizeGreaterThan(1 << 18);
    }
  }

  @Test
  void sessionEndsWithoutAMessageFromItsGateway() throws Exception {
    byte[] arguments = "[\"connection\",\"box/player\",\"key\"]".getBytes(UTF_8);
    cluster.waitFor(
        cluster.submitRequest(
            "leasehold-gateway/1",
            GatewayMessage.CallMode.CREATE,
            new ObjectRequest.InvokeForGateway("open", false, arguments, null)));

    JsonNode timer = exportWorld().get("box/player").at("/timers/0");

    assertThat(timer.path("args")).hasToString("[\"connection\"]");
    assertThat(timer.path("dueTimeMs").asLong()).isOne();
  }

  private void callMethod(String objectId, String method, String arguments) {
    assertThat(cluster.waitFor(cluster.submitCall(objectId, method, arguments)))
        .isInstanceOf(ObjectReply.Success.class);
  }

  /** Returns the lines by ID, and fills {@link #records}. */
  private Map<String, JsonNode> exportWorld() throws Exception {
    cutId++;
    for (ShardRequest step :
        List.of(
            new ShardRequest.HoldChannels(cutId),
            new ShardRequest.CaptureCut(cutId),
            new ShardRequest.ResumeChannels(cutId))) {
      cluster.sendToAllShards(step, ShardResponse.Done.class);
    }
    // Only this thread may run the simulation.
    BlockingQueue<Runnable> requests = new LinkedBlockingQueue<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setExecutor(requests::add);
    addRoute(
        server,
        DataRoute.TAKE_CUT,
        _ -> new DataRoute.Cut(cutId, ShardMap.createUniform(SHARD_COUNT, false), 0, 0, 1));
    addRoute(server, DataRoute.RELEASE_CUT, _ -> new ShardResponse.Done());
    addRoute(
        server, DataRoute.READ_DISABLED_METHODS, _ -> new DataRoute.DisabledMethods(List.of()));
    addPageRoute(
        server,
        DataRoute.LIST_PAGES,
        after -> new ShardRequest.ListCutPages(cutId, new String(after, UTF_8)));
    addPageRoute(
        server,
        DataRoute.READ_OBJECTS,
        after -> new ShardRequest.ReadCutObjects(cutId, new String(after, UTF_8)));
    addPageRoute(
        server,
        DataRoute.READ_RUNTIME_RECORDS,
        after -> new ShardRequest.ReadCutRuntimeRecords(cutId, after));
    addPageRoute(
        server,
        DataRoute.READ_SEGMENT_WRITES,
        after -> new ShardRequest.ReadCutSegmentWrites(cutId, after));
    server.start();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Path runtimePath = directory.resolve("runtime");
    try (HttpClient http = HttpClient.newHttpClient();
        OutputStream runtimeOutput = Files.newOutputStream(runtimePath)) {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      AdminClient client = new AdminClient(http, List.of(url), "token");
      var export =
          new FutureTask<>(
              () -> Exporter.exportWorld(client, true, output, runtimeOutput, _ -> {}));
      Thread.ofPlatform().start(export);
      while (!export.isDone()) {
        Optional.ofNullable(requests.poll(1, TimeUnit.MILLISECONDS)).ifPresent(Runnable::run);
      }
      assertThat(export.get().violations()).isEmpty();
    } finally {
      server.stop(0);
    }
    records.clear();
    new RuntimeFile(runtimePath).readRecords(page -> records.addAll(page.records()));
    Map<String, JsonNode> lines = new LinkedHashMap<>();
    for (String text : output.toString(UTF_8).lines().toList()) {
      JsonNode line = AdminClient.JSON.readTree(text);
      lines.put(line.path("id").asText(), line);
    }
    return lines;
  }

  @SuppressWarnings("unchecked") // The codec checks the type of the response.
  private <R> void addPageRoute(
      HttpServer server,
      DataRoute<DataRoute.PageRequest, R> route,
      Function<byte[], ShardRequest> createRequest) {
    addRoute(
        server,
        route,
        page -> (R) cluster.sendRequest(page.groupId(), createRequest.apply(page.after())));
  }

  static <Q, R> void addRoute(HttpServer server, DataRoute<Q, R> route, Function<Q, R> handler) {
    server.createContext(
        DataClient.PATH_PREFIX + route.name(),
        exchange -> {
          try (exchange) {
            Q request = route.requestCodec().decode(exchange.getRequestBody().readAllBytes());
            byte[] body = route.responseCodec().encode(handler.apply(request));
            exchange.getResponseHeaders().set("Connection", "close");
            exchange.sendResponseHeaders(200, body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }
}
