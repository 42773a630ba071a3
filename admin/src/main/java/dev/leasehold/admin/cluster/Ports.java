package dev.leasehold.admin.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Checks whether loopback ports can be bound. */
public final class Ports {
  private static final int BLOCK_SIZE = 64;
  private static final int FIRST_PORT = 10_000;

  /** On some systems, outgoing connections use ports from this one up. */
  private static final int END_PORT = 16_000;

  /** Bound until this process ends. Each marks one block as taken for other processes. */
  private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

  private Ports() {}

  /**
   * Returns the first of {@code portCount} free ports. They are below the ephemeral range, in which
   * an outgoing connection could take the port of a node that is restarting.
   */
  public static synchronized int reserveRange(int portCount) {
    for (int attempt = 0; attempt < 1000; attempt++) {
      int markerPort =
          FIRST_PORT
              + BLOCK_SIZE
                  * ThreadLocalRandom.current()
                      .nextInt((END_PORT - FIRST_PORT - portCount) / BLOCK_SIZE);
      if (tryReserve(markerPort)
          && IntStream.rangeClosed(markerPort + 1, markerPort + portCount)
              .allMatch(Ports::isFree)) {
        return markerPort + 1;
      }
    }
    throw new IllegalStateException("no range of " + portCount + " ports is free");
  }

  private static boolean tryReserve(int port) {
    try {
      return RESERVATIONS.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException e) {
      return false;
    }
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
}
