package dev.leasehold.gateway.connection;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * The client connections of one event loop. It flushes them once per loop iteration, and keeps the
 * sum of their buffers within a budget by closing the connections that hold the most. A client that
 * stalls in the middle of a request, or stops reading, therefore costs only its own connection.
 */
public final class ClientConnections {
  /** Smaller buffers are not tracked: the connection limit bounds their sum. */
  static final int MIN_TRACKED_BYTES = 16 << 10;

  private static final int CHECKS_PER_BUDGET = 16;

  private final Executor loop;
  private final int maxConnectionCount;
  private final long maxBufferedBytes;
  private final Set<ClientConnection> open = new LinkedHashSet<>();
  private final Set<ClientConnection> tracked = new LinkedHashSet<>();
  private final Queue<ClientConnection> unflushed = new ArrayDeque<>();
  private final Runnable flushTask = this::flushConnections;
  private long bytesSinceCheck;
  private long evictionCount;

  public ClientConnections(Executor loop, int maxConnectionCount, long maxBufferedBytes) {
    this.loop = loop;
    this.maxConnectionCount = maxConnectionCount;
    this.maxBufferedBytes = maxBufferedBytes;
  }

  /** Returns the number of open connections; approximate when called from another thread. */
  public int getOpenCount() {
    return open.size();
  }

  /** Returns how many connections were closed because of a resource limit. */
  public long getEvictionCount() {
    return evictionCount;
  }

  /** Closes every connection, after sending as much of its output as the socket accepts. */
  public void closeAll() {
    for (ClientConnection connection : List.copyOf(open)) {
      connection.getChannel().pipeline().fireUserEventTriggered(ClientConnection.Signal.SHUTDOWN);
      connection.flushOutput();
      connection.close();
    }
  }

  void addConnection(ClientConnection connection) {
    if (open.size() < maxConnectionCount) {
      open.add(connection);
    } else {
      evictConnection(connection);
    }
  }

  void removeConnection(ClientConnection connection) {
    open.remove(connection);
    tracked.remove(connection);
  }

  void evictConnection(ClientConnection connection) {
    evictionCount++;
    tracked.remove(connection);
    connection.close();
  }

  void scheduleFlush(ClientConnection connection) {
    if (unflushed.isEmpty()) {
      loop.execute(flushTask);
    }
    unflushed.add(connection);
  }

  void recordGrowth(ClientConnection connection, int byteCount) {
    tracked.add(connection);
    bytesSinceCheck += byteCount;
    if (bytesSinceCheck > maxBufferedBytes / CHECKS_PER_BUDGET) {
      bytesSinceCheck = 0;
      enforceBudget();
    }
  }

  private void flushConnections() {
    for (ClientConnection next = unflushed.poll(); next != null; next = unflushed.poll()) {
      next.flushOutput();
    }
  }

  private void enforceBudget() {
    tracked.removeIf(connection -> connection.getBufferedBytes() < MIN_TRACKED_BYTES);
    long excessBytes =
        tracked.stream().mapToLong(ClientConnection::getBufferedBytes).sum() - maxBufferedBytes;
    if (excessBytes > 0) {
      List<ClientConnection> bySize = new ArrayList<>(tracked);
      bySize.sort(Comparator.comparingLong(ClientConnection::getBufferedBytes));
      while (excessBytes > 0 && !bySize.isEmpty()) {
        ClientConnection largest = bySize.removeLast();
        excessBytes -= largest.getBufferedBytes();
        evictConnection(largest);
      }
    }
  }
}
