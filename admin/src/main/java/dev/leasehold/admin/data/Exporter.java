package dev.leasehold.admin.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.object.audit.AssetAudit;
import dev.leasehold.object.audit.AuditReport;
import dev.leasehold.object.bulk.ObjectHistory;
import dev.leasehold.object.bulk.ObjectLine;
import dev.leasehold.object.bulk.ObjectLineWriter;
import dev.leasehold.object.exchange.PreparedCall;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.RuntimeRecord;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a consistent cut as JSON Lines. Objects without a holder come first, sorted by ID. Items
 * follow, grouped by holder and oldest first, which is how an import restores the order of each
 * inventory. The output does not depend on the shard count.
 */
public final class Exporter {
  private static final Codec<ObjectImage> IMAGE_CODEC = Codec.of(ObjectImage.class);
  private static final int HISTORY_PAGE_SIZE = 1_000;

  /** An object whose custody is known only once the cut's open exchanges are settled. */
  private record DeferredObject(Spool.Slice image, AssetLedger ledger, boolean existsInCut) {}

  private final OutputStream output;
  private final Spool spool;
  private final boolean allowsOpenWork;
  private final long lastSkippedVersion;
  private final Progress progress;
  private final AssetAudit audit = new AssetAudit();
  private final Map<String, DeferredObject> deferredObjects = new LinkedHashMap<>();
  private final MessageDigest linesDigest = BackupManifest.createDigest();
  private final Map<String, ObjectHistory> unspooledHistories = new LinkedHashMap<>();
  private final List<Spool.Slice> historyPages = new ArrayList<>();
  private final List<RuntimeRecord> addedRecords = new ArrayList<>();
  private final Set<RuntimeRecord> omittedRecords = new HashSet<>();
  private boolean isFirstLine = true;

  /**
   * Whether an object that may end without a holder is deferred. Later ones must then follow it.
   */
  private boolean defersAllObjects;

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
      exporter.mergeShards(cut);
      AuditReport report = exporter.writeDeferredObjects();
      exporter.spoolHistories();
      RuntimeFile.writeContent(
          exporter.linesDigest.digest(),
          cut,
          disabledMethods,
          exporter.addedRecords,
          exporter.omittedRecords,
          spool,
          exporter.historyPages,
          runtimeOutput);
      return report;
    }
  }

  private void mergeShards(WorldCut cut) throws IOException, InterruptedException {
    PriorityQueue<WorldCut.ObjectCursor> cursors =
        new PriorityQueue<>(
            Comparator.comparing(WorldCut.ObjectCursor::getKey, Arrays::compareUnsigned));
    for (int shardId : cut.getShardMap().getShardIds()) {
      WorldCut.ObjectCursor cursor = cut.openObjects(shardId);
      if (cursor.moveNext()) {
        cursors.add(cursor);
      }
    }
    PendingSegments segments = new PendingSegments(spool);
    if (allowsOpenWork) {
      segments.readWrites(cut);
    }
    while (!cursors.isEmpty()) {
      WorldCut.ObjectCursor cursor = cursors.remove();
      addAbsentSegments(segments, cursor.getKey());
      addObject(segments.applyWrite(cursor.getKey(), cursor.getCurrent()));
      if (cursor.moveNext()) {
        cursors.add(cursor);
      }
    }
    addAbsentSegments(segments, null);
  }

  private void addAbsentSegments(PendingSegments segments, byte @Nullable [] endKey)
      throws IOException {
    for (ObjectImage image = segments.takeSegmentBefore(endKey);
        image != null;
        image = segments.takeSegmentBefore(endKey)) {
      addObject(image);
    }
  }

  private void addObject(ObjectImage image) throws IOException {
    String objectId = image.header().objectId();
    boolean exists = (image.header().flags() & ObjectFlags.EXISTS) != 0;
    ObjectLog log = Auditor.loadLog(image);
    AssetLedger ledger = log.getExchanges().getLedger();
    String ambiguity = Auditor.addObject(audit, image.header(), log);
    if (ambiguity != null) {
      // The line has only one reading, so no release may lift this quarantine.
      addedRecords.add(
          new RuntimeRecord.QuarantinedId(
              objectId, Quarantine.createManual(objectId + " " + ambiguity)));
    }
    if (!exists && !log.getExchanges().isLocked()) {
      return;
    }
    defersAllObjects |= ledger.getHolder() == null && log.getExchanges().hasOpenWork();
    if (ledger.getHolder() == null && !defersAllObjects) {
      writeLine(image.header(), log, ledger);
    } else {
      deferredObjects.put(
          objectId,
          new DeferredObject(spool.appendValue(IMAGE_CODEC.encode(image)), ledger, exists));
    }
  }

  private AuditReport writeDeferredObjects() throws IOException {
    AuditReport report = audit.createReport();
    deferredObjects.forEach(
        (objectId, object) -> {
          if (object.existsInCut() && !audit.containsObject(objectId)) {
            addedRecords.add(new RuntimeRecord.DestroyedId(objectId));
          }
        });
    deferredObjects.keySet().removeIf(objectId -> !audit.containsObject(objectId));
    deferredObjects.forEach((objectId, object) -> audit.updateHolder(objectId, object.ledger()));
    List<DeferredObject> ordered = new ArrayList<>();
    for (String item : audit.getListedItems()) {
      DeferredObject object = deferredObjects.remove(item);
      if (object != null) {
        ordered.add(object);
      }
    }
    ordered.addAll(deferredObjects.values());
    // The sort is stable, so each holder's items stay oldest first.
    ordered.sort(Comparator.comparing(object -> Objects.toString(object.ledger().getHolder(), "")));
    for (DeferredObject object : ordered) {
      ObjectImage image = IMAGE_CODEC.decode(spool.readValue(object.image()));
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
      writeLine(image.header(), log, object.ledger());
    }
    return report;
  }

  private void writeLine(ObjectHeader header, ObjectLog log, AssetLedger ledger)
      throws IOException {
    if (allowsOpenWork) {
      detachConnections(log.getSchedule());
    }
    byte[] line;
    try {
      line =
          ObjectLineWriter.formatLine(ObjectLine.describeObject(header, log, ledger, isFirstLine));
    } catch (DecodingException error) {
      throw new IOException(
          "the state of " + header.objectId() + " cannot be decoded: " + error.getMessage(), error);
    }
    if (line.length > LineReader.MAX_LINE_BYTES) {
      throw new IOException(
          "the line of %s has %d bytes, and an import accepts %d; use 'leasehold backup'"
              .formatted(header.objectId(), line.length, LineReader.MAX_LINE_BYTES));
    }
    isFirstLine = false;
    output.write(line);
    LineReader.addToDigest(linesDigest, line);
    ObjectHistory history = ObjectHistory.of(log, ledger.getMoveRecords(), header.flags());
    // The settlement of an open exchange may have changed the state, inventory or balances.
    unspooledHistories.put(
        header.objectId(),
        ledger.hasAssetChanges() || log.getScript().hasStateDelta()
            ? history.addChange(lastSkippedVersion)
            : history);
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
