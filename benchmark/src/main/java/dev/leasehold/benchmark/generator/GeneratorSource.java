package dev.leasehold.benchmark.generator;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.leasehold.benchmark.workload.Partition;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts the generators of a run, or waits for those that the user starts, and accepts them. */
public final class GeneratorSource implements AutoCloseable {
  /**
   * Generators that the user starts, on any machines.
   *
   * @param address where the coordinator accepts them
   * @param keyFile a secret file of which each generator has a copy
   */
  public record Remote(InetSocketAddress address, Path keyFile) {}

  private static final int MAX_PLAYERS_PER_PROCESS = 40_000;
  private static final int RESERVED_DESCRIPTOR_COUNT = 2000;
  private static final int BACKLOG = 256;
  private static final Duration ACCEPT_TIMEOUT = Duration.ofMinutes(2);
  private static final int KEY_TIMEOUT_MILLIS = 5000;

  final boolean isInThisProcess;
  private final int generatorCount;
  private final byte[] secret;
  private final ServerSocket server;
  private final List<Process> childProcesses = new ArrayList<>();

  /** Without {@code remote}, one generator runs in this process, and several in child processes. */
  public GeneratorSource(int generatorCount, @Nullable Remote remote, @Nullable Path authorityFile)
      throws IOException {
    this.generatorCount = generatorCount;
    isInThisProcess = remote == null && generatorCount == 1;
    if (remote != null) {
      secret = Files.readAllBytes(remote.keyFile());
      server = new ServerSocket(remote.address().getPort(), BACKLOG, remote.address().getAddress());
      return;
    }
    secret = new byte[FrameLink.KEY_BYTES];
    new SecureRandom().nextBytes(secret);
    server = new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
    if (isInThisProcess) {
      Thread.ofPlatform()
          .name("link-reader")
          .daemon()
          .start(() -> serveInThisProcess(authorityFile));
    } else {
      for (int count = 0; count < generatorCount; count++) {
        childProcesses.add(
            GeneratorProcess.startProcess(server.getLocalPort(), secret, authorityFile));
      }
    }
  }

  /** Returns the least number of processes that may open a socket for each player. */
  public static int computeDefaultCount(int playerCount) {
    return Math.ceilDiv(playerCount, Math.min(MAX_PLAYERS_PER_PROCESS, getMaxSocketCount()));
  }

  /** Returns how many players' sockets a process that this one starts may open. */
  public static int getMaxSocketCount() {
    long fileCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? Math.min(system.getMaxFileDescriptorCount(), Integer.MAX_VALUE)
            : Integer.MAX_VALUE;
    return (int) Math.max(fileCount - RESERVED_DESCRIPTOR_COUNT, fileCount / 2);
  }

  /** Returns this process and the generators that it has started. */
  public List<ProcessHandle> listProcesses() {
    return Stream.concat(
            Stream.of(ProcessHandle.current()), childProcesses.stream().map(Process::toHandle))
        .toList();
  }

  /** Waits for all generators. It ignores connections that do not begin with the key. */
  List<GeneratorStub> acceptGenerators() throws IOException {
    List<GeneratorStub> stubs = new ArrayList<>();
    long deadlineNanos = System.nanoTime() + ACCEPT_TIMEOUT.toNanos();
    try (server) {
      while (stubs.size() < generatorCount) {
        server.setSoTimeout(
            (int) Math.max(1, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime())));
        Socket socket = server.accept();
        if (hasSentKey(socket)) {
          stubs.add(new GeneratorStub(new Partition(stubs.size(), generatorCount), socket));
        } else {
          socket.close();
        }
      }
    } catch (SocketTimeoutException e) {
      stubs.forEach(GeneratorStub::close);
      throw new IOException(
          "only %d of %d generators connected to port %d with the right key within %d s"
              .formatted(
                  stubs.size(), generatorCount, server.getLocalPort(), ACCEPT_TIMEOUT.toSeconds()),
          e);
    }
    return stubs;
  }

  @Override
  public void close() throws IOException {
    childProcesses.forEach(Process::destroy);
    server.close();
  }

  private boolean hasSentKey(Socket socket) {
    try {
      socket.setSoTimeout(KEY_TIMEOUT_MILLIS);
      byte[] key = socket.getInputStream().readNBytes(FrameLink.KEY_BYTES);
      socket.setSoTimeout(0);
      return MessageDigest.isEqual(FrameLink.deriveKey(secret), key);
    } catch (IOException _) {
      return false;
    }
  }

  private void serveInThisProcess(@Nullable Path authorityFile) {
    try {
      GeneratorProcess.serveCoordinator(
          new InetSocketAddress(server.getInetAddress(), server.getLocalPort()),
          secret,
          authorityFile);
    } catch (IOException _) {
      // The coordinator has ended before its load, and reports why.
    }
  }
}
