package dev.leasehold.server;

import dev.leasehold.gateway.api.CallStatistics;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.MethodLatency;
import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.TracedCall;
import dev.leasehold.transport.control.ControlClient;
import dev.leasehold.worker.TraceStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells all workers which calls this worker's gateway has selected, and collects this worker's
 * turns of the calls that any gateway has selected.
 */
final class CallTracer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallTracer.class);
  private static final long INTERVAL_MILLIS = 250;
  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(2);

  private final ControlClient control;
  private final List<CallStatistics> statistics;
  private final TraceStore traces;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("call-tracer").daemon().factory());

  @SuppressWarnings("FutureReturnValueIgnored") // close() ends the task.
  CallTracer(ControlClient control, List<CallStatistics> statistics, TraceStore traces) {
    this.control = control;
    this.statistics = statistics;
    this.traces = traces;
    thread.scheduleWithFixedDelay(
        this::runRound, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  NodeResult requestTrace(String callId) {
    traces.requestTrace(callId);
    statistics.forEach(loop -> loop.requestTrace(callId));
    return new NodeResult.Done();
  }

  NodeResult retainTraces(List<TracedCall> calls) {
    traces.retainTraces(calls);
    return new NodeResult.Done();
  }

  CompletableFuture<NodeResult> readTrace(String callId) {
    return CompletableFuture.runAsync(this::publishSelectedCalls, thread)
        .thenComposeAsync(_ -> traces.readTrace(callId), thread);
  }

  CompletableFuture<NodeResult> listTraces(int limit) {
    return CompletableFuture.runAsync(this::publishSelectedCalls, thread)
        .thenApply(_ -> new NodeResult.TracedCalls(traces.listCalls(limit)));
  }

  List<MethodLatency> listLatencies() {
    return statistics.stream()
        .flatMap(loop -> loop.listLatencies(System.nanoTime()).stream())
        .toList();
  }

  List<MethodLatency> listLatencies(int release) {
    return statistics.stream()
        .flatMap(loop -> loop.listLatencies(release, System.nanoTime()).stream())
        .toList();
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void runRound() {
    try {
      publishSelectedCalls();
      var _ = traces.collectTurns();
    } catch (RuntimeException error) {
      // An exception would cancel the later rounds. An executor that is being replaced can cause
      // one.
      LOGGER.warn("Cannot collect traces", error);
    }
  }

  /** Publishes all requested calls, and one random candidate for each other reason. */
  private void publishSelectedCalls() {
    List<TracedCall> calls = new ArrayList<>();
    statistics.forEach(loop -> calls.addAll(loop.takeSelectedCalls()));
    Collections.shuffle(calls);
    Set<TracedCall.Reason> usedReasons = EnumSet.noneOf(TracedCall.Reason.class);
    calls.removeIf(
        call -> call.reason() != TracedCall.Reason.REQUESTED && !usedReasons.add(call.reason()));
    if (!calls.isEmpty()) {
      traces.retainTraces(calls);
      // If the relay fails, only the other workers' parts of these traces are lost.
      var _ =
          control.sendRequest(
              new ControlRequest.RunOnNodes(
                  null, new NodeCommand.RetainTraces(calls), RELAY_TIMEOUT.toMillis()),
              ControlResponse.NodeResults.class,
              RELAY_TIMEOUT);
    }
  }
}
