package dev.leasehold.benchmark.load;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.leasehold.transport.machine.Polling;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An open-loop load generator with one WebSocket connection per client. */
public final class LoadGenerator implements AutoCloseable {
  /** The outcome, and the method name, of commands that were still queued when the run ended. */
  public static final String UNSENT = "unsent";

  /** Precedes the reason in the outcome of a refused command. */
  public static final String REFUSED_PREFIX = "refused:";

  /** Precedes the cause in the outcome of an attempt that was repeated. */
  public static final String RETRY_PREFIX = "retry:";

  /** The outcome of a burst's extra command that the cluster refused. */
  public static final String DROPPED_OVERLOADED = "dropped:overloaded";

  /**
   * The outcome of a burst's extra command that waited too long behind its client's earlier ones.
   */
  public static final String DROPPED_LATE = "dropped:late";

  private static final int MAX_CONNECTIONS_PER_THREAD = 10_000;
  private static final int RESERVED_DESCRIPTOR_COUNT = 2000;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration QUEUE_DRAIN_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(2);

  private final EventLoopGroup loops;
  private final List<ConnectionGroup> groups = new ArrayList<>();
  private final List<? extends SimulatedClient> clients;
  private final List<ProcessHandle> processes = new ArrayList<>(List.of(ProcessHandle.current()));
  private final int threadCount;
  private final Violations violations;

  public LoadGenerator(List<? extends SimulatedClient> clients, Violations violations) {
    this.clients = clients;
    this.violations = violations;
    threadCount = Math.ceilDiv(clients.size(), MAX_CONNECTIONS_PER_THREAD);
    loops = NettySupport.createGroup(threadCount);
  }

  /** Returns once every client is connected. */
  public void connectClients(
      List<URI> gatewayUrls, @Nullable Path authorityFile, LatencyTimeline timeline, long seed)
      throws IOException {
    boolean needsRelays =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            && system.getMaxFileDescriptorCount()
                < (long) clients.size() + RESERVED_DESCRIPTOR_COUNT;
    var random = new SplittableRandom(seed);
    for (int index = 0; index < threadCount; index++) {
      EventLoop loop = loops.next();
      var group = new ConnectionGroup(loop, random.split(), violations);
      groups.add(group);
      group.connectClients(
          clients.subList(
              clients.size() * index / threadCount, clients.size() * (index + 1) / threadCount),
          needsRelays
              ? new RelayedSocketPool(loop, authorityFile, group, processes::add)
              : new DirectSocketPool(loop, authorityFile, group),
          gatewayUrls,
          timeline);
    }
    Polling.requireWithin(
        CONNECT_TIMEOUT,
        "all clients to connect",
        () -> countConnections(ClientConnection::isConnected) == clients.size());
  }

  /** Returns this process and its socket relays. */
  public List<ProcessHandle> listProcesses() {
    return List.copyOf(processes);
  }

  /** Sets the rate, and where the commands that fall due from now on are recorded. */
  public void setLoad(double commandsPerSecond, CommandStatistics statistics) {
    setBurstLoad(commandsPerSecond, 1, statistics);
  }

  /** Like {@link #setLoad}, with extra commands that raise the rate by {@code burstFactor}. */
  public void setBurstLoad(
      double commandsPerSecond, int burstFactor, CommandStatistics statistics) {
    groups.forEach(
        group -> group.setLoad(commandsPerSecond / threadCount, burstFactor, statistics));
  }

  /** Stops the load and waits for the final reply of every command that was sent. */
  public void drainCommands() {
    setLoad(0, new CommandStatistics(Set.of()));
    Polling.Condition<RuntimeException> isDrained =
        () -> countConnections(ClientConnection::isIdle) == clients.size();
    if (!Polling.waitUntil(QUEUE_DRAIN_TIMEOUT, isDrained)) {
      groups.forEach(ConnectionGroup::discardArrivals);
      Polling.requireWithin(REPLY_TIMEOUT, "the replies to the last commands", isDrained);
    }
  }

  private long countConnections(Predicate<ClientConnection> filter) {
    return groups.stream().mapToLong(group -> group.countConnections(filter)).sum();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
