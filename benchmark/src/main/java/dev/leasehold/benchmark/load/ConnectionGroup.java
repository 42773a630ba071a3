package dev.leasehold.benchmark.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one event loop. Commands fall due as a Poisson process, whatever the server
 * does, and go to the connections in rotation.
 */
final class ConnectionGroup implements SocketPool.Listener {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int CONCURRENT_HANDSHAKE_COUNT = 32;
  private static final long LIVENESS_INTERVAL_MILLIS = 250;

  /** At high rates, commands are sent in batches to save CPU. Their latency includes the wait. */
  private static final long BATCH_INTERVAL_NANOS = 1_000_000;

  private final EventLoop loop;
  private final RandomGenerator arrivalRandom;
  private final Violations violations;
  private final List<ClientConnection> connections = new ArrayList<>();
  private int startedConnectionCount;
  private int nextConnectionIndex;
  private long nextDueNanos;
  private @Nullable Future<?> arrivalTimer;

  ConnectionGroup(EventLoop loop, RandomGenerator arrivalRandom, Violations violations) {
    this.loop = loop;
    this.arrivalRandom = arrivalRandom;
    this.violations = violations;
  }

  void connectClients(
      List<? extends SimulatedClient> clients,
      SocketPool pool,
      List<URI> gatewayUrls,
      LatencyTimeline timeline) {
    // Call IDs come from this source, so it must differ between runs with one seed.
    var environment =
        new ClientConnection.Environment(
            loop, pool, gatewayUrls, new SplittableRandom(), timeline, violations);
    for (SimulatedClient client : clients) {
      connections.add(new ClientConnection(environment, connections.size(), client));
    }
    for (int count = 0; count < CONCURRENT_HANDSHAKE_COUNT; count++) {
      loop.execute(this::startNextConnection);
    }
    loop.scheduleWithFixedDelay(
        this::checkLiveness, 0, LIVENESS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  void setLoad(double commandsPerSecond, int burstFactor, CommandStatistics statistics) {
    loop.execute(
        () -> {
          if (arrivalTimer == null) {
            nextDueNanos = System.nanoTime();
          } else {
            arrivalTimer.cancel(false);
            arrivalTimer = null;
          }
          if (commandsPerSecond > 0) {
            generateArrivals(1e9 / commandsPerSecond / burstFactor, burstFactor, statistics);
          }
        });
  }

  void discardArrivals() {
    loop.execute(() -> connections.forEach(ClientConnection::discardArrivals));
  }

  long countConnections(Predicate<ClientConnection> filter) {
    return loop.submit(() -> connections.stream().filter(filter).count())
        .syncUninterruptibly()
        .getNow();
  }

  private void startNextConnection() {
    if (startedConnectionCount < connections.size()) {
      connections.get(startedConnectionCount++).connect();
    }
  }

  private void generateArrivals(
      double meanIntervalNanos, int burstFactor, CommandStatistics statistics) {
    long nowNanos = System.nanoTime();
    while (nextDueNanos - nowNanos <= 0) {
      boolean isExtra = burstFactor > 1 && arrivalRandom.nextInt(burstFactor) > 0;
      connections.get(nextConnectionIndex).addArrival(nextDueNanos, isExtra, statistics);
      nextConnectionIndex = (nextConnectionIndex + 1) % connections.size();
      nextDueNanos += (long) (arrivalRandom.nextExponential() * meanIntervalNanos);
    }
    arrivalTimer =
        loop.schedule(
            () -> generateArrivals(meanIntervalNanos, burstFactor, statistics),
            Math.max(
                nextDueNanos - System.nanoTime(),
                meanIntervalNanos < BATCH_INTERVAL_NANOS / 5.0 ? BATCH_INTERVAL_NANOS : 0),
            TimeUnit.NANOSECONDS);
  }

  private void checkLiveness() {
    long nowNanos = System.nanoTime();
    for (ClientConnection connection : connections) {
      connection.checkLiveness(nowNanos);
    }
  }

  @Override
  public void onConnected(int index) {
    connections.get(index).onConnected();
    startNextConnection();
  }

  @Override
  public void onMessage(int index, ByteBuf message) {
    try {
      connections.get(index).onReply(JSON.readTree(ByteBufUtil.getBytes(message)));
    } catch (IOException e) {
      violations.add("Response is not JSON: " + e.getMessage());
    }
  }

  @Override
  public void onClosed(int index) {
    connections.get(index).onClosed();
  }
}
