package dev.leasehold.store.shard.leader;

/**
 * An unowned object passes these in order, and may skip any of the first three that follow {@link
 * #NONE}. An object whose lease is expiring goes straight to {@link #ACQUIRING}.
 */
enum PlacementState {
  NONE,
  READING_HEADER,
  WAITING,
  WAITING_WITH_INPUT,
  ACQUIRING
}
