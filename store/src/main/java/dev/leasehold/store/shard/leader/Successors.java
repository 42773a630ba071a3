package dev.leasehold.store.shard.leader;

import dev.leasehold.store.shard.state.StoredObject;
import org.jspecify.annotations.Nullable;

/** Names the executor that takes an object when its owner fails or drains. */
interface Successors {
  /** Returns whether {@code object} is so large or busy that it should get an idle executor. */
  boolean needsIdleExecutor(StoredObject object);

  /**
   * Returns the successor of {@code object}, which must have an owner, or null if no other worker
   * is available. It takes constant time and ignores credit. The result is an available executor of
   * another worker than the owner. All objects of a group on one owner get the same result.
   */
  @Nullable WorkerSession findSuccessor(StoredObject object);

  /**
   * As {@link #findSuccessor}, for an object that is large or busy, or needs a standby. It prefers
   * an idle executor in another zone. Both methods then return this executor for the object and its
   * group for as long as the executor is available and the owner stays the same.
   */
  @Nullable WorkerSession reserveSuccessor(StoredObject object);
}
