package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.IntNode;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.client.CallOptions;
import dev.leasehold.client.ErrorCode;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.client.LeaseholdException;
import dev.leasehold.client.Notification;
import dev.leasehold.client.RefusedException;
import dev.leasehold.gateway.auth.Tokens;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * The client libraries, tokens and console on a real cluster. The tests that kill a worker run
 * last.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClientsClusterTest {
  @TempDir static Path directory;
  @AutoClose static LocalCluster cluster;
  static ClientPrograms programs;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"), new ClusterSize(3, 1, 2), ClientPrograms.WORLD_DIRECTORY);
    programs = new ClientPrograms(cluster, directory);
  }

  @Test
  void limitsPlayerToItsPlayerAccess() throws Exception {
    String token =
        runCommand("token", "create", "--role", "player", "--subject", "counter/ann")
            .requireSuccess()
            .strip();
    try (LeaseholdClient player = connectClient(() -> token);
        LeaseholdClient admin = connectAdmin()) {
      assertThat(player.call("counter/ann", "add", null).convertTo(Integer.class)).isEqualTo(1);
      assertThat(player.call("counter/ann", "getCaller", null).result().asText())
          .isEqualTo("counter/ann");
      assertFails(ErrorCode.NOT_FOUND, () -> player.call("counter/bob", "add", null));
      admin.call("counter/bob", "add", null);
      assertThat(player.call("counter/bob", "add", null).result().asInt()).isEqualTo(2);
      assertFails(ErrorCode.FORBIDDEN, () -> player.call("counter/bob", "getCaller", null));
      assertFails(ErrorCode.FORBIDDEN, () -> player.call("counter/ann", "decline", null));
      assertFails(ErrorCode.FORBIDDEN, () -> player.subscribe("counter/bob", _ -> {}));
      assertFails(
          ErrorCode.INVALID_REQUEST,
          () ->
              player.call("counter/ann", "add", null, CallOptions.DEFAULTS.withCallId("forever")));
      assertThatThrownBy(() -> admin.call("counter/ann", "decline", null))
          .isInstanceOfSatisfying(
              RefusedException.class,
              refusal ->
                  assertThat(refusal.getReason() + refusal.getDetails())
                      .isEqualTo("too_far{\"distance\":9}"));
    }
  }

  @Test
  void showsPlayerOnlyDetailsThatScriptPassedToRefuse() throws Exception {
    String token =
        runCommand("token", "create", "--role", "player", "--subject", "counter/me")
            .requireSuccess()
            .strip();
    try (LeaseholdClient player = connectClient(() -> token);
        LeaseholdClient admin = connectAdmin()) {
      admin.call("counter/other", "add", null);
      RefusedException unfunded = catchRefusal(player, "counter/other", "counter/me", "gold");
      RefusedException thrown = catchRefusal(player, "counter/me", "counter/other", "cursed");
      assertThat(List.of(unfunded, thrown))
          .extracting(RefusedException::getReason)
          .containsExactly("insufficient_funds", "rejected");
      for (RefusedException refusal : List.of(unfunded, thrown)) {
        assertThat(refusal.getMessage() + refusal.getDetails())
            .doesNotContain("counter/other", "balance", "secret", ".js");
      }
      assertThat(catchRefusal(admin, "counter/me", "counter/other", "cursed"))
          .hasMessageContaining("secret");
      assertThat(catchRefusal(player, "counter/me", "counter/other", "foreign").getDetails())
          .hasToString("{\"currency\":\"foreign\"}");
    }
    assertThat(runCommand("logs", "--errors").requireSuccess()).contains("secret of the receiver");
  }

  @Test
  void createsNoObjectThatUrlsCannotName() throws Exception {
    try (LeaseholdClient admin = connectAdmin()) {
      for (String key : List.of(".", "..")) {
        assertFails(ErrorCode.INVALID_REQUEST, () -> admin.call("counter/" + key, "add", null));
        assertFails(
            ErrorCode.REFUSED, () -> admin.call("counter/creator", "write", Map.of("text", key)));
      }
    }
  }

  @Test
  void runsEverySpellingOfCallIdOnce() throws Exception {
    String uuid = CallIds.createUuidV7(System.currentTimeMillis(), new SplittableRandom(1));
    try (LeaseholdClient admin = connectAdmin()) {
      for (String callId : List.of('"' + uuid + '"', uuid, uuid.toUpperCase(Locale.ROOT))) {
        CallOptions options = CallOptions.DEFAULTS.withCallId(callId);
        assertThat(admin.call("counter/spelled", "add", null, options).result().asInt())
            .isEqualTo(1);
      }
    }
  }

  @Test
  void keepsSubscriptionAcrossRotationOfLoginKey() throws Exception {
    TokenKey oldKey = addLoginKey("old.jwk");
    List<TokenKey> loginKeys = new CopyOnWriteArrayList<>(List.of(oldKey));
    BlockingQueue<Notification> renewed = new LinkedBlockingQueue<>();
    BlockingQueue<Notification> revoked = new LinkedBlockingQueue<>();
    try (LeaseholdClient renewing = connectClient(() -> issuePlayerToken(loginKeys.getLast()));
        LeaseholdClient stale = connectClient(() -> issuePlayerToken(oldKey))) {
      renewing.subscribe("counter/eve", renewed::add);
      stale.subscribe("counter/eve", revoked::add);
      loginKeys.add(addLoginKey("new.jwk"));
      runCommand("token", "key", "remove", oldKey.id()).requireSuccess();

      assertThat(revoked.poll(30, TimeUnit.SECONDS)).isInstanceOf(Notification.Failure.class);
      assertFails(ErrorCode.UNAUTHENTICATED, () -> stale.call("counter/eve", "add", null));
      assertThat(renewing.call("counter/eve", "add", null).result().asInt()).isEqualTo(1);
      assertThat(renewed.poll(30, TimeUnit.SECONDS)).isEqualTo(createAddedEvent(1));
    }
    assertThat(runCommand("token", "key", "list").requireSuccess())
        .contains(loginKeys.getLast().id())
        .doesNotContain(oldKey.id());
    assertThat(runCommand("token", "key", "remove", "misspelled").requireFailure())
        .contains("misspelled");
  }

  @Test
  void servesConsoleToChromium() throws Exception {
    programs.runNodeTest("console.test.js");
  }

  @Test
  void servesGeneratedOpenApiClient() throws Exception {
    programs.runNodeTest("openapi.test.js");
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void csharpClientHidesWorkerPauseAndKill() throws Exception {
    String program = programs.compileCsharp("ClientTest");
    String playerToken =
        runCommand("token", "create", "--role", "player", "--subject", "visitor/ann")
            .requireSuccess()
            .strip();
    try {
      programs.runProgram("mono", program, playerToken);
    } finally {
      cluster.startMissingNodes();
      cluster.waitUntilReady();
    }
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void typeScriptClientHidesWorkerKill() throws Exception {
    programs.runNodeTest("client.test.js");
  }

  @Test
  @Order(Order.DEFAULT + 3)
  void javaClientHidesWorkerPause() throws Exception {
    String token = cluster.readAdminToken();
    try (LeaseholdClient pinned =
        LeaseholdClient.builder(cluster.getWorkerUrls().subList(1, 2), () -> token).build()) {
      pinned.call("counter/pinned", "add", null);
      CallOptions options = CallOptions.DEFAULTS.withCallId("second");
      try {
        countAcrossFault(
            "pause",
            () -> {
              cluster.pauseNode("worker-2");
              assertFails(
                  ErrorCode.OUTCOME_UNKNOWN,
                  () ->
                      pinned.call(
                          "counter/pinned",
                          "add",
                          null,
                          options.withTimeout(Duration.ofMillis(200))));
            });
      } finally {
        cluster.resumeNode("worker-2");
      }
      assertThat(pinned.call("counter/pinned", "add", null, options).result().asInt()).isEqualTo(2);
      assertThat(pinned.call("counter/pinned", "getCount", null).result().asInt()).isEqualTo(2);
    }
  }

  @Test
  @Order(Order.DEFAULT + 4)
  void javaClientHidesWorkerKill() throws Exception {
    countAcrossFault("kill", () -> cluster.killNode("worker-2"));
  }

  /** Increments 16 counters concurrently through worker-2, and injects {@code fault} halfway. */
  private static void countAcrossFault(String keyPrefix, ThrowingCallable fault) throws Exception {
    String token = cluster.readAdminToken();
    AtomicInteger replyCount = new AtomicInteger();
    try (LeaseholdClient client =
            LeaseholdClient.builder(cluster.getWorkerUrls().subList(1, 3), () -> token).build();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> counters = new ArrayList<>();
      for (int index = 0; index < 16; index++) {
        String objectId = "counter/" + keyPrefix + index;
        counters.add(
            threads.submit(
                () -> {
                  BlockingQueue<Notification> notifications = new LinkedBlockingQueue<>();
                  client.subscribe(objectId, notifications::add);
                  for (int count = 1; count <= 20; count++) {
                    assertThat(client.call(objectId, "add", null).result().asInt())
                        .isEqualTo(count);
                    assertThat(notifications.poll(30, TimeUnit.SECONDS))
                        .isEqualTo(createAddedEvent(count));
                    if (replyCount.incrementAndGet() == 150) {
                      assertThatCode(fault).doesNotThrowAnyException();
                    }
                  }
                  return null;
                }));
      }
      for (Future<?> counter : counters) {
        counter.get();
      }
    }
  }

  private static RefusedException catchRefusal(
      LeaseholdClient client, String giver, String receiver, String currency) {
    return catchThrowableOfType(
        RefusedException.class,
        () ->
            client.call(
                "counter/me",
                "trade",
                Map.of("from", giver, "to", receiver, "currency", currency)));
  }

  private static Notification createAddedEvent(int count) {
    return new Notification.Event(count, "added", IntNode.valueOf(count));
  }

  private static TokenKey addLoginKey(String fileName) throws IOException {
    Path file = directory.resolve(fileName);
    runCommand("token", "key", "add", "--max-role", "player", "--output", file).requireSuccess();
    JsonNode key = new ObjectMapper().readTree(file.toFile());
    return new TokenKey(
        key.path("kid").asText(),
        Base64.getUrlDecoder().decode(key.path("k").asText()),
        Role.PLAYER);
  }

  private static String issuePlayerToken(TokenKey key) {
    return Tokens.issue(key, Role.PLAYER, "counter/eve", Instant.now(), Duration.ofHours(1));
  }

  private static LeaseholdClient connectAdmin() throws IOException {
    String token = cluster.readAdminToken();
    return connectClient(() -> token);
  }

  private static LeaseholdClient connectClient(Supplier<String> tokenSupplier) {
    return LeaseholdClient.builder(cluster.getWorkerUrls(), tokenSupplier).build();
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.execute(
        Stream.concat(Stream.of(arguments), Stream.of("--data-dir", cluster.getDirectory()))
            .toArray());
  }

  private static void assertFails(ErrorCode expected, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            LeaseholdException.class, error -> assertThat(error.getCode()).isEqualTo(expected));
  }
}
