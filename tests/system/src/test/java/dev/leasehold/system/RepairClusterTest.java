package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's command that exits with 0 has lost and repeated nothing. */
final class RepairClusterTest {
  private static final Path WORLD =
      Path.of(System.getProperty("leasehold.home"), "tests/system/src/test/resources/repair-world");

  @TempDir static Path directory;

  private static LocalCluster cluster;
  private static AdminClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LocalCluster.start(directory.resolve("cluster"), new ClusterSize(1, 1, 1), WORLD);
    client = cluster.createAdminClient();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @AfterEach
  void cancelHandlersAndDiscardDeadLetters() throws Exception {
    for (JsonNode handler : client.get("/v1/admin/handlers").path("handlers")) {
      runCommand("handlers", "cancel", handler.path("object").asText(), handler.path("handlerId"))
          .requireSuccess();
    }
    for (String id : client.get("/v1/admin/dead-letters").findValuesAsText("id")) {
      runCommand("dead-letters", "discard", id).requireSuccess();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"order-müller", "order-田中", " order 1 ", "order%41+"})
  void callKeepsEveryCharacterOfItsId(String callId) {
    assertThat(runCommand("call", "account/1", "getCallId", "--call-id", callId).requireSuccess())
        .isEqualToIgnoringNewLines('"' + callId + '"');
  }

  @Test
  void commandsAcceptCollidingAndLongKeys() throws Exception {
    String state =
        Stream.concat(
                IntStream.range(1024, 2048)
                    .mapToObj(
                        number ->
                            Integer.toBinaryString(number).replace("0", "Ab").replace("1", "BA")),
                Stream.of("k".repeat(60_000)))
            .map(key -> '"' + key + "\":1")
            .collect(Collectors.joining(",", "{", "}"));
    client.call("account/keys", "getCallId", Map.of(), null);

    editState("account/keys", state).requireSuccess();

    assertThat(runCommand("inspect", "account/keys", "--json").requireSuccess()).contains(state);
  }

  private static CommandResult editState(String objectId, String... arguments) throws Exception {
    String versionOption = "--expected-version=" + client.inspect(objectId).path("version");
    return runCommand(
        Stream.concat(Stream.of("object", "edit", objectId, versionOption), Stream.of(arguments))
            .toArray());
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.execute(
        Stream.concat(Stream.of(arguments), Stream.of("--data-dir=" + cluster.getDirectory()))
            .toArray());
  }
}
