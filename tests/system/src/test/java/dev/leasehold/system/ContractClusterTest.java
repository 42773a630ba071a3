package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Guarantees of the script API that the generated workload of {@code chaos} does not reach. */
@Timeout(180)
class ContractClusterTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static LocalCluster cluster;
  private static AdminClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    Path world = Path.of(ContractClusterTest.class.getResource("/contract-world").toURI());
    cluster = LocalCluster.start(directory, new ClusterSize(2, 1, 3), world);
    client = cluster.createAdminClient();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void keepsReferencesTimersAndSavedErrorsAcrossKillOfAllNodes() throws Exception {
    JsonNode refusal =
        callExpectingError("probe/errors", "refuseRandomly", Map.of(), "refusal").getProblem();
    client.call("probe/destroyed", "increment", Map.of(), "before");
    JsonNode destruction = client.call("probe/destroyed", "destroySelf", Map.of(), "destroy");
    callMethod("probe/gate", "increment", Map.of());
    callMethod("probe/holder", "increment", Map.of());
    Map<String, String> gate = Map.of("gate", "probe/gate");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      executor.submit(() -> client.call("probe/holder", "holdReferences", gate, "hold"));
      while (!readState("probe/holder").has("beforeAwait")) {
        Thread.sleep(20);
      }
      callMethod("probe/holder", "removeFirstRow", Map.of());
      callMethod("probe/timer", "setTimer", Map.of("delayMs", 1500));
      cluster.killAllNodes();
    }
    cluster.startMissingNodes();
    cluster.waitUntilReady();
    // The listing activates nothing, so only its timer can have given the object a second epoch.
    while (client.get("/v1/admin/objects?prefix=probe%2Ftimer").at("/objects/0/epoch").asLong()
        < 2) {
      Thread.sleep(100);
    }
    callMethod("probe/gate", "set", Map.of("key", "open", "value", true));

    JsonNode local = client.call("probe/holder", "holdReferences", gate, "hold").path("result");
    assertThat(local).isEqualTo(readState("probe/holder").path("beforeAwait"));
    assertThat(local.path("count").asInt()).isEqualTo(1);
    assertThat(readState("probe/holder").path("rows"))
        .hasToString("[{\"name\":\"second\",\"visited\":true},{\"name\":\"removed\"}]");
    assertThat(readState("probe/timer").path("count").asInt()).isEqualTo(1);
    assertThat(
            callExpectingError("probe/errors", "refuseRandomly", Map.of(), "refusal").getProblem())
        .isEqualTo(refusal);
    assertThat(client.call("probe/destroyed", "destroySelf", Map.of(), "destroy"))
        .isEqualTo(destruction);
    assertThat(callExpectingError("probe/destroyed", "increment", Map.of(), "after").getCode())
        .isEqualTo("not_found");
  }

  @Test
  void executesNeitherConflictingNorExpiredCallId() throws Exception {
    client.call("probe/ids", "increment", Map.of(), "order");
    long expiredMillis = System.currentTimeMillis() - Duration.ofMinutes(11).toMillis();
    String expiredId = new UUID((expiredMillis << 16) | 0x7000, Long.MIN_VALUE).toString();

    assertThat(callExpectingError("probe/ids", "increment", Map.of("other", 1), "order").getCode())
        .isEqualTo("call_id_conflict");
    assertThat(callExpectingError("probe/ids", "increment", Map.of(), expiredId).getCode())
        .isEqualTo("call_id_expired");
    assertThat(readState("probe/ids").path("count").asInt()).isEqualTo(1);
  }

  @Test
  void keepsServingAfterMalformedRequestsAndFrames() throws Exception {
    MalformedTraffic.assertGatewayRefuses(cluster, "/v1/objects/probe/malformed/calls/increment");
    MalformedTraffic.assertStoreRefuses(cluster);

    callMethod("probe/malformed", "increment", Map.of());
    assertThat(readState("probe/malformed").path("count").asInt()).isEqualTo(1);
    for (LocalNode node : cluster.getNodes()) {
      assertThat(cluster.findProcess(node.name())).as(node.name()).isPresent();
    }
  }

  @Test
  void keepsLaterTurnThatThrows() throws Exception {
    assertThat(
            callExpectingError(
                "probe/thrower", "throwInSecondTurn", Map.of("target", "probe/target"), "throw"))
        .hasMessageContaining("probe.js:");
    client.waitUntilIdle(Duration.ofSeconds(60));

    assertThat(readState("probe/thrower").path("count").asInt()).isEqualTo(11);
    assertThat(readState("probe/target").path("count").asInt()).isEqualTo(2);
  }

  @Test
  void appliesNoPartOfRefusedExchange() throws Exception {
    callMethod("probe/giver", "provision", Map.of("item", "probe/sword"));
    callMethod("probe/receiver", "increment", Map.of());
    callMethod("probe/refuser", "set", Map.of("key", "refusesItems", "value", true));
    Map<String, Map<String, ?>> changesByReason =
        Map.of(
            "insufficient_funds", Map.of("amount", 11),
            "rejected", Map.of("to", "probe/refuser"),
            "no_such_object", Map.of("to", "probe/absent"),
            "containment_cycle", Map.of("to", "probe/sword"),
            "not_holder",
                Map.of(
                    "requires", List.of(Map.of("item", "probe/key", "holder", "probe/receiver"))),
            "commit_failed", Map.of("failsCommit", true));
    for (var change : changesByReason.entrySet()) {
      Map<String, Object> terms =
          new HashMap<>(Map.of("item", "probe/sword", "to", "probe/receiver", "amount", 5));
      terms.putAll(change.getValue());
      assertThat(
              callExpectingError("probe/giver", "give", terms, change.getKey())
                  .getProblem()
                  .path("reason")
                  .asText())
          .isEqualTo(change.getKey());
    }
    client.waitUntilIdle(Duration.ofSeconds(60));

    JsonNode giver = client.inspect("probe/giver");
    assertThat(giver.path("inventory")).hasToString("[\"probe/sword\"]");
    assertThat(giver.path("balances")).hasToString("{\"gold\":10}");
    assertThat(giver.at("/state/count")).hasToString("0");
    assertThat(client.inspect("probe/receiver").path("balances")).hasToString("{}");
    assertThat(client.inspect("probe/sword").path("holder").asText()).isEqualTo("probe/giver");
  }

  @Test
  void keepsLargeStateWhenMovesInterruptChunkedSnapshots() throws Exception {
    Random random = new Random(1);
    Map<String, String> expectedRows = new TreeMap<>();
    byte[] expectedBytes = new byte[1 << 20];
    for (int step = 1; step <= 150; step++) {
      int[] indexes = random.ints(150, 0, 2000).toArray();
      callMethod("probe/large", "writeRows", Map.of("indexes", indexes, "step", step));
      for (int index : indexes) {
        expectedRows.put(
            Integer.toString(index), (index + step) % 5 == 0 ? null : (step + ",").repeat(200));
        expectedBytes[index * 500] = (byte) (step % 128);
      }
      if (step % 3 == 0) {
        client.post(
            "/v1/admin/objects/move",
            Map.of("id", "probe/large", "worker", "worker-" + (1 + step % 2)));
      }
    }
    expectedRows.values().removeIf(Objects::isNull);

    JsonNode state = readState("probe/large");
    assertThat(
            state
                .at("/map/$sortedMap")
                .valueStream()
                .map(row -> Map.entry(row.path(0).asText(), row.at("/1/text").asText())))
        .containsExactlyElementsOf(expectedRows.entrySet());
    assertThat(Base64.getDecoder().decode(state.at("/bytes/$bytes").asText()))
        .isEqualTo(expectedBytes);
  }

  private static void callMethod(String objectId, String method, Map<String, ?> arguments)
      throws Exception {
    client.call(objectId, method, arguments, null);
  }

  private static AdminException callExpectingError(
      String objectId, String method, Map<String, ?> arguments, String callId) {
    return catchThrowableOfType(
        AdminException.class, () -> client.call(objectId, method, arguments, callId));
  }

  private static JsonNode readState(String objectId) throws Exception {
    return client.inspect(objectId).path("state");
  }
}
