package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.MessageBatch;
import dev.leasehold.transport.FrameSource;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Merges the items of an {@link OutboundQueue} into messages, in order, on the link's socket
 * thread.
 */
final class LinkWriter implements FrameSource, OutboundQueue.ItemConsumer {
  /** The item whose number is that of a committed batch. */
  static final Object ACKNOWLEDGEMENT = new Object();

  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final int ITEM_OVERHEAD_BYTES = 32;

  private final Link link;
  private final OutboundQueue queue;
  private final AtomicBoolean isRequested = new AtomicBoolean();
  private final List<Delivery> deliveries = new ArrayList<>();
  private final List<GatewayMessage.CallResponse> responses = new ArrayList<>();
  private final List<GatewayMessage.Event> events = new ArrayList<>();
  private long committedBatchNumber;
  private long mergedBytes;

  LinkWriter(Link link, OutboundQueue queue) {
    this.link = link;
    this.queue = queue;
  }

  /** Sends the published items with the link's next frame. Callable from any thread. */
  void requestFrame() {
    if (!isRequested.get() && !isRequested.getAndSet(true)) {
      link.requestFrame(this);
    }
  }

  @Override
  public void writeMessages() {
    isRequested.set(false);
    queue.takeItems(this);
    sendMergedItems();
  }

  @Override
  public void acceptItem(Object item, long number, int index) {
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
      deliveries.add(source.createDelivery(number));
      countItem(index);
    } else {
      sendMergedItems();
      link.send((Message) item);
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
