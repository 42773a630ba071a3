package dev.leasehold.worker.executor;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the objects that leave one registration when it drains, and asks the leader to move them.
 * They run until the leader asks for their release.
 */
final class OutgoingMoves {
  /** A request may be refused or lost without an answer. The leader ignores a repeated one. */
  private static final long REPEAT_INTERVAL_NANOS = 1_000_000_000L;

  private OutgoingMoves() {}

  static void requestMoves(
      ActivationTable activations, int objectCount, Link link, TurnClock clock) {
    List<WorkerMessage.MoveRequest> requests = new ArrayList<>();
    for (Activation activation : activations.listActivations()) {
      if (requests.size() >= objectCount) {
        break;
      }
      if (!activation.isDeactivationRequested()
          && clock.getNanoTime() - activation.nextMoveRequestNanos >= 0) {
        activation.nextMoveRequestNanos = clock.getNanoTime() + REPEAT_INTERVAL_NANOS;
        requests.add(new WorkerMessage.MoveRequest(activation.objectId, null));
      }
    }
    if (!requests.isEmpty()) {
      link.send(new WorkerMessage.MoveRequests(requests));
    }
  }
}
