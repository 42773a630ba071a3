package dev.leasehold.store.group;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A leader's access to consensus, valid for one term. Methods and callbacks run on the group's
 * loop, and callbacks never run from within the call.
 */
public interface ReplicatedLog {
  /**
   * Appends {@code entry} in this term. A prefix of the term's proposals is committed, in order,
   * and reaches {@link StateMachine#apply}. If a proposal is not committed, the term ends. The
   * caller bounds the number of proposals in flight.
   */
  void propose(byte[] entry);

  /** As {@link #propose}, but {@code encoder} may run on another thread. */
  default void proposeLater(Supplier<byte[]> encoder, long estimatedBytes) {
    propose(encoder.get());
  }

  /**
   * Returns false if every proposal is on the local disk. Otherwise {@code callback} runs after the
   * next write, unless a later call replaces it.
   */
  default boolean awaitWrites(Runnable callback) {
    return false;
  }

  /**
   * Runs {@code callback} once a quorum has confirmed, after this call began, that the term is
   * current. Otherwise the term ends.
   */
  void confirmLeadership(Runnable callback);

  /**
   * Returns a wall-clock time that the clocks of a majority of replicas have reached, or 0 if none
   * is known.
   */
  long getMajorityTimeMillis();

  /** Returns that time with its uncertainty, which is 0 if the log can read every clock. */
  default StoreTime getStoreTime() {
    return new StoreTime(getMajorityTimeMillis(), 0);
  }

  /** Returns the size of the largest entry that every replica's heap can take, also as leader. */
  default long getMaxEntryBytes() {
    return Long.MAX_VALUE;
  }

  /** Asks another replica to take over. Does nothing if there is none. */
  void transferLeadership();

  /**
   * Captures a checkpoint before returning. Once it is complete, {@code callback} gets its view,
   * with a reference to close.
   */
  void forceCheckpoint(Consumer<StorageView> callback);
}
