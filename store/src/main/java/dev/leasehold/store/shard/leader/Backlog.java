package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.store.shard.state.MessageBatch;
import dev.leasehold.store.shard.state.StoredMessages;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;

/** An object's requests, or its continuations, that wait for room in its delivery window. */
final class Backlog {
  /** Each follows all stored messages. One that is removed is skipped. */
  private final ArrayDeque<MessageBatch> recent = new ArrayDeque<>(2);

  /** The index of each message in its batch. */
  private final IntArrayFIFOQueue recentIndexes = new IntArrayFIFOQueue();

  private boolean mayHaveStored;

  /** Every stored message before this position has entered the window. */
  private long storedPosition;

  void addMessage(MessageBatch batch, int index) {
    recent.addLast(batch);
    recentIndexes.enqueue(index);
  }

  /** Records that the oldest message in memory, or another that precedes it, is in storage. */
  void markStored() {
    mayHaveStored = true;
    dropRemoved();
  }

  boolean mayHaveStored() {
    return mayHaveStored;
  }

  boolean isEmpty() {
    dropRemoved();
    return !mayHaveStored && recent.isEmpty();
  }

  /** Removes the next message of a backlog that is not empty and has none in storage. */
  void takeRecent(ObjIntConsumer<MessageBatch> window) {
    window.accept(recent.removeFirst(), recentIndexes.dequeueInt());
  }

  /**
   * Offers stored messages to {@code window}, until it returns false for one, which then remains.
   */
  void takeStored(
      StoredMessages stored,
      String objectId,
      boolean isRequest,
      Predicate<TurnInput.MessageId> window) {
    mayHaveStored = false;
    stored.scanQueue(
        objectId,
        isRequest,
        storedPosition,
        (position, id) -> {
          mayHaveStored = !window.test(id);
          storedPosition = mayHaveStored ? position : position + 1;
          return !mayHaveStored;
        });
  }

  private void dropRemoved() {
    while (!recent.isEmpty() && recent.getFirst().isRemoved(recentIndexes.firstInt())) {
      recent.removeFirst();
      recentIndexes.dequeueInt();
    }
  }
}
