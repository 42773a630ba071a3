package dev.leasehold.benchmark.breakdown;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The times that the network and the disks need when nothing else runs, and the least latencies
 * that follow from them. Computing is not counted.
 *
 * @param syncStage the stage from which {@code syncMillis} comes
 */
public record HardwareLimit(double roundTripMillis, double syncMillis, String syncStage) {
  /** Client, gateway, leader, worker, leader, follower, leader, gateway, client. */
  static final int WRITE_TRAVERSAL_COUNT = 8;

  /** Worker, leader, worker. */
  static final int LOCAL_HOP_TRAVERSAL_COUNT = 2;

  /** Worker, leader, follower, leader, the other shard's leader, worker. */
  static final int REMOTE_HOP_TRAVERSAL_COUNT = 5;

  private static final int MAX_NODE_COUNT = 16;
  private static final int CONNECTIONS_PER_NODE = 9;
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  /**
   * Measures the round trip as the median time of a TCP handshake with {@code nodeUrls}.
   *
   * @param idleNodes an interval with a few writes and no other load
   */
  public static HardwareLimit measure(List<URI> nodeUrls, List<NodeInterval> idleNodes)
      throws IOException {
    List<Double> roundTrips = new ArrayList<>();
    int stride = Math.ceilDiv(nodeUrls.size(), MAX_NODE_COUNT);
    for (int index = 0; index < nodeUrls.size(); index += stride) {
      var address =
          new InetSocketAddress(nodeUrls.get(index).getHost(), nodeUrls.get(index).getPort());
      for (int count = 0; count < CONNECTIONS_PER_NODE; count++) {
        try (SocketChannel channel = SocketChannel.open()) {
          Socket socket = channel.socket();
          long startNanos = System.nanoTime();
          socket.connect(address, CONNECT_TIMEOUT_MILLIS);
          roundTrips.add((System.nanoTime() - startNanos) / 1e6);
        }
      }
    }
    Collections.sort(roundTrips);
    return create(roundTrips.get(roundTrips.size() / 2), idleNodes);
  }

  /** Nodes that do not time their syncs give the time of a commit, less its round trip. */
  static HardwareLimit create(double roundTripMillis, List<NodeInterval> idleNodes) {
    Map<String, Stage> stages = new HashMap<>();
    Stage.computeStages(idleNodes).forEach(stage -> stages.put(stage.name(), stage));
    Stage sync = stages.get("log_sync");
    if (sync != null) {
      return new HardwareLimit(
          roundTripMillis,
          Objects.requireNonNullElse(sync.p50Millis(), sync.meanMillis()),
          sync.name());
    }
    Stage commit = stages.get("commit");
    return commit == null
        ? new HardwareLimit(roundTripMillis, 0, "none")
        : new HardwareLimit(
            roundTripMillis, Math.max(0, commit.meanMillis() - roundTripMillis), commit.name());
  }

  /** Returns the least latency of a write whose messages take {@code hopCount} hops in sequence. */
  public double computeCommandMillis(int hopCount, int shardCount) {
    double traversalMillis = roundTripMillis / 2;
    double localHopMillis = LOCAL_HOP_TRAVERSAL_COUNT * traversalMillis;
    double remoteHopMillis = REMOTE_HOP_TRAVERSAL_COUNT * traversalMillis + syncMillis;
    return WRITE_TRAVERSAL_COUNT * traversalMillis
        + syncMillis
        + hopCount * (localHopMillis + (shardCount - 1) * remoteHopMillis) / shardCount;
  }

  double computeCommitMillis() {
    return roundTripMillis + syncMillis;
  }
}
