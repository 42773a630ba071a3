package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.shard.leader.WorkerSession.Priority;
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

  // The limits of Priority.SHORT_QUEUE.
  private static final int SHORT_QUEUE_SIZE = 16;
  private static final int SMALL_INPUT_BYTES = 4 << 10;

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
  private int undeliveredContinuationCount;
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

  /**
   * A request must not overtake an earlier continuation, so it also waits for their backlog. Once
   * messages are in storage, those that cannot be delivered wait in a backlog, which takes no heap.
   */
  boolean hasRoom(boolean isRequest) {
    return isRequest
        ? requestWindowBytes < WINDOW_BYTES
            && continuationBacklog == null
            && (storedCount == 0 || requestWindowBytes == 0 || firstUndelivered == null)
        : continuationWindowBytes < WINDOW_BYTES
            && (storedCount == 0 || undeliveredContinuationCount == 0);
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
    while (current != null && firstUndelivered != null && prepareDelivery(current)) {
      QueuedInput input = firstUndelivered;
      firstUndelivered = input.next;
      input.isDelivered = true;
      countUndelivered(input, -1);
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

  /** Adds an input that the session already has, and that is older than the others. */
  void addDeliveredFirst(QueuedInput input) {
    input.queue = this;
    input.isDelivered = true;
    input.next = first;
    if (first == null) {
      last = input;
    } else {
      first.previous = input;
    }
    first = input;
    countInput(input, 1);
    countUndelivered(input, -1);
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

  /** Returns whether {@code current} takes the first undelivered input, and otherwise blocks. */
  private boolean prepareDelivery(WorkerSession current) {
    if (current.hasRoom(Priority.BULK)) {
      return true;
    }
    Priority priority = Priority.BULK;
    if (undeliveredContinuationCount > 0) {
      advanceContinuation();
      priority = Priority.CONTINUATION;
    } else if (size <= SHORT_QUEUE_SIZE
        && requireNonNull(firstUndelivered).getByteCount() <= SMALL_INPUT_BYTES) {
      priority = Priority.SHORT_QUEUE;
    }
    if (!current.hasRoom(priority)) {
      current.blockQueue(this, priority);
      return false;
    }
    return true;
  }

  /** Moves the first undelivered continuation ahead of the other undelivered inputs. */
  private void advanceContinuation() {
    QueuedInput overtaken = requireNonNull(firstUndelivered);
    if (isContinuation(overtaken)) {
      return;
    }
    QueuedInput input = overtaken;
    while (!isContinuation(input)) {
      input = requireNonNull(input.next);
    }
    remove(input);
    input.queue = this;
    input.previous = overtaken.previous;
    input.next = overtaken;
    if (overtaken.previous == null) {
      first = input;
    } else {
      overtaken.previous.next = input;
    }
    overtaken.previous = input;
    firstUndelivered = input;
    countInput(input, 1);
  }

  private static boolean isContinuation(QueuedInput input) {
    return input instanceof QueuedMessage message && !message.isRequest;
  }

  private void countUndelivered(QueuedInput input, int difference) {
    undeliveredContinuationCount += isContinuation(input) ? difference : 0;
  }

  private void releaseDelivery(QueuedInput input) {
    input.isDelivered = false;
    countUndelivered(input, 1);
    requireNonNull(session).releaseDelivery(input.getByteCount());
  }

  private void countInput(QueuedInput input, int sign) {
    size += sign;
    countUndelivered(input, sign);
    if (input instanceof QueuedMessage message) {
      int difference = sign * Math.max(MIN_WINDOW_BYTES_PER_MESSAGE, message.getByteCount());
      requestWindowBytes += message.isRequest ? difference : 0;
      continuationWindowBytes += message.isRequest ? 0 : difference;
      storedCount += message.isStored() ? sign : 0;
    }
  }
}
