package dev.leasehold.store.shard.leader;

import dev.leasehold.store.shard.state.MessageBatch;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.function.ObjIntConsumer;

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

  Backlog(int handle, int kind) {
    this.handle = handle;
    this.kind = kind;
  }

  void addMessage(MessageBatch batch, int index) {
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
    window.accept(recent.removeFirst(), recentIndexes.dequeueInt());
  }

  private void dropRemoved() {
    while (!recent.isEmpty() && recent.getFirst().isRemoved(recentIndexes.firstInt())) {
      recent.removeFirst();
      recentIndexes.dequeueInt();
    }
  }
}
