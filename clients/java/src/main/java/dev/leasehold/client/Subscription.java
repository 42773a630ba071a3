package dev.leasehold.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A subscription to one object's events, resumed after every reconnect.
 *
 * <p>The listener runs on a thread of its own, one notification at a time, so it may block and make
 * calls. If it falls 10,000 events behind, those are replaced by a gap.
 */
public final class Subscription implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);
  private static final int MAX_QUEUED_NOTIFICATIONS = 10_000;

  final String objectId;
  final CompletableFuture<Subscription> started = new CompletableFuture<>();

  private final Consumer<Notification> listener;
  private final Consumer<Subscription> unsubscriber;
  private final Queue<Notification> queue = new ArrayDeque<>();

  /** The last event ID received; null until the server has chosen the starting position. */
  private @Nullable Long receivedEventId;

  private long deliveredEventId;
  private boolean draining;
  private boolean closed;

  Subscription(
      String objectId,
      @Nullable Long afterEventId,
      Consumer<Notification> listener,
      Consumer<Subscription> unsubscriber) {
    this.objectId = objectId;
    this.receivedEventId = afterEventId;
    this.listener = listener;
    this.unsubscriber = unsubscriber;
  }

  /** Ends the subscription. A listener invocation that has already begun may still be running. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      queue.clear();
    }
    unsubscriber.accept(this);
  }

  synchronized ObjectNode createRequest() {
    ObjectNode request = Json.createRequest("subscribe").put("object", objectId);
    return receivedEventId == null ? request : request.put("after", receivedEventId);
  }

  synchronized void confirmStart(long afterEventId) {
    if (started.complete(this)) {
      receivedEventId = afterEventId;
      deliveredEventId = afterEventId;
    }
  }

  /** Skips events that were not meant for this client. */
  synchronized void advancePosition(long afterEventId) {
    if (started.isDone()) {
      receivedEventId = afterEventId;
    }
  }

  void reportFailure(LeaseholdException error) {
    if (!started.completeExceptionally(error)) {
      enqueueNotification(new Notification.Failure(error));
    }
  }

  synchronized void enqueueNotification(Notification notification) {
    // Until the start is confirmed, notifications belong to an earlier subscription to the object.
    if (closed || !started.isDone() || receivedEventId == null) {
      return;
    }
    if (queue.size() == MAX_QUEUED_NOTIFICATIONS) {
      queue.clear();
      queue.add(new Notification.Gap(deliveredEventId + 1, receivedEventId));
    }
    receivedEventId = getLastEventId(notification, receivedEventId);
    queue.add(notification);
    if (!draining) {
      draining = true;
      Threads.CALLBACKS.execute(this::drainQueue);
    }
  }

  private void drainQueue() {
    for (Notification next = pollNotification(); next != null; next = pollNotification()) {
      try {
        listener.accept(next);
      } catch (Throwable e) {
        // If this thread ended, no other would start, and delivery would stop.
        LOG.error("Listener for {} threw", objectId, e);
      }
    }
  }

  private synchronized @Nullable Notification pollNotification() {
    Notification next = queue.poll();
    if (next == null) {
      draining = false;
    } else {
      deliveredEventId = getLastEventId(next, deliveredEventId);
    }
    return next;
  }

  private static long getLastEventId(Notification notification, long previousEventId) {
    if (notification instanceof Notification.Event event) {
      return event.eventId();
    }
    return notification instanceof Notification.Gap gap ? gap.to() : previousEventId;
  }
}
