package dev.leasehold.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.data.Auditor;
import dev.leasehold.client.CallOptions;
import dev.leasehold.client.CallResult;
import dev.leasehold.client.FeedBatch;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.client.Notification;
import dev.leasehold.client.QueueConsumer;
import dev.leasehold.client.RefusedException;
import dev.leasehold.client.RestoreHandler;
import dev.leasehold.client.ServiceHandler;
import dev.leasehold.client.ServiceRequest;
import dev.leasehold.gateway.auth.Tokens;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.testkit.chaos.CheckedLoad;
import dev.leasehold.testkit.chaos.LoadOptions;
import dev.leasehold.testkit.history.CheckReport;
import dev.leasehold.testkit.history.TestWorld;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sessions, private events, services and feeds through both client libraries, under checked load.
 * The property {@code leasehold.test.players} sets the number of players on the killed gateway.
 */
class ServicesClusterTest {
  private static final int PLAYERS_PER_GROUP = Integer.getInteger("leasehold.test.players", 40) / 2;
  private static final int PURCHASE_COUNT = 20;
  private static final Path SCRIPT_DIRECTORY =
      Path.of(System.getProperty("leasehold.home"), "tests/system/src/test/js/services");
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir Path directory;
  private LocalCluster cluster;
  private TokenKey loginKey;
  private final List<RestoreHandler.Restore> handledRestores = new CopyOnWriteArrayList<>();
  private final long startNanos = System.nanoTime();
  private final List<AutoCloseable> resources = new ArrayList<>();

  /** The {@code data} of the consumed ledger entries, by ID. */
  private final Map<String, JsonNode> ledger = new ConcurrentHashMap<>();

  private final Set<String> javaRequestIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> javaEntryOffsets = new ConcurrentHashMap<>();
  private final List<Long> javaBatchOffsets = new CopyOnWriteArrayList<>();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
    resources.clear();
  }

  @Test
  void keepsSessionsRequestsAndLedgerAcrossKillsAndRestore() throws Exception {
    startCluster();
    LeaseholdClient service = connectClient(Role.SERVICE, "service");
    try (CheckedLoad load = CheckedLoad.start(cluster, LoadOptions.createSmall("services"))) {
      Process payments =
          startNode(
              "payments.js",
              "payments",
              cluster.getWorkerUrls(),
              issueToken(Role.SERVICE, "payments"));
      checkServiceResponses(service, "first");
      String victim =
          cluster.createAdminClient().inspect("leasehold-service/payments").path("worker").asText();
      URI victimUrl = cluster.getUrl(cluster.getNode(victim));
      startPlayers(
          "staying",
          Stream.concat(Stream.of(victimUrl), cluster.getWorkerUrls().stream())
              .distinct()
              .toList());
      Process leavingPlayers = startPlayers("leaving", List.of(victimUrl));
      List<CompletableFuture<CallResult>> purchases =
          IntStream.range(0, PURCHASE_COUNT)
              .mapToObj(index -> service.callAsync("member/buyer" + index, "buy", "stalled"))
              .toList();
      Polling.awaitCondition(
          "the service has every request", () -> listStalledRequestIds().size() == PURCHASE_COUNT);

      load.runFault(
          "kill",
          victim,
          () -> {
            payments.destroyForcibly().waitFor();
            cluster.killNode(victim);
            leavingPlayers.destroyForcibly().waitFor();
          });
      reportProgress("the processes were killed");
      readPaymentsOutput().stream()
          .filter(line -> line.has("data"))
          .forEach(entry -> ledger.put(entry.path("id").asText(), entry.path("data")));
      startJavaConsumers(service);
      checkPrivateEvents(service, victim);
      checkServiceResponses(service, "second");
      assertThat(purchases)
          .allSatisfy(purchase -> assertThat(purchase.join().result().asInt()).isEqualTo(10));
      assertThat(javaRequestIds).containsAll(listStalledRequestIds());
      reportProgress("the purchases have ended");
      Polling.awaitCondition(
          "the absent players have left",
          () -> countVisits(service).path("leaving+-").asInt() == PLAYERS_PER_GROUP);
      reportProgress("the absent players have left");
      CheckReport.check(load.finish()).requirePassed();
    }
    assertThat(countVisits(service).path("staying+").asInt()).isEqualTo(PLAYERS_PER_GROUP);
    assertThat(countVisits(service).path("leaving+-").asInt()).isEqualTo(PLAYERS_PER_GROUP);
    waitUntilLedgerEqualsAudit(PURCHASE_COUNT + 2);
    checkTraces(service);
    checkHungHandlerAndClose(service);
    service.close();
    checkRestore();
    checkImport();
  }

  private void checkTraces(LeaseholdClient client) throws Exception {
    client.call(
        "member/first",
        "sendMail",
        Map.of("text", "traced", "timeoutMs", 100),
        CallOptions.DEFAULTS.withCallId("traced"));
    assertThat(
            cluster
                .createAdminClient()
                .get("/v1/admin/trace?callId=traced")
                .findValuesAsText("waitsFor"))
        .contains("service mail.send");
    assertThat(
            cluster
                .createAdminClient()
                .get("/v1/admin/traces?limit=1000")
                .findValuesAsText("method"))
        .contains("sendMail")
        .doesNotContain("claim");
  }

  private static void checkHungHandlerAndClose(LeaseholdClient client) throws Exception {
    CompletableFuture<String> upstream = new CompletableFuture<>();
    BlockingQueue<Exception> errors = new LinkedBlockingQueue<>();
    Map<String, ServiceHandler> handlers =
        Map.of(
            "send",
            request -> request.arguments().asText().equals("hung") ? upstream.join() : "sent");
    QueueConsumer consumer = client.serveRequests("mail", handlers, 1, errors::add);
    assertThat(sendMail(client, "first", 30_000).join()).isEqualTo("sent");
    assertThat(sendMail(client, "hung", 3_000).join()).isEqualTo("timeout");
    assertThat(sendMail(client, "next", 30_000).join()).isEqualTo("sent");
    assertThat(errors.poll(30, TimeUnit.SECONDS)).hasMessageContaining("deadline");
    upstream.complete("late");
    assertThat(errors.poll(30, TimeUnit.SECONDS)).hasMessageContaining("dead letter");
    consumer.close();

    // A claim that close() had abandoned would outlast this request's timeout.
    CompletableFuture<String> outcome = sendMail(client, "last", 5_900);
    client.call("member/first", "setFriends", List.of());
    client.serveRequests("mail", handlers).close();
    client.serveRequests("mail", handlers);
    assertThat(outcome.join()).isEqualTo("sent");
  }

  private static CompletableFuture<String> sendMail(
      LeaseholdClient client, String text, int timeoutMillis) {
    return client
        .callAsync("member/first", "sendMail", Map.of("text", text, "timeoutMs", timeoutMillis))
        .thenApply(reply -> reply.result().asText());
  }

  private static void checkServiceResponses(LeaseholdClient client, String key) {
    assertThat(client.call("member/" + key, "buy", "valid").result().asInt()).isEqualTo(10);
    assertThatThrownBy(() -> client.call("member/" + key, "buy", "forged"))
        .isInstanceOfSatisfying(
            RefusedException.class,
            refusal ->
                assertThat(refusal.getReason() + refusal.getDetails())
                    .isEqualTo("bad_receipt{\"receipt\":\"forged\"}"));
    assertThatThrownBy(() -> client.call("member/" + key, "buy", "unsendable"))
        .hasMessageContaining("the response cannot be sent");
  }

  private void checkPrivateEvents(LeaseholdClient service, String killedWorker) throws Exception {
    LeaseholdClient ann = connectClient(Role.PLAYER, "member/ann");
    assertThatThrownBy(() -> ann.consumeFeed("ledger", "group", _ -> {}))
        .hasMessageContaining("forbidden");
    service.call("member/guild", "setFriends", List.of());
    assertThatThrownBy(() -> ann.subscribe("member/guild", _ -> {}))
        .hasMessageContaining("canSubscribe");
    service.call("member/guild", "setFriends", List.of("member/ann"));
    BlockingQueue<Notification> notifications = new LinkedBlockingQueue<>();
    ann.subscribe("member/guild", notifications::add);
    for (String name : List.of("bob", "ann")) {
      service.call(
          "member/guild", "say", Map.of("text", name, "options", Map.of("to", "member/" + name)));
    }
    var workers =
        cluster.getWorkers().stream()
            .filter(worker -> !worker.name().equals(killedWorker))
            .toList();
    try (InputStream stream =
        cluster
            .createAdminClient(workers, issueToken(Role.PLAYER, "member/ann"))
            .openStream(
                "GET",
                "/v1/objects/member/guild/events",
                HttpRequest.BodyPublishers.noBody(),
                Duration.ofSeconds(30))) {
      service.call(
          "member/guild", "say", Map.of("text", "bob", "options", Map.of("to", "member/bob")));
      String expectedPositions = "id: 2\n\nid: 3\n\n";
      assertThat(stream.readNBytes(expectedPositions.length()))
          .asString(UTF_8)
          .isEqualTo(expectedPositions);
      service.call("member/guild", "setFriends", List.of());
      service.call("member/guild", "say", Map.of("text", "later"));
      assertThat(stream.read()).as("the end of the stream").isEqualTo(-1);
    }
    assertThat(notifications.poll(30, TimeUnit.SECONDS))
        .isEqualTo(new Notification.Event(2, "said", TextNode.valueOf("ann")));
    assertThat(notifications.poll(30, TimeUnit.SECONDS))
        .isInstanceOfSatisfying(
            Notification.Failure.class,
            failure -> assertThat(failure.error()).hasMessageContaining("forbidden"));
  }

  /**
   * The backup has a waiting request, and the position of the consumer's group. The consumer reads
   * two further mints, which the restore undoes.
   */
  private void checkRestore() throws Exception {
    CallOptions options = CallOptions.DEFAULTS.withCallId("late");
    connectClient(Role.SERVICE, "service").callAsync("member/first", "buy", "valid", options);
    Polling.awaitCondition(
        "the purchase waits for the service",
        () ->
            cluster
                    .createAdminClient()
                    .inspect("member/first")
                    .path("suspendedHandlerCount")
                    .asInt()
                == 1);
    Path backup = directory.resolve("backup");
    Path restored = directory.resolve("restored");
    CommandResult.execute("backup", backup, "--data-dir", cluster.getDirectory()).requireSuccess();
    LeaseholdClient earlierService = connectClient(Role.SERVICE, "service");
    long lastOffset = javaBatchOffsets.getLast();
    startJavaConsumers(earlierService);
    earlierService.call("member/first", "buy", "valid", options);
    earlierService.call("member/undone", "buy", "valid");
    waitUntilLedgerEqualsAudit(PURCHASE_COUNT + 4);
    closeResources();
    CommandResult.execute("restore", backup, "--keep-keys", loginKey.id(), "--data-dir", restored)
        .requireSuccess();
    CommandResult startup =
        CommandResult.execute(
            "cluster", "up", "--data-dir", restored, "--workers", 1, "--stores", 1, "--port", 0);
    cluster = LocalCluster.open(restored);
    resources.add(cluster);
    startup.requireSuccess();
    reportProgress("the restored cluster runs");
    assertThat(
            CommandResult.execute("token", "key", "list", "--json", "--data-dir", restored)
                .requireJson()
                .findValuesAsText("id"))
        .as("the named key and a new one")
        .hasSize(2)
        .contains(loginKey.id());

    javaBatchOffsets.clear();
    LeaseholdClient service = connectClient(Role.SERVICE, "service");
    startJavaConsumers(service);
    assertThat(service.call("member/first", "buy", "valid", options).result().asInt())
        .isEqualTo(20);
    waitUntilLedgerEqualsAudit(PURCHASE_COUNT + 3);
    assertThat(javaBatchOffsets.getFirst()).isPositive().isGreaterThanOrEqualTo(lastOffset);
  }

  /** The consumer reads one mint that the export lacks. */
  private void checkImport() throws Exception {
    Path export = directory.resolve("world.jsonl");
    cluster.createAdminClient().setTicksPaused(true);
    CommandResult.execute("export", export, "--data-dir", cluster.getDirectory()).requireSuccess();
    connectClient(Role.SERVICE, "service").call("member/undone", "buy", "valid");
    waitUntilLedgerEqualsAudit(PURCHASE_COUNT + 4);
    closeResources();

    cluster =
        LocalCluster.start(
            directory.resolve("imported"), new ClusterSize(1, 1, 1), directory.resolve("world"));
    resources.add(cluster);
    CommandResult.execute("import", export, "--data-dir", cluster.getDirectory()).requireSuccess();
    addLoginKey();
    startJavaConsumers(connectClient(Role.SERVICE, "service"));
    waitUntilLedgerEqualsAudit(PURCHASE_COUNT + 3);
  }

  private void startJavaConsumers(LeaseholdClient client) {
    client.serveRequests("payments", Map.of("verify", this::verifyReceipt));
    client.consumeFeed("ledger", "totals", this::recordBatch, new LedgerRestores());
  }

  private Object verifyReceipt(ServiceRequest request) {
    javaRequestIds.add(request.id());
    return switch (request.arguments().asText()) {
      case "forged" -> throw new RefusedException("bad_receipt", Map.of("receipt", "forged"));
      case "unsendable" -> Map.of("gems", Double.NaN);
      default -> Map.of("gems", 10);
    };
  }

  private void recordBatch(FeedBatch batch) {
    javaBatchOffsets.add(batch.firstOffset());
    batch.entries().forEach(entry -> ledger.put(entry.id(), entry.data()));
    batch.entries().forEach(entry -> javaEntryOffsets.put(entry.id(), entry.offset()));
  }

  private final class LedgerRestores implements RestoreHandler {
    @Override
    public void onRestore(Restore restore) {
      ledger.keySet().removeIf(id -> javaEntryOffsets.getOrDefault(id, -1L) >= restore.from());
      handledRestores.add(restore);
    }

    @Override
    public List<Restore> loadRestores() {
      return handledRestores;
    }
  }

  private void waitUntilLedgerEqualsAudit(int purchaseCount) throws Exception {
    Map<String, BigInteger> expectedTotals =
        Auditor.auditWorld(cluster.createAdminClient(), _ -> {}).balances();
    assertThat(expectedTotals)
        .containsKey("gold")
        .containsEntry("gems", BigInteger.valueOf(10L * purchaseCount));
    Polling.awaitCondition(
        "the ledger's totals are " + expectedTotals, () -> sumLedger().equals(expectedTotals));
    assertThat(ledger.values()).anyMatch(data -> !data.path("transfers").isEmpty());
    reportProgress(ledger.size() + " ledger entries add up to " + expectedTotals);
  }

  private Map<String, BigInteger> sumLedger() {
    Map<String, BigInteger> totals = new HashMap<>();
    for (JsonNode data : ledger.values()) {
      if (data.has("amount")) {
        BigInteger amount = data.path("amount").bigIntegerValue();
        totals.merge(
            data.path("currency").asText(),
            data.path("kind").asText().equals("mint") ? amount : amount.negate(),
            BigInteger::add);
      }
    }
    return totals;
  }

  private static JsonNode countVisits(LeaseholdClient client) {
    return client.call("member/room", "countVisits", null).result();
  }

  private void startCluster() throws Exception {
    Path world = TestWorld.writeTo(directory.resolve("world"), 1);
    Files.copy(SCRIPT_DIRECTORY.resolve("member.js"), world.resolve("scripts/member.js"));
    Files.writeString(world.resolve("leasehold.json"), "{\"publishLedger\": true}");
    cluster = LocalCluster.create(directory.resolve("cluster"), new ClusterSize(2, 1, 2), 0);
    resources.add(cluster);
    cluster.reserveWorkerPorts();
    cluster.startWorld(world);
    reportProgress("the cluster runs");
    addLoginKey();
  }

  private void addLoginKey() throws Exception {
    Path keyFile = cluster.getDirectory().resolve("login.jwk");
    CommandResult.execute(
            "token",
            "key",
            "add",
            "--max-role",
            "service",
            "--output",
            keyFile,
            "--data-dir",
            cluster.getDirectory())
        .requireSuccess();
    JsonNode key = JSON.readTree(keyFile.toFile());
    loginKey =
        new TokenKey(
            key.path("kid").asText(),
            Base64.getUrlDecoder().decode(key.path("k").asText()),
            Role.SERVICE);
  }

  private String issueToken(Role role, String subject) {
    return Tokens.issue(loginKey, role, subject, Instant.now(), Duration.ofHours(1));
  }

  private LeaseholdClient connectClient(Role role, String subject) {
    LeaseholdClient client =
        LeaseholdClient.builder(cluster.getWorkerUrls(), () -> issueToken(role, subject)).build();
    resources.add(client);
    return client;
  }

  /** Returns once every player's first call has seen the session that {@code onConnect} saved. */
  private Process startPlayers(String name, List<URI> urls) throws Exception {
    String tokens =
        IntStream.range(0, PLAYERS_PER_GROUP)
            .mapToObj(index -> issueToken(Role.PLAYER, "member/" + name + index))
            .collect(Collectors.joining("\n"));
    Process process = startNode("players.js", name, urls, tokens);
    Polling.awaitCondition(
        "the players have connected", () -> readLines(name).size() == PLAYERS_PER_GROUP);
    assertThat(readLines(name)).doesNotContain("null").doesNotHaveDuplicates();
    reportProgress(PLAYERS_PER_GROUP + " players have connected");
    return process;
  }

  private Process startNode(String fileName, String name, List<URI> urls, String tokens)
      throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder("node", SCRIPT_DIRECTORY.resolve(fileName).toString(), name)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .redirectOutput(directory.resolve(name + ".out").toFile());
    builder
        .environment()
        .put("LEASEHOLD_URL", urls.stream().map(URI::toString).collect(Collectors.joining(",")));
    builder
        .environment()
        .put(
            "LEASEHOLD_TOKEN_FILE",
            Files.writeString(directory.resolve(name + ".tokens"), tokens).toString());
    Process process = builder.start();
    resources.add(() -> process.destroyForcibly().waitFor());
    return process;
  }

  /** Returns the complete lines that a Node.js process has printed. */
  private List<String> readLines(String name) throws IOException {
    String text = Files.readString(directory.resolve(name + ".out"));
    return text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
  }

  private List<JsonNode> readPaymentsOutput() throws IOException {
    return JSON.readTree("[" + String.join(",", readLines("payments")) + "]")
        .valueStream()
        .toList();
  }

  private List<String> listStalledRequestIds() throws IOException {
    return readPaymentsOutput().stream()
        .filter(line -> line.path("receipt").asText().equals("stalled"))
        .map(line -> line.path("id").asText())
        .distinct()
        .toList();
  }

  private void reportProgress(String description) {
    System.out.printf("After %.1f s: %s%n", (System.nanoTime() - startNanos) / 1e9, description);
  }
}
