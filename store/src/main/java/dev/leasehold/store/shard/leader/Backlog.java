package dev.leasehold.store.shard.leader;

import dev.leasehold.store.shard.state.MessageBatch;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** An object's requests, or its continuations, that wait for room in its delivery window. */
final class Backlog {
  final int handle;
  final int kind;

  /** Each follows all stored messages. One that is removed is skipped. */
  private final ArrayDeque<MessageBatch> recent = new ArrayDeque<>(2);

  /** The index of each message in its batch. */
  private final IntArrayFIFOQueue recentIndexes = new IntArrayFIFOQueue();

  // The range of positions of the stored messages. Only a result of the BacklogReader empties it.
  long storedPosition;
  long storedEndPosition;

  /** Whether the {@link BacklogReader} has a request for this backlog. */
  boolean isReading;

  /** The number of messages that the window took from the previous read. */
  int takenCount;

  /** Null unless this backlog is the {@link #steps} of another. */
  private final @Nullable Backlog parent;

  /** A second cursor, over the exchange steps only. Either one may reach a step first. */
  private @Nullable Backlog steps;

  Backlog(int handle, int kind) {
    this(handle, kind, null);
  }

  private Backlog(int handle, int kind, @Nullable Backlog parent) {
    this.handle = handle;
    this.kind = kind;
    this.parent = parent;
  }

  /** Returns the exchange steps of this backlog of continuations, in their order. */
  Backlog getOrCreateSteps() {
    if (steps == null) {
      Backlog created = new Backlog(handle, kind, this);
      created.markStored(storedPosition, storedEndPosition);
      for (MessageBatch batch : recent) {
        int index = recentIndexes.dequeueInt();
        recentIndexes.enqueue(index);
        created.addMessage(batch, index);
      }
      steps = created;
    }
    return steps;
  }

  boolean skipsResponses() {
    return parent != null;
  }

  void discardSteps() {
    steps = null;
  }

  boolean isDiscarded() {
    return parent != null && !equals(parent.steps);
  }

  void addMessage(MessageBatch batch, int index) {
    if (skipsResponses() && batch.isResponse(index)) {
      return;
    }
    if (steps != null) {
      steps.addMessage(batch, index);
    }
    recent.addLast(batch);
    recentIndexes.enqueue(index);
  }

  /**
   * Records that storage may have further messages from {@code position} to before {@code
   * endPosition}.
   */
  void markStored(long position, long endPosition) {
    storedPosition = mayHaveStored() ? storedPosition : position;
    storedEndPosition = endPosition;
    if (steps != null) {
      steps.markStored(position, endPosition);
    }
    dropRemoved();
  }

  boolean mayHaveStored() {
    return storedPosition < storedEndPosition;
  }

  boolean isEmpty() {
    dropRemoved();
    return !mayHaveStored() && recent.isEmpty();
  }

  /** Removes the next message of a backlog that is not empty and has none in storage. */
  void takeRecent(ObjIntConsumer<MessageBatch> window) {
    MessageBatch batch = recent.removeFirst();
    int index = recentIndexes.dequeueInt();
    Backlog other = parent != null ? parent : steps;
    if (other != null && !batch.isResponse(index)) {
      other.removeRecent(batch, index);
    }
    window.accept(batch, index);
  }

  /** Searches from the end, where a step that has just arrived is. */
  private void removeRecent(MessageBatch batch, int index) {
    ArrayDeque<MessageBatch> later = new ArrayDeque<>();
    IntArrayFIFOQueue laterIndexes = new IntArrayFIFOQueue();
    while (!recent.getLast().equals(batch) || recentIndexes.lastInt() != index) {
      later.addFirst(recent.removeLast());
      laterIndexes.enqueueFirst(recentIndexes.dequeueLastInt());
    }
    recent.removeLast();
    recentIndexes.dequeueLastInt();
    for (MessageBatch next : later) {
      recent.addLast(next);
      recentIndexes.enqueue(laterIndexes.dequeueInt());
    }
  }

  private void dropRemoved() {
    while (!recent.isEmpty() && recent.getFirst().isRemoved(recentIndexes.firstInt())) {
      recent.removeFirst();
      recentIndexes.dequeueInt();
    }
  }
}
