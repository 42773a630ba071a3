package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.store.shard.state.InboxMessage;
import dev.leasehold.store.shard.state.StoredMessages;
import java.util.ArrayDeque;
import java.util.function.Predicate;

/** An object's requests, or its continuations, that wait for room in its delivery window. */
final class Backlog {
  /** Each follows all stored messages. One that is removed is skipped. */
  private final ArrayDeque<InboxMessage> recent = new ArrayDeque<>(2);

  private boolean mayHaveStored;

  /** Every stored message before this position has entered the window. */
  private long storedPosition;

  void addMessage(InboxMessage message) {
    recent.addLast(message);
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
  InboxMessage takeRecent() {
    return recent.removeFirst();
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
    while (!recent.isEmpty() && recent.getFirst().isRemoved()) {
      recent.removeFirst();
    }
  }
}
