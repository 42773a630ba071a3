package dev.leasehold.admin.data;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.admin.data.ImportIndex.Entry;
import dev.leasehold.admin.data.LineReader.NumberedLine;
import dev.leasehold.object.bulk.CheckedBatch;
import dev.leasehold.object.bulk.ImportBatch;
import dev.leasehold.object.bulk.ObjectHistory;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.CallIdPeriod;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Imports JSON Lines for an {@link ImportSession}: {@link #checkLines}, which changes nothing, then
 * {@link #reserveIds} and {@link #writeObjects}. Workers parse and convert the lines; this process
 * keeps only IDs and holders. Objects that an import has created are left as they are, so an import
 * can be repeated.
 */
public final class Importer {
  /** The lines of {@code existingObjectIds} and {@code destroyedObjectIds} were skipped. */
  public record Result(
      long importedCount, List<String> existingObjectIds, List<String> destroyedObjectIds) {}

  private record BatchKey(int sourceIndex, long firstLineNumber) {}

  private record CheckedLines(long checksum, List<Entry> entries) {}

  private interface BatchHandler {
    void handleBatch(BatchKey key, List<NumberedLine> lines)
        throws IOException, InterruptedException;
  }

  private static final int MAX_RESERVATION_RETRY_COUNT = 20;
  private static final long RESERVATION_RETRY_MILLIS = 100;
  private static final Codec<ObjectHistory> HISTORY_CODEC = Codec.of(ObjectHistory.class);

  private final DataClient client;
  private final LineConverter converter;
  private final ImportInput input;
  private final List<ImportSource> sources;
  private final Consumer<String> progressListener;
  private final ImportIndex index = new ImportIndex();
  private final ExistingObjects existing;
  private final Map<BatchKey, CheckedLines> unwrittenBatches =
      new ConcurrentSkipListMap<>(
          Comparator.comparingInt(BatchKey::sourceIndex)
              .thenComparingLong(BatchKey::firstLineNumber));
  private final List<String> skippedIds = Collections.synchronizedList(new ArrayList<>());

  private boolean isExport;
  private boolean differsFromRuntimeFile;
  private @Nullable List<CallIdPeriod> expiredPeriods;

  /** The cluster's event number offset. A restore may have undone the versions up to it. */
  private long lastSkippedVersion;

  public Importer(AdminClient client, ImportInput input, Consumer<String> progressListener) {
    this.client = new DataClient(client);
    this.converter = new LineConverter(this.client);
    this.input = input;
    this.sources = input.sources();
    this.progressListener = progressListener;
    this.existing = new ExistingObjects(client, index, progressListener);
  }

  /**
   * Returns the number of objects, or throws an exception that names the first bad line and the
   * cause.
   */
  public int checkLines() throws IOException, InterruptedException {
    Progress progress = new Progress(progressListener, "Checked", "lines");
    Map<BatchKey, IOException> errors = new ConcurrentHashMap<>();
    readBatches(
        errors::isEmpty,
        (key, lines) -> {
          String name = sources.get(key.sourceIndex()).name();
          CheckedBatch checked =
              converter.checkLines(
                  new ImportBatch(
                      lines.stream()
                          .map(
                              line ->
                                  new ImportBatch.Line(
                                      line.json(), List.of(), false, ObjectHistory.NONE))
                          .toList()));
          List<Entry> entries = new ArrayList<>(lines.size());
          for (CheckedBatch.Line line : checked.lines()) {
            NumberedLine source = lines.get(entries.size());
            entries.add(new Entry(line, source.json().length, name, source.number()));
          }
          if (checked.error() != null) {
            errors.put(
                key,
                LineReader.createLineError(
                    name, lines.get(entries.size()).number(), checked.error()));
          }
          unwrittenBatches.put(key, new CheckedLines(computeChecksum(lines), entries));
          progress.addCount(entries.size());
        });
    isExport =
        input.runtimeFile() != null
            || unwrittenBatches.values().stream()
                .flatMap(batch -> batch.entries().stream())
                .anyMatch(entry -> entry.line.needsRuntimeFile());
    Map<String, Integer> mismatchCounts = new TreeMap<>();
    for (Map.Entry<BatchKey, CheckedLines> batch : unwrittenBatches.entrySet()) {
      for (Entry entry : batch.getValue().entries()) {
        String mismatch = entry.line.releaseMismatch();
        if (mismatch != null) {
          // In another file, an unknown type or version is a typing error.
          if (!isExport) {
            throw entry.createError(mismatch);
          }
          mismatchCounts.merge(mismatch, 1, Integer::sum);
        }
        if (!isExport) {
          entry.requireKnownTimerMethods();
        }
        index.addEntry(entry);
      }
      IOException error = errors.get(batch.getKey());
      if (error != null) {
        throw error;
      }
    }
    if (isExport) {
      checkRuntimeFile();
      checkExpiredPeriods();
    }
    mismatchCounts.forEach(
        (mismatch, count) ->
            progressListener.accept(
                "warning: %s; its %d objects are kept, and run once it is deployed"
                    .formatted(mismatch, count)));
    index.assignStages();
    checkRecordSizes();
    existing.checkBeforeImport();
    checkSkippedLines();
    return index.size();
  }

  /** Throws if the input does not permit skipping an object that has been found to exist. */
  void checkSkippedLines() throws IOException {
    if (!input.skipsExisting()) {
      existing.requireOnlyImportedObjects();
    }
  }

  /** Compares lower bounds with the limits, so it refuses no object that its shard would accept. */
  private void checkRecordSizes() throws IOException, InterruptedException {
    DataRoute.RecordLimits limits =
        client.sendRequest(DataRoute.READ_RECORD_LIMITS, new ShardResponse.Done());
    long lowestMaxBytes = Collections.min(limits.maxBytesByShard().values());
    for (Entry entry : index.getEntries()) {
      if (Math.max(entry.line.recordBytes(), entry.line.timerBytes()) <= lowestMaxBytes) {
        continue;
      }
      String objectId = entry.line.id();
      boolean isSentInParts =
          LineConverter.isSentInParts(
              entry.lineBytes, entry.inventory.stream().map(item -> item.line.id()));
      int byteCount = isSentInParts ? entry.line.timerBytes() : entry.line.recordBytes();
      long maxBytes = limits.getMaxBytes(objectId);
      if (byteCount > maxBytes) {
        throw entry.createError(
            "%s needs a record of at least %d bytes; the store nodes' heaps allow %d. Give them larger heaps"
                .formatted(objectId, byteCount, maxBytes));
      }
    }
  }

  private void checkRuntimeFile() throws IOException {
    RuntimeFile runtimeFile = input.runtimeFile();
    differsFromRuntimeFile = runtimeFile == null || runtimeFile.differsFrom(sources);
    if (!differsFromRuntimeFile || input.skipsRuntimeCheck()) {
      return;
    }
    String name = sources.getFirst().name();
    throw new IOException(
        (runtimeFile == null
                ? name + " is an export, but its .runtime file is missing"
                : runtimeFile.getPath() + " belongs to another export, or " + name + " was edited")
            + ". Without the right runtime file, calls can run twice or be lost, and destroyed objects can return. Give it with --runtime-file, or add --skip-runtime-check");
  }

  /** A period that has not ended would make every object of the cluster refuse new call IDs. */
  private void checkExpiredPeriods() throws IOException, InterruptedException {
    RuntimeFile runtimeFile = input.runtimeFile();
    List<CallIdPeriod> periods = runtimeFile == null ? null : runtimeFile.getExpiredPeriods();
    expiredPeriods = periods;
    if (periods == null) {
      return;
    }
    long nowMillis = client.sendRequest(DataRoute.READ_TIME, new ShardResponse.Done()).timeMillis();
    long endMillis = periods.stream().mapToLong(CallIdPeriod::lastMillis).max().orElse(0);
    if (endMillis < nowMillis) {
      return;
    }
    String cause =
        "the exported world ran on clocks that were ahead of this cluster's (%s), and may have forgotten call IDs dated up to %s"
            .formatted(Instant.ofEpochMilli(nowMillis), Instant.ofEpochMilli(endMillis));
    if (!input.skipsRuntimeCheck()) {
      throw new IOException(
          cause
              + ". Keeping them expired would make this cluster refuse new calls. Import it after that time, or add --skip-runtime-check, with which a retry of such a call can run again");
    }
    progressListener.accept("warning: " + cause + "; a retry of such a call can run again");
    long lastExpiredMillis = nowMillis - CallIds.RETENTION_MILLIS;
    expiredPeriods =
        periods.stream()
            .filter(period -> period.firstMillis() <= lastExpiredMillis)
            .map(
                period ->
                    new CallIdPeriod(
                        period.firstMillis(), Math.min(period.lastMillis(), lastExpiredMillis)))
            .toList();
  }

  /**
   * Returns the periods of {@link ShardRequest.ImportExpiredPeriods}, after {@link #checkLines}.
   */
  @Nullable List<CallIdPeriod> getExpiredPeriods() {
    return expiredPeriods;
  }

  /** Requires {@link #checkLines}. */
  boolean isExport() {
    return isExport;
  }

  /** Identifies the lines, between {@link #checkLines} and {@link #writeObjects}. */
  String computeLinesDigest() {
    MessageDigest digest = BackupManifest.createDigest();
    for (CheckedLines batch : unwrittenBatches.values()) {
      digest.update(ByteBuffer.allocate(Long.BYTES).putLong(batch.checksum()).array());
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  private void attachHistories(RuntimeFile.HistoryPage page, Spool spool) throws IOException {
    for (Map.Entry<String, ObjectHistory> saved : page.historiesById().entrySet()) {
      Entry entry = index.findEntry(saved.getKey());
      if (entry == null) {
        continue;
      }
      // The state of an edited line must not pass for that of the exported version.
      ObjectHistory history =
          differsFromRuntimeFile
              ? saved.getValue().addChange(lastSkippedVersion)
              : saved.getValue();
      if (history.moves().isEmpty()) {
        entry.history = history;
      } else {
        entry.spooledHistory = spool.appendValue(HISTORY_CODEC.encode(history));
      }
    }
  }

  /**
   * Ensures that only an import can create the absent objects of the file, and returns the IDs of
   * the others.
   */
  List<String> reserveIds() throws IOException, InterruptedException {
    List<String> existingIds = Collections.synchronizedList(new ArrayList<>());
    List<String> undecidedIds = tryReserveIds(index.listObjectIds(), existingIds);
    for (int retryCount = 0; !undecidedIds.isEmpty(); retryCount++) {
      if (retryCount == MAX_RESERVATION_RETRY_COUNT) {
        throw requireNonNull(index.findEntry(undecidedIds.getFirst()))
            .createError("an undecided exchange is creating " + undecidedIds.getFirst());
      }
      Thread.sleep(RESERVATION_RETRY_MILLIS);
      undecidedIds = tryReserveIds(undecidedIds, existingIds);
    }
    // If the import phase has expired since the first check, a script may have created a queue.
    existing.checkQueues();
    return existingIds;
  }

  /**
   * Adds those that exist or were destroyed to {@code existingIds}, and returns those whose
   * creation is undecided.
   */
  private List<String> tryReserveIds(List<String> objectIds, List<String> existingIds)
      throws IOException, InterruptedException {
    Set<String> unreservedIds = ConcurrentHashMap.newKeySet();
    client.sendInBatches(
        DataRoute.RESERVE_IDS,
        objectIds,
        batch -> new ShardRequest.ReserveIds(batch, true),
        response -> unreservedIds.addAll(response.existingObjectIds()));
    client.sendInBatches(
        DataRoute.FIND_OBJECTS,
        List.copyOf(unreservedIds),
        ShardRequest.FindObjects::new,
        page -> {
          for (ShardResponse.ObjectSummary object : page.objects()) {
            unreservedIds.remove(object.header().objectId());
            existingIds.add(object.header().objectId());
            existing.addHeader(object.header());
          }
        });
    return List.copyOf(unreservedIds);
  }

  /** Creates the objects. When it returns, they are durable. */
  Result writeObjects() throws IOException, InterruptedException {
    existing.reserveHolders();
    // The cluster has adopted the offset of the runtime file, if that was higher.
    lastSkippedVersion =
        client.sendRequest(DataRoute.READ_EVENT_NUMBERING, new ShardResponse.Done()).offset();
    Progress progress =
        new Progress(progressListener, "Imported", "of " + index.size() + " objects");
    Map<Integer, List<Entry>> laterStages =
        index.getEntries().stream()
            .filter(entry -> entry.stage > 0)
            .collect(
                Collectors.groupingBy(entry -> entry.stage, TreeMap::new, Collectors.toList()));
    try (Spool spool = new Spool()) {
      if (input.runtimeFile() != null) {
        input.runtimeFile().readHistories(page -> attachHistories(page, spool));
      }
      LineWindow window =
          new LineWindow(
              LineWindow.DEFAULT_MAX_BYTES,
              client.getConcurrency(),
              lines -> sendLines(lines, spool, progress));
      readBatches(() -> true, (key, lines) -> window.addLines(selectFirstStage(key, lines, spool)));
      window.sendLines();
      if (!unwrittenBatches.isEmpty()) {
        throw createChangedInputError(unwrittenBatches.keySet().iterator().next());
      }
      for (List<Entry> stage : laterStages.values()) {
        existing.checkItemsOfNewHolders(stage.stream().map(entry -> entry.line.id()).toList());
        for (Entry entry : stage) {
          byte[] json = spool.readValue(requireNonNull(entry.spooledLine));
          window.addLines(List.of(new LineWindow.Line(entry, json)));
        }
        window.sendLines();
      }
    }
    existing.awaitExistingHolders();
    existing.releaseHolders();
    return new Result(
        index.size() - skippedIds.size(),
        skippedIds.stream().filter(id -> !existing.isDestroyed(id)).sorted().toList(),
        skippedIds.stream().filter(existing::isDestroyed).sorted().toList());
  }

  private void readBatches(BooleanSupplier shouldContinue, BatchHandler handler)
      throws IOException, InterruptedException {
    try (TaskGroup requests = new TaskGroup(client.getConcurrency());
        TaskGroup readers = new TaskGroup(Runtime.getRuntime().availableProcessors())) {
      for (int sourceIndex : IntStream.range(0, sources.size()).toArray()) {
        readers.submitTask(() -> readSource(sourceIndex, shouldContinue, handler, requests));
      }
      readers.awaitTasks();
      requests.awaitTasks();
    }
  }

  private void readSource(
      int sourceIndex, BooleanSupplier shouldContinue, BatchHandler handler, TaskGroup requests)
      throws IOException, InterruptedException {
    ImportSource source = sources.get(sourceIndex);
    try (InputStream stream = source.opener().openStream()) {
      LineReader reader = new LineReader(source.name(), stream);
      while (shouldContinue.getAsBoolean()) {
        List<NumberedLine> lines = reader.readBatch();
        if (lines.isEmpty()) {
          return;
        }
        requests.submitTask(
            () -> handler.handleBatch(new BatchKey(sourceIndex, lines.getFirst().number()), lines));
      }
    }
  }

  /** Returns the lines that can be written at once, and spools the others. */
  private List<LineWindow.Line> selectFirstStage(
      BatchKey key, List<NumberedLine> lines, Spool spool) throws IOException {
    CheckedLines checked = unwrittenBatches.remove(key);
    if (checked == null || checked.checksum() != computeChecksum(lines)) {
      throw createChangedInputError(key);
    }
    List<LineWindow.Line> selected = new ArrayList<>();
    for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
      Entry entry = checked.entries().get(lineIndex);
      byte[] json = lines.get(lineIndex).json();
      if (entry.stage == 0) {
        selected.add(new LineWindow.Line(entry, json));
      } else {
        entry.spooledLine = spool.appendValue(json);
      }
    }
    return selected;
  }

  private ImportBatch.Line createBatchLine(Entry entry, byte[] json, Spool spool)
      throws IOException {
    List<ImportBatch.HeldItem> inventory = new ArrayList<>();
    for (Entry item : entry.inventory) {
      inventory.add(new ImportBatch.HeldItem(item.line.id(), item.line.moveCount()));
    }
    ObjectHistory history =
        entry.spooledHistory == null
            ? requireNonNullElse(entry.history, ObjectHistory.createInitial(lastSkippedVersion))
            : HISTORY_CODEC.decode(spool.readValue(entry.spooledHistory));
    return new ImportBatch.Line(
        json, inventory, existing.containsObject(entry.line.holder()), history);
  }

  private void sendLines(List<LineWindow.Line> lines, Spool spool, Progress progress)
      throws IOException, InterruptedException {
    List<ImportBatch.Line> batch = new ArrayList<>(lines.size());
    for (LineWindow.Line line : lines) {
      batch.add(createBatchLine(line.entry(), line.json(), spool));
    }
    Set<String> existingIds =
        new HashSet<>(converter.importLines(new ImportBatch(batch)).existingObjectIds());
    // A request that was resent, as after an election, also reports the objects that it created.
    List<ImportBatch.Line> unexpectedLines = new ArrayList<>();
    for (int lineIndex = 0; lineIndex < lines.size() && !existingIds.isEmpty(); lineIndex++) {
      String objectId = lines.get(lineIndex).entry().line.id();
      if (!existing.containsObject(objectId)
          && !LineConverter.isLongLine(batch.get(lineIndex))
          && existingIds.remove(objectId)) {
        unexpectedLines.add(batch.get(lineIndex));
      }
    }
    existingIds.addAll(converter.findDifferingObjects(unexpectedLines));
    skippedIds.addAll(existingIds);
    existing.addObjects(existingIds);
    progress.addCount(lines.size());
  }

  private IOException createChangedInputError(BatchKey key) {
    return LineReader.createLineError(
        sources.get(key.sourceIndex()).name(),
        key.firstLineNumber(),
        "the file changed during the import, at or after this line");
  }

  private static long computeChecksum(List<NumberedLine> lines) {
    CRC32C checksum = new CRC32C();
    for (NumberedLine line : lines) {
      checksum.update(line.json());
      checksum.update('\n');
    }
    return checksum.getValue();
  }
}
