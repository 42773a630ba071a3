package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.StoredObject;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One registration's use of one link. Its states are resynchronizing, attached and closed, in that
 * order.
 */
final class WorkerSession extends LeaderTerm.BufferedOutput {
  private static final int MAX_FRAME_BYTES = 1 << 20;

  final Registration registration;

  /** The executor's claim, until the batches that it names are applied. */
  WorkerMessage.@Nullable Attach pendingAttach;

  int objectCredit;
  long byteCredit;

  /** Objects whose acquisition for this registration is proposed and not yet applied. */
  int acquiringCount;

  int loadPermille;
  boolean isDraining;

  /** Whether the lease was renewed recently enough to grant more objects. */
  boolean isResponsive = true;

  /** Whether the executor is much busier than its peers. */
  boolean isBusy;

  private final LeaderTerm term;
  private final Link link;
  private final List<Delivery> deliveries = new ArrayList<>();
  private int deliveryBytes;
  private long acknowledgedBatchNumber;
  private boolean isAttached;

  WorkerSession(LeaderTerm term, Link link, Registration registration) {
    this.term = term;
    this.link = link;
    this.registration = registration;
  }

  boolean isAttached() {
    return isAttached;
  }

  boolean isAvailable() {
    return isAttached && isResponsive && !isDraining;
  }

  int getObjectCount() {
    return registration.objects.size() + acquiringCount;
  }

  void attach() {
    pendingAttach = null;
    isAttached = true;
    acknowledgedBatchNumber = registration.getLastBatchNumber();
    send(
        new WorkerMessage.Attached(
            registration.id, acknowledgedBatchNumber, term.state.getSettings()));
  }

  void close() {
    isAttached = false;
    pendingAttach = null;
    deliveries.clear();
  }

  /** Sends {@code message} after the deliveries that precede it. */
  void send(WorkerMessage message) {
    flush();
    link.send(message);
  }

  void deliver(QueuedInput input, StoredObject object) {
    deliveries.add(input.toDelivery(object.id, object.getEpoch()));
    deliveryBytes += input.getPayloadLength() + 64;
    if (deliveryBytes >= MAX_FRAME_BYTES) {
      flush();
    } else {
      term.requestFlush(this);
    }
  }

  /** Sends {@code images} in frames of bounded size. */
  void sendGrant(List<ObjectImage> images) {
    List<ObjectImage> frame = new ArrayList<>();
    long frameBytes = 0;
    for (ObjectImage image : images) {
      long imageBytes = 0;
      for (byte[] segment : image.log()) {
        imageBytes += segment.length;
      }
      objectCredit--;
      byteCredit -= imageBytes;
      if (frameBytes + imageBytes > MAX_FRAME_BYTES && !frame.isEmpty()) {
        send(new WorkerMessage.Grant(frame));
        frame.clear();
        frameBytes = 0;
      }
      frameBytes += imageBytes;
      if (imageBytes > MAX_FRAME_BYTES) {
        image.log().forEach(segment -> send(new WorkerMessage.GrantPrefix(List.of(segment))));
        frame.add(new ObjectImage(image.header(), List.of()));
      } else {
        frame.add(image);
      }
    }
    if (!frame.isEmpty()) {
      send(new WorkerMessage.Grant(frame));
    }
  }

  @Override
  void flush() {
    if (isAttached
        && (!deliveries.isEmpty()
            || acknowledgedBatchNumber != registration.getLastBatchNumber())) {
      acknowledgedBatchNumber = registration.getLastBatchNumber();
      link.send(new WorkerMessage.Deliveries(acknowledgedBatchNumber, deliveries));
      deliveries.clear();
      deliveryBytes = 0;
    }
  }
}
