package dev.leasehold.store.shard.leader;

/** The leader's steps in a {@link dev.leasehold.transport.FailoverTimeline}, in their order. */
enum FailoverStep {
  // After a leader has failed.
  ELECTED,
  INPUTS_QUEUED,
  EXECUTOR_REATTACHED,

  // After a worker has failed.
  SUSPECTED,
  SUCCESSOR_CHOSEN,
  EXPIRY_PROPOSED,
  EXPIRY_APPLIED,
  GRANT_SENT
}
