package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.index.IndexQuery;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.index.RecentIndexRows;
import dev.leasehold.store.shard.state.IndexKeyTable;
import dev.leasehold.store.shard.state.ShardRouting;
import dev.leasehold.store.shard.state.ShardState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads pages of this shard's indexes. The sequencer only notes which keys have changed. One
 * background task at a time sorts those into {@link RecentIndexRows}, and then reads the waiting
 * pages.
 */
final class IndexReader {
  /** Longer intervals merge more changes of one object, and leave more work to the next read. */
  private static final long UPDATE_INTERVAL_MILLIS = 20;

  /** Bounds the sequencer's step to about a millisecond. */
  private static final int MAX_CHANGES_PER_TASK = 8_192;

  private static final int MAX_READS_PER_TASK = 64;

  private final LeaderTerm term;
  private final ShardState state;
  private final IndexKeyTable keys;
  private final RecentIndexRows recentRows = new RecentIndexRows();
  private final IntArrayList changedHandles = new IntArrayList();
  private final BitSet isChanged = new BitSet();
  private final ArrayDeque<Read> waitingReads = new ArrayDeque<>();
  private int droppedGeneration;
  private boolean isStarted;
  private boolean isTaskRunning;

  private record Read(IndexQuery query, Consumer<ShardResponse> callback) {}

  IndexReader(LeaderTerm term, ShardState state) {
    this.term = term;
    this.state = state;
    keys = state.objects.indexKeys;
  }

  /** The page has every change that was applied before this call. */
  void readPage(IndexQuery query, Consumer<ShardResponse> callback) {
    if (!isStarted) {
      startTracking();
    }
    waitingReads.addLast(new Read(query, callback));
    runNextTask();
  }

  void close() {
    keys.setListener(null);
  }

  private void startTracking() {
    isStarted = true;
    keys.setListener(this::addChange);
    for (int handle = 0; handle < keys.getEndHandle(); handle++) {
      if (keys.getGeneration(handle) > state.objects.getCompletedGeneration()) {
        addChange(handle);
      }
    }
    term.scheduleRepeating(UPDATE_INTERVAL_MILLIS, this::runNextTask);
  }

  private void addChange(int handle) {
    if (!isChanged.get(handle)) {
      isChanged.set(handle);
      changedHandles.add(handle);
    }
  }

  private void runNextTask() {
    int completedGeneration = state.objects.getCompletedGeneration();
    if (isTaskRunning
        || (waitingReads.isEmpty()
            && changedHandles.isEmpty()
            && droppedGeneration == completedGeneration)) {
      return;
    }
    isTaskRunning = true;
    droppedGeneration = completedGeneration;
    List<RecentIndexRows.Change> changes = takeChanges();
    List<Read> reads = changedHandles.isEmpty() ? takeReads() : List.of();
    ShardRouting routing = term.getRouting();
    term.readInBackground(
        state.objects.getView(),
        view -> {
          recentRows.dropSavedChanges(completedGeneration);
          changes.forEach(recentRows::applyChange);
          return reads.stream()
              .map(read -> recentRows.readPage(view, read.query(), routing::isLocal))
              .toList();
        },
        pages -> {
          isTaskRunning = false;
          for (int index = 0; index < reads.size(); index++) {
            reads
                .get(index)
                .callback()
                .accept(
                    new ShardResponse.IndexPage(routing.shardMap().version(), pages.get(index)));
          }
          if (!waitingReads.isEmpty() || changedHandles.size() >= MAX_CHANGES_PER_TASK) {
            runNextTask();
          }
        });
  }

  private List<RecentIndexRows.Change> takeChanges() {
    List<RecentIndexRows.Change> changes = new ArrayList<>();
    while (!changedHandles.isEmpty() && changes.size() < MAX_CHANGES_PER_TASK) {
      int handle = changedHandles.popInt();
      isChanged.clear(handle);
      // An object is evicted only after a checkpoint has its keys.
      if (keys.getGeneration(handle) > state.objects.getCompletedGeneration()) {
        changes.add(
            new RecentIndexRows.Change(
                state.objects.getObjectId(handle),
                keys.getKeys(handle),
                keys.getGeneration(handle)));
      }
    }
    return changes;
  }

  /** An index must be complete in the very state that is read. */
  private List<Read> takeReads() {
    List<Read> reads = new ArrayList<>();
    while (!waitingReads.isEmpty() && reads.size() < MAX_READS_PER_TASK) {
      Read read = waitingReads.removeFirst();
      if (state.indexes.isComplete(read.query().indexId())) {
        reads.add(read);
      } else {
        read.callback()
            .accept(
                new ShardResponse.IndexBuilding(
                    "The index %s is being built on shard %d"
                        .formatted(read.query().name(), term.shardId)));
      }
    }
    return reads;
  }
}
