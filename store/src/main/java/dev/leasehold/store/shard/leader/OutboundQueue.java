package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Passes items from the sequencer to one socket thread. An item is a reference and two numbers, so
 * adding a message allocates nothing of its own.
 */
final class OutboundQueue {
  private static final int CHUNK_SIZE = 64;

  private Chunk lastChunk = new Chunk();
  private long addedCount;
  private volatile long publishedCount;

  /** A separate object, so that the two threads write to different cache lines. */
  private final Cursor reader = new Cursor(lastChunk);

  interface ItemConsumer {
    void acceptItem(Object item, long number, int index);
  }

  private static final class Chunk {
    final @Nullable Object[] items = new Object[CHUNK_SIZE];
    final long[] numbers = new long[2 * CHUNK_SIZE];
    @Nullable Chunk next;
  }

  private static final class Cursor {
    Chunk chunk;
    long takenCount;

    Cursor(Chunk chunk) {
      this.chunk = chunk;
    }
  }

  void addItem(Object item, long number, int index) {
    int slot = (int) addedCount++ & (CHUNK_SIZE - 1);
    Chunk chunk = lastChunk;
    chunk.items[slot] = item;
    chunk.numbers[2 * slot] = number;
    chunk.numbers[2 * slot + 1] = index;
    if (slot == CHUNK_SIZE - 1) {
      lastChunk = new Chunk();
      chunk.next = lastChunk;
    }
  }

  /** Lets the socket thread take the items that were added so far. */
  void publishItems() {
    publishedCount = addedCount;
  }

  /** Removes the published items. Runs on the socket thread. */
  void takeItems(ItemConsumer consumer) {
    for (long end = publishedCount; reader.takenCount < end; ) {
      int slot = (int) reader.takenCount++ & (CHUNK_SIZE - 1);
      Chunk chunk = reader.chunk;
      Object item = requireNonNull(chunk.items[slot]);
      chunk.items[slot] = null;
      if (slot == CHUNK_SIZE - 1) {
        reader.chunk = requireNonNull(chunk.next);
        // A chunk in the old generation would otherwise keep all later ones alive.
        chunk.next = null;
      }
      consumer.acceptItem(item, chunk.numbers[2 * slot], (int) chunk.numbers[2 * slot + 1]);
    }
  }
}
