package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the objects of one registration that keep calling one peer on another executor, and asks
 * the leader to move them there. See journal/decisions/execution/local-delivery.md.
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

  private static final int MAX_BURST_MOVE_COUNT = 32;

  /** Moves relieve only the store, so an executor with a higher load has no time for them. */
  private static final int MAX_LOAD_PERMILLE = 850;

  private final List<WorkerMessage.MoveRequest> requests = new ArrayList<>();
  private int creditCount;

  /** Counts a call or send of {@code sender} to the single object {@code targetId}. */
  void countSentRequest(Activation sender, String targetId, boolean isLocal) {
    int hash = targetId.hashCode();
    sender.peerStreak = isLocal ? 0 : hash == sender.peerHash ? sender.peerStreak + 1 : 1;
    sender.peerHash = hash;
    sender.isPeerLocal = isLocal;
    creditCount = Math.min(creditCount + 1, MAX_BURST_MOVE_COUNT * REQUESTS_PER_MOVE);
    if (sender.peerStreak >= MIN_STREAK && sender.peerStreak >= getRequiredStreak(sender)) {
      sender.dominantPeerId = targetId;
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
    if (creditCount >= REQUESTS_PER_MOVE
        && activation.peerStreak >= MIN_STREAK
        && activation.peerHash == peerId.hashCode()) {
      creditCount -= REQUESTS_PER_MOVE;
      activation.peerStreak = 0;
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
