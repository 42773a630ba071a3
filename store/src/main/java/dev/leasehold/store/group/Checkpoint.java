package dev.leasehold.store.group;

/**
 * The changes of a state machine since its previous capture. Checkpoints are written and completed
 * in capture order. Keys never start with byte 0x00 or 0xFF, which the storage layer may use.
 */
public interface Checkpoint {
  /**
   * Writes the changes. Runs on a background thread while the state machine applies later entries.
   */
  void writeTo(StorageWriter writer);

  /**
   * Runs on the group's loop once {@code view} shows exactly this checkpoint; it need not be
   * flushed yet. The state machine takes over the reference.
   */
  void complete(StorageView view);
}
