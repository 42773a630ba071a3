package dev.leasehold.gateway.admin;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.TracedCall;
import dev.leasehold.protocol.control.TracedTurn;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Requests and lists traces, and assembles one from the parts that the workers hold. */
final class TraceRoutes {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  /** Selects the slowest attempt, because a retry may only have fetched the saved reply. */
  private static final BinaryOperator<TracedCall> SELECT_ATTEMPT =
      BinaryOperator.maxBy(Comparator.comparingDouble(TracedCall::latencyMillis));

  private record TraceBody(@Nullable String callId) {}

  private final ClusterAccess cluster;

  TraceRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  void register(Routes routes) {
    routes.addAdmin(
        "GET",
        "/v1/admin/traces",
        request -> listTraces(RequestChecks.readLimit(request, 50, 1000)));
    routes.addAdmin(
        "GET",
        "/v1/admin/trace",
        request -> readTrace(requireCallId(request.getQueryParameter("callId"))));
    routes.addAdmin(
        "POST",
        "/v1/admin/trace",
        request -> requestTrace(requireCallId(request.readJson(TraceBody.class).callId())));
  }

  private RouteResponse requestTrace(String callId) {
    return RouteResponse.json(
        createReport(cluster.runOnNodes(null, new NodeCommand.RequestTrace(callId), READ_TIMEOUT)));
  }

  private RouteResponse listTraces(int limit) {
    ControlResponse.NodeResults answers =
        cluster.runOnNodes(null, new NodeCommand.ListTraces(limit), READ_TIMEOUT);
    ObjectNode report = createReport(answers);
    selectResults(answers, NodeResult.TracedCalls.class).stream()
        .flatMap(result -> result.calls().stream())
        .collect(Collectors.toMap(TracedCall::callId, call -> call, SELECT_ATTEMPT))
        .values()
        .stream()
        .sorted(Comparator.comparingLong(TracedCall::startMicros).reversed())
        .limit(limit)
        .map(TraceRoutes::describeCall)
        .forEach(report.putArray("calls")::add);
    return RouteResponse.json(report);
  }

  private RouteResponse readTrace(String callId) {
    ControlResponse.NodeResults answers =
        cluster.runOnNodes(null, new NodeCommand.ReadTrace(callId), READ_TIMEOUT);
    List<NodeResult.Trace> traces = selectResults(answers, NodeResult.Trace.class);
    List<NodeResult.TracePart> parts =
        traces.stream().flatMap(trace -> trace.parts().stream()).toList();
    TracedCall call =
        traces.stream()
            .flatMap(trace -> trace.attempts().stream())
            .reduce(SELECT_ATTEMPT)
            .orElse(null);
    List<TracedTurn> turns =
        parts.stream()
            .flatMap(part -> part.turns().stream())
            .sorted(Comparator.comparingLong(TracedTurn::startMicros))
            .toList();
    long startMicros = estimateStartMicros(callId, call, turns);
    ObjectNode report =
        createReport(answers)
            .put("callId", callId)
            .put("truncated", parts.stream().anyMatch(NodeResult.TracePart::isTruncated));
    report.put(
        "mayBeIncomplete",
        !report.path("silentWorkers").isEmpty()
            || parts.stream().anyMatch(part -> part.completeSinceMicros() >= startMicros));
    report.set("call", call == null ? null : describeCall(call));
    ArrayNode rows = report.putArray("turns");
    for (TracedTurn turn : turns) {
      long originMicros = call == null ? turns.getFirst().startMicros() : call.startMicros();
      rows.add(
          JSON.<ObjectNode>valueToTree(turn)
              .put("startMillis", (turn.startMicros() - originMicros) / 1e3));
    }
    return RouteResponse.json(report);
  }

  /** Returns the earliest evidence of the call, or 0 if there is none. */
  private static long estimateStartMicros(
      String callId, @Nullable TracedCall call, List<TracedTurn> turns) {
    long idMillis = CallIds.getTimestampMillis(callId);
    long micros = idMillis == CallIds.PERMANENT ? Long.MAX_VALUE : idMillis * 1000;
    if (call != null) {
      micros = Math.min(micros, call.startMicros());
    }
    if (!turns.isEmpty()) {
      micros = Math.min(micros, turns.getFirst().startMicros());
    }
    return micros == Long.MAX_VALUE ? 0 : micros;
  }

  private static ObjectNode describeCall(TracedCall call) {
    return JSON.<ObjectNode>valueToTree(call)
        .put("reason", call.reason().name().toLowerCase(Locale.ROOT))
        .put("time", Instant.ofEpochMilli(call.startMicros() / 1000).toString());
  }

  private static ObjectNode createReport(ControlResponse.NodeResults answers) {
    ObjectNode report = JSON.createObjectNode();
    ArrayNode silentWorkers = report.putArray("silentWorkers");
    answers.silentNodes().forEach(silentWorkers::add);
    answers
        .results()
        .forEach(
            (worker, result) -> {
              if (result instanceof NodeResult.Failure) {
                silentWorkers.add(worker);
              }
            });
    return report;
  }

  private static <T> List<T> selectResults(ControlResponse.NodeResults answers, Class<T> type) {
    return answers.results().values().stream().filter(type::isInstance).map(type::cast).toList();
  }

  private static String requireCallId(@Nullable String value) {
    String callId = RequestChecks.requireField(value, "callId");
    if (callId.isEmpty() || callId.length() > CallIds.MAX_LENGTH) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "callId length (%d) must be from 1 to %d".formatted(callId.length(), CallIds.MAX_LENGTH));
    }
    return CallIds.normalize(callId);
  }
}
