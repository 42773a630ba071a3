package dev.leasehold.protocol.shard;

/** What a running import asks the shards to delay. */
public enum ImportPhase {
  /** The IDs of the file are not all reserved yet, so no absent object gets an owner. */
  RESERVING,

  /** Imported objects start their ticks and timers only at their first input. */
  WRITING,

  ENDED
}
