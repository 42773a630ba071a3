package dev.leasehold.store.node;

import java.util.concurrent.TimeUnit;

/**
 * Tells whether a leader's slowness comes from its node or from its role. A leader's own load can
 * cause packet loss and slow its processors, and an idle follower then always looks better. If the
 * successor of a slow leader shows such a symptom at once, another transfer would not help either.
 */
final class SlownessHistory {
  /** How long the symptom must be absent before it counts against the node again. */
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** The predecessor's resignation is known within this time. */
  private static final long HANDOVER_NANOS = TimeUnit.SECONDS.toNanos(2);

  private long term;
  private long termStartNanos;
  private boolean followsSlowLeader;
  private long retentionEndNanos;

  /** Call it in each round in which this node leads. */
  void recordRound(long currentTerm, boolean hasPeerResigned, long nowNanos) {
    if (currentTerm != term) {
      term = currentTerm;
      termStartNanos = nowNanos;
      retentionEndNanos = nowNanos;
      followsSlowLeader = false;
    }
    followsSlowLeader |= hasPeerResigned && nowNanos - termStartNanos < HANDOVER_NANOS;
  }

  /** Records {@code symptom}, and returns whether it would follow the leadership to any node. */
  boolean isCausedByLoad(LeaderPolicy.Symptom symptom, long nowNanos) {
    if (symptom.onsetNanos == 0) {
      return false;
    }
    if (nowNanos - retentionEndNanos < 0
        || (followsSlowLeader && nowNanos - termStartNanos < symptom.onsetNanos)) {
      retentionEndNanos = nowNanos + RETENTION_NANOS;
      return true;
    }
    return false;
  }
}
