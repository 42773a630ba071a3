package dev.leasehold.script;

/** What an object's shard requires of its new steps. A replay does not depend on it. */
public interface StoreConstraints {
  StoreConstraints NONE = new StoreConstraints() {};

  /** Lower IDs may belong to handlers that the shard has lost, whose responses can still arrive. */
  default long getMinHandlerId() {
    return 0;
  }

  /** Limits the sum of a step's changes, effects and result. */
  default long getMaxTurnBytes() {
    return Long.MAX_VALUE;
  }
}
