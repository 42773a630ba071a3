package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.shard.state.ObjectKeys;
import dev.leasehold.store.shard.state.RangeScan;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StorageKeys;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps the destination's copy of a moving range current, until the move ends.
 *
 * <p>One scan of storage adds each object and dead letter to the {@link ChangedRows}, as each later
 * change does. They are read when it is their turn and sent in that order, so no page is older than
 * its predecessor. Saved calls never change, so those in storage have a scan and pages of their
 * own.
 */
final class RangeCopier extends LeaderTerm.BufferedOutput implements PageStream.Destination {
  /** The sequencers of both shards spend 1 to 2 µs on each. */
  static final int OBJECTS_PER_BATCH = 2_048;

  private static final int CALLS_PER_PAGE = 8_192;

  /** A destination that is this far behind the calls would never catch up. */
  private static final long MAX_QUEUED_CALL_BYTES = 64 << 20;

  private static final long PAGE_TIMEOUT_NANOS = 20_000_000_000L;

  final ChangedRows changes;
  private final LeaderTerm term;
  private final ShardState state;
  private final MoveStepSender sender;
  private final MoveStep.BeginMove move;
  private final Consumer<String> failureHandler;
  private final ScanPipeline objectScan;
  private final ScanPipeline callScan;
  private final PageStream pages;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** Each lets the {@link #objectScan} continue, once the queue is short. */
  private final ArrayDeque<Runnable> scanCallbacks = new ArrayDeque<>();

  private boolean isReadingHeaders;
  private boolean isStopped;
  private int openScanCount = 2;
  private long copiedRowCount;
  private long destinationSettingsVersion;

  private record Waiter(long itemCount, Runnable callback) {}

  RangeCopier(
      LeaderTerm term,
      ShardState state,
      MoveStepSender sender,
      MoveStep.BeginMove move,
      Consumer<String> failureHandler) {
    this.term = term;
    this.state = state;
    this.sender = sender;
    this.move = move;
    this.failureHandler = failureHandler;
    changes = new ChangedRows(state, move.range(), () -> term.requestFlush(this));
    pages = new PageStream(term, this);
    List<byte[]> fromKeys =
        List.of(
            StorageKeys.getFirstKey(StorageKeys.HEADER),
            StorageKeys.getFirstKey(StorageKeys.DEAD_LETTER));
    objectScan =
        new ScanPipeline(
            term,
            state.objects,
            new RangeScan(fromKeys, changes::isInRange, OBJECTS_PER_BATCH),
            this::queueScannedRows,
            () -> openScanCount--);
    callScan =
        new ScanPipeline(
            term,
            state.objects,
            new RangeScan(
                List.of(StorageKeys.getFirstKey(StorageKeys.CALL)),
                changes::isInRange,
                CALLS_PER_PAGE),
            this::sendCalls,
            () -> openScanCount--);
  }

  void start(ReplicatedLog log) {
    state.setChangeListener(changes);
    // This checkpoint, and every later one, has all changes that the listener has missed.
    log.forceCheckpoint(
        view -> {
          view.close();
          objectScan.readNextPage();
          callScan.readNextPage();
        });
  }

  void stop() {
    if (!isStopped) {
      isStopped = true;
      state.setChangeListener(null);
      objectScan.stop();
      callScan.stop();
      pages.close();
    }
  }

  /** Returns whether every stored row has been sent or is in {@link #changes}. */
  boolean hasScannedStorage() {
    return openScanCount == 0;
  }

  long getCopiedRowCount() {
    return copiedRowCount;
  }

  /** Returns the destination's settings version when it stored the latest page. */
  long getDestinationSettingsVersion() {
    return destinationSettingsVersion;
  }

  /** Runs {@code callback} once the destination has stored everything that is queued now. */
  void awaitQueuedRows(Runnable callback) {
    waiters.addLast(new Waiter(changes.getRemovedCount() + changes.getQueueSize(), callback));
    term.requestFlush(this);
  }

  @Override
  void flush() {
    while (!isStopped
        && !waiters.isEmpty()
        && waiters.getFirst().itemCount() <= pages.getStoredItemCount()) {
      waiters.removeFirst().callback().run();
    }
    if (isStopped) {
      return;
    }
    if (changes.getQueuedCallBytes() > MAX_QUEUED_CALL_BYTES) {
      failureHandler.accept(
          "the destination stores the range's calls more slowly than they finish");
      return;
    }
    if (!scanCallbacks.isEmpty() && changes.getQueueSize() < 2 * OBJECTS_PER_BATCH) {
      scanCallbacks.removeFirst().run();
      term.requestFlush(this);
    }
    if (!isReadingHeaders && pages.hasRoom() && changes.getQueueSize() > 0) {
      isReadingHeaders = true;
      List<ChangedRows.Item> items = changes.peekItems(OBJECTS_PER_BATCH);
      term.runInBackground(
          () ->
              state.objects.prepareLoads(
                  ObjectKeys.of(
                      items.stream()
                          .flatMap(
                              item ->
                                  item instanceof ChangedRows.ChangedObject object
                                      ? Stream.of(object.id)
                                      : Stream.empty())
                          .toList())),
          whileRunning(keys -> readBatch(items, keys)));
    }
  }

  @Override
  public void onProgress() {
    term.requestFlush(this);
  }

  @Override
  public void sendPage(long pageNumber, CopiedBatch.Page page, Runnable callback) {
    sendEncoded(encodePage(pageNumber, page), callback);
  }

  private void queueScannedRows(List<ShardResponse.StorageEntry> rows, Runnable callback) {
    for (ShardResponse.StorageEntry row : rows) {
      if (row.key()[0] == StorageKeys.HEADER) {
        changes.addObject(StorageKeys.decodeObjectKey(row.key()));
      } else {
        changes.onDeadLetterChanged(row.key());
      }
    }
    scanCallbacks.addLast(callback);
    term.requestFlush(this);
  }

  private void sendCalls(List<ShardResponse.StorageEntry> rows, Runnable callback) {
    copiedRowCount += rows.size();
    term.runInBackground(
        () -> encodePage(MoveStep.StorePage.UNORDERED, new CopiedBatch.Page(List.of(), rows)),
        whileRunning(body -> sendEncoded(body, callback)));
  }

  private void readBatch(List<ChangedRows.Item> items, ObjectKeys keys) {
    CopiedBatch batch = new CopiedBatch();
    int keyIndex = 0;
    for (int index = 0; index < items.size() && !batch.isFull(); index++) {
      changes.removeFirstItem();
      switch (items.get(index)) {
        case ChangedRows.SavedCall call -> batch.addRow(call.row());
        case ChangedRows.DeadLetter letter ->
            batch.addRow(
                new ShardResponse.StorageEntry(
                    letter.key(), state.deadLetters.readRow(letter.key())));
        case ChangedRows.ChangedObject changed ->
            readObject(state.objects.load(keys, keyIndex++), changed, batch);
      }
    }
    copiedRowCount += batch.getItemCount();
    isReadingHeaders = false;
    pages.addBatch(batch, state.objects.getView(), changes.getRemovedCount());
  }

  private void readObject(
      StoredObject object, ChangedRows.ChangedObject changed, CopiedBatch batch) {
    if (object.getOwner() == null || changed.isCopyRequested) {
      changed.isCopyRequested = false;
      batch.addObject(state, object, changed);
    }
    if (object.getOwner() == null) {
      changes.removeObject(changed, object.getHandle());
      state.objects.evictIfUnused(object);
    }
  }

  private byte[] encodePage(long pageNumber, CopiedBatch.Page page) {
    return ShardRequest.CODEC.encode(
        new ShardRequest.ApplyMoveStep(
            new MoveStep.StorePage(move.moveId(), pageNumber, page.objects(), page.rows())));
  }

  private void sendEncoded(byte[] page, Runnable callback) {
    sender.sendEncoded(
        move.destinationShardId(),
        page,
        PAGE_TIMEOUT_NANOS,
        whileRunning(
            response -> {
              if (response instanceof ShardResponse.PageStored stored) {
                destinationSettingsVersion =
                    Math.max(destinationSettingsVersion, stored.settingsVersion());
                callback.run();
              } else {
                failureHandler.accept(
                    MoveStepSender.formatFailure(move.destinationShardId(), response));
              }
            }));
  }

  private <T> Consumer<T> whileRunning(Consumer<T> callback) {
    return value -> {
      if (!isStopped) {
        callback.accept(value);
      }
    };
  }
}
