package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the objects of one registration that keep calling one peer, and reports them to the leader,
 * which groups them and may move them to that peer. See
 * journal/decisions/execution/local-delivery.md.
 */
final class AffinityTracker {
  /**
   * The consecutive requests to one peer that justify the move of a small and rarely used object.
   */
  private static final int MIN_STREAK = 2;

  // A move costs more for a large object, and delays more inputs of a busy one. Each of these
  // amounts requires one more request.
  private static final int LOG_BYTES_PER_REQUEST = 8 << 10;
  private static final int RECENT_TURNS_PER_REQUEST = 16;

  /** Limits the share of the executor's and the shard's work that moves can take. */
  private static final int REQUESTS_PER_MOVE = 14;

  private static final int MAX_CREDIT_COUNT = 64 * REQUESTS_PER_MOVE;

  /** The callers of a peer with this many recent turns are too many to fail over together. */
  private static final int POPULAR_TURN_COUNT = 4_000;

  /** Moves relieve only the store, so an executor with a higher load has no time for them. */
  private static final int MAX_LOAD_PERMILLE = 850;

  private final List<WorkerMessage.MoveRequest> requests = new ArrayList<>();
  private int creditCount;

  /**
   * Counts a call or send of {@code sender} to the single object {@code targetId}.
   *
   * @param target null unless it is on this executor
   */
  void countSentRequest(Activation sender, String targetId, @Nullable Activation target) {
    int hash = targetId.hashCode();
    boolean isReported = target != null && hash == sender.reportedPeerHash;
    sender.peerStreak = isReported ? 0 : hash == sender.peerHash ? sender.peerStreak + 1 : 1;
    sender.peerHash = hash;
    sender.isPeerLocal = target != null;
    creditCount = Math.min(creditCount + 1, MAX_CREDIT_COUNT);
    if (sender.peerStreak >= MIN_STREAK && sender.peerStreak >= getRequiredStreak(sender)) {
      boolean isPopular = target != null && target.cost.getTurnCount() >= POPULAR_TURN_COUNT;
      sender.dominantPeerId = isPopular ? sender.objectId : targetId;
    }
  }

  /** An object that others call stays, so that they can follow it. */
  static void countReceivedRequest(Activation target, String senderId) {
    if (target.peerStreak > 0 && senderId.hashCode() != target.peerHash) {
      target.peerStreak = 0;
    }
  }

  /** Call this when {@code activation} has a dominant peer. */
  void requestMove(Activation activation) {
    String peerId = requireNonNull(activation.dominantPeerId);
    activation.dominantPeerId = null;
    // A move gains at once, and the report of a local peer only at the next failover or transfer.
    int reservedCount = activation.isPeerLocal ? MAX_CREDIT_COUNT / 2 : 0;
    if (creditCount - reservedCount >= REQUESTS_PER_MOVE
        && activation.peerStreak >= MIN_STREAK
        && (activation.peerHash == peerId.hashCode() || peerId.equals(activation.objectId))) {
      creditCount -= REQUESTS_PER_MOVE;
      activation.peerStreak = 0;
      activation.reportedPeerHash = activation.isPeerLocal ? activation.peerHash : 0;
      requests.add(new WorkerMessage.MoveRequest(activation.objectId, peerId));
    }
  }

  /** Adds the requests to a frame that is sent anyway. A congested leader gets none. */
  void sendRequests(Link link, int loadPermille) {
    if (!requests.isEmpty() && loadPermille <= MAX_LOAD_PERMILLE && !link.isPeerCongested()) {
      link.send(new WorkerMessage.MoveRequests(requests));
    }
    requests.clear();
  }

  private static long getRequiredStreak(Activation activation) {
    return MIN_STREAK
        + activation.getLog().getLogBytes() / LOG_BYTES_PER_REQUEST
        + activation.cost.getTurnCount() / RECENT_TURNS_PER_REQUEST;
  }
}
