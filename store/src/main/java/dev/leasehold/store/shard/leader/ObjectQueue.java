package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.shard.state.StoredMessages;
import dev.leasehold.store.shard.state.StoredObject;
import org.jspecify.annotations.Nullable;

/**
 * The leader's state for an object that has unconsumed inputs or needs an owner. Most exist for a
 * few milliseconds, so they never reach the old generation.
 *
 * <p>The list holds, in arrival order, the clients' calls and a window of messages. That bounds the
 * object's mailbox in its executor. Requests and continuations have separate windows, so that a
 * response never waits behind a backlog of requests.
 */
final class ObjectQueue {
  /** For requests, and again for continuations. Each message counts as at least a 1,024th of it. */
  private static final int WINDOW_BYTES = 1 << 20;

  private static final int MIN_WINDOW_BYTES_PER_MESSAGE = WINDOW_BYTES / 1024;

  /** An unowned object passes these in order, possibly without one of the two that wait. */
  enum PlacementState {
    NONE,
    WAITING,
    WAITING_WITH_INPUT,
    ACQUIRING,
    GRANTING
  }

  final StoredObject object;
  PlacementState placementState = PlacementState.NONE;
  @Nullable QueuedInput first;
  int size;

  /** The messages of the list that are in storage. */
  int storedCount;

  private int requestWindowBytes;
  private int continuationWindowBytes;
  private @Nullable Backlog requestBacklog;
  private @Nullable Backlog continuationBacklog;
  private @Nullable QueuedInput last;
  private @Nullable QueuedInput firstUndelivered;
  private @Nullable WorkerSession session;

  ObjectQueue(StoredObject object, @Nullable WorkerSession session) {
    this.object = object;
    this.session = session;
  }

  /** Returns the open session that has the activation of the current epoch. */
  @Nullable WorkerSession getSession() {
    return session != null && session.isAttached() ? session : null;
  }

  boolean hasInput() {
    return size > 0 || hasBacklog();
  }

  boolean hasBacklog() {
    return requestBacklog != null || continuationBacklog != null;
  }

  boolean hasStoredMessages() {
    return storedCount > 0
        || (requestBacklog != null && requestBacklog.mayHaveStored())
        || (continuationBacklog != null && continuationBacklog.mayHaveStored());
  }

  /** A request must not overtake an earlier continuation, so it also waits for their backlog. */
  boolean hasRoom(boolean isRequest) {
    return isRequest
        ? requestWindowBytes < WINDOW_BYTES && continuationBacklog == null
        : continuationWindowBytes < WINDOW_BYTES;
  }

  boolean isHalfEmpty(boolean isRequest) {
    return (isRequest ? requestWindowBytes : continuationWindowBytes) <= WINDOW_BYTES / 2;
  }

  @Nullable Backlog findBacklog(boolean isRequest) {
    return isRequest ? requestBacklog : continuationBacklog;
  }

  Backlog getBacklog(boolean isRequest) {
    Backlog backlog = findBacklog(isRequest);
    if (backlog == null) {
      backlog = new Backlog();
      setBacklog(isRequest, backlog);
    }
    return backlog;
  }

  void setBacklog(boolean isRequest, @Nullable Backlog backlog) {
    if (isRequest) {
      requestBacklog = backlog;
    } else {
      continuationBacklog = backlog;
    }
  }

  /** Makes every input undelivered, for {@code newSession} to get from {@link #deliverInputs}. */
  void setSession(@Nullable WorkerSession newSession) {
    for (QueuedInput input = first; input != null && input.isDelivered; input = input.next) {
      releaseDelivery(input);
    }
    firstUndelivered = first;
    session = newSession;
  }

  /** Delivers as many of the undelivered inputs as the session takes. */
  void deliverInputs(StoredMessages stored) {
    WorkerSession current = getSession();
    while (current != null && firstUndelivered != null && current.reserveDelivery(this)) {
      QueuedInput input = firstUndelivered;
      firstUndelivered = input.next;
      input.isDelivered = true;
      input.deliverTo(current, object.getEpoch(), stored);
    }
  }

  void add(QueuedInput input) {
    input.queue = this;
    input.previous = last;
    if (last == null) {
      first = input;
    } else {
      last.next = input;
    }
    last = input;
    if (firstUndelivered == null) {
      firstUndelivered = input;
    }
    countInput(input, 1);
  }

  void remove(QueuedInput input) {
    if (input.isDelivered) {
      releaseDelivery(input);
    } else if (input.equals(firstUndelivered)) {
      firstUndelivered = input.next;
    }
    if (input.previous == null) {
      first = input.next;
    } else {
      input.previous.next = input.next;
    }
    if (input.next == null) {
      last = input.previous;
    } else {
      input.next.previous = input.previous;
    }
    input.queue = null;
    input.previous = null;
    input.next = null;
    countInput(input, -1);
  }

  private void releaseDelivery(QueuedInput input) {
    input.isDelivered = false;
    requireNonNull(session).releaseDelivery(input.getByteCount());
  }

  private void countInput(QueuedInput input, int sign) {
    size += sign;
    if (input instanceof QueuedMessage message) {
      int difference = sign * Math.max(MIN_WINDOW_BYTES_PER_MESSAGE, message.getByteCount());
      requestWindowBytes += message.isRequest ? difference : 0;
      continuationWindowBytes += message.isRequest ? 0 : difference;
      storedCount += message.isStored() ? sign : 0;
    }
  }
}
