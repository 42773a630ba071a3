package dev.leasehold.store.group;

/**
 * The changes of a state machine since its previous capture. Checkpoints are written and completed
 * in capture order. Keys never start with byte 0x00 or 0xFF, which the storage layer may use.
 */
public interface Checkpoint {
  /**
   * Does a short step of the capture, and returns whether more remain. Call it on the group's loop
   * until it returns false, before {@link #writeTo}. Entries may be applied in between; they do not
   * affect the checkpoint.
   */
  default boolean continueCapture() {
    return false;
  }

  /** Does all remaining steps of the capture. */
  default void finishCapture() {
    boolean hasMore = true;
    while (hasMore) {
      hasMore = continueCapture();
    }
  }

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
