package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.store.group.SendWindow;
import dev.leasehold.store.shard.state.MessageBatch;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.FrameSource;
import dev.leasehold.transport.Link;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the items of an {@link OutboundQueue} into messages, in order, on the link's socket
 * thread. Items wait here, unencoded, while the {@link SendWindow} is full.
 */
final class LinkWriter implements FrameSource {
  /** The item whose number is that of a committed batch. */
  static final Object ACKNOWLEDGEMENT = new Object();

  private static final Logger LOGGER = LoggerFactory.getLogger(LinkWriter.class);
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  static final int ITEM_OVERHEAD_BYTES = 32;

  private final Link link;
  private final Runnable takeItems;
  private final BooleanSupplier isTermEnded;
  private final OutputBudget budget;
  private final SendWindow window;
  private final ArrayDeque<Item> waitingItems = new ArrayDeque<>(0);

  /** The size of the responses, events and messages that are not encoded yet. */
  private final AtomicLong queuedBytes = new AtomicLong();

  private final List<Delivery> deliveries = new ArrayList<>();
  private final List<GatewayMessage.CallResponse> responses = new ArrayList<>();
  private final List<GatewayMessage.Event> events = new ArrayList<>();
  private long committedBatchNumber;
  private long mergedBytes;
  private long mergedQueuedBytes;
  private long waitingEventBytes;

  private boolean isFrameRequested;

  private volatile boolean isClosed;

  /**
   * {@code number} is the epoch of a delivery, the number of a batch, or else what the item adds to
   * {@link #queuedBytes}. {@code index} is that of a message in its batch, or else the item's size.
   */
  private record Item(Object content, long number, int index) {}

  /** {@code takeItems} passes this writer the items that are waiting for it. */
  LinkWriter(
      Link link,
      EventLoop loop,
      OutputBudget budget,
      Runnable takeItems,
      BooleanSupplier isTermEnded) {
    this.link = link;
    this.budget = budget;
    this.takeItems = takeItems;
    this.isTermEnded = isTermEnded;
    window = new SendWindow(budget, link, loop, this::writeWaitingItems);
  }

  /** Callable from any thread. */
  long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Callable from any thread. */
  void adjustQueuedBytes(long difference) {
    if (difference != 0) {
      queuedBytes.addAndGet(difference);
      budget.adjustQueuedBytes(difference);
    }
  }

  /**
   * A link gets no more than is still free, so that a few links cannot take all. Callable from any
   * thread.
   */
  boolean canQueueBytes(int byteCount) {
    long linkBytes = queuedBytes.get();
    return linkBytes + byteCount <= OutputBudget.GUARANTEED_BYTES
        || linkBytes < budget.getFreeQueueBytes();
  }

  /** Discards all waiting and later items. Callable from any thread. */
  void close() {
    isClosed = true;
  }

  /** Returns true for a frame's first item. The caller must then call {@link #requestFrame}. */
  boolean tryBeginFrame() {
    boolean wasRequested = isFrameRequested;
    isFrameRequested = true;
    return !wasRequested;
  }

  void requestFrame() {
    link.requestFrame(this);
  }

  @Override
  public void writeMessages() {
    takeItems.run();
    isFrameRequested = false;
    sendMergedItems();
  }

  void addItem(Object item, long number, int index) {
    if (waitingItems.isEmpty() && tryWriteItem(item, number, index)) {
      return;
    }
    waitingItems.addLast(new Item(item, number, index));
    if (item instanceof GatewayMessage.Event) {
      waitingEventBytes += ITEM_OVERHEAD_BYTES + index;
      checkEventLimit();
    }
  }

  /** Events cannot be refused, so they close the connection, and the gateway resubscribes. */
  private void checkEventLimit() {
    long freeBytes = budget.getFreeQueueBytes();
    // Gateways that have stopped reading must leave room for the replies to the others.
    long allowedBytes =
        freeBytes < -budget.getMaxBytes()
            ? OutputBudget.GUARANTEED_BYTES
            : Math.max(2 * MAX_MESSAGE_BYTES, freeBytes / 4);
    if (link.getUnsentBytes() + waitingEventBytes > ClientLink.MAX_UNSENT_BYTES
        || (freeBytes < budget.getMaxBytes() / 2 && waitingEventBytes > allowedBytes)) {
      closeConnection();
    }
  }

  private void closeConnection() {
    if (!isClosed) {
      close();
      link.closeConnection();
    }
  }

  private void writeWaitingItems() {
    for (Item item = waitingItems.peekFirst();
        item != null && tryWriteItem(item.content(), item.number(), item.index());
        item = waitingItems.peekFirst()) {
      waitingItems.removeFirst();
      if (item.content() instanceof GatewayMessage.Event) {
        waitingEventBytes -= ITEM_OVERHEAD_BYTES + item.index();
      }
    }
    sendMergedItems();
  }

  private boolean tryWriteItem(Object item, long number, int index) {
    boolean isDiscarded = isClosed || isTermEnded.getAsBoolean();
    long byteCount =
        (long) ITEM_OVERHEAD_BYTES
            + (item instanceof MessageBatch batch ? batch.getContentLength(index) : index);
    boolean isCounted =
        !(item instanceof MessageBatch
            || ACKNOWLEDGEMENT.equals(item)
            || item instanceof DeliverySource);
    if (!isDiscarded
        && !(isCounted
            ? window.tryReserveResultBytes(byteCount)
            : window.tryReserveBytes(byteCount))) {
      return false;
    }
    mergedQueuedBytes += isCounted ? number : 0;
    if (!isDiscarded) {
      mergeItem(item, number, index);
    }
    return true;
  }

  private void mergeItem(Object item, long number, int index) {
    if (item instanceof MessageBatch batch) {
      deliveries.add(
          new Delivery.ObjectMessage(
              batch.getObjectId(index), number, batch.getId(index), batch.copyContent(index)));
      countItem(batch.getContentLength(index));
    } else if (item instanceof GatewayMessage.CallResponse response) {
      responses.add(response);
      countItem(response.reply().length);
    } else if (item instanceof GatewayMessage.Event event) {
      events.add(event);
      countItem(event.payload().length);
    } else if (ACKNOWLEDGEMENT.equals(item)) {
      committedBatchNumber = number;
    } else if (item instanceof DeliverySource source) {
      addDelivery(source, number, index);
    } else {
      sendMergedItems();
      sendMessage((Message) item);
    }
  }

  private void addDelivery(DeliverySource source, long epoch, int byteCount) {
    try {
      Delivery delivery = source.createDelivery(epoch);
      if (delivery != null) {
        deliveries.add(delivery);
        countItem(byteCount);
      }
    } catch (UncheckedIOException _) {
      // No item may overtake a delivery that could not be read. The term ends with its replica.
      close();
    } catch (RuntimeException error) {
      closeAfterError(error);
    }
  }

  private void countItem(int byteCount) {
    mergedBytes += ITEM_OVERHEAD_BYTES + byteCount;
    if (mergedBytes >= MAX_MESSAGE_BYTES) {
      sendMergedItems();
    }
  }

  private void sendMergedItems() {
    if (!deliveries.isEmpty() || committedBatchNumber != 0) {
      sendMessage(new WorkerMessage.Deliveries(committedBatchNumber, deliveries));
      deliveries.clear();
      committedBatchNumber = 0;
    }
    if (!responses.isEmpty() || !events.isEmpty()) {
      if (!events.isEmpty()) {
        checkEventLimit();
      }
      sendMessage(new GatewayMessage.Results(responses, events));
      responses.clear();
      events.clear();
    }
    mergedBytes = 0;
    window.markSent();
    adjustQueuedBytes(-mergedQueuedBytes);
    mergedQueuedBytes = 0;
  }

  private void sendMessage(Message message) {
    try {
      if (!isClosed) {
        link.send(message);
      }
    } catch (RuntimeException error) {
      closeAfterError(error);
    }
  }

  private void closeAfterError(RuntimeException error) {
    LOGGER.error("Closing a connection whose message cannot be sent", error);
    closeConnection();
  }
}
