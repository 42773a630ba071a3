package dev.leasehold.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.RetryPolicy;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.data.DataClient;
import dev.leasehold.admin.data.DataRoute;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.transport.machine.Polling;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URLConnection;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that has imported the export of a restored world with an open exchange. */
final class ExportClusterTest {
  private static final Path WORLD =
      Path.of(System.getProperty("leasehold.home"), "tests/system/src/test/resources/repair-world");
  private static final ClusterSize SIZE = new ClusterSize(1, 1, 1);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir static Path directory;

  private static LocalCluster cluster;
  private static AdminClient client;
  private static long contentVersion;
  private static long exportedEventNumber;
  private static long lastUnexportedVersion;
  private static long firstImportedVersion;

  @BeforeAll
  static void exportAndImportWorld() throws Exception {
    cluster = LocalCluster.start(directory.resolve("original"), SIZE, WORLD);
    runCommand("backup", directory.resolve("backup"));
    cluster.close();
    Path restored = directory.resolve("restored");
    CommandResult.execute("restore", directory.resolve("backup"), "--data-dir", restored)
        .requireSuccess();
    CommandResult startup =
        CommandResult.execute(
            "cluster", "up", "--data-dir", restored, "--workers=1", "--stores=1", "--port=0");
    cluster = LocalCluster.open(restored);
    startup.requireSuccess();
    connectToCluster();

    client.call("account/holder", "createItem", "account/item", null);
    contentVersion =
        client.call("account/item", "setState", Map.of("count", 1), null).path("version").asLong();
    client.call("account/item", "emitEvent", Map.of(), null);
    exportedEventNumber = Long.parseLong(readEventField("", "id"));
    openExchange("account/busy");
    runCommand("export", directory.resolve("first.jsonl"), "--omit-open-work");
    lastUnexportedVersion = emitEvent();
    cluster.close();

    cluster = LocalCluster.start(directory.resolve("imported"), SIZE, WORLD);
    connectToCluster();
    // connectToCluster has created account/probe.
    runCommand("import", directory.resolve("first.jsonl"), "--skip-existing");
    firstImportedVersion = emitEvent();
    emitEvent();
  }

  /** Returns the item's new version. */
  private static long emitEvent() throws Exception {
    return client.call("account/item", "emitEvent", Map.of(), null).path("version").asLong();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void secondExportHasTheSameBytes() {
    runCommand("export", directory.resolve("second.jsonl"));
    assertThat(directory.resolve("second.jsonl"))
        .hasSameBinaryContentAs(directory.resolve("first.jsonl"));
  }

  @Test
  void requiresAcceptsTheSameVersionsAsBefore() {
    assertThatCode(() -> requireVersion(contentVersion)).doesNotThrowAnyException();
    assertThatThrownBy(() -> requireVersion(contentVersion - 1))
        .hasMessageContaining("version_changed");
  }

  @Test
  void subscriberOfTheExportedEventGetsGap() throws IOException {
    assertThat(readEventField(String.valueOf(exportedEventNumber), "event")).contains("gap");
    assertThat(Long.parseLong(readEventField("", "id"))).isGreaterThan(exportedEventNumber + 2);
  }

  @Test
  void subscriberOfAnEventAfterTheExportGetsGap() throws IOException {
    assertThat(readEventField(String.valueOf(exportedEventNumber + 1), "event")).contains("gap");
  }

  @Test
  void reusesNoVersionFromAfterTheExport() {
    assertThat(firstImportedVersion).isGreaterThan(lastUnexportedVersion);
    assertThatThrownBy(() -> requireVersion(lastUnexportedVersion))
        .hasMessageContaining("version_changed");
  }

  /** Waits until the worker has loaded the release. */
  private static void connectToCluster() throws Exception {
    client = cluster.createAdminClient();
    new RetryPolicy(6, Duration.ofMillis(100))
        .sendWithRetries(() -> client.call("account/probe", "getCallId", Map.of(), null));
  }

  private static void requireVersion(long version) throws Exception {
    client.call(
        "account/holder",
        "requireVersion",
        Map.of("item", "account/item", "version", version),
        null);
  }

  /** The creation of a reserved ID waits for ever. */
  private static void openExchange(String objectId) throws Exception {
    byte[] reservation =
        DataRoute.RESERVE_IDS
            .requestCodec()
            .encode(new ShardRequest.ReserveIds(List.of("account/reserved"), true));
    client
        .openStream(
            "POST",
            DataClient.PATH_PREFIX + DataRoute.RESERVE_IDS.name(),
            BodyPublishers.ofByteArray(reservation),
            TIMEOUT)
        .close();
    client.call(
        objectId, "sendMessage", Map.of("method", "createItem", "args", "account/reserved"), null);
    Polling.awaitCondition(
        "the handler is suspended",
        () -> client.inspect(objectId).path("suspendedHandlerCount").asInt() == 1);
  }

  /** Returns the first value of {@code field} in the item's event stream. */
  private static String readEventField(String lastEventId, String field) throws IOException {
    URLConnection connection =
        client
            .getUrls()
            .getFirst()
            .resolve("/v1/objects/account/item/events")
            .toURL()
            .openConnection();
    connection.setReadTimeout((int) TIMEOUT.toMillis());
    connection.setRequestProperty("Authorization", "Bearer " + client.getToken());
    connection.setRequestProperty("Last-Event-ID", lastEventId);
    try (var events =
        new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8))) {
      return events
          .lines()
          .limit(20)
          .filter(line -> line.startsWith(field + ": "))
          .findFirst()
          .orElseThrow()
          .substring(field.length() + 2);
    }
  }

  private static void runCommand(Object... arguments) {
    CommandResult.execute(
            Stream.concat(Stream.of(arguments), Stream.of("--data-dir=" + cluster.getDirectory()))
                .toArray())
        .requireSuccess();
  }
}
