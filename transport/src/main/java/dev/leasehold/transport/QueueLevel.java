package dev.leasehold.transport;

/** How long messages wait on the way to a shard's sequencer, and who must yield because of it. */
public enum QueueLevel {
  /** The leader has spare capacity. */
  SHORT,

  /** Backlog work yields: ticks, timers, range copies and other bulk jobs. */
  CONGESTED,

  /** That has not been enough, so gateways may limit commands too. */
  OVERLOADED
}
