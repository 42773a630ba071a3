package dev.leasehold.worker.executor;

/** A successor's steps in a {@link dev.leasehold.transport.FailoverTimeline}. */
enum FailoverStep {
  LOG_REQUESTED,
  LOG_RECEIVED,
  COPY_PREPARED,
  GRANT_RECEIVED,
  LOADED
}
