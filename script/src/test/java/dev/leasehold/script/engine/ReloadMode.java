package dev.leasehold.script.engine;

/** What a {@link TestObject} does after each step. A script must behave the same in every mode. */
enum ReloadMode {
  NEVER,
  /** Discards the instance and loads it from all deltas. */
  FROM_DELTAS,
  /** Also writes a complete snapshot, and cuts the log when that is allowed. */
  FROM_SNAPSHOTS,
  /** Loads and replays the log in parts, as the destination of a handoff does. */
  FROM_PARTS
}
