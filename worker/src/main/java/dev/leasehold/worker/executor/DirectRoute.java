package dev.leasehold.worker.executor;

import dev.leasehold.protocol.object.DirectMessage;
import dev.leasehold.transport.DirectLink;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** The executor's end of a route. See {@link DirectMessage}. */
final class DirectRoute {
  /**
   * A gateway that leaves more than this unread loses its link, and starts again from snapshots.
   */
  private static final long MAX_UNSENT_BYTES = 16 << 20;

  final long id;
  final Activation activation;

  /** Negative, so that it differs from the {@link Delivery.Watch#gatewayNumber} of any leader. */
  final int gatewayNumber;

  /** The IDs in {@link ObjectWatches}, by the gateway's ID of the watch. */
  final Long2LongMap watchIds = new Long2LongOpenHashMap(2);

  /** Schedules the waiting signals of {@link #activation}. */
  final Runnable wakeTask;

  private final DirectLink link;
  private boolean isLost;

  DirectRoute(
      long id, Activation activation, DirectLink link, int gatewayNumber, Runnable wakeTask) {
    this.wakeTask = wakeTask;
    this.id = id;
    this.activation = activation;
    this.link = link;
    this.gatewayNumber = gatewayNumber;
  }

  boolean isLost() {
    return isLost;
  }

  void reportLoss() {
    isLost = true;
    link.send(new DirectMessage.RouteLost(id));
  }

  void sendUpdate(DirectMessage.Update update) {
    if (link.getUnsentBytes() > MAX_UNSENT_BYTES) {
      link.close();
    } else if (!isLost) {
      link.send(update);
    }
  }
}
