package dev.leasehold.testkit.simulation;

import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Connections that behave like TCP with heartbeats. A partition holds frames back and delivers them
 * when it heals, also if their sender has closed meanwhile. Each end times out by itself.
 */
final class SimulatedNetwork implements Network {
  private static final long HEARTBEAT_INTERVAL_NANOS = Scheduler.SECOND;
  private static final int MAX_MISSED_HEARTBEATS = 4;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final long maxLatencyNanos;
  private final Map<String, Server> servers = new HashMap<>();
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final List<Direction> blockedDirections = new ArrayList<>();
  private final Map<String, LongSupplier> extraLatencies = new HashMap<>();
  private long traceHash;
  private final Map<String, Long> sentBytes = new HashMap<>();

  record Direction(String from, String to) {}

  private record Server(
      SimulatedProcess process,
      Supplier<SimulatedThread> threads,
      Supplier<Connection.Listener> listenerFactory) {}

  SimulatedNetwork(Scheduler scheduler, RandomGenerator random, long maxLatencyNanos) {
    this.scheduler = scheduler;
    this.random = random;
    this.maxLatencyNanos = maxLatencyNanos;
    scheduler.scheduleWhile(
        HEARTBEAT_INTERVAL_NANOS,
        () -> {
          endpoints.removeIf(endpoint -> endpoint.isClosed);
          endpoints.forEach(Endpoint::checkHeartbeat);
          return true;
        });
  }

  /** Returns a hash of the time and content of every frame sent so far. */
  long getTraceHash() {
    return traceHash;
  }

  long getSentBytes() {
    return sentBytes.values().stream().mapToLong(Long::longValue).sum();
  }

  long getSentBytes(String nodeName) {
    return sentBytes.getOrDefault(nodeName, 0L);
  }

  /**
   * Returns the nodes to which {@code nodeName} has a connection at an address with {@code
   * addressSuffix}.
   */
  Set<String> listPeerNames(String nodeName, String addressSuffix) {
    return endpoints.stream()
        .filter(endpoint -> !endpoint.isClosed && endpoint.process.name.equals(nodeName))
        .filter(endpoint -> endpoint.peer.listeningAddress.endsWith(addressSuffix))
        .map(endpoint -> endpoint.peer.process.name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  long getUnsentBytes(String nodeName) {
    return endpoints.stream()
        .filter(endpoint -> endpoint.process.name.equals(nodeName))
        .mapToLong(Endpoint::getUnsentBytes)
        .sum();
  }

  /** Returns a one-way latency; about one in a thousand is far above the usual maximum. */
  long drawLatencyNanos() {
    return random.nextLong(50_000, maxLatencyNanos * (random.nextInt(1000) == 0 ? 30 : 1));
  }

  /** Delays each frame from and to {@code nodeName}, and those behind it, by a further time. */
  void setExtraLatency(String nodeName, LongSupplier drawNanos) {
    extraLatencies.put(nodeName, drawNanos);
  }

  private long drawExtraNanos(String nodeName) {
    return extraLatencies.getOrDefault(nodeName, () -> 0).getAsLong();
  }

  boolean isBlocked(String from, String to) {
    return !blockedDirections.isEmpty() && blockedDirections.contains(new Direction(from, to));
  }

  void block(List<Direction> directions) {
    blockedDirections.addAll(directions);
  }

  void unblock(List<Direction> directions) {
    unblock(directions, 500 * Scheduler.MILLISECOND);
  }

  void unblock(List<Direction> directions, long maxRetransmissionNanos) {
    directions.forEach(blockedDirections::remove);
    for (Endpoint endpoint : endpoints) {
      if (endpoint.isStalled) {
        scheduler.schedule(random.nextLong(maxRetransmissionNanos), endpoint::endStall);
      }
    }
  }

  /** Holds back what {@code from} sends to {@code address}, as repeated losses of a packet do. */
  void stallConnections(String from, String address, long durationNanos) {
    for (Endpoint endpoint : endpoints) {
      if (address.equals(endpoint.listeningAddress) && endpoint.peer.process.name.equals(from)) {
        endpoint.isStalled = true;
        scheduler.schedule(durationNanos, endpoint::endStall);
      }
    }
  }

  void closeRandomConnection() {
    if (!endpoints.isEmpty()) {
      endpoints.get(random.nextInt(endpoints.size())).close();
    }
  }

  /** Closes the connections of a killed process, as its operating system would. */
  void closeConnections(SimulatedProcess process) {
    endpoints.stream()
        .filter(endpoint -> endpoint.process.equals(process))
        .forEach(Endpoint::close);
  }

  void listen(
      String address, SimulatedProcess process, Supplier<Connection.Listener> listenerFactory) {
    servers.put(address, new Server(process, () -> new SimulatedThread(process), listenerFactory));
  }

  /** Runs all accepted connections on {@code thread}. */
  void listen(
      String address, SimulatedThread thread, Supplier<Connection.Listener> listenerFactory) {
    servers.put(address, new Server(thread.process, () -> thread, listenerFactory));
  }

  @Override
  public void connect(String address, EventLoop loop, Connection.Listener listener) {
    SimulatedThread thread =
        loop instanceof SimulatedThread own ? own : new SimulatedThread((SimulatedProcess) loop);
    SimulatedProcess process = thread.process;
    thread.schedule(
        2 * drawLatencyNanos(),
        () -> {
          Server server = servers.get(address);
          if (server == null || server.process().isKilled()) {
            listener.onClosed();
          } else if (isBlocked(process.name, server.process().name)
              || isBlocked(server.process().name, process.name)) {
            thread.schedule(Scheduler.SECOND, listener::onClosed);
          } else {
            Endpoint client = new Endpoint(thread, listener);
            Endpoint accepted =
                new Endpoint(server.threads().get(), server.listenerFactory().get());
            accepted.listeningAddress = address;
            client.peer = accepted;
            accepted.peer = client;
            endpoints.add(client);
            endpoints.add(accepted);
            server.process().runTask(() -> accepted.listener.onOpened(accepted));
            listener.onOpened(client);
          }
        });
  }

  private record Arrival(long dueNanos, Runnable action) {}

  private final class Endpoint implements Connection {
    private final SimulatedThread thread;
    private final SimulatedProcess process;
    private final Listener listener;
    private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
    private Endpoint peer = this;

    /** Empty at the end that connected. */
    private String listeningAddress = "";

    private int missedHeartbeats;
    private long unreadBytes;
    private boolean isStalled;
    private boolean isClosed;

    Endpoint(SimulatedThread thread, Listener listener) {
      this.thread = thread;
      this.process = thread.process;
      this.listener = listener;
    }

    @Override
    public void send(byte[] frame) {
      Connection.checkFrameSize(frame);
      if (!isClosed) {
        traceHash = (traceHash * 31 + scheduler.getNanoTime()) * 31 + Arrays.hashCode(frame);
        sentBytes.merge(process.name, (long) frame.length, Long::sum);
        unreadBytes += frame.length;
        peer.addArrival(
            () -> {
              unreadBytes -= frame.length;
              if (!peer.isClosed) {
                peer.listener.onFrame(frame);
              }
            });
      }
    }

    @Override
    public long getUnsentBytes() {
      return isClosed ? 0 : unreadBytes;
    }

    @Override
    public void close() {
      if (isClosed) {
        return;
      }
      isClosed = true;
      thread.execute(listener::onClosed);
      if (random.nextBoolean()) {
        peer.arrivals.clear();
      }
      peer.addArrival(peer::close);
    }

    private void addArrival(Runnable action) {
      long latencyNanos =
          drawLatencyNanos() + drawExtraNanos(process.name) + drawExtraNanos(peer.process.name);
      arrivals.add(new Arrival(scheduler.getNanoTime() + latencyNanos, action));
      scheduler.schedule(latencyNanos, this::receiveArrivals);
    }

    private void endStall() {
      isStalled = false;
      receiveArrivals();
    }

    private void receiveArrivals() {
      isStalled |= isBlocked(peer.process.name, process.name);
      while (!isStalled
          && !arrivals.isEmpty()
          && arrivals.getFirst().dueNanos() <= scheduler.getNanoTime()) {
        thread.runTask(arrivals.remove().action());
      }
    }

    private void checkHeartbeat() {
      if (!process.isRunning()) {
        return;
      }
      missedHeartbeats =
          peer.process.isRunning() && !isBlocked(peer.process.name, process.name)
              ? 0
              : missedHeartbeats + 1;
      if (missedHeartbeats > MAX_MISSED_HEARTBEATS) {
        close();
      }
    }
  }
}
