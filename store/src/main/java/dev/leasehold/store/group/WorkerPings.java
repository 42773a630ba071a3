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

  private record ReceivedPing(LinkMessage.Ping ping, long receiveNanos) {}

  /**
   * A worker whose connection closes counts until its ping expires, which gives it time to
   * reconnect.
   */
  private final Map<String, ReceivedPing> latestPings = new ConcurrentHashMap<>();

  void addPing(LinkMessage.Ping ping, long nowNanos) {
    latestPings.put(ping.nodeName(), new ReceivedPing(ping, nowNanos));
  }

  List<LinkMessage.Ping> listRecentPings(long nowNanos) {
    latestPings.values().removeIf(received -> nowNanos - received.receiveNanos() > TIMEOUT_NANOS);
    return latestPings.values().stream().map(ReceivedPing::ping).toList();
  }
}
