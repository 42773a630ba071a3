package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.RangeScan;
import java.util.List;

/**
 * Reads a {@link RangeScan} from the latest checkpoints, while earlier pages are being processed.
 */
final class ScanPipeline {
  private static final int MAX_OPEN_PAGE_COUNT = 3;

  interface PageHandler {
    /** Runs {@code callback} later, unless the scan is to stop. {@code rows} is not empty. */
    void processPage(List<ShardResponse.StorageEntry> rows, Runnable callback);
  }

  private final LeaderTerm term;
  private final ObjectTable objects;
  private final RangeScan scan;
  private final PageHandler handler;
  private final Runnable endCallback;
  private int openPageCount;
  private boolean isReading;
  private boolean isStopped;

  /** {@code endCallback} runs once every page has been processed. */
  ScanPipeline(
      LeaderTerm term,
      ObjectTable objects,
      RangeScan scan,
      PageHandler handler,
      Runnable endCallback) {
    this.term = term;
    this.objects = objects;
    this.scan = scan;
    this.handler = handler;
    this.endCallback = endCallback;
  }

  /** Starts the scan. It continues by itself. */
  void readNextPage() {
    if (isStopped || isReading || openPageCount == MAX_OPEN_PAGE_COUNT) {
      return;
    }
    if (!scan.isFinished()) {
      isReading = true;
      term.runWithSpareCapacity(
          () -> term.readInBackground(objects.getView(), scan::readPage, this::acceptPage));
    } else if (openPageCount == 0) {
      isStopped = true;
      endCallback.run();
    }
  }

  void stop() {
    isStopped = true;
  }

  private void acceptPage(List<ShardResponse.StorageEntry> rows) {
    isReading = false;
    if (!isStopped && !rows.isEmpty()) {
      openPageCount++;
      handler.processPage(
          rows,
          () -> {
            openPageCount--;
            readNextPage();
          });
    }
    readNextPage();
  }
}
