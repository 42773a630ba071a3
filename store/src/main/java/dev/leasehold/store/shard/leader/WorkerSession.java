package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.StoredObject;
import dev.leasehold.transport.Link;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One registration's use of one link. Its states are resynchronizing, attached and closed, in that
 * order.
 */
final class WorkerSession extends FramePacer.Output {
  private static final int MAX_FRAME_BYTES = 1 << 20;

  /**
   * Limits the delivered inputs that are not consumed, and so the sum of the executor's mailboxes.
   * Congested objects leave room for the others.
   */
  enum Priority {
    /** A response or exchange message, which the executor's held requests may be waiting for. */
    CONTINUATION(64 << 20),
    /** A small input of an object that has few. */
    SHORT_QUEUE(56 << 20),
    BULK(48 << 20);

    private final long maxWindowBytes;

    Priority(long maxWindowBytes) {
      this.maxWindowBytes = maxWindowBytes;
    }
  }

  /** Below this, committed batches are acknowledged with the next deliveries, or by a timer. */
  private static final int MAX_UNACKNOWLEDGED_BYTES = 32 << 10;

  final Registration registration;

  /** The executor's claim, until the batches that it names are applied. */
  WorkerMessage.@Nullable Attach pendingAttach;

  /** Objects of other registrations that this executor has or will get a copy of. */
  int preloadedCount;

  // The objects that the executor was chosen for in this round of the ExecutorSelector.
  int recentObjectCount;
  int recentHeavyCount;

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
  private final Map<Priority, SequencedSet<ObjectQueue>> blockedQueues =
      new EnumMap<>(Priority.class);

  /** Evaluated on the socket thread. */
  private List<Supplier<Delivery>> deliveries = new ArrayList<>();

  /** When a new registration first offered credit; null before that, and after a reconnect. */
  private @Nullable Long startNanos;

  private boolean isNewRegistration;
  private int objectCredit;
  private long byteCredit;
  private long windowBytes;
  private long unacknowledgedBytes;
  private int deliveryBytes;
  private long acknowledgedBatchNumber;
  private boolean isAttached;
  private boolean hasSentRecently;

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

  boolean hasCredit() {
    return objectCredit > 0 && byteCredit > 0;
  }

  void addCredit(int objectCount, long byteCount) {
    objectCredit += objectCount;
    byteCredit += byteCount;
    if (isNewRegistration && startNanos == null) {
      startNanos = term.loop.getNanoTime();
    }
  }

  void spendCredit(StoredObject object) {
    objectCredit--;
    byteCredit -= object.getLogLength();
  }

  /** Returns whether the executor began to take objects after {@code timeNanos}. */
  boolean isNewerThan(long timeNanos) {
    return startNanos != null && startNanos - timeNanos > 0;
  }

  void attach() {
    isNewRegistration = requireNonNull(pendingAttach).registrationId() == 0;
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
    blockedQueues.clear();
  }

  /** Sends {@code message} after the deliveries that precede it. */
  void send(WorkerMessage message) {
    sendDeliveries();
    link.send(message);
  }

  boolean hasRoom(Priority priority) {
    return windowBytes < priority.maxWindowBytes;
  }

  /** Resumes the deliveries of {@code queue} once the window has room for {@code priority}. */
  void blockQueue(ObjectQueue queue, Priority priority) {
    blockedQueues.computeIfAbsent(priority, _ -> new LinkedHashSet<>()).add(queue);
  }

  boolean isBlocking(ObjectQueue queue) {
    return blockedQueues.values().stream().anyMatch(blocked -> blocked.contains(queue));
  }

  long getWindowBytes() {
    return windowBytes;
  }

  void addDelivery(Supplier<Delivery> delivery, int byteCount) {
    deliveries.add(delivery);
    deliveryBytes += byteCount;
    windowBytes += byteCount;
    if (deliveryBytes >= MAX_FRAME_BYTES) {
      sendDeliveries();
    } else {
      term.frames.requestFrame(this);
    }
  }

  void releaseDelivery(int byteCount) {
    windowBytes -= byteCount;
    if (!blockedQueues.isEmpty()) {
      term.frames.requestFrame(this);
    }
  }

  void countCommittedBatch(int byteCount) {
    unacknowledgedBytes += byteCount;
    if (unacknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES) {
      term.frames.requestFrame(this);
    }
  }

  /** Acknowledges batches if no frame has done so since the previous call. */
  void acknowledgeIfIdle() {
    if (!hasSentRecently) {
      sendDeliveries();
    }
    hasSentRecently = false;
  }

  /** Sends {@code images} in frames of bounded size. */
  void sendImages(
      List<ObjectImage> images, Function<List<ObjectImage>, WorkerMessage> createMessage) {
    List<ObjectImage> frame = new ArrayList<>();
    long frameBytes = 0;
    for (ObjectImage image : images) {
      long imageBytes = image.countLogBytes();
      if (frameBytes + imageBytes > MAX_FRAME_BYTES && !frame.isEmpty()) {
        send(createMessage.apply(frame));
        frame = new ArrayList<>();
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
      send(createMessage.apply(frame));
    }
  }

  @Override
  int sendFrame() {
    if (!blockedQueues.isEmpty()) {
      List.copyOf(blockedQueues.keySet()).forEach(this::resumeQueues);
    }
    int itemCount = deliveries.size();
    sendDeliveries();
    return itemCount;
  }

  private void resumeQueues(Priority priority) {
    SequencedSet<ObjectQueue> blocked = requireNonNull(blockedQueues.get(priority));
    while (!blocked.isEmpty() && hasRoom(priority)) {
      term.queues.resumeDelivery(blocked.removeFirst(), term.state.messages.stored);
    }
    if (blocked.isEmpty()) {
      blockedQueues.remove(priority);
    }
  }

  private void sendDeliveries() {
    if (!isAttached
        || (deliveries.isEmpty() && acknowledgedBatchNumber == registration.getLastBatchNumber())) {
      return;
    }
    acknowledgedBatchNumber = registration.getLastBatchNumber();
    List<Supplier<Delivery>> sent = deliveries;
    deliveries = new ArrayList<>(Math.min(2 * sent.size(), 256));
    deliveryBytes = 0;
    unacknowledgedBytes = 0;
    hasSentRecently = true;
    link.send(
        new WorkerMessage.Deliveries(
            acknowledgedBatchNumber,
            new AbstractList<>() {
              @Override
              public Delivery get(int index) {
                return sent.get(index).get();
              }

              @Override
              public int size() {
                return sent.size();
              }
            }));
  }
}
