package dev.leasehold.store.shard.leader;

import dev.leasehold.store.group.StorageView;
import java.util.ArrayDeque;

/**
 * Sends {@link CopiedBatch}es to a move's destination, as consecutively numbered pages. Several
 * batches are read at once, and several pages are in flight, so a slow commit does not set the
 * rate.
 */
final class PageStream {
  private static final int MAX_BATCH_COUNT = 3;

  /** The limit for the pages in flight, and for the unsent ones of each batch. */
  private static final int MAX_PAGE_COUNT = 4;

  interface Destination {
    /** Runs {@code callback} once this page and all earlier ones are stored. */
    void sendPage(long pageNumber, CopiedBatch.Page page, Runnable callback);

    /** The stream has more room, or {@link #getStoredItemCount} has risen. */
    void onProgress();
  }

  private static final class OpenBatch {
    final CopiedBatch batch;
    final StorageView view;
    final long endItemCount;
    final ArrayDeque<CopiedBatch.Page> unsentPages = new ArrayDeque<>();

    /** While it is set, a reader thread owns {@link #batch}. */
    boolean isReading;

    OpenBatch(CopiedBatch batch, StorageView view, long endItemCount) {
      this.batch = batch;
      this.view = view;
      this.endItemCount = endItemCount;
    }
  }

  private record SentBatch(long lastPageNumber, long endItemCount) {}

  private final LeaderTerm term;
  private final Destination destination;
  private final ArrayDeque<OpenBatch> openBatches = new ArrayDeque<>();
  private final ArrayDeque<SentBatch> sentBatches = new ArrayDeque<>();
  private long sentPageNumber;
  private long storedPageNumber;
  private long storedItemCount;

  PageStream(LeaderTerm term, Destination destination) {
    this.term = term;
    this.destination = destination;
  }

  boolean hasRoom() {
    return openBatches.size() < MAX_BATCH_COUNT;
  }

  /** Returns the {@code endItemCount} of the latest batch that is stored. */
  long getStoredItemCount() {
    return storedItemCount;
  }

  /** {@code view} is the checkpoint under which {@code batch} was filled. */
  void addBatch(CopiedBatch batch, StorageView view, long endItemCount) {
    openBatches.addLast(new OpenBatch(batch, view.retain(), endItemCount));
    advance();
  }

  /** Reads and sends no further page. */
  void close() {
    openBatches.forEach(open -> open.view.close());
    openBatches.clear();
  }

  private void advance() {
    sendPages();
    for (OpenBatch open : openBatches) {
      if (!open.isReading && !open.batch.isEmpty() && open.unsentPages.size() < MAX_PAGE_COUNT) {
        open.isReading = true;
        term.readInBackground(
            open.view,
            open.batch::readPage,
            page -> {
              open.isReading = false;
              open.unsentPages.addLast(page);
              advance();
            });
      }
    }
    while (!sentBatches.isEmpty() && sentBatches.getFirst().lastPageNumber() <= storedPageNumber) {
      storedItemCount = sentBatches.removeFirst().endItemCount();
    }
    destination.onProgress();
  }

  private void sendPages() {
    for (OpenBatch open = openBatches.peekFirst(); open != null; open = openBatches.peekFirst()) {
      while (!open.unsentPages.isEmpty() && sentPageNumber - storedPageNumber < MAX_PAGE_COUNT) {
        long pageNumber = ++sentPageNumber;
        destination.sendPage(
            pageNumber,
            open.unsentPages.removeFirst(),
            () -> {
              storedPageNumber = Math.max(storedPageNumber, pageNumber);
              advance();
            });
      }
      if (open.isReading || !open.unsentPages.isEmpty() || !open.batch.isEmpty()) {
        return;
      }
      openBatches.removeFirst().view.close();
      sentBatches.addLast(new SentBatch(sentPageNumber, open.endItemCount));
    }
  }
}
