package dev.leasehold.admin.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.protocol.control.NodeRole;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Combines the cluster's own status with what this machine can observe of each process, so that
 * there is an answer even when the cluster has no quorum or no worker.
 */
final class LocalStatus {
  private LocalStatus() {}

  static JsonNode collect(LocalCluster cluster, NodeProbes nodeProbes)
      throws IOException, InterruptedException {
    List<LocalNode> nodes = cluster.getNodes();
    List<CompletableFuture<Boolean>> probes =
        nodes.stream().map(node -> nodeProbes.probeNode(node, "/healthz")).toList();
    ObjectNode status = fetchReportedStatus(cluster);
    Map<String, ObjectNode> reportedNodes = new LinkedHashMap<>();
    for (JsonNode node : status.path("nodes")) {
      reportedNodes.put(node.path("name").asText(), (ObjectNode) node);
    }
    ArrayNode rows = status.putArray("nodes");
    for (int index = 0; index < nodes.size(); index++) {
      LocalNode node = nodes.get(index);
      ObjectNode reported = reportedNodes.remove(node.name());
      ObjectNode row = reported == null ? rows.objectNode() : reported;
      // Another cluster may answer on the port of a stopped node.
      boolean up =
          probes.get(index).join() && (cluster.hasProcess(node) || row.path("up").asBoolean());
      row.put("name", node.name())
          .put("role", node.role().getLabel())
          .put("up", up)
          .put("url", cluster.getUrl(node).toString());
      boolean isStore = node.role() == NodeRole.STORE;
      if (!up || node.role() != NodeRole.WORKER) {
        row.put("activeObjectCount", 0);
      } else if (reported == null) {
        row.putNull("activeObjectCount");
      }
      Long pid = cluster.findProcess(node.name()).map(ProcessHandle::pid).orElse(null);
      if (pid != null || !up) {
        row.put("pid", pid);
      }
      row.put("dataDirectory", isStore ? cluster.getDataDirectory(node.name()).toString() : null);
      rows.add(row);
    }
    rows.addAll(reportedNodes.values());
    return status;
  }

  private static ObjectNode fetchReportedStatus(LocalCluster cluster) throws InterruptedException {
    try {
      return (ObjectNode) cluster.createAdminClient().get("/v1/admin/status");
    } catch (IOException e) {
      ObjectNode status =
          JsonNodeFactory.instance
              .objectNode()
              .put(
                  "error",
                  e instanceof NoSuchFileException
                      ? "the cluster has no admin token yet"
                      : e.getMessage());
      ArrayNode shards = status.putArray("shards");
      for (int id : cluster.readShardIds()) {
        shards.addObject().put("id", id).putNull("leader").putArray("replicas");
      }
      return status;
    }
  }
}
