package dev.leasehold.store.shard.leader;

import dev.leasehold.store.shard.state.StoredObject;
import org.jspecify.annotations.Nullable;

/**
 * The leader's state for an object that is owned or needs an owner: its unconsumed inputs in
 * arrival order, and where to deliver them.
 */
final class ObjectQueue {
  enum PlacementState {
    NONE,
    WAITING,
    WAITING_WITH_INPUT,
    ACQUIRING
  }

  final StoredObject object;
  PlacementState placementState = PlacementState.NONE;
  @Nullable QueuedInput first;
  int size;
  long byteCount;
  private @Nullable QueuedInput last;
  private @Nullable WorkerSession session;

  ObjectQueue(StoredObject object) {
    this.object = object;
  }

  /** Returns the open session that has the activation of the current epoch. */
  @Nullable WorkerSession getSession() {
    return session != null && session.isAttached() ? session : null;
  }

  /** Delivers all inputs, and later ones as they arrive, to {@code newSession}. */
  void startDelivery(WorkerSession newSession) {
    session = newSession;
    for (QueuedInput input = first; input != null; input = input.next) {
      newSession.deliver(input, object);
    }
  }

  void stopDelivery() {
    session = null;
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
    size++;
    byteCount += input.getPayloadLength();
    WorkerSession current = getSession();
    if (current != null) {
      current.deliver(input, object);
    }
  }

  void remove(QueuedInput input) {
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
    size--;
    byteCount -= input.getPayloadLength();
  }
}
