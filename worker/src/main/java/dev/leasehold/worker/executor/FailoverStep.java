package dev.leasehold.worker.executor;

/** A successor's steps in a {@link dev.leasehold.transport.FailoverTimeline}. */
enum FailoverStep {
  GRANT_RECEIVED,
  LOADED
}
