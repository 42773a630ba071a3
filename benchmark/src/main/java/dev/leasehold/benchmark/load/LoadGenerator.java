package dev.leasehold.benchmark.load;

import dev.leasehold.transport.machine.Polling;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An open-loop load generator with one WebSocket connection per client. */
public final class LoadGenerator implements AutoCloseable {
  /** The outcome, and the method name, of commands that were still queued when the run ended. */
  public static final String UNSENT = "unsent";

  /** The outcome, and the method name, of commands that timed out without a final reply. */
  public static final String ABANDONED = "abandoned";

  /** The outcome of a burst's extra commands that the generator was too slow to send. */
  public static final String SKIPPED = "skipped";

  /** Counts the final replies within 3 s, in the phase in which they arrived. */
  public static final String ANSWERED_IN_TIME = "answered_in_time";

  /** Counts the gaps that subscribers received. */
  public static final String EVENT_GAP = "event_gap";

  /** Counts the times that a client tried another gateway because its own was silent. */
  public static final String SILENT_GATEWAY = "silent_gateway";

  /** Counts the commands that waited over 5 s for their own player's earlier ones to end. */
  public static final String SENT_LATE = "sent_late";

  /** Counts the commands that ended over 5 s after they were created and could be sent. */
  public static final String SLOW_REPLY = "slow_reply";

  /** Precedes the reason in the outcome of a refused command. */
  public static final String REFUSED_PREFIX = "refused:";

  /** Precedes the cause in the outcome of an attempt without a final reply. */
  public static final String RETRY_PREFIX = "retry:";

  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration QUEUE_DRAIN_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(2);

  private final int threadCount;
  private final @Nullable Path authorityFile;
  private final EventLoopGroup loops;
  private final List<ConnectionGroup> groups = new ArrayList<>();

  /** {@code authorityFile} is the certificate to trust in place of the system's. */
  public LoadGenerator(int threadCount, @Nullable Path authorityFile) {
    this.threadCount = threadCount;
    this.authorityFile = authorityFile;
    loops = NettySupport.createGroup(threadCount);
  }

  /**
   * Returns once every client is connected.
   *
   * @param earlierClientCount the clients of earlier partitions, which selects the first gateway
   * @param gatewayUrls is asked before each connection for the distinct gateways that may be used
   */
  public void connectClients(
      List<? extends SimulatedClient> clients,
      int earlierClientCount,
      Supplier<List<URI>> gatewayUrls,
      long seed,
      Violations violations)
      throws IOException {
    var random = new SplittableRandom(seed);
    int groupCount = Math.min(threadCount, clients.size());
    for (int index = 0; index < groupCount; index++) {
      int firstClientIndex = clients.size() * index / groupCount;
      var group =
          new ConnectionGroup(
              loops.next(),
              earlierClientCount + firstClientIndex,
              System::nanoTime,
              (loop, listener) -> new DirectSocketPool(loop, authorityFile, listener),
              gatewayUrls,
              random.split(),
              violations);
      groups.add(group);
      group.connectClients(
          clients.subList(firstClientIndex, clients.size() * (index + 1) / groupCount));
    }
    if (!Polling.waitUntil(
        CONNECT_TIMEOUT, () -> matchesAllConnections(ClientConnection::isConnected))) {
      throw new IOException(
          "only %d of %d clients connected within %d s; check the gateways' logs and their limit of open files"
              .formatted(
                  groups.stream()
                      .mapToLong(group -> group.countConnections(ClientConnection::isConnected))
                      .sum(),
                  clients.size(),
                  CONNECT_TIMEOUT.toSeconds()));
    }
  }

  /**
   * Sets the rate, and where the commands that fall due from now on are recorded. A {@code
   * burstFactor} above 1 multiplies the rate by adding extra commands.
   */
  public void setLoad(double commandsPerSecond, double burstFactor, CommandStatistics statistics) {
    groups.forEach(
        group -> group.setLoad(commandsPerSecond / groups.size(), burstFactor, statistics));
  }

  /** Sends {@code commandCount} commands now, divided evenly among the threads. */
  void sendCommands(int commandCount) {
    for (int index = 0; index < Math.min(commandCount, groups.size()); index++) {
      groups.get(index).addArrivals(Math.ceilDiv(commandCount - index, groups.size()));
    }
  }

  /** Stops the load and waits for the response to every attempt that was sent. */
  public void drainCommands() {
    setLoad(0, 1, new CommandStatistics());
    if (!Polling.waitUntil(
        QUEUE_DRAIN_TIMEOUT, () -> matchesAllConnections(ClientConnection::isIdle))) {
      groups.forEach(ConnectionGroup::discardArrivals);
      Polling.requireWithin(
          REPLY_TIMEOUT,
          "the replies to the last commands",
          () -> matchesAllConnections(ClientConnection::isIdle));
    }
  }

  private boolean matchesAllConnections(Predicate<ClientConnection> filter) {
    return groups.stream().allMatch(group -> group.countConnections(filter.negate()) == 0);
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
