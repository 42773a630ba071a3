package dev.leasehold.testkit.chaos;

import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A loopback TCP proxy with one port per pair of nodes, which can block each direction separately.
 *
 * <p>A blocked direction holds its bytes, and its end of stream, as TCP does while it retransmits.
 * They arrive late after {@link #unblockAll}, unless {@link #resetConnections} discards them first.
 */
public final class PartitionProxy implements AutoCloseable {
  private record Direction(String sender, String receiver) {
    Direction reverse() {
      return new Direction(receiver, sender);
    }
  }

  private final Map<Direction, ServerSocket> listeners = new HashMap<>();
  private final Map<Socket, Direction> openSockets = new HashMap<>();
  private final Set<Direction> blockedDirections = new HashSet<>();
  private final Set<Direction> refusedDirections = new HashSet<>();

  private final Map<String, Supplier<Duration>> delays = new ConcurrentHashMap<>();

  /** Returns the port through which {@code client} reaches {@code serverPort} on loopback. */
  public synchronized int getPort(String client, String server, int serverPort) {
    return listeners
        .computeIfAbsent(new Direction(client, server), direction -> listen(direction, serverPort))
        .getLocalPort();
  }

  /**
   * Holds what {@code sender} sends to {@code receiver}, whichever of them opened the connection.
   */
  public synchronized void block(String sender, String receiver) {
    blockedDirections.add(new Direction(sender, receiver));
  }

  /**
   * Closes the connections that {@code client} opens to {@code server}, until {@link #unblockAll}.
   */
  public synchronized void refuseConnections(String client, String server) {
    Direction refused = new Direction(client, server);
    refusedDirections.add(refused);
    closeSockets(refused::equals);
  }

  /**
   * Delays each read from or to {@code node}, and the bytes behind it, until {@link #unblockAll}.
   */
  public void delayNode(String node, Supplier<Duration> drawDelay) {
    delays.put(node, drawDelay);
  }

  public synchronized void unblock(String sender, String receiver) {
    blockedDirections.remove(new Direction(sender, receiver));
    notifyAll();
  }

  public synchronized void unblockAll() {
    blockedDirections.clear();
    refusedDirections.clear();
    delays.clear();
    notifyAll();
  }

  /** Closes every connection from or to {@code node} and discards its held bytes. */
  public synchronized void resetConnections(String node) {
    closeSockets(direction -> direction.sender().equals(node) || direction.receiver().equals(node));
  }

  private void closeSockets(Predicate<Direction> filter) {
    Map.copyOf(openSockets)
        .forEach(
            (socket, direction) -> {
              if (filter.test(direction)) {
                closeSocket(socket);
              }
            });
  }

  @Override
  public synchronized void close() throws IOException {
    for (ServerSocket listener : listeners.values()) {
      listener.close();
    }
    List.copyOf(openSockets.keySet()).forEach(this::closeSocket);
  }

  private ServerSocket listen(Direction direction, int serverPort) {
    try {
      ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
      startThread(direction, () -> acceptConnections(listener, direction, serverPort));
      return listener;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptConnections(ServerSocket listener, Direction direction, int serverPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        startThread(direction, () -> relayConnection(client, direction, serverPort));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void relayConnection(Socket client, Direction direction, int serverPort) {
    Socket server = new Socket();
    synchronized (this) {
      openSockets.put(client, direction);
      openSockets.put(server, direction);
      closeSockets(refusedDirections::contains);
    }
    try {
      waitUntilUnblocked(direction, client);
      server.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), serverPort));
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
    } catch (IOException | InterruptedException _) {
      closeSocket(client);
      closeSocket(server);
      return;
    }
    startThread(direction.reverse(), () -> copyBytes(server, client, direction.reverse()));
    copyBytes(client, server, direction);
  }

  private void copyBytes(Socket source, Socket destination, Direction direction) {
    byte[] buffer = new byte[64 * 1024];
    try {
      // It starts its thread with the first delay, and then writes all later bytes, in order.
      try (ExecutorService delayedWrites =
          Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory())) {
        boolean isDelayed = false;
        while (true) {
          int byteCount = readBytes(source, buffer);
          waitUntilUnblocked(direction, source);
          if (byteCount < 0) {
            break;
          }
          long delayNanos =
              drawDelayNanos(direction.sender()) + drawDelayNanos(direction.receiver());
          isDelayed |= delayNanos > 0;
          if (isDelayed) {
            byte[] bytes = Arrays.copyOf(buffer, byteCount);
            long dueNanos = System.nanoTime() + delayNanos;
            delayedWrites.execute(() -> writeAtTime(destination, bytes, dueNanos));
          } else {
            destination.getOutputStream().write(buffer, 0, byteCount);
          }
        }
      }
      closeSocket(source);
      closeSocket(destination);
    } catch (IOException | InterruptedException _) {
      // The destination has closed. The thread of the opposite direction reports that to the
      // source, once that direction is unblocked.
    }
  }

  private long drawDelayNanos(String node) {
    return delays.getOrDefault(node, () -> Duration.ZERO).get().toNanos();
  }

  private static void writeAtTime(Socket destination, byte[] bytes, long dueNanos) {
    Polling.sleepUntil(dueNanos);
    try {
      destination.getOutputStream().write(bytes);
    } catch (IOException _) {
      // As in copyBytes.
    }
  }

  /** Treats a reset like the end of the stream. */
  private static int readBytes(Socket source, byte[] buffer) {
    try {
      return source.getInputStream().read(buffer);
    } catch (IOException _) {
      return -1;
    }
  }

  private synchronized void waitUntilUnblocked(Direction direction, Socket socket)
      throws InterruptedException {
    while (blockedDirections.contains(direction) && !socket.isClosed()) {
      wait();
    }
  }

  private synchronized void closeSocket(Socket socket) {
    openSockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      notifyAll();
    }
  }

  /** Uses platform threads, so that a busy load generator cannot delay lease renewals. */
  private static void startThread(Direction direction, Runnable task) {
    Thread.ofPlatform()
        .daemon()
        .name("proxy-" + direction.sender() + "-" + direction.receiver())
        .start(task);
  }
}
