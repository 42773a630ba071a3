package dev.leasehold.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.store.node.DataDirectory;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import dev.leasehold.transport.netty.NodeCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Opens data that released versions wrote. {@code generate.sh} and {@code generate.js} show the
 * content of the archives, which are never regenerated.
 */
final class StoredFormatClusterTest {
  private static final Path RESOURCES = Path.of("src/test/resources");

  /** The 0.1.0 archive's world, which later ones extend. */
  private static final String ACCEPTANCE = "--accept-kept-changes=all";

  private static final Path WORLD = Release.V0_1_0.getDirectory();

  private static final int GATE_COUNT = 24;

  @TempDir Path directory;

  /** In a data directory, one phase is in the checkpoints and one only in the Raft logs. */
  enum Release {
    V0_1_0("0.1.0", 6, "checkpoint", "tail"),
    V0_2_0("0.2.0", 3, "snapshot", "log"),
    V0_3_0("0.3.0", 2, "base", "delta"),
    V0_4_0("0.4.0", 4, "saved", "pending");

    final String version;
    final int shardCount;
    final String checkpointPhase;
    final String logPhase;

    Release(String version, int shardCount, String checkpointPhase, String logPhase) {
      this.version = version;
      this.shardCount = shardCount;
      this.checkpointPhase = checkpointPhase;
      this.logPhase = logPhase;
    }

    Path getDirectory() {
      return RESOURCES.resolve("stored-format").resolve(version);
    }

    Path getArchive() {
      return getDirectory().resolve("fixtures.zip");
    }

    List<String> getPhases() {
      return List.of(checkpointPhase, logPhase);
    }

    /** Returns this release and the earlier ones, whose kinds of data its archive also has. */
    Set<Release> getIncludedReleases() {
      return EnumSet.range(V0_1_0, this);
    }

    List<JsonNode> readSuspendedCalls(String phase) throws IOException {
      List<JsonNode> calls = new ArrayList<>();
      for (Release included : getIncludedReleases()) {
        String json = Files.readString(included.getDirectory().resolve("suspended-calls.json"));
        new ObjectMapper().readTree(json.replace("PHASE", phase)).forEach(calls::add);
      }
      calls.removeIf(call -> !call.path("onlyRelease").asText(version).equals(version));
      calls.forEach(call -> applyCurrentRule((ObjectNode) call));
      return calls;
    }

    /** The stored expectations are the outcomes on the version that suspended the handler. */
    private void applyCurrentRule(ObjectNode call) {
      String method = call.path("method").asText();
      if (method.equals("plainThenRefuse")) {
        call.withObjectProperty("state").put("gold", 105);
      } else if (hasWithheldChange(method)) {
        call.put("reason", "in " + method);
        // The termination runs no finally.
        call.withObjectProperty("state").put("isBusy", method.equals("awaitInFilteredCleanup"));
      }
    }

    boolean hasWithheldChange(String method) {
      return method.startsWith("withhold")
          || method.equals("awaitInFilteredCleanup")
          || (this == V0_4_0 && method.equals("rerunWithRefund"));
    }
  }

  @Test
  void opensFormatVersion1AndFinishesItsTrade() throws Exception {
    LocalCluster.create(directory, new ClusterSize(1, 1, 2), 0);
    extractDataDirectory(RESOURCES.resolve("stored-format/version-1.zip"));
    try (LocalCluster cluster = LocalCluster.open(directory)) {
      cluster.completeBootstrap();
      cluster.startMissingNodes();
      cluster.waitUntilReady();
      AdminClient client = cluster.createAdminClient();
      client.call("vault/trader", "stop", Map.of(), null);
      client.waitUntilIdle(Duration.ofSeconds(60));

      JsonNode trader = client.inspect("vault/trader").path("state");
      assertThat(trader.path("startedCount").asInt())
          .isPositive()
          .isEqualTo(trader.path("finishedCount").asInt())
          .isEqualTo(client.get("/v1/admin/history?id=vault/item").path("moveCount").asInt());
      Path export = directory.resolve("export.jsonl");
      CommandResult.execute("audit", "--data-dir", directory).requireSuccess();
      CommandResult.execute("export", export, "--data-dir", directory).requireSuccess();
      assertThat(Files.readAllLines(export))
          .map(line -> line.replace(",\"needsRuntimeFile\":true", ""))
          .containsAll(Files.readAllLines(RESOURCES.resolve("data-world/objects.jsonl")));
    }
  }

  @ParameterizedTest
  @EnumSource
  void opensDataDirectoryAndFinishesItsWork(Release release) throws Exception {
    LocalCluster.create(directory, new ClusterSize(1, 1, release.shardCount), 0);
    extractDataDirectory(release.getArchive());
    try (LocalCluster cluster = LocalCluster.open(directory)) {
      cluster.completeBootstrap();
      cluster.setExtraStoreArguments(List.of(ACCEPTANCE));
      cluster.startMissingNodes();
      cluster.waitUntilReady();
      finishOpenWork(cluster, release);
    }
  }

  @Test
  void stopsUpgradeAndRestoreOfScriptsThatKeepChanges() throws Exception {
    Release release = Release.V0_4_0;
    LocalCluster.create(directory, new ClusterSize(1, 1, release.shardCount), 0);
    extractDataDirectory(release.getArchive());
    Path restored = directory.resolve("restored");
    try (LocalCluster cluster = LocalCluster.open(directory)) {
      cluster.completeBootstrap();
      Path storeDirectory = directory.resolve(cluster.getStores().getFirst().name());
      List<String> refusals =
          List.of(
              CommandResult.execute(
                      "cluster", "up", "--data-dir", directory, "--accept-kept-changes=superseded")
                  .requireFailure(),
              CommandResult.execute(
                      "restore",
                      extractPath(release.getArchive(), "backup"),
                      "--data-dir",
                      restored)
                  .requireFailure());
      assertThat(refusals)
          .allSatisfy(
              text ->
                  assertThat(text).contains("scripts/merchant.js:", "--accept-kept-changes all"));
      assertThat(DataDirectory.hasEarlierFormat(storeDirectory)).isTrue();
      assertThat(restored).doesNotExist();

      CommandResult.execute("cluster", "up", "--data-dir", directory, ACCEPTANCE).requireSuccess();
      int acceptedNumber =
          runCommand(cluster, "releases").requireJson().path("activeRelease").asInt();
      assertThat(runCommand(cluster, "rollback", acceptedNumber).requireFailure())
          .contains("scripts/merchant.js:", "--force");
    }
  }

  @ParameterizedTest
  @EnumSource
  void restoresBackupAndFinishesItsWork(Release release) throws Exception {
    Path restored = directory.resolve("restored");
    Path backup = extractPath(release.getArchive(), "backup");
    String refusal =
        CommandResult.execute("restore", backup, "--data-dir", restored, "--keep-keys")
            .requireFailure();
    String listedKeyId = refusal.replaceFirst("(?s).*?(\\w+) \\(admin\\).*", "$1");
    assertThat(
            CommandResult.execute("restore", backup, "--data-dir", restored, "--keep-keys=unknown")
                .requireFailure())
        .contains(listedKeyId);
    CommandResult.execute(
            "restore", backup, "--data-dir", restored, "--keep-keys", listedKeyId, ACCEPTANCE)
        .requireSuccess();
    CommandResult startup =
        CommandResult.execute(
            "cluster", "up", "--data-dir", restored, "--workers=1", "--stores=1", "--port=0");
    try (LocalCluster cluster = LocalCluster.open(restored)) {
      startup.requireSuccess();
      String keyId =
          runCommand(cluster, "token", "key", "list").requireJson().findPath("id").asText();
      assertThat(keyId)
          .isEqualTo(listedKeyId)
          .isSubstringOf(Files.readString(directory.resolve("backup/control.data"), ISO_8859_1));
      finishOpenWork(cluster, release);
    }
  }

  @Test
  void importsExportsOfSeveralShardsIntoOne() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(directory.resolve("imported"), new ClusterSize(1, 1, 1), WORLD)) {
      importExports(cluster, Release.V0_1_0, Release.V0_2_0);
      verifyFeedEntries(cluster.createAdminClient(), Release.V0_2_0.checkpointPhase);
      repairAmbiguousState(cluster);
    }
    verifyQuarantineOfImportedAmbiguousState();
  }

  /** Every export since 0.2.0 has the feed {@code ledger}, so one cluster cannot import two. */
  @ParameterizedTest
  @EnumSource(names = {"V0_3_0", "V0_4_0"})
  void importsExport(Release release) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(directory.resolve("imported"), new ClusterSize(1, 1, 1), WORLD)) {
      importExports(cluster, release);
      verifyFeedEntries(cluster.createAdminClient(), release.checkpointPhase);
    }
  }

  private void importExports(LocalCluster cluster, Release... releases) throws Exception {
    AdminClient client = cluster.createAdminClient();
    List<String> phases = new ArrayList<>();
    for (Release release : releases) {
      Path export = extractPath(release.getArchive(), "export.jsonl");
      Path runtimeFile = extractPath(release.getArchive(), "export.jsonl.runtime");
      runCommand(cluster, "import", export).requireSuccess();
      Files.delete(export);
      Files.delete(runtimeFile);

      String prefix = "account/" + release.checkpointPhase;
      assertThat(client.inspect(prefix + "-holder").path("inventory"))
          .map(JsonNode::asText)
          .containsExactly(prefix + "-sword", prefix + "-shield");
      phases.add(release.checkpointPhase);
    }
    verifySettledState(cluster, phases);
  }

  /** The log has the script sections of the case "ambiguous" of {@code KeyListRepairTest}. */
  private static byte[] readAmbiguousLog() throws IOException {
    return Base64.getMimeDecoder()
        .decode(Files.readAllBytes(WORLD.resolve("ambiguous-log.base64")));
  }

  @Test
  void beginsNoSnapshotOfAmbiguousStateBeforeItsEdit() throws IOException {
    ObjectLog log = ObjectLog.load("gate/ambiguous", List.of(readAmbiguousLog()));
    log.requestSnapshot();
    assertThat(log.writeRecordData(new ByteWriter(), new ByteWriter(), true)).isZero();
    log.getScript().setStateJson("{}".getBytes(ISO_8859_1), 1);
    assertThat(log.writeRecordData(new ByteWriter(), new ByteWriter(), true))
        .isEqualTo(ObjectFlags.BEGIN_SNAPSHOT | ObjectFlags.END_SNAPSHOT);
  }

  private void repairAmbiguousState(LocalCluster cluster) throws Exception {
    String objectId = "gate/ambiguous";
    AdminClient client = cluster.createAdminClient();
    NettyNetwork network =
        new NettyNetwork(NodeCredentials.load(cluster.getCredentialsDirectory()), false, Map.of());
    try (NettyEventLoop loop = new NettyEventLoop("import");
        ClusterRouter router =
            new ClusterRouter(
                loop, network, List.of(cluster.getStores().getFirst().formatAddress()))) {
      router.start();
      var object =
          new ShardRequest.ImportedObject(objectId, ObjectFlags.EXISTS, 0, 0, readAmbiguousLog());
      router
          .sendShardRequest(
              0, new ShardRequest.ImportObjects(List.of(object)), Duration.ofSeconds(30))
          .join();
    }

    assertThat(runCommand(cluster, "audit").output()).contains("ambiguous_state", objectId);
    CommandResult export =
        runCommand(cluster, "export", directory.resolve("ambiguous.jsonl"), "--omit-open-work");
    export.requireSuccess();
    assertThat(export.error()).contains(objectId, "state.quest.rewards[1]");
    assertCallFails(client, objectId, "echo", "before-edit", "quarantined");

    long version = client.inspect(objectId).path("version").asLong();
    runCommand(cluster, "object", "edit", objectId, "--expected-version=" + version, "{}")
        .requireSuccess();
    runCommand(cluster, "quarantine", "release", objectId).requireSuccess();
    client.call(objectId, "echo", Map.of(), "after-edit");
    runCommand(cluster, "audit").requireSuccess();
  }

  private void verifyQuarantineOfImportedAmbiguousState() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(directory.resolve("reimported"), new ClusterSize(1, 1, 1), WORLD)) {
      runCommand(cluster, "import", directory.resolve("ambiguous.jsonl")).requireSuccess();
      runCommand(cluster, "deploy", WORLD).requireSuccess();

      assertThat(runCommand(cluster, "quarantine", "list").requireSuccess())
          .contains("gate/ambiguous", "state.quest.rewards[1]");
      assertCallFails(
          cluster.createAdminClient(), "gate/ambiguous", "echo", "after-import", "quarantined");
    }
  }

  private void finishOpenWork(LocalCluster cluster, Release release) throws Exception {
    AdminClient client = cluster.createAdminClient();
    assertThat(runCommand(cluster, "audit").requireJson().path("openExchangeCount").asInt())
        .isGreaterThanOrEqualTo(release.getPhases().size());
    JsonNode quarantined = runCommand(cluster, "quarantine", "list").requireJson();
    assertThat(quarantined.findValuesAsText("id")).hasSameSizeAs(release.getPhases());

    runCommand(cluster, "import", extractPath(release.getArchive(), "gates.jsonl"))
        .requireSuccess();
    runCommand(cluster, "import", "--cancel").requireSuccess();
    for (String objectId : quarantined.findValuesAsText("id")) {
      runCommand(cluster, "quarantine", "release", objectId).requireSuccess();
    }
    client.waitUntilIdle(Duration.ofSeconds(60));

    assertThat(runCommand(cluster, "handlers", "list").requireJson().findValues("method"))
        .isEmpty();
    assertThat(client.get("/v1/admin/shards").path("usesPartitionKeys").asBoolean()).isTrue();
    // There are gates on every shard, so the messages cover both kinds of channel.
    for (int index = 0; index < GATE_COUNT; index++) {
      JsonNode received = client.inspect("gate/" + index).at("/state/received");
      for (String phase : release.getPhases()) {
        assertThat(received)
            .map(JsonNode::asText)
            .filteredOn(text -> text.startsWith(phase))
            .containsExactly(phase + "-1", phase + "-2", phase + "-3");
      }
    }
    for (String phase : release.getPhases()) {
      verifyCallOutcomes(client, release.readSuspendedCalls(phase));
      verifyFinishedHandlers(client, phase);
    }
    discardTerminationReports(cluster, release);
    if (release.getIncludedReleases().contains(Release.V0_3_0)) {
      discardWithheldCleanups(cluster, release.getPhases());
    }
    if (release.getIncludedReleases().contains(Release.V0_4_0)) {
      discardFormat4Letters(cluster, release.getPhases());
    }
    verifySettledState(cluster, release.getPhases());
    if (release.getIncludedReleases().contains(Release.V0_2_0)) {
      for (String phase : release.getPhases()) {
        verifyFeedEntries(client, phase);
      }
      client.call("customer/new", "mint", Map.of(), null);
      assertThat(
              consumeFeed(client, "ledger", data -> data.path("currency").asText().equals("gems")))
          .filteredOn(data -> data.path("kind").asText().equals("mint"))
          .map(data -> data.path("amount").asInt())
          .containsExactlyElementsOf(
              release == Release.V0_4_0 ? List.of(100, 50, 100, 50, 7) : List.of(100, 100, 7));
    }
  }

  /** Exactly the handlers with a withheld change are terminated. */
  private static void discardTerminationReports(LocalCluster cluster, Release release)
      throws Exception {
    List<String> expectedObjectIds = new ArrayList<>();
    for (String phase : release.getPhases()) {
      release.readSuspendedCalls(phase).stream()
          .filter(call -> release.hasWithheldChange(call.path("method").asText()))
          .forEach(call -> expectedObjectIds.add(call.path("object").asText()));
    }
    List<String> ids =
        runCommand(cluster, "dead-letters", "list").requireJson().findParents("id").stream()
            .filter(letter -> letter.path("error").asText().contains("was terminated"))
            .map(letter -> letter.path("id").asText())
            .toList();
    assertThat(ids)
        .map(id -> id.substring(0, id.indexOf('@')))
        .containsExactlyInAnyOrderElementsOf(expectedObjectIds);
    ids.forEach(id -> runCommand(cluster, "dead-letters", "discard", id).requireSuccess());
  }

  private static void discardWithheldCleanups(LocalCluster cluster, List<String> phases)
      throws Exception {
    List<JsonNode> letters =
        runCommand(cluster, "dead-letters", "list").requireJson().findParents("id");
    for (String phase : phases) {
      List<JsonNode> withheld =
          letters.stream()
              .filter(letter -> letter.toString().contains("buyer/" + phase + "-filtered"))
              .toList();
      assertThat(withheld).as(phase).isNotEmpty();
      for (JsonNode letter : withheld) {
        assertThat(letter.path("error").asText()).contains("withheld", "state.gold += 10");
        runCommand(cluster, "dead-letters", "discard", letter.path("id").asText()).requireSuccess();
      }
    }
  }

  /** Version 0.4.0 wrote these letters while the handlers were still suspended. */
  private static void discardFormat4Letters(LocalCluster cluster, List<String> phases)
      throws IOException {
    List<String> ids =
        runCommand(cluster, "dead-letters", "list").requireJson().findValuesAsText("id").stream()
            .filter(id -> !id.startsWith("account/"))
            .toList();
    List<String> expectedObjectIds =
        Stream.of(
                "buyer/%s-assignment",
                "merchant/%s-undoAfterReply",
                "merchant/%s-withholdCall",
                "merchant/%s-withholdMessage",
                "merchant/%s-withholdPush")
            .flatMap(template -> phases.stream().map(template::formatted))
            .toList();
    assertThat(ids)
        .map(id -> id.substring(0, id.indexOf('@')))
        .containsExactlyInAnyOrderElementsOf(expectedObjectIds);
    for (String id : ids) {
      runCommand(cluster, "dead-letters", "discard", id).requireSuccess();
    }
  }

  private static void verifyFeedEntries(AdminClient client, String topic) throws Exception {
    assertThat(consumeFeed(client, topic, data -> data.path("number").asInt() == 4))
        .map(data -> data.path("number").asInt())
        .containsExactly(1, 2, 3, 4);
  }

  /** Returns the {@code data} of the entries of {@code topic}, up to one that {@code isLast}. */
  private static List<JsonNode> consumeFeed(
      AdminClient client, String topic, Predicate<JsonNode> isLast) throws Exception {
    String queue = "leasehold-feed/" + topic;
    List<JsonNode> entries = new ArrayList<>();
    while (entries.stream().noneMatch(isLast)) {
      JsonNode range =
          client
              .call(queue, "claim", Map.of("group", "test", "limit", 1), null)
              .at("/result/ranges/0");
      assertThat(range.isObject())
          .as("%s has more than %d entries", queue, entries.size())
          .isTrue();
      for (JsonNode text : client.call(queue, "read", range, null).path("result")) {
        entries.add(new ObjectMapper().readTree(text.asText()).path("data"));
      }
      client.call(queue, "acknowledge", Map.of("group", "test", "from", range.path("from")), null);
    }
    return entries;
  }

  private static void verifyCallOutcomes(AdminClient client, List<JsonNode> calls)
      throws Exception {
    for (JsonNode call : calls) {
      String objectId = call.path("object").asText();
      String method = call.path("method").asText();
      assertCallFails(client, objectId, "increment", method, "call_id_conflict");
      Callable<JsonNode> retry = () -> client.call(objectId, method, call.path("args"), method);
      if (call.has("result")) {
        assertThat(retry.call().path("result")).as(objectId).isEqualTo(call.path("result"));
      } else {
        assertThatThrownBy(retry::call).hasMessageContaining(call.path("reason").asText());
      }
      for (String field : List.of("state", "balances")) {
        if (call.has(field)) {
          assertThat(client.inspect(objectId).path(field)).as(objectId).isEqualTo(call.path(field));
        }
      }
    }
  }

  private static void verifyFinishedHandlers(AdminClient client, String phase) throws Exception {
    String prefix = "account/" + phase;
    assertThat(client.inspect(prefix + "-store").at("/state/purse/gold").asInt()).isEqualTo(70);
    for (String suffix : List.of("-cleanup", "-rethrow")) {
      assertThat(client.inspect(prefix + suffix).path("state"))
          .as(prefix + suffix)
          .hasToString("{\"count\":0,\"isBusy\":false}");
    }
    assertThat(client.inspect(prefix + "-trader").at("/balances/gold").asInt()).isEqualTo(40);
    assertThat(client.inspect(prefix + "-sword").path("holder").asText()).isEqualTo("gate/7");
  }

  private static void verifySettledState(LocalCluster cluster, List<String> phases)
      throws Exception {
    AdminClient client = cluster.createAdminClient();
    for (String phase : phases) {
      String prefix = "account/" + phase;
      assertThat(client.inspect(prefix + "-holder").at("/state/values"))
          .hasToString(
              """
              [null,true,-1.5,"épée 🗡",{"$sortedMap":[["key",{"nested":[1]}]]},{"$bytes":"AQID"}]\
              """);
      client.call(prefix + "-counter", "increment", Map.of(), "increment");
      assertThat(readCount(client, prefix + "-counter")).as("after a retry").isEqualTo(1);
      assertCallFails(client, prefix + "-destroyed", "increment", "new", "not_found");

      int timerCount = readCount(client, prefix + "-timer");
      Polling.awaitCondition(
          "the timer fires", () -> readCount(client, prefix + "-timer") > timerCount);
      JsonNode clock = client.inspect("clock/" + phase);
      assertThat(clock.at("/state/tickCount")).isEqualTo(clock.path("tickNumber"));
      Polling.awaitCondition(
          "a tick runs",
          () -> !client.inspect("clock/" + phase).path("state").equals(clock.path("state")));

      client.call(prefix + "-letters", "increment", Map.of(), "new");
    }
    for (String id :
        runCommand(cluster, "dead-letters", "list").requireJson().findValuesAsText("id")) {
      if (Release.V0_4_0.getPhases().containsAll(phases)) {
        // Format 4 records that these handlers have saved no turn.
        runCommand(cluster, "dead-letters", "retry", id).requireSuccess();
        continue;
      }
      assertThat(runCommand(cluster, "dead-letters", "retry", id).requireFailure())
          .contains("turns_saved", "earlier version");
      runCommand(cluster, "dead-letters", "retry", id, "--force").requireSuccess();
    }
    for (String phase : phases) {
      assertThat(readCount(client, "account/" + phase + "-letters"))
          .as("one call, and the dead letters of a send and a timer")
          .isEqualTo(3);
    }
    assertThat(runCommand(cluster, "audit").requireJson().at("/balances/gold").asInt())
        .isEqualTo(100 * phases.size());
  }

  private static void assertCallFails(
      AdminClient client, String objectId, String method, String callId, String expectedCode) {
    assertThatThrownBy(() -> client.call(objectId, method, Map.of(), callId))
        .as(objectId)
        .hasMessageContaining(expectedCode);
  }

  private static int readCount(AdminClient client, String objectId) throws Exception {
    return client.inspect(objectId).at("/state/count").asInt();
  }

  private static CommandResult runCommand(LocalCluster cluster, Object... arguments) {
    return CommandResult.execute(
        Stream.concat(
                Stream.of(arguments), Stream.of("--json", "--data-dir=" + cluster.getDirectory()))
            .toArray());
  }

  private void extractDataDirectory(Path archive) throws IOException {
    StoredFixtures.extractDataDirectory(archive, directory);
  }

  private Path extractPath(Path archive, String name) throws IOException {
    return StoredFixtures.extractPath(archive, name, directory);
  }
}
