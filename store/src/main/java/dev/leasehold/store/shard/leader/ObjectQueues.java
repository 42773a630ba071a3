package dev.leasehold.store.shard.leader;

import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.StoredMessages;
import dev.leasehold.store.shard.state.StoredObject;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The queues of one term, and the attached sessions to which they deliver. An object refers to its
 * queue by {@link StoredObject#getAttachmentIndex}: a reference from each old object to a young
 * queue would lengthen every collection.
 */
final class ObjectQueues {
  private final List<@Nullable ObjectQueue> queues = new ArrayList<>();
  private final IntArrayList freeIndexes = new IntArrayList();
  private final List<WorkerSession> sessions = new ArrayList<>();
  private final Long2ObjectOpenHashMap<WorkerSession> sessionsByRegistration =
      new Long2ObjectOpenHashMap<>();

  private Consumer<ObjectQueue> refillAction = _ -> {};

  ObjectQueues() {
    queues.add(null);
  }

  /** Sets what moves messages from the backlogs of a queue into its windows. */
  void setRefillAction(Consumer<ObjectQueue> action) {
    refillAction = action;
  }

  /** Returns the attached sessions. */
  List<WorkerSession> getSessions() {
    return sessions;
  }

  void addSession(WorkerSession session) {
    sessions.add(session);
    sessionsByRegistration.put(session.registration.id, session);
  }

  void removeSession(WorkerSession session) {
    if (sessions.remove(session)) {
      sessionsByRegistration.remove(session.registration.id);
    }
  }

  void forEachQueue(Consumer<ObjectQueue> action) {
    for (int index = 1; index < queues.size(); index++) {
      ObjectQueue queue = queues.get(index);
      if (queue != null) {
        action.accept(queue);
      }
    }
  }

  @Nullable ObjectQueue findQueue(StoredObject object) {
    return queues.get(object.getAttachmentIndex());
  }

  /** Returns the attached session to which the leader delivers the inputs of {@code object}. */
  @Nullable WorkerSession findSession(StoredObject object) {
    ObjectQueue queue = findQueue(object);
    if (queue != null) {
      return queue.getSession();
    }
    Registration owner = object.getOwner();
    return owner == null ? null : sessionsByRegistration.get(owner.id);
  }

  ObjectQueue getQueue(StoredObject object) {
    ObjectQueue queue = findQueue(object);
    if (queue == null) {
      if (freeIndexes.isEmpty()) {
        freeIndexes.add(queues.size());
        queues.add(null);
      }
      queue = new ObjectQueue(object, findSession(object));
      object.setAttachmentIndex(freeIndexes.popInt());
      queues.set(object.getAttachmentIndex(), queue);
    }
    return queue;
  }

  /** Delivers all inputs of {@code object}, and later ones as they arrive, to {@code session}. */
  void startDelivery(StoredObject object, WorkerSession session, StoredMessages stored) {
    ObjectQueue queue = findQueue(object);
    if (queue != null) {
      queue.placementState = ObjectQueue.PlacementState.NONE;
      queue.setSession(session);
      resumeDelivery(queue, stored);
      removeIfUnused(queue);
    }
  }

  void resumeDelivery(ObjectQueue queue, StoredMessages stored) {
    queue.deliverInputs(stored);
    if (queue.hasBacklog()) {
      refillAction.accept(queue);
    }
  }

  void removeIfUnused(ObjectQueue queue) {
    if (!queue.hasInput() && queue.placementState == ObjectQueue.PlacementState.NONE) {
      queues.set(queue.object.getAttachmentIndex(), null);
      freeIndexes.add(queue.object.getAttachmentIndex());
      queue.object.setAttachmentIndex(0);
    }
  }
}
