package dev.leasehold.admin.data;

import static dev.leasehold.admin.data.OpenWorkExportTest.addRoute;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.object.bulk.CheckedBatch;
import dev.leasehold.object.bulk.ImportRelease;
import dev.leasehold.object.bulk.ObjectHistory;
import dev.leasehold.object.bulk.ObjectLineParser;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.CallIdPeriod;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@code export} and {@code import} against a mock worker, and checks the import's requests.
 */
class ImportSessionTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final long RESTORED_OFFSET = 1_000_000;
  private static final ShardResponse.Done DONE = new ShardResponse.Done();
  private static final ShardResponse.Imported NO_EXISTING_IDS =
      new ShardResponse.Imported(List.of());
  private static final ReleaseManifest MANIFEST =
      new ReleaseManifest(
          List.of(new TypeManifest("box", List.of(), List.of(), 1, 0, true, Map.of(), List.of())));
  private static final ImportRelease RELEASE = new ImportRelease(MANIFEST);
  private static final String LONG_STATE = "{\"text\":\"%s\"}".formatted("田".repeat(3 << 20));

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
  private final AdminClient client =
      new AdminClient(
          HttpClient.newHttpClient(),
          List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())),
          "token");
  private final AtomicReference<List<String>> disabledMethods = new AtomicReference<>(List.of());
  private final AtomicLong eventNumberOffset = new AtomicLong();
  private final AtomicLong maxRecordBytes = new AtomicLong(Long.MAX_VALUE);
  private final List<String> existingIds = new CopyOnWriteArrayList<>();
  private final List<ShardRequest.ImportedObject> importedObjects = new CopyOnWriteArrayList<>();
  private final List<ShardRequest.ImportExpiredPeriods> periodRequests =
      new CopyOnWriteArrayList<>();

  @TempDir Path directory;

  private record Export(String lines, RuntimeFile runtimeFile) {}

  ImportSessionTest() throws IOException {
    addRoute(server, DataRoute.SET_IMPORT_PHASE, _ -> DONE);
    addRoute(server, DataRoute.RENEW_IMPORT_PHASE, _ -> DONE);
    addRoute(server, DataRoute.RESERVE_IDS, _ -> NO_EXISTING_IDS);
    addRoute(server, DataRoute.FIND_OBJECTS, _ -> new ShardResponse.ObjectPage(List.of()));
    addRoute(server, DataRoute.READ_RELEASE, _ -> RELEASE);
    addRoute(
        server,
        DataRoute.READ_RECORD_LIMITS,
        _ ->
            new DataRoute.RecordLimits(
                ShardMap.createUniform(1, false), Map.of(0, maxRecordBytes.get())));
    addRoute(server, DataRoute.READ_TIME, _ -> new DataRoute.ClusterTime(NOW_MILLIS));
    addRoute(
        server,
        DataRoute.READ_EVENT_NUMBERING,
        _ -> new DataRoute.EventNumbering(eventNumberOffset.get()));
    addRoute(server, DataRoute.CHECK_LINES, batch -> CheckedBatch.checkLines(batch, RELEASE));
    addRoute(server, DataRoute.IMPORT_LINES, batch -> recordObjects(batch.buildObjects(RELEASE)));
    addRoute(server, DataRoute.IMPORT_OBJECTS, this::recordObjects);
    addRoute(
        server,
        DataRoute.IMPORT_EXPIRED_PERIODS,
        request -> {
          periodRequests.add(request);
          return DONE;
        });
    addRoute(
        server,
        DataRoute.RECORD_IMPORT,
        settings -> {
          eventNumberOffset.accumulateAndGet(settings.eventNumberOffset(), Math::max);
          return DONE;
        });
    server.start();
  }

  @AfterEach
  void stopServer() {
    client.shutDownHttpClient();
    server.stop(0);
  }

  @Test
  void checkRefusesStateAboveTheRecordLimit() {
    assertCheckRefusesLine(formatLine("box/b", "{\"text\":\"%s\"}".formatted("x".repeat(5 << 20))));
  }

  @Test
  void checkRefusesTimersOfALongLineAboveTheRecordLimit() {
    String timers =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    "{\"name\":\"t%d\",\"dueTimeMs\":5,\"method\":\"leasehold:m\",\"args\":\"%s\"}"
                        .formatted(index, "x".repeat(1 << 19)))
            .collect(Collectors.joining(","));
    assertCheckRefusesLine("{\"id\":\"box/b\",\"state\":{},\"timers\":[" + timers + "]}\n");
  }

  private void assertCheckRefusesLine(String line) {
    maxRecordBytes.set(4 << 20);
    byte[] lines = (formatLine("box/a", "{}") + line).getBytes(UTF_8);
    var source = new ImportSource("lines", () -> new ByteArrayInputStream(lines));
    var importer = new Importer(client, new ImportInput(List.of(source), null, false), _ -> {});

    assertThatThrownBy(importer::checkLines)
        .hasMessageContainingAll("line 2", "box/b", "heaps allow 4194304");
  }

  @Test
  void longLineIsSentInOrderedParts() throws Exception {
    maxRecordBytes.set(4 << 20);
    Importer.Result result =
        importLines(
            formatLine("box/long", LONG_STATE) + formatLine("box/short", "{}"), null, false);

    assertThat(result).isEqualTo(new Importer.Result(2, List.of(), List.of()));
    assertThat(listParts("box/long")).hasSizeGreaterThan(1);
    assertThat(loadObject("box/long").getScript().getStateJson())
        .isEqualTo(LONG_STATE.getBytes(UTF_8));
    assertThat(listParts("box/short")).hasSize(1);
  }

  @Test
  void longLineOfAnExistingObjectEndsAfterOnePart() throws Exception {
    existingIds.add("box/long");

    Importer.Result result = importLines(formatLine("box/long", LONG_STATE), null, false);

    assertThat(result).isEqualTo(new Importer.Result(0, List.of("box/long"), List.of()));
    assertThat(importedObjects).hasSize(1);
  }

  @Test
  void expiredPeriodsReachTheShards() throws Exception {
    var periods = List.of(new CallIdPeriod(1, 2), new CallIdPeriod(5, NOW_MILLIS - 1));
    Export export = exportWorld(0, periods);

    importLines(export.lines(), export.runtimeFile(), false);

    assertThat(periodRequests).containsExactly(new ShardRequest.ImportExpiredPeriods(periods));
  }

  @Test
  void runtimeFileWithoutPeriodsKeepsAllEarlierIdsExpired() throws Exception {
    Path path = directory.resolve("format-1");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(path))) {
      output.write("leasehold runtime records, format 1\n".getBytes(UTF_8));
      output.write(new byte[Integer.BYTES]);
    }

    importLines(formatLine("box/a", "{}"), new RuntimeFile(path), true);

    assertThat(periodRequests).containsExactly(new ShardRequest.ImportExpiredPeriods(null));
  }

  @Test
  void periodThatHasNotEndedIsNeverImported() throws Exception {
    Export export =
        exportWorld(
            0,
            List.of(
                new CallIdPeriod(0, NOW_MILLIS + 1),
                new CallIdPeriod(2 * NOW_MILLIS, 3 * NOW_MILLIS)));

    assertThatThrownBy(() -> importLines(export.lines(), export.runtimeFile(), false))
        .hasMessageContaining("ran on clocks that were ahead");
    assertThat(periodRequests).isEmpty();
    assertThat(importedObjects).isEmpty();

    importLines(export.lines(), export.runtimeFile(), true);
    assertThat(periodRequests)
        .containsExactly(
            new ShardRequest.ImportExpiredPeriods(
                List.of(new CallIdPeriod(0, NOW_MILLIS - CallIds.RETENTION_MILLIS))));
  }

  @Test
  void uneditedExportKeepsItsVersions() throws Exception {
    Export export = exportWorld(RESTORED_OFFSET, List.of());

    importLines(export.lines(), export.runtimeFile(), false);

    assertThat(loadObject("box/a").getVersion()).isOne();
  }

  @Test
  void editedExportReusesNoVersionThatARestoreHasUndone() throws Exception {
    Export export = exportWorld(RESTORED_OFFSET, List.of());

    importLines(export.lines() + formatLine("box/added", "{}"), export.runtimeFile(), true);

    assertThat(loadObject("box/a").getContentVersion()).isEqualTo(RESTORED_OFFSET + 1);
    assertThat(loadObject("box/added").getContentVersion()).isEqualTo(RESTORED_OFFSET + 1);
  }

  @Test
  void plainFileReusesNoVersionThatARestoreHasUndone() throws Exception {
    importLines(formatLine("box/a", "{}"), null, false);
    eventNumberOffset.set(RESTORED_OFFSET);
    importLines(formatLine("box/b", "{}"), null, false);

    assertThat(loadObject("box/a").getContentVersion()).isOne();
    assertThat(loadObject("box/b").getContentVersion()).isEqualTo(RESTORED_OFFSET + 1);
  }

  @Test
  void exportKeepsMethodDisabledThatIsEnabledWhileObjectsAreRead() throws Exception {
    disabledMethods.set(List.of("box.open"));

    RuntimeFile file = exportWorld(0, List.of()).runtimeFile();

    assertThat(file.getSettings().disabledMethods()).containsExactly("box.open");
  }

  /** Exports a world whose only object is {@code box/a}, at version 1. */
  private Export exportWorld(long offset, List<CallIdPeriod> periods) throws Exception {
    ShardRequest.ImportedObject object =
        ObjectLineParser.parseLine(formatLine("box/a", "{}").strip().getBytes(UTF_8))
            .buildObject(MANIFEST, List.of(), false, ObjectHistory.NONE);
    var image =
        new ObjectImage(
            new ObjectHeader("box/a", 0, 0, 0, 0, object.flags(), 0, 0, 0, null),
            List.of(object.data()));
    addRoute(
        server,
        DataRoute.TAKE_SETTLED_CUT,
        _ -> new DataRoute.Cut(1, ShardMap.createUniform(1, false), 0, offset, 1));
    addRoute(server, DataRoute.RELEASE_CUT, _ -> DONE);
    addRoute(
        server,
        DataRoute.READ_DISABLED_METHODS,
        _ -> new DataRoute.DisabledMethods(disabledMethods.get()));
    var bound = new ShardResponse.PageBound(image.header().objectId(), image.countLogBytes());
    addRoute(
        server,
        DataRoute.LIST_PAGES,
        page ->
            new ShardResponse.PageBounds(page.after().length == 0 ? List.of(bound) : List.of()));
    addRoute(
        server,
        DataRoute.READ_OBJECTS,
        page -> {
          // An operator enables every method while the objects are read.
          disabledMethods.set(List.of());
          return new ShardResponse.ImagePage(
              page.after().length == 0 ? List.of(image) : List.of(), 0);
        });
    addRoute(
        server,
        DataRoute.READ_RUNTIME_RECORDS,
        _ -> new ShardResponse.RuntimeRecordPage(List.of(), new byte[0], periods));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Path path = directory.resolve("runtime");
    try (OutputStream runtimeOutput = Files.newOutputStream(path)) {
      Exporter.exportWorld(client, false, output, runtimeOutput, _ -> {});
    }
    return new Export(output.toString(UTF_8), new RuntimeFile(path));
  }

  private Importer.Result importLines(
      String lines, @Nullable RuntimeFile runtimeFile, boolean skipsRuntimeCheck) throws Exception {
    var source = new ImportSource("lines", () -> new ByteArrayInputStream(lines.getBytes(UTF_8)));
    try (ImportSession session = new ImportSession(client)) {
      return session.importObjects(
          new ImportInput(List.of(source), runtimeFile, skipsRuntimeCheck), _ -> {});
    }
  }

  private ShardResponse.Imported recordObjects(ShardRequest.ImportObjects request) {
    importedObjects.addAll(request.objects());
    return new ShardResponse.Imported(
        request.objects().stream()
            .map(ShardRequest.ImportedObject::objectId)
            .filter(existingIds::contains)
            .toList());
  }

  private List<byte[]> listParts(String objectId) {
    return importedObjects.stream()
        .filter(object -> object.objectId().equals(objectId))
        .map(ShardRequest.ImportedObject::data)
        .toList();
  }

  private ObjectLog loadObject(String objectId) {
    return ObjectLog.load(objectId, listParts(objectId));
  }

  private static String formatLine(String objectId, String state) {
    return "{\"id\":\"%s\",\"state\":%s}\n".formatted(objectId, state);
  }
}
