package dev.leasehold.store.shard.leader;

/** The leader's steps in a {@link dev.leasehold.transport.FailoverTimeline}, in their order. */
enum FailoverStep {
  SUSPECTED,
  SUCCESSOR_CHOSEN,
  EXPIRY_PROPOSED,
  EXPIRY_APPLIED,
  GRANT_SENT
}
