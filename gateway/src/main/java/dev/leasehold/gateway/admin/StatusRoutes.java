package dev.leasehold.gateway.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.ControlResponse.NodeStatus;
import dev.leasehold.protocol.control.LatencyBuckets;
import dev.leasehold.protocol.control.NodeInfo;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.control.NodeStatistics;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.control.ControlClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reports nodes, shards, cluster-wide load, and whether the world is idle. */
final class StatusRoutes {
  /** Longer than an election. A group that is still silent then is reported without a leader. */
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterAccess cluster;
  private final ControlClient control;

  /** Shown, with every node down, while the control group does not answer. */
  private volatile ControlResponse.Nodes lastKnownNodes =
      new ControlResponse.Nodes(List.of(), CellAssignment.EMPTY);

  StatusRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
    this.control = cluster.getControl();
  }

  void register(Routes routes) {
    routes.addAdmin("GET", "/v1/admin/status", _ -> RouteResponse.json(describeCluster()));
    routes.addAdmin("GET", "/v1/admin/statistics", _ -> RouteResponse.json(aggregateStatistics()));
    routes.addAdmin(
        "GET",
        "/v1/admin/shards",
        _ -> RouteResponse.json(ShardLoads.describeShards(cluster, describeCluster())));
    routes.addAdmin(
        "GET",
        "/v1/admin/idle",
        _ -> RouteResponse.json(cluster.runWithStableMap("an idle check", this::checkIdle)));
  }

  private ObjectNode describeCluster() {
    ClusterRouter router = control.getRouter();
    ShardMap shardMap = cluster.getShardMap();
    List<Integer> shardIds = shardMap.getShardIds();
    List<CompletableFuture<ShardResponse>> responses =
        shardIds.stream()
            .map(
                id ->
                    router
                        .sendShardRequest(id, new ShardRequest.GetStatus(), STATUS_TIMEOUT)
                        .exceptionally(
                            _ -> new ShardResponse.Failure(ErrorCode.UNAVAILABLE, "timeout")))
            .toList();
    CompletableFuture<ControlResponse> progress =
        control
            .sendRequest(
                new ControlRequest.GetShardProgress(), ControlResponse.class, STATUS_TIMEOUT)
            .exceptionally(_ -> new ControlResponse.Failure(ErrorCode.UNAVAILABLE, "timeout"));
    ControlResponse registry =
        control
            .sendRequest(new ControlRequest.ListNodes(), ControlResponse.class, STATUS_TIMEOUT)
            .exceptionally(_ -> new ControlResponse.Failure(ErrorCode.UNAVAILABLE, "timeout"))
            .join();
    boolean hasControlLeader = registry instanceof ControlResponse.Nodes;
    ControlResponse.Nodes known =
        registry instanceof ControlResponse.Nodes listed ? listed : lastKnownNodes;
    lastKnownNodes = known;
    List<NodeStatus> nodes = known.nodes();
    CellStatus cells = new CellStatus(known);

    WorldSettings settings = control.getConfiguration().settings();
    ObjectNode status =
        JsonNodeFactory.instance
            .objectNode()
            .put("activeRelease", settings.activeRelease())
            .put("formatVersion", settings.getFormatVersion())
            .put("ticksPaused", settings.ticksPaused());
    settings.disabledMethods().forEach(status.putArray("disabledMethods")::add);
    if (!hasControlLeader) {
      status.put("error", "the control group did not answer, so it is unknown which nodes are up");
    }
    if (progress.join() instanceof ControlResponse.ShardProgress change) {
      status.set("shardChange", ResizeRoutes.describeProgress(change));
    }
    ArrayNode nodeRows = status.putArray("nodes");
    ArrayNode shardRows = status.putArray("shards");
    describeGroup(
        status.putObject("controlGroup"), Frame.CONTROL_GROUP_ID, hasControlLeader, nodes);
    for (int index = 0; index < responses.size(); index++) {
      int shardId = shardIds.get(index);
      ShardResponse response = responses.get(index).join();
      ObjectNode row = shardRows.addObject().put("id", shardId);
      shardMap.formatRanges(shardId).forEach(row.putArray("ranges")::add);
      long hashCount =
          shardMap.listRanges(shardId).stream()
              .mapToLong(range -> range.endHash() - range.firstHash())
              .sum();
      row.put("hashPercent", Math.round(1000.0 * hashCount / ShardMap.HASH_LIMIT) / 10.0);
      describeGroup(row, shardId, response instanceof ShardResponse.Status, nodes);
      cells.describeShard(row, shardId, response);
      if (response instanceof ShardResponse.Status shard) {
        row.put(
                "leaderLoadPercent",
                hasControlLeader
                    ? Math.round(100 * NodeStatistics.findSequencerLoad(nodes, shardId))
                    : null)
            .put("workerLoadPercent", Math.round(100 * NodeStatistics.computeWorkerLoad(shard)))
            .put("objectCount", shard.objectCount())
            .put("unownedObjectCount", shard.unownedObjectCount())
            .put("openWorkCount", shard.openWorkCount())
            .put("queuedInputCount", shard.queuedInputCount())
            .put("outboxMessageCount", shard.outboxMessageCount())
            .put("rejectedRecordCount", shard.rejectedRecordCount())
            .put("expiredRegistrationCount", shard.expiredRegistrationCount());
      }
    }
    List<ShardResponse> shards = responses.stream().map(CompletableFuture::join).toList();
    for (NodeStatus node : nodes) {
      ObjectNode row =
          describeNode(node, hasControlLeader && node.isUp(), countLeases(node.node(), shards));
      cells.describeNode(row, node.node());
      nodeRows.add(row);
    }
    return status;
  }

  /** Returns null for a worker unless every shard has answered. */
  static @Nullable Long countLeases(NodeInfo node, List<ShardResponse> shards) {
    long leaseCount = 0;
    for (ShardResponse response : shards) {
      if (response instanceof ShardResponse.Status shard) {
        for (var registration : shard.registrations()) {
          leaseCount +=
              registration.workerName().equals(node.name()) ? registration.objectCount() : 0;
        }
      } else if (node.role() == NodeRole.WORKER) {
        return null;
      }
    }
    return leaseCount;
  }

  private void describeGroup(
      ObjectNode row, int groupId, boolean hasAnswered, List<NodeStatus> nodes) {
    ClusterRouter router = control.getRouter();
    String leaderAddress =
        CompletableFuture.supplyAsync(
                () -> Objects.toString(router.getLeaderAddress(groupId), ""), router.getLoop())
            .join();
    row.put("leader", hasAnswered && !leaderAddress.isEmpty() ? leaderAddress : null);
    ArrayNode replicas = row.putArray("replicas");
    for (NodeStatus node : nodes) {
      if (hasAnswered && leaderAddress.equals(node.node().address())) {
        row.put("leader", node.node().name());
      }
      if (node.node().replicaGroupIds().contains(groupId)) {
        replicas.add(node.node().name());
      }
    }
  }

  private static ObjectNode describeNode(
      NodeStatus status, boolean isUp, @Nullable Long leaseCount) {
    NodeInfo node = status.node();
    ObjectNode row =
        JsonNodeFactory.instance
            .objectNode()
            .put("name", node.name())
            .put("role", node.role().getLabel())
            .put("up", isUp)
            .put("pid", node.pid())
            .put("url", node.url())
            .put("address", node.address())
            .put("dataDirectory", node.dataDirectory())
            .put("zone", node.zone())
            .put("latestFormatVersion", node.latestFormatVersion())
            .put("activeObjectCount", leaseCount);
    NodeStatistics statistics = status.statistics();
    if (isUp && statistics != null) {
      row.put("ready", statistics.isReady())
          .put("draining", statistics.isDraining())
          .put("cpuCores", statistics.cpuCores())
          .put("heapBytes", statistics.heapBytes());
    }
    return row;
  }

  private ObjectNode aggregateStatistics() {
    Map<String, Double> rates = new TreeMap<>();
    Map<String, long[]> histograms = new TreeMap<>();
    long activeObjectCount = 0;
    double cpuCores = 0;
    for (NodeStatus node :
        cluster.queryControl(new ControlRequest.ListNodes(), ControlResponse.Nodes.class).nodes()) {
      NodeStatistics statistics = node.statistics();
      if (node.isUp() && statistics != null) {
        activeObjectCount += statistics.activeObjectCount();
        cpuCores += statistics.cpuCores();
        statistics.rates().forEach((name, rate) -> rates.merge(name, rate, Double::sum));
        statistics
            .histograms()
            .forEach(
                (name, counts) -> {
                  long[] totals = histograms.computeIfAbsent(name, _ -> new long[counts.size()]);
                  Arrays.setAll(totals, index -> totals[index] + counts.get(index));
                });
      }
    }
    ObjectNode report =
        JsonNodeFactory.instance
            .objectNode()
            .put("timeMillis", System.currentTimeMillis())
            .put("activeObjectCount", activeObjectCount)
            .put("cpuCores", cpuCores);
    rates.forEach(report.putObject("ratesPerSecond")::put);
    histograms.forEach(
        (name, counts) ->
            report
                .putObject(name)
                .put("sampleCount", Arrays.stream(counts).sum())
                .put("p50Millis", LatencyBuckets.estimateQuantileMillis(counts, 0.5))
                .put("p99Millis", LatencyBuckets.estimateQuantileMillis(counts, 0.99))
                .put("p999Millis", LatencyBuckets.estimateQuantileMillis(counts, 0.999)));
    return report;
  }

  /** One round could miss a message that moves from a shard not yet asked to one already asked. */
  private ObjectNode checkIdle() {
    List<ShardResponse.Status> first = cluster.fetchShardStatuses();
    List<ShardResponse.Status> second = cluster.fetchShardStatuses();
    boolean isIdle =
        IntStream.range(0, first.size())
            .allMatch(
                id ->
                    first.get(id).isIdle()
                        && second.get(id).isIdle()
                        && first.get(id).sentMessageCount() == second.get(id).sentMessageCount());
    return JsonNodeFactory.instance
        .objectNode()
        .put("idle", isIdle)
        .put("ticksPaused", second.getFirst().settings().ticksPaused())
        .put("openWorkCount", second.stream().mapToLong(ShardResponse.Status::openWorkCount).sum())
        .put(
            "queuedInputCount",
            second.stream().mapToLong(ShardResponse.Status::queuedInputCount).sum())
        .put(
            "outboxMessageCount",
            second.stream().mapToLong(ShardResponse.Status::outboxMessageCount).sum());
  }
}
