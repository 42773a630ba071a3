package dev.leasehold.worker.executor;

import dev.leasehold.script.view.SpatialEncoder;
import dev.leasehold.script.view.ViewValue;

/**
 * Chooses how long after a multiple of its interval a zone runs its frames.
 *
 * <p>If all zones ran them together, every gateway would update all its clients in one burst, whose
 * length adds to their delay. But a client near a border should get one message for all zones in
 * sight, so neighbors must run theirs at nearly the same time. The frame therefore sweeps across
 * the world along x. See journal/decisions/execution/frame-phase.md.
 */
final class FramePhase {
  /** The share of the interval that the sweep takes for a distance of one radius. */
  private static final double SHARE_PER_RADIUS = 0.016;

  /** The offset rises to this share of the interval, and then falls again, so it has no jump. */
  private static final double MAX_SHARE = 0.75;

  private FramePhase() {}

  /** {@code value} is that of a spatial view of {@code objectId} with the given {@code radius}. */
  static int computeOffsetMillis(
      String objectId, ViewValue value, boolean hasNeighbors, double radius, int intervalMillis) {
    double share =
        hasNeighbors
            ? SHARE_PER_RADIUS * SpatialEncoder.estimateMedianX(value) / radius
            : objectId.hashCode() * Math.PI;
    return (int) (intervalMillis * Math.abs(Math.IEEEremainder(share, 2 * MAX_SHARE)));
  }
}
