package dev.leasehold.store.shard.leader;

import dev.leasehold.store.shard.state.StoredObject;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queues of one term, by {@link StoredObject#getAttachmentIndex}. */
final class ObjectQueues {
  private final List<@Nullable ObjectQueue> queues = new ArrayList<>();
  private final IntArrayList freeIndexes = new IntArrayList();

  ObjectQueues() {
    queues.add(null);
  }

  @Nullable ObjectQueue findQueue(StoredObject object) {
    return queues.get(object.getAttachmentIndex());
  }

  /** Returns the attached session to which the leader delivers the inputs of {@code object}. */
  @Nullable WorkerSession findSession(StoredObject object) {
    ObjectQueue queue = findQueue(object);
    return queue == null ? null : queue.getSession();
  }

  ObjectQueue getQueue(StoredObject object) {
    ObjectQueue queue = findQueue(object);
    if (queue == null) {
      if (freeIndexes.isEmpty()) {
        freeIndexes.add(queues.size());
        queues.add(null);
      }
      queue = new ObjectQueue(object);
      object.setAttachmentIndex(freeIndexes.popInt());
      queues.set(object.getAttachmentIndex(), queue);
    }
    return queue;
  }

  void removeQueue(StoredObject object) {
    queues.set(object.getAttachmentIndex(), null);
    freeIndexes.add(object.getAttachmentIndex());
    object.setAttachmentIndex(0);
  }
}
