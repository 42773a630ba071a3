package dev.leasehold.store.shard.state;

/** Learns of every change to the rows that a range move copies. It must not change the state. */
public interface ChangeListener {
  /** Precedes each change to the header or log of {@code handle}. */
  void onObjectChanging(int handle);

  void onHandleFreed(int handle);

  void onCallSaved(StoredCallKey call, CallTable.SavedCall saved);

  /** Follows the addition or deletion of the dead letter with the storage key {@code key}. */
  void onDeadLetterChanged(byte[] key);
}
