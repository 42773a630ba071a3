package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the items of all links of one socket thread from the sequencer to that thread. With a
 * queue for each link, the sequencer would write to a cold cache line for each item. An item is two
 * references and two numbers, so adding a message allocates nothing of its own.
 */
final class OutboundQueue extends LeaderTerm.BufferedOutput {
  private static final int CHUNK_SIZE = 64;

  private final Consumer<OutboundQueue> requestFlush;
  private final Reader reader;
  private final OutputBudget budget;
  private boolean isClosed;
  private Chunk lastChunk = new Chunk();
  private long addedCount;

  private static final class Chunk {
    final @Nullable Object[] references = new Object[2 * CHUNK_SIZE];
    final long[] numbers = new long[2 * CHUNK_SIZE];
    @Nullable Chunk next;
  }

  OutboundQueue(EventLoop socketLoop, OutputBudget budget, Consumer<OutboundQueue> requestFlush) {
    this.budget = budget;
    this.requestFlush = requestFlush;
    reader = new Reader(socketLoop, lastChunk);
  }

  LinkWriter createWriter(Link link) {
    return new LinkWriter(link, reader.loop, budget, reader::takeItems, () -> reader.isClosed);
  }

  /** Makes the writers discard their items, and so return them to the budget. */
  void close() {
    isClosed = true;
    reader.isClosed = true;
    flush();
  }

  void addItem(LinkWriter writer, Object item, long number, int index) {
    int slot = (int) addedCount++ & (CHUNK_SIZE - 1);
    Chunk chunk = lastChunk;
    chunk.references[2 * slot] = writer;
    chunk.references[2 * slot + 1] = item;
    chunk.numbers[2 * slot] = number;
    chunk.numbers[2 * slot + 1] = index;
    if (slot == CHUNK_SIZE - 1) {
      lastChunk = new Chunk();
      chunk.next = lastChunk;
    }
    if (isClosed) {
      flush();
    } else {
      requestFlush.accept(this);
    }
  }

  /** Lets the socket thread take the items that were added so far. */
  @Override
  void flush() {
    reader.publishedCount = addedCount;
    reader.schedulePoll();
  }

  /** The socket thread's end. */
  private static final class Reader {
    private final EventLoop loop;
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private final Runnable pollTask = this::pollItems;
    private volatile long publishedCount;
    private volatile boolean isClosed;
    private Chunk firstChunk;
    private long takenCount;
    private boolean isTaking;

    Reader(EventLoop loop, Chunk firstChunk) {
      this.loop = loop;
      this.firstChunk = firstChunk;
    }

    /** Callable from any thread. */
    void schedulePoll() {
      if (!isScheduled.get() && !isScheduled.getAndSet(true)) {
        loop.execute(pollTask);
      }
    }

    private void pollItems() {
      takeItems();
      Arrays.fill(firstChunk.references, 0, 2 * ((int) takenCount & (CHUNK_SIZE - 1)), null);
      isScheduled.set(false);
      if (takenCount < publishedCount) {
        schedulePoll();
      }
    }

    /** Gives the published items to their writers. A writer may call this in turn. */
    void takeItems() {
      long end = publishedCount;
      if (isTaking || takenCount == end) {
        return;
      }
      isTaking = true;
      List<LinkWriter> startedWriters = new ArrayList<>();
      Chunk chunk = firstChunk;
      for (long position = takenCount; position < end; position++) {
        int slot = (int) position & (CHUNK_SIZE - 1);
        LinkWriter writer = (LinkWriter) requireNonNull(chunk.references[2 * slot]);
        if (writer.tryBeginFrame()) {
          startedWriters.add(writer);
        }
        writer.addItem(
            requireNonNull(chunk.references[2 * slot + 1]),
            chunk.numbers[2 * slot],
            (int) chunk.numbers[2 * slot + 1]);
        if (slot == CHUNK_SIZE - 1) {
          Chunk next = requireNonNull(chunk.next);
          // A chunk in the old generation would otherwise keep all later ones alive.
          chunk.next = null;
          chunk = next;
        }
      }

      firstChunk = chunk;
      takenCount = end;
      for (LinkWriter writer : startedWriters) {
        writer.requestFrame();
      }
      isTaking = false;
    }
  }
}
