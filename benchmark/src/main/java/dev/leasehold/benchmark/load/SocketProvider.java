package dev.leasehold.benchmark.load;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which processes hold the clients' sockets: this one, or {@link SocketRelay}s. */
public final class SocketProvider implements AutoCloseable {
  /**
   * Relays that the user starts on other machines.
   *
   * @param address where the benchmark accepts them
   * @param keyFile a secret file of which each relay has a copy
   */
  public record RemoteRelays(int count, InetSocketAddress address, Path keyFile) {}

  private static final int CLIENTS_PER_POOL = 5000;
  private static final int RESERVED_DESCRIPTOR_COUNT = 2000;

  private final int poolCount;
  private final @Nullable Path authorityFile;
  private final @Nullable RelayAcceptor acceptor;
  private final List<Process> childProcesses = new ArrayList<>();

  private SocketProvider(
      int poolCount, @Nullable Path authorityFile, @Nullable RelayAcceptor acceptor) {
    this.poolCount = poolCount;
    this.authorityFile = authorityFile;
    this.acceptor = acceptor;
  }

  static SocketProvider createDirect(int poolCount, @Nullable Path authorityFile) {
    return new SocketProvider(poolCount, authorityFile, null);
  }

  /** Starts relays on this machine if one process may not open {@code clientCount} sockets. */
  public static SocketProvider createLocal(int clientCount, @Nullable Path authorityFile)
      throws IOException {
    int poolCount = Math.ceilDiv(clientCount, CLIENTS_PER_POOL);
    if (!(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system)
        || system.getMaxFileDescriptorCount() >= (long) clientCount + RESERVED_DESCRIPTOR_COUNT) {
      return createDirect(poolCount, authorityFile);
    }
    byte[] key = new byte[SocketRelay.KEY_BYTES];
    new SecureRandom().nextBytes(key);
    var acceptor =
        new RelayAcceptor(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), key);
    int relayCount = Math.ceilDiv(poolCount, SocketRelay.POOL_COUNT);
    var provider = new SocketProvider(relayCount * SocketRelay.POOL_COUNT, null, acceptor);
    for (int count = 0; count < relayCount; count++) {
      provider.childProcesses.add(SocketRelay.startProcess(acceptor.getPort(), key, authorityFile));
    }
    return provider;
  }

  public static SocketProvider createRemote(RemoteRelays relays) throws IOException {
    return new SocketProvider(
        relays.count() * SocketRelay.POOL_COUNT,
        null,
        new RelayAcceptor(relays.address(), SocketRelay.deriveKey(relays.keyFile())));
  }

  /** Returns this process and the relays that it has started. */
  public List<ProcessHandle> listProcesses() {
    return Stream.concat(
            Stream.of(ProcessHandle.current()), childProcesses.stream().map(Process::toHandle))
        .toList();
  }

  int getPoolCount() {
    return poolCount;
  }

  SocketPool createPool(EventLoop loop, SocketPool.Listener listener)
      throws IOException, InterruptedException {
    return acceptor == null
        ? new DirectSocketPool(loop, authorityFile, listener)
        : new RelayedSocketPool(acceptor.takeChannel(loop), listener);
  }

  /** Throws if a relay has ended, because its clients can then get no further reply. */
  void requireConnectedRelays() {
    if (acceptor != null) {
      acceptor.requireOpenChannels();
    }
  }

  @Override
  public void close() {
    childProcesses.forEach(Process::destroy);
    if (acceptor != null) {
      acceptor.close();
    }
  }
}
