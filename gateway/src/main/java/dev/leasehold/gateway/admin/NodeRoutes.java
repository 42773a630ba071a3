package dev.leasehold.gateway.admin;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.http.RouteRequest;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.CostEntry;
import dev.leasehold.protocol.control.CostReport;
import dev.leasehold.protocol.control.MethodLatency;
import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.ScriptErrorGroup;
import dev.leasehold.protocol.control.ScriptLogEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The operations that nodes execute themselves: costs, script logs and drain. */
final class NodeRoutes {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(45);

  private record ObjectCost(
      String id, String worker, double turnsPerSecond, double cpuMillisPerSecond) {}

  private record LogLine(
      String time,
      long timeMillis,
      String worker,
      long sequence,
      String level,
      String object,
      String method,
      @Nullable String callId,
      int release,
      String message) {}

  private final ClusterAccess cluster;

  NodeRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  void register(Routes routes) {
    routes.addAdmin("GET", "/v1/admin/top", this::listCosts);
    routes.addAdmin("GET", "/v1/admin/logs", this::listLogs);
    routes.addAdmin("GET", "/v1/admin/error-groups", _ -> listErrorGroups());
    routes.addAdmin("POST", "/v1/admin/nodes/{name}/drain", this::drainNode);
  }

  private RouteResponse listCosts(RouteRequest request) {
    int limit = RequestChecks.readLimit(request, 10, 100);
    ControlResponse.NodeResults answers =
        cluster.runOnNodes(null, new NodeCommand.ReadCosts(limit), READ_TIMEOUT);
    List<ObjectCost> objects = new ArrayList<>();
    List<CostEntry> methods = new ArrayList<>();
    List<MethodLatency> latencies = new ArrayList<>();
    answers
        .results()
        .forEach(
            (worker, result) -> {
              if (result instanceof NodeResult.Costs(CostReport report, var workerLatencies)) {
                latencies.addAll(workerLatencies);
                report
                    .objects()
                    .forEach(
                        cost ->
                            objects.add(
                                new ObjectCost(
                                    cost.name(),
                                    worker,
                                    cost.turnsPerSecond(),
                                    cost.cpuMillisPerSecond())));
                methods.addAll(report.methods());
              }
            });
    return RouteResponse.json(
        Map.of(
            "objects",
            objects.stream()
                .sorted(Comparator.comparingDouble(ObjectCost::cpuMillisPerSecond).reversed())
                .limit(limit)
                .toList(),
            "latencies",
            LatencyRow.mergeLatencies(latencies, limit),
            "methods",
            CostEntry.mergeEntries(methods.stream(), limit),
            "silentWorkers",
            answers.silentNodes()));
  }

  private RouteResponse listLogs(RouteRequest request) {
    int limit = RequestChecks.readLimit(request, 100, 1000);
    String callId = request.getQueryParameter("callId");
    NodeCommand command =
        new NodeCommand.ReadLogs(
            request.getQueryParameter("object"),
            callId == null ? null : CallIds.normalize(callId),
            "true".equals(request.getQueryParameter("errors")),
            limit);
    ControlResponse.NodeResults answers = cluster.runOnNodes(null, command, READ_TIMEOUT);
    List<LogLine> lines = new ArrayList<>();
    answers
        .results()
        .forEach(
            (worker, result) -> {
              if (result instanceof NodeResult.Logs logs) {
                for (NodeResult.NumberedEntry numbered : logs.entries()) {
                  ScriptLogEntry entry = numbered.entry();
                  lines.add(
                      new LogLine(
                          Instant.ofEpochMilli(entry.timeMillis()).toString(),
                          entry.timeMillis(),
                          worker,
                          numbered.sequence(),
                          entry.level(),
                          entry.objectId(),
                          entry.method(),
                          entry.callId(),
                          entry.release(),
                          entry.message()));
                }
              }
            });
    lines.sort(Comparator.comparingLong(LogLine::timeMillis));
    return RouteResponse.json(
        Map.of(
            "entries",
            lines.subList(Math.max(0, lines.size() - limit), lines.size()),
            "silentWorkers",
            answers.silentNodes()));
  }

  private RouteResponse listErrorGroups() {
    ControlResponse.NodeResults answers =
        cluster.runOnNodes(null, new NodeCommand.ListErrorGroups(), READ_TIMEOUT);
    Map<ScriptErrorGroup.Key, ScriptErrorGroup> groups = new HashMap<>();
    for (NodeResult result : answers.results().values()) {
      if (result instanceof NodeResult.ErrorGroups(List<ScriptErrorGroup> workerGroups)) {
        workerGroups.forEach(
            group -> groups.merge(group.computeKey(), group, ScriptErrorGroup::mergeWith));
      }
    }
    // The order by first occurrence is stable while errors recur.
    List<ScriptErrorGroup> newestFirst =
        groups.values().stream()
            .sorted(Comparator.comparingLong(ScriptErrorGroup::firstTimeMillis).reversed())
            .toList();
    return RouteResponse.json(
        Map.of("groups", newestFirst, "silentWorkers", answers.silentNodes()));
  }

  private RouteResponse drainNode(RouteRequest request) {
    String name = request.getPathParameter("name");
    ControlResponse.NodeResults answers =
        cluster.runOnNodes(name, new NodeCommand.Drain(), DRAIN_TIMEOUT);
    if (!answers.silentNodes().isEmpty()) {
      throw new ApiException(
          ErrorCode.OUTCOME_UNKNOWN,
          name + " did not confirm that it has drained; repeat the command");
    }
    return switch (answers.results().get(name)) {
      case null -> throw new ApiException(ErrorCode.NOT_FOUND, "no node named " + name + " is up");
      case NodeResult.Failure failure ->
          throw new ApiException(
              ErrorCode.UNAVAILABLE, name + " has not drained: " + failure.message());
      default -> RouteResponse.json(Map.of("name", name, "drained", true));
    };
  }
}
