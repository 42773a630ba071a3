package dev.leasehold.store.shard.leader;

import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredMessages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the next stored messages of {@link Backlog}s on reader threads, and offers them to their
 * windows.
 */
final class BacklogReader extends LeaderTerm.BufferedOutput {
  /** Leaves reader threads for the logs of objects. */
  private static final int MAX_RUNNING_JOB_COUNT = 3;

  private static final int MIN_MESSAGES_PER_SCAN = 8;
  private static final int MAX_MESSAGES_PER_JOB = 1024;

  private final LeaderTerm term;
  private final ObjectTable objects;
  private final StoredMessages stored;
  private final Window window;
  private final ArrayDeque<Backlog> waiting = new ArrayDeque<>();
  private int runningJobCount;

  interface Window {
    /** Returns how much the window of {@code backlog} has room for. */
    int getFreeBytes(Backlog backlog);

    /** Returns false if the message must stay in {@code backlog}. */
    boolean tryAddStored(Backlog backlog, StoredMessages.QueueEntry entry);

    void onReadEnded(Backlog backlog);
  }

  private static final class Scan {
    final Backlog backlog;
    final String objectId;
    final long fromPosition;
    final int maxCount;
    final List<StoredMessages.QueueEntry> entries = new ArrayList<>();
    long remainingBytes;

    /** Afterwards, {@link #entries} has all messages before this position. */
    long toPosition;

    Scan(Backlog backlog, String objectId, int freeBytes) {
      this.backlog = backlog;
      this.objectId = objectId;
      fromPosition = backlog.storedPosition;
      toPosition = backlog.storedEndPosition;
      // A congested executor takes only a few, and the others are read again.
      maxCount = Math.clamp(2L * backlog.takenCount, MIN_MESSAGES_PER_SCAN, MAX_MESSAGES_PER_JOB);
      remainingBytes = freeBytes;
    }

    void readEntries(StorageView view) {
      StoredMessages.scanQueue(
          view,
          objectId,
          backlog.kind == InputPool.REQUEST,
          fromPosition,
          toPosition,
          entry -> {
            if (!backlog.skipsResponses() || !StoredMessages.isResponse(view, entry.id())) {
              entries.add(entry);
            }
            remainingBytes -= entry.contentLength();
            boolean isFull = entries.size() == maxCount || remainingBytes <= 0;
            toPosition = isFull ? entry.position() + 1 : toPosition;
            return !isFull;
          });
    }
  }

  BacklogReader(LeaderTerm term, ShardState state, Window window) {
    this.term = term;
    this.window = window;
    objects = state.objects;
    stored = state.messages.stored;
  }

  void requestRead(Backlog backlog) {
    if (!backlog.isReading) {
      backlog.isReading = true;
      waiting.addLast(backlog);
      term.requestFlush(this);
    }
  }

  /** A read that has begun finds only consumed messages. */
  void cancelReads(int handle) {
    waiting.removeIf(backlog -> backlog.handle == handle);
  }

  @Override
  void flush() {
    while (runningJobCount < MAX_RUNNING_JOB_COUNT && !waiting.isEmpty()) {
      List<Scan> scans = new ArrayList<>();
      for (int count = 0;
          count < MAX_MESSAGES_PER_JOB && !waiting.isEmpty();
          count += scans.getLast().maxCount) {
        Backlog backlog = waiting.removeFirst();
        scans.add(
            new Scan(backlog, objects.getObjectId(backlog.handle), window.getFreeBytes(backlog)));
      }
      runningJobCount++;
      int generation = stored.getGeneration();
      term.readInBackground(
          objects.getView(),
          view -> {
            scans.forEach(scan -> scan.readEntries(view));
            return scans;
          },
          _ -> finishJob(scans, generation));
    }
  }

  private void finishJob(List<Scan> scans, int generation) {
    runningJobCount--;
    for (Scan scan : scans) {
      if (stored.canValidateReads(generation)) {
        scan.backlog.storedPosition = offerEntries(scan);
      }
      scan.backlog.isReading = false;
      window.onReadEnded(scan.backlog);
    }
    term.requestFlush(this);
  }

  /** Returns the position at which the next read begins. */
  private long offerEntries(Scan scan) {
    scan.backlog.takenCount = 0;
    for (StoredMessages.QueueEntry entry : scan.entries) {
      if (!stored.isConsumed(entry.id()) && !window.tryAddStored(scan.backlog, entry)) {
        return entry.position();
      }
      scan.backlog.takenCount++;
    }
    return scan.toPosition;
  }
}
