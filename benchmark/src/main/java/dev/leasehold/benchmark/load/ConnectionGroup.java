package dev.leasehold.benchmark.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one event loop. Commands fall due as a Poisson process, whatever the server
 * does, and go to the connections in rotation.
 */
final class ConnectionGroup implements SocketPool.Listener {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** At high rates, commands are sent in batches to save CPU. Their latency includes the wait. */
  private static final long BATCH_INTERVAL_NANOS = 400_000;

  /** A generator that is further behind than this skips a burst's extra commands, and says so. */
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final RandomGenerator arrivalRandom;
  private final List<ClientConnection> connections = new ArrayList<>();

  /** Includes the index of each connection that is not idle. */
  private final BitSet busyIndexes = new BitSet();

  private final ClientEnvironment environment;
  private CommandStatistics statistics = new CommandStatistics();
  private int nextConnectionIndex;
  private long nextDueNanos;
  private @Nullable Future<?> arrivalTimer;

  /** When the outstanding echo was due to be sent. In the future between two echoes. */
  private long echoDueNanos;

  ConnectionGroup(
      EventLoop loop,
      int firstClientIndex,
      LongSupplier nanoClock,
      SocketPool.Factory poolFactory,
      Supplier<List<URI>> gatewayUrls,
      RandomGenerator arrivalRandom,
      Violations violations)
      throws IOException {
    this.loop = loop;
    this.arrivalRandom = arrivalRandom;
    // Call IDs come from the environment's source, so it must differ between runs with one seed.
    environment =
        new ClientEnvironment(
            loop,
            firstClientIndex,
            nanoClock,
            poolFactory.createPool(loop, this),
            new HandshakeQueue(),
            gatewayUrls,
            new SplittableRandom(),
            () -> statistics,
            violations);
  }

  void connectClients(List<? extends SimulatedClient> clients) {
    loop.execute(
        () -> {
          for (SimulatedClient client : clients) {
            connections.add(new ClientConnection(environment, connections.size(), client));
          }
          connections.forEach(ClientConnection::connect);
          scheduleEcho();
        });
  }

  void setLoad(double commandsPerSecond, double burstFactor, CommandStatistics phaseStatistics) {
    loop.execute(
        () -> {
          statistics = phaseStatistics;
          if (arrivalTimer == null) {
            nextDueNanos = environment.getTimeNanos();
          } else {
            arrivalTimer.cancel(false);
            arrivalTimer = null;
          }
          if (commandsPerSecond > 0) {
            generateArrivals(1e9 / commandsPerSecond / burstFactor, burstFactor);
          }
        });
  }

  /** Makes {@code commandCount} commands fall due now. */
  void addArrivals(int commandCount) {
    long dueNanos = environment.getTimeNanos();
    loop.execute(
        () -> {
          for (int count = 0; count < commandCount; count++) {
            addArrival(dueNanos, Arrival.Kind.STEADY);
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

  private void generateArrivals(double meanIntervalNanos, double burstFactor) {
    long nowNanos = environment.getTimeNanos();
    while (nextDueNanos - nowNanos <= 0) {
      if (burstFactor == 1) {
        addArrival(nextDueNanos, Arrival.Kind.STEADY);
      } else if (arrivalRandom.nextDouble(burstFactor) < 1) {
        addArrival(nextDueNanos, Arrival.Kind.BURST);
      } else if (Math.max(nowNanos - nextDueNanos, nowNanos - echoDueNanos) < MAX_LAG_NANOS) {
        addArrival(nextDueNanos, Arrival.Kind.EXTRA);
      } else {
        statistics.countOutcome(LoadGenerator.SKIPPED);
      }
      nextDueNanos += (long) (arrivalRandom.nextExponential() * meanIntervalNanos);
    }
    arrivalTimer =
        loop.schedule(
            () -> generateArrivals(meanIntervalNanos, burstFactor),
            Math.max(
                nextDueNanos - environment.getTimeNanos(),
                meanIntervalNanos < BATCH_INTERVAL_NANOS ? BATCH_INTERVAL_NANOS : 0),
            TimeUnit.NANOSECONDS);
  }

  private void addArrival(long dueNanos, Arrival.Kind kind) {
    connections.get(nextConnectionIndex).addArrival(new Arrival(dueNanos, kind, statistics));
    busyIndexes.set(nextConnectionIndex);
    nextConnectionIndex = (nextConnectionIndex + 1) % connections.size();
  }

  private void scheduleEcho() {
    echoDueNanos =
        environment.getTimeNanos()
            + TimeUnit.MILLISECONDS.toNanos(GatewayLink.LIVENESS_INTERVAL_MILLIS);
    environment.scheduleAction(
        environment.pool()::requestEcho, GatewayLink.LIVENESS_INTERVAL_MILLIS);
  }

  /** Only an echo shows that the sockets are being read, so only an echo advances the timeouts. */
  @Override
  public void onEcho() {
    statistics.recordGeneratorDelay(environment.getTimeNanos() - echoDueNanos);
    for (int index = busyIndexes.nextSetBit(0);
        index >= 0;
        index = busyIndexes.nextSetBit(index + 1)) {
      ClientConnection connection = connections.get(index);
      connection.checkLiveness();
      busyIndexes.set(index, !connection.isIdle());
    }
    scheduleEcho();
  }

  @Override
  public void onConnected(int socketId) {
    getConnection(socketId).onConnected(socketId);
  }

  @Override
  public void onMessage(int socketId, ByteBuf message) {
    byte[] json = ByteBufUtil.getBytes(message);
    try {
      getConnection(socketId).onMessage(socketId, JSON.readTree(json));
    } catch (IOException | RuntimeException e) {
      environment
          .violations()
          .add("Cannot check the message " + new String(json, UTF_8) + ": " + e);
    }
  }

  @Override
  public void onClosed(int socketId) {
    getConnection(socketId).onClosed(socketId);
  }

  private ClientConnection getConnection(int socketId) {
    return connections.get(GatewayLink.toClientIndex(socketId));
  }
}
