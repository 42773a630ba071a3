package dev.leasehold.admin.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.concurrent.OrderedTasks;
import dev.leasehold.object.audit.AssetAudit;
import dev.leasehold.object.audit.AuditReport;
import dev.leasehold.object.bulk.ObjectHistory;
import dev.leasehold.object.bulk.ObjectLine;
import dev.leasehold.object.bulk.ObjectLineWriter;
import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.object.exchange.PreparedCall;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.RuntimeRecord;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a consistent cut as JSON Lines. Objects without a holder come first, sorted by ID. Items
 * follow, grouped by holder and oldest first, which is how an import restores the order of each
 * inventory. The output does not depend on the shard count.
 */
public final class Exporter {
  private static final int HISTORY_PAGE_SIZE = 1_000;

  /** {@code line} is null unless the object's custody is independent of all others. */
  private record DecodedObject(AuditedObject content, @Nullable Line line) {}

  private record Line(String objectId, byte[] json, ObjectHistory history) {}

  private final OutputStream output;
  private final Spool spool;
  private final boolean allowsOpenWork;
  private final long lastSkippedVersion;
  private final Progress progress;
  private final AssetAudit audit = new AssetAudit();
  private final DeferredObjects deferredObjects;
  private final MessageDigest linesDigest = BackupManifest.createDigest();
  private final Map<String, ObjectHistory> unspooledHistories = new LinkedHashMap<>();
  private final List<Spool.Slice> historyPages = new ArrayList<>();
  private final List<RuntimeRecord> addedRecords = new ArrayList<>();
  private final Set<RuntimeRecord> omittedRecords = ConcurrentHashMap.newKeySet();
  private boolean isFirstLine = true;

  /**
   * Whether an object that may end without a holder is deferred. Later ones must then follow it.
   */
  private volatile boolean defersAllObjects;

  private Exporter(
      OutputStream output,
      Spool spool,
      boolean allowsOpenWork,
      long lastSkippedVersion,
      Consumer<String> progressListener) {
    this.lastSkippedVersion = lastSkippedVersion;
    this.allowsOpenWork = allowsOpenWork;
    this.output = output;
    this.spool = spool;
    this.deferredObjects = new DeferredObjects(spool, audit);
    this.progress = new Progress(progressListener, "Exported", "objects");
  }

  /** Writes the {@link RuntimeFile} to {@code runtimeOutput}. Returns the audit of the objects. */
  public static AuditReport exportWorld(
      AdminClient client,
      boolean allowsOpenWork,
      OutputStream output,
      OutputStream runtimeOutput,
      Consumer<String> progressListener)
      throws IOException, InterruptedException {
    try (Spool spool = new Spool();
        WorldCut cut = new WorldCut(client, allowsOpenWork)) {
      // The cut lacks this setting, and reading the objects can take minutes.
      DataRoute.DisabledMethods disabledMethods = cut.readDisabledMethods();
      Exporter exporter =
          new Exporter(
              output, spool, allowsOpenWork, cut.getEventNumbering().offset(), progressListener);
      Future<List<Spool.Slice>> recordPages =
          cut.readInBackground(() -> RuntimeFile.spoolRecords(cut, spool));
      try (var tasks = new OrderedTasks<>(exporter::decodeObject, exporter::addObject)) {
        exporter.mergeShards(cut, tasks);
        tasks.handleRemainingResults();
      }
      AuditReport report = exporter.writeDeferredObjects();
      exporter.spoolHistories();
      RuntimeFile.writeContent(
          exporter.linesDigest.digest(),
          cut,
          disabledMethods,
          exporter.addedRecords,
          exporter.omittedRecords,
          spool,
          OrderedTasks.awaitResult(recordPages),
          exporter.historyPages,
          runtimeOutput);
      return report;
    }
  }

  private void mergeShards(WorldCut cut, OrderedTasks<ObjectImage, DecodedObject> tasks)
      throws IOException, InterruptedException {
    PendingSegments segments = new PendingSegments(spool);
    if (allowsOpenWork) {
      segments.readWrites(cut);
    }
    cut.visitObjects(
        (key, stored) -> {
          addAbsentSegments(segments, key, tasks);
          ObjectImage image = segments.applyWrite(key, stored);
          tasks.submitElement(image, image.countLogBytes());
        });
    addAbsentSegments(segments, null, tasks);
  }

  private static void addAbsentSegments(
      PendingSegments segments,
      byte @Nullable [] endKey,
      OrderedTasks<ObjectImage, DecodedObject> tasks)
      throws IOException, InterruptedException {
    for (ObjectImage image = segments.takeSegmentBefore(endKey);
        image != null;
        image = segments.takeSegmentBefore(endKey)) {
      tasks.submitElement(image, image.countLogBytes());
    }
  }

  /** Runs on any thread. */
  private DecodedObject decodeObject(ObjectImage image) throws IOException {
    AuditedObject content = AuditedObject.decodeImage(image);
    ExchangeAgent exchanges = content.log().getExchanges();
    boolean hasLine =
        content.exists()
            && exchanges.getLedger().getHolder() == null
            && !exchanges.hasOpenWork()
            && !defersAllObjects;
    return new DecodedObject(
        content, hasLine ? formatLine(image.header(), content.log(), exchanges.getLedger()) : null);
  }

  private void addObject(DecodedObject object) throws IOException {
    AuditedObject content = object.content();
    int index = content.addTo(audit);
    if (content.ambiguity() != null) {
      String objectId = content.image().header().objectId();
      // The line has only one reading, so no release may lift this quarantine.
      addedRecords.add(
          new RuntimeRecord.QuarantinedId(
              objectId, Quarantine.createManual(objectId + " " + content.ambiguity())));
    }
    ExchangeAgent exchanges = content.log().getExchanges();
    if (!content.exists() && !exchanges.isLocked()) {
      return;
    }
    if (exchanges.getLedger().getHolder() == null && exchanges.hasOpenWork()) {
      defersAllObjects = true;
    }
    if (object.line() == null || defersAllObjects) {
      deferredObjects.addObject(index, content);
    } else {
      writeLine(object.line());
    }
  }

  private AuditReport writeDeferredObjects() throws IOException, InterruptedException {
    AuditReport report = audit.createReport();
    for (String objectId : deferredObjects.listDestroyedIds()) {
      addedRecords.add(new RuntimeRecord.DestroyedId(objectId));
    }
    try (var tasks = new OrderedTasks<Integer, Line>(this::formatDeferredLine, this::writeLine)) {
      for (int index : deferredObjects.sortByHolder()) {
        tasks.submitElement(index, deferredObjects.countBytes(index));
      }
      tasks.handleRemainingResults();
    }
    return report;
  }

  /** Runs on any thread. */
  private Line formatDeferredLine(int index) throws IOException {
    ObjectImage image = deferredObjects.readImage(index);
    ObjectLog log = ObjectLog.load(image.header().objectId(), image.log());
    PreparedCall call = audit.findDecidedCall(image.header().objectId());
    if (call != null) {
      call.applyToCopy(log);
    }
    ObjectLeg.Restoration restoration = audit.findDecidedRestoration(image.header().objectId());
    if (restoration != null) {
      log.restoreContent(restoration);
      omittedRecords.add(new RuntimeRecord.DestroyedId(restoration.item()));
    }
    return formatLine(image.header(), log, deferredObjects.settleLedger(index, log));
  }

  private Line formatLine(ObjectHeader header, ObjectLog log, AssetLedger ledger)
      throws IOException {
    if (allowsOpenWork) {
      detachConnections(log.getSchedule());
    }
    byte[] json;
    try {
      json =
          ObjectLineWriter.formatLine(
              ObjectLine.describeObject(header, log, ledger, /* isFirstLine= */ false));
    } catch (DecodingException error) {
      throw new IOException(
          "the state of " + header.objectId() + " cannot be decoded: " + error.getMessage(), error);
    }
    ObjectHistory history = ObjectHistory.of(log, ledger.getMoveRecords(), header.flags());
    // The settlement of an open exchange may have changed the state, inventory or balances.
    return new Line(
        header.objectId(),
        json,
        ledger.hasAssetChanges() || log.getScript().hasStateDelta()
            ? history.addChange(lastSkippedVersion)
            : history);
  }

  private void writeLine(Line line) throws IOException {
    byte[] json = isFirstLine ? ObjectLineWriter.markFirstLine(line.json()) : line.json();
    if (json.length > LineReader.MAX_LINE_BYTES) {
      throw new IOException(
          "the line of %s has %d bytes, and an import accepts %d; use 'leasehold backup'"
              .formatted(line.objectId(), json.length, LineReader.MAX_LINE_BYTES));
    }
    isFirstLine = false;
    output.write(json);
    LineReader.addToDigest(linesDigest, json);
    unspooledHistories.put(line.objectId(), line.history());
    if (unspooledHistories.size() == HISTORY_PAGE_SIZE) {
      spoolHistories();
    }
    progress.addCount(1);
  }

  /**
   * Makes the connected sessions due, because the message that detaches a connection may be
   * omitted. The arguments of a session's timer are its ID, followed by its connections.
   */
  private static void detachConnections(Schedule schedule) throws IOException {
    for (ObjectTimer timer : schedule.listTimers()) {
      if (timer.name().startsWith(RuntimeTypes.SESSION_TIMER_PREFIX)) {
        JsonNode ids = AdminClient.JSON.readTree(timer.arguments());
        if (ids.size() > 1) {
          byte[] arguments = ("[" + ids.path(0) + "]").getBytes(UTF_8);
          schedule.setTimer(new ObjectTimer(timer.name(), 1, timer.method(), arguments));
        }
      }
    }
  }

  private void spoolHistories() throws IOException {
    historyPages.add(
        spool.appendValue(
            RuntimeFile.HistoryPage.CODEC.encode(new RuntimeFile.HistoryPage(unspooledHistories))));
    unspooledHistories.clear();
  }
}
