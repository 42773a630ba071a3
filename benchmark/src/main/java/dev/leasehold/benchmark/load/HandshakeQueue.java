package dev.leasehold.benchmark.load;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Limits the concurrent handshakes of one thread. Real players each have a processor for TLS, but
 * simulated ones share one: thousands of handshakes at once would all time out and start again.
 * Time in this queue counts in the latency of commands.
 *
 * <p>Real players do not wait for each other's handshakes, and the client libraries try another
 * gateway after a second. So one slow gateway must not come to hold all of these handshakes: a
 * reconnecting client avoids a gateway that has its share.
 */
final class HandshakeQueue {
  /** Admits at once the players that one thread has on one of 20 gateways. */
  static final int MAX_RUNNING_COUNT = 256;

  private final ArrayDeque<Runnable> waitingStarts = new ArrayDeque<>();
  private final Map<URI, Integer> runningCountsByGateway = new HashMap<>();
  private int runningCount;

  boolean hasFullShare(URI gatewayUrl, int gatewayCount) {
    return runningCountsByGateway.getOrDefault(gatewayUrl, 0)
        >= Math.ceilDiv(MAX_RUNNING_COUNT, gatewayCount);
  }

  void adjustRunningCount(URI gatewayUrl, int difference) {
    runningCountsByGateway.merge(gatewayUrl, difference, Integer::sum);
  }

  /** Runs {@code start} now or later. Each start must lead to one {@link #endHandshake}. */
  void startHandshake(Runnable start) {
    if (runningCount < MAX_RUNNING_COUNT) {
      runningCount++;
      start.run();
    } else {
      waitingStarts.add(start);
    }
  }

  /** Passes the next start to {@code executor}, because a start can end within its own call. */
  void endHandshake(Executor executor) {
    Runnable next = waitingStarts.poll();
    if (next == null) {
      runningCount--;
    } else {
      executor.execute(next);
    }
  }
}
