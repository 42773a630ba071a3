package dev.leasehold.store.group;

import dev.leasehold.protocol.shard.LinkMessage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The workers and gateways that reach a store node, by which leadership follows reachability.
 * Thread-safe.
 */
final class WorkerPings {
  private static final long TIMEOUT_NANOS = 700_000_000L;

  // With many senders, those that use no shard of the node together send it 1,000 pings a second.
  private static final int DELAY_MILLIS_PER_SENDER = 1;
  private static final int USUAL_INTERVAL_MILLIS =
      (int) (LinkMessage.Ping.MAX_INTERVAL_NANOS / 1_000_000);

  private record ReceivedPing(LinkMessage.Ping ping, long expiryNanos) {}

  /**
   * A worker whose connection closes counts until its ping expires, which gives it time to
   * reconnect.
   */
  private final Map<String, ReceivedPing> latestPings = new ConcurrentHashMap<>();

  /** {@code usesLocalShard} is false if only the control group's leadership depends on the ping. */
  LinkMessage.Pong answerPing(LinkMessage.Ping ping, boolean usesLocalShard, long nowNanos) {
    int delayMillis =
        usesLocalShard
            ? 0
            : Math.max(0, DELAY_MILLIS_PER_SENDER * latestPings.size() - USUAL_INTERVAL_MILLIS);
    latestPings.put(
        ping.nodeName(),
        new ReceivedPing(ping, nowNanos + TIMEOUT_NANOS + 1_000_000L * delayMillis));
    return new LinkMessage.Pong(delayMillis);
  }

  List<LinkMessage.Ping> listRecentPings(long nowNanos) {
    latestPings.values().removeIf(received -> nowNanos - received.expiryNanos() > 0);
    return latestPings.values().stream().map(ReceivedPing::ping).toList();
  }
}
