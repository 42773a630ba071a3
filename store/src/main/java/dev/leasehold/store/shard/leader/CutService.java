package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.archive.KeyJournal;
import dev.leasehold.store.shard.state.MessageSearch;
import dev.leasehold.store.shard.state.ObjectLogs;
import dev.leasehold.store.shard.state.RuntimeRecordReader;
import dev.leasehold.store.shard.state.ShardMetadata;
import dev.leasehold.store.shard.state.ShardRouting;
import dev.leasehold.store.shard.state.StorageKeys;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One shard's part in a consistent cut across all shards, and the reads of that cut. */
final class CutService {
  private static final long HOLD_TIMEOUT_NANOS = 2_000_000_000L;
  private static final long IDLE_TIMEOUT_NANOS = 300_000_000_000L;
  private static final long SWEEP_INTERVAL_MILLIS = 10_000;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int LISTED_PAGE_COUNT = 8;
  private static final ShardResponse DONE = new ShardResponse.Done();

  private final LeaderTerm term;
  private final ReplicatedLog log;
  private final ChannelReceiver receiver;
  private final ImageReader images;
  private final KeyJournal journal;
  private final Map<Long, Cut> cuts = new HashMap<>();

  private static final class Cut {
    boolean isHolding = true;
    boolean isCaptured;
    long lastUseNanos;

    @Nullable ChangePages changes;
    final CompletableFuture<StorageView> view = new CompletableFuture<>();
  }

  CutService(
      LeaderTerm term,
      ReplicatedLog log,
      ChannelReceiver receiver,
      ImageReader images,
      long heapBytes) {
    journal = new KeyJournal(heapBytes);
    this.images = images;
    this.term = term;
    this.log = log;
    this.receiver = receiver;
    term.scheduleRepeating(
        SWEEP_INTERVAL_MILLIS,
        () ->
            new HashMap<>(cuts)
                .forEach(
                    (cutId, cut) -> {
                      if (term.loop.getNanoTime() - cut.lastUseNanos > IDLE_TIMEOUT_NANOS) {
                        releaseCut(cutId);
                      }
                    }));
  }

  ShardResponse holdChannels(long cutId) {
    Cut cut = cuts.computeIfAbsent(cutId, _ -> new Cut());
    cut.lastUseNanos = term.loop.getNanoTime();
    updateHold();
    term.schedule(
        HOLD_TIMEOUT_NANOS,
        () -> {
          if (cut.isHolding) {
            releaseCut(cutId);
          }
        });
    return DONE;
  }

  Checkpoint observeCheckpoint(Checkpoint checkpoint) {
    return journal.observeCheckpoint(checkpoint, term.loop.getNanoTime());
  }

  ShardResponse captureCut(ShardRequest.CaptureCut request) {
    long cutId = request.cutId();
    Cut cut = cuts.get(cutId);
    if (cut == null) {
      return createFailure(cutId);
    }
    if (!cut.isCaptured) {
      cut.isCaptured = true;
      CompletableFuture<StorageView> view = new CompletableFuture<>();
      log.forceCheckpoint(view::complete);
      ShardRequest.ArchiveBase base = request.archiveBase();
      KeyJournal.Interval interval =
          base == null ? null : journal.startInterval(base, cutId, term.loop.getNanoTime());
      view.thenAccept(
          written -> {
            cut.changes = new ChangePages(term, interval == null ? null : interval.getKeys());
            cut.view.complete(written);
          });
    }
    return DONE;
  }

  ShardResponse resumeChannels(long cutId) {
    Cut cut = cuts.get(cutId);
    if (cut == null || !cut.isCaptured) {
      releaseCut(cutId);
      return createFailure(cutId);
    }
    cut.isHolding = false;
    updateHold();
    return DONE;
  }

  ShardResponse releaseCut(long cutId) {
    Cut cut = cuts.remove(cutId);
    if (cut != null) {
      if (cut.changes != null) {
        cut.changes.close();
      }
      cut.view.thenAccept(StorageView::close);
    }
    updateHold();
    return DONE;
  }

  void close() {
    cuts.values().forEach(cut -> cut.view.thenAccept(StorageView::close));
    cuts.clear();
  }

  void readEntries(ShardRequest.ReadCutEntries request, Consumer<ShardResponse> callback) {
    byte[] fromKey =
        request.afterKey().length == 0
            ? new byte[] {1}
            : StorageKeys.getSuccessor(request.afterKey());
    readCut(
        request.cutId(),
        callback,
        view -> {
          List<ShardResponse.StorageEntry> entries = new ArrayList<>();
          long[] byteCount = {0};
          view.scan(
              fromKey,
              new byte[] {(byte) 0xFF},
              (key, value) -> {
                entries.add(new ShardResponse.StorageEntry(key, value));
                byteCount[0] += key.length + value.length;
                return byteCount[0] < PAGE_BYTES;
              });
          return new ShardResponse.EntryPage(entries);
        });
  }

  void readChanges(ShardRequest.ReadCutChanges request, Consumer<ShardResponse> callback) {
    useView(
        request.cutId(),
        callback,
        view ->
            requireNonNull(requireNonNull(cuts.get(request.cutId())).changes)
                .readPage(view, request, callback));
  }

  void readObjects(ShardRequest.ReadCutObjects request, Consumer<ShardResponse> callback) {
    useView(
        request.cutId(),
        callback,
        view ->
            images.readPage(
                view,
                retained ->
                    ObjectLogs.readAdjacentLogs(
                        retained,
                        selectImages(retained, readRouting(retained), request.afterObjectId()),
                        2L * ImageReader.PAGE_BYTES),
                callback));
  }

  void listPages(ShardRequest.ListCutPages request, Consumer<ShardResponse> callback) {
    readCut(request.cutId(), callback, view -> findPageBounds(view, request.afterObjectId()));
  }

  private ShardResponse findPageBounds(StorageView view, String afterObjectId) {
    ShardRouting routing = readRouting(view);
    List<ShardResponse.PageBound> bounds = new ArrayList<>();
    while (bounds.size() < LISTED_PAGE_COUNT) {
      List<ObjectLogs.PartialImage> page =
          selectImages(
              view, routing, bounds.isEmpty() ? afterObjectId : bounds.getLast().lastObjectId());
      if (page.isEmpty()) {
        break;
      }
      bounds.add(
          new ShardResponse.PageBound(
              page.getLast().header().objectId(),
              page.stream().mapToLong(ObjectLogs.PartialImage::countLogBytes).sum()));
    }
    return new ShardResponse.PageBounds(bounds);
  }

  /** A cut may have foreign rows, and an earlier map than the shard has now. */
  private ShardRouting readRouting(StorageView view) {
    return new ShardRouting(
        ShardMetadata.readFrom(view, term.getShardMap()).shardMap(), term.shardId);
  }

  /** Reads the headers of one page. */
  private static List<ObjectLogs.PartialImage> selectImages(
      StorageView view, ShardRouting routing, String afterObjectId) {
    List<ObjectLogs.PartialImage> selected = new ArrayList<>();
    long[] byteCount = {0};
    view.scan(
        StorageKeys.getSuccessor(StorageKeys.encodeObjectKey(StorageKeys.HEADER, afterObjectId)),
        StorageKeys.getEndKey(StorageKeys.HEADER),
        (_, value) -> {
          StoredObject.Row row = StoredObject.Row.CODEC.decode(value);
          if (row.header().flags() != 0 && routing.isLocal(row.header().objectId())) {
            selected.add(row.toPartialImage());
            byteCount[0] += value.length + row.logLength();
          }
          return byteCount[0] < ImageReader.PAGE_BYTES;
        });
    return selected;
  }

  void readRuntimeRecords(
      ShardRequest.ReadCutRuntimeRecords request, Consumer<ShardResponse> callback) {
    readCut(
        request.cutId(),
        callback,
        view ->
            RuntimeRecordReader.readPage(view, readRouting(view), request.afterKey(), PAGE_BYTES));
  }

  void readSegmentWrites(
      ShardRequest.ReadCutSegmentWrites request, Consumer<ShardResponse> callback) {
    readCut(
        request.cutId(),
        callback,
        view -> MessageSearch.readSegmentWrites(view, request.afterKey()));
  }

  void findQueuedRequest(ShardRequest.FindQueuedRequest request, Consumer<ShardResponse> callback) {
    long cutId = request.cutId();
    if (request.afterKey().length == 0) {
      cuts.computeIfAbsent(cutId, _ -> new Cut()).isHolding = false;
      captureCut(new ShardRequest.CaptureCut(cutId));
    }
    readCut(
        cutId,
        response -> {
          callback.accept(response);
          if (response instanceof ShardResponse.MessageSearchPage page
              && page.lastKey().length == 0) {
            releaseCut(cutId);
          }
        },
        view -> new MessageSearch(view, request.methods()).searchPage(request.afterKey()));
  }

  private void readCut(
      long cutId, Consumer<ShardResponse> callback, Function<StorageView, ShardResponse> reader) {
    useView(cutId, callback, view -> term.readInBackground(view, reader, callback));
  }

  /** Passes the cut's view to {@code action}, or a failure to {@code callback}. */
  private void useView(long cutId, Consumer<ShardResponse> callback, Consumer<StorageView> action) {
    Cut cut = cuts.get(cutId);
    if (cut == null || cut.isHolding) {
      callback.accept(createFailure(cutId));
      return;
    }
    cut.lastUseNanos = term.loop.getNanoTime();
    cut.view.thenAccept(
        view -> {
          if (cuts.containsKey(cutId)) {
            action.accept(view);
          } else {
            callback.accept(createFailure(cutId));
          }
        });
  }

  private void updateHold() {
    if (cuts.values().stream().anyMatch(cut -> cut.isHolding)) {
      receiver.holdChannels();
    } else {
      receiver.resumeChannels();
    }
  }

  private ShardResponse createFailure(long cutId) {
    return new ShardResponse.Failure(
        ErrorCode.UNAVAILABLE,
        "Shard " + term.shardId + " has no cut " + cutId + ": it timed out, or the leader changed");
  }
}
