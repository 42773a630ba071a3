package dev.leasehold.testkit.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.testkit.history.TestWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A local cluster that runs the {@link TestWorld}, with a {@link PartitionProxy} between its nodes.
 */
public final class ProxiedCluster implements AutoCloseable {
  public static final int WORKER_COUNT = 3;

  /**
   * Lets many small clusters share one machine, and six restarted nodes two cores. See
   * journal/bugs/0.4.0/testing.md.
   */
  private static final List<String> SMALL_JVM_OPTIONS =
      List.of(
          "-Xmx512m",
          "-XX:ActiveProcessorCount=2",
          "-XX:TieredStopAtLevel=1",
          "-XX:CompileThresholdScaling=0.1",
          "-XX:+UseSerialGC",
          "-Xmn128m");

  private final LocalCluster nodes;
  private final PartitionProxy proxy = new PartitionProxy();
  private final AtomicInteger lastRevision = new AtomicInteger(1);
  private final Thread shutdownHook = new Thread(this::killNodes);

  private ProxiedCluster(LocalCluster nodes, boolean fullSize) throws IOException {
    this.nodes = nodes;
    nodes.reserveWorkerPorts();
    nodes
        .getCommandLines()
        .setAddressMapper(
            (source, store) ->
                LocalNode.HOST + ":" + proxy.getPort(source.name(), store.name(), store.port()));
    nodes.getCommandLines().setExtraJvmOptions(_ -> fullSize ? List.of() : SMALL_JVM_OPTIONS);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /**
   * Creates and starts 3 workers and 3 store nodes; {@code fullSize} gives them the whole machine.
   */
  public static ProxiedCluster start(Path directory, boolean fullSize)
      throws IOException, InterruptedException {
    return start(directory, /* storeCount= */ 3, /* shardCount= */ 3, fullSize);
  }

  public static ProxiedCluster start(
      Path directory, int storeCount, int shardCount, boolean fullSize)
      throws IOException, InterruptedException {
    return start(directory, new ClusterSize(WORKER_COUNT, storeCount, shardCount), fullSize);
  }

  public static ProxiedCluster start(Path directory, ClusterSize size, boolean fullSize)
      throws IOException, InterruptedException {
    ProxiedCluster cluster = new ProxiedCluster(LocalCluster.create(directory, size, 0), fullSize);
    try {
      cluster.restoreAllNodes();
      cluster.nodes.createAdminClient().deploy(TestWorld.writeTo(directory.resolve("world-1"), 1));
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Takes over a stopped cluster, and starts nothing. */
  static ProxiedCluster adopt(LocalCluster stoppedNodes) throws IOException {
    return new ProxiedCluster(stoppedNodes, /* fullSize= */ false);
  }

  public LocalCluster getNodes() {
    return nodes;
  }

  public PartitionProxy getProxy() {
    return proxy;
  }

  /** Ends all partitions and pauses, starts the missing nodes and waits until all are ready. */
  public void restoreAllNodes() throws IOException, InterruptedException {
    proxy.unblockAll();
    for (LocalNode node : nodes.getNodes()) {
      if (nodes.findProcess(node.name()).isPresent()) {
        nodes.resumeNode(node.name());
      }
    }
    nodes.startMissingNodes();
    nodes.waitUntilReady();
  }

  /** Blocks both directions between {@code name} and every other node. */
  public void isolateNode(String name) {
    for (LocalNode other : nodes.getNodes()) {
      proxy.block(name, other.name());
      proxy.block(other.name(), name);
    }
  }

  /** Returns the store node that leads the most shards. */
  public String findStoreLeader() throws Exception {
    List<String> leaders = listShardLeaders();
    return Collections.max(
        leaders, Comparator.comparingInt(leader -> Collections.frequency(leaders, leader)));
  }

  List<String> listShardLeaders() throws Exception {
    return fetchCompleteStatus().path("shards").findValuesAsText("leader");
  }

  /** Returns the sum over all shards of a counter in the cluster's status. */
  long sumShardCounter(String fieldName) throws Exception {
    return fetchCompleteStatus()
        .path("shards")
        .valueStream()
        .mapToLong(shard -> shard.required(fieldName).asLong())
        .sum();
  }

  int allocateRevision() {
    return lastRevision.incrementAndGet();
  }

  @Override
  public void close() throws IOException {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    try (proxy) {
      nodes.close();
    }
  }

  JsonNode fetchCompleteStatus() throws Exception {
    List<JsonNode> statuses = new ArrayList<>();
    Liveness.waitUntil(
        "every shard has a leader",
        () -> {
          statuses.add(nodes.getStatus());
          return statuses
              .getLast()
              .path("shards")
              .valueStream()
              .allMatch(shard -> shard.hasNonNull("leader"));
        });
    return statuses.getLast();
  }

  private void killNodes() {
    try {
      nodes.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
