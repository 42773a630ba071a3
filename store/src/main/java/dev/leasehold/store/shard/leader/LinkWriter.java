package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.MessageBatch;
import dev.leasehold.transport.FrameSource;
import dev.leasehold.transport.Link;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges the items of an {@link OutboundQueue} into messages, in order, on the link's socket
 * thread.
 */
final class LinkWriter implements FrameSource {
  /** The item whose number is that of a committed batch. */
  static final Object ACKNOWLEDGEMENT = new Object();

  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final int ITEM_OVERHEAD_BYTES = 32;

  private final Link link;
  private final Runnable takeItems;
  private final List<Delivery> deliveries = new ArrayList<>();
  private final List<GatewayMessage.CallResponse> responses = new ArrayList<>();
  private final List<GatewayMessage.Event> events = new ArrayList<>();
  private long committedBatchNumber;
  private long mergedBytes;

  private boolean isFrameRequested;

  /** No item may overtake a delivery that could not be read. The term ends with its replica. */
  private boolean hasFailed;

  /** {@code takeItems} passes this writer the items that are waiting for it. */
  LinkWriter(Link link, Runnable takeItems) {
    this.link = link;
    this.takeItems = takeItems;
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
    if (hasFailed) {
      return;
    }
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
      link.send((Message) item);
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
      hasFailed = true;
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
      link.send(new WorkerMessage.Deliveries(committedBatchNumber, deliveries));
      deliveries.clear();
      committedBatchNumber = 0;
    }
    if (!responses.isEmpty() || !events.isEmpty()) {
      if (!events.isEmpty() && link.getUnsentBytes() > ClientLink.MAX_UNSENT_BYTES) {
        link.closeConnection();
      }
      link.send(new GatewayMessage.Results(responses, events));
      responses.clear();
      events.clear();
    }
    mergedBytes = 0;
  }
}
