package dev.leasehold.transport.machine;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides loopback ports among the processes of one machine. The ports are below the ephemeral
 * range, in which an outgoing connection could take the port of a server that is starting.
 */
public final class Ports {
  private static final int BLOCK_SIZE = 64;
  private static final int FIRST_PORT = 10_000;

  /** The lowest start of the ephemeral range that a system is known to have by default. */
  private static final int MIN_END_PORT = 16_000;

  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  /** Bound until this process ends. Each marks one block as taken for other processes. */
  private static final List<ServerSocket> MARKERS = new ArrayList<>();

  // The rest of the block that reservePort divides.
  private static int nextSinglePort;
  private static int endSinglePort;

  private Ports() {}

  /**
   * Returns the first of {@code portCount} free ports.
   *
   * <p>A cluster outlives the command that reserved its ports, and may be down for a while. The
   * search therefore starts one block further each second, and so returns to a block only after
   * minutes.
   */
  public static synchronized int reserveRange(int portCount) {
    int blockCount = (readEndPort() - FIRST_PORT - portCount) / BLOCK_SIZE;
    long startSeconds = System.currentTimeMillis() / 1000;
    for (int offset = 0; offset < blockCount; offset++) {
      int markerPort = FIRST_PORT + BLOCK_SIZE * Math.floorMod(startSeconds + offset, blockCount);
      if (tryBindMarker(markerPort)
          && IntStream.rangeClosed(markerPort + 1, markerPort + portCount)
              .allMatch(Ports::isFree)) {
        return markerPort + 1;
      }
    }
    throw new IllegalStateException("no range of " + portCount + " ports is free");
  }

  /** Returns a free port that no other caller gets while this process runs. */
  public static synchronized int reservePort() {
    if (nextSinglePort == endSinglePort) {
      nextSinglePort = reserveRange(BLOCK_SIZE - 1);
      endSinglePort = nextSinglePort + BLOCK_SIZE - 1;
    }
    return nextSinglePort++;
  }

  public static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  public static int findFreeAfter(int previousPort) {
    for (int port = previousPort + 1; port <= 65_535; port++) {
      if (isFree(port)) {
        return port;
      }
    }
    throw new IllegalStateException("no port above " + previousPort + " is free");
  }

  private static boolean tryBindMarker(int port) {
    try {
      return MARKERS.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException e) {
      return false;
    }
  }

  private static int readEndPort() {
    try {
      String firstEphemeralPort =
          Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s", 2)[0];
      return Math.max(MIN_END_PORT, Integer.parseInt(firstEphemeralPort));
    } catch (IOException e) {
      return MIN_END_PORT;
    }
  }
}
