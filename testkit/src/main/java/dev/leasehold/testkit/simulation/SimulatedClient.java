package dev.leasehold.testkit.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends operations through random workers, retries them with the same call ID, and records every
 * attempt.
 */
final class SimulatedClient {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String CALLER = "service";

  private final SimulatedCluster cluster;
  private final List<HistoryEvent> history;
  private final List<String> subscribedObjectIds = new ArrayList<>();
  private @Nullable SimulatedApiNode fixedGateway;
  private long attemptCount;
  private int openOperationCount;

  SimulatedClient(SimulatedCluster cluster, List<HistoryEvent> history) {
    this.cluster = cluster;
    this.history = history;
  }

  int getOpenOperationCount() {
    return openOperationCount;
  }

  /** Sends all later attempts through {@code gateway}, or through random workers if it is null. */
  void setGateway(@Nullable SimulatedApiNode gateway) {
    fixedGateway = gateway;
  }

  void startOperation(Operation operation, int maxAttempts) {
    openOperationCount++;
    sendAttempt(operation, maxAttempts);
  }

  /** Runs {@code operations}, and waits until they and all earlier ones have ended. */
  void runOperations(List<Operation> operations) {
    operations.forEach(operation -> startOperation(operation, Integer.MAX_VALUE));
    cluster.runUntil("all operations have ended", () -> openOperationCount == 0);
  }

  /** Starts an operation that ends once {@code objectId} has answered, or is known not to exist. */
  void startProbe(String objectId) {
    openOperationCount++;
    cluster
        .submitRequest(
            selectGateway(), objectId, GatewayMessage.CallMode.READ, new ObjectRequest.Inspect())
        .thenAccept(
            reply ->
                cluster.scheduler.schedule(
                    100 * Scheduler.MILLISECOND,
                    () -> {
                      openOperationCount--;
                      if (reply instanceof ObjectReply.Failure failure
                          && failure.code() != ErrorCode.NOT_FOUND) {
                        startProbe(objectId);
                      }
                    }));
  }

  void recordFinalStates(List<String> objectIds) {
    subscribedObjectIds.forEach(objectId -> history.add(new HistoryEvent.EndOfEvents(objectId)));
    List<CompletableFuture<ObjectReply>> replies =
        objectIds.stream()
            .map(
                objectId ->
                    cluster.submitRequest(
                        objectId, GatewayMessage.CallMode.READ, new ObjectRequest.Inspect()))
            .toList();
    for (int index = 0; index < objectIds.size(); index++) {
      JsonNode document =
          switch (cluster.waitFor(replies.get(index))) {
            case ObjectReply.Success success -> parseJson(success.result());
            case ObjectReply.Failure failure when failure.code() == ErrorCode.NOT_FOUND ->
                NullNode.instance;
            case ObjectReply.Failure failure ->
                throw new IllegalStateException(
                    "Cannot inspect " + objectIds.get(index) + ": " + failure);
          };
      history.add(new HistoryEvent.FinalState(objectIds.get(index), document));
    }
  }

  /** Records the events of {@code objectId} until {@link #recordFinalStates}. */
  void recordEvents(String objectId) {
    subscribedObjectIds.add(objectId);
    new SimulatedSubscriber(cluster, history, objectId).maintainSubscription();
  }

  private SimulatedApiNode selectGateway() {
    return fixedGateway != null ? fixedGateway : cluster.pickApiNode();
  }

  private void sendAttempt(Operation operation, int remainingAttempts) {
    SimulatedApiNode worker = selectGateway();
    long attemptId = ++attemptCount;
    history.add(
        new HistoryEvent.Invocation(
            attemptId, cluster.getTimeMicros(), worker.process.name, operation));
    CompletableFuture<HistoryEvent.Completion> result = new CompletableFuture<>();
    result.thenAccept(
        completion -> {
          history.add(completion);
          if (completion.isRetryable() && remainingAttempts > 1) {
            cluster.scheduler.schedule(
                cluster.random.nextLong(1, 400) * Scheduler.MILLISECOND,
                () -> sendAttempt(operation, remainingAttempts - 1));
          } else {
            openOperationCount--;
          }
        });
    if (worker.process.isKilled()) {
      result.complete(
          HistoryEvent.Completion.ofError(
              attemptId, cluster.getTimeMicros(), HistoryEvent.Completion.NOT_SENT, ""));
      return;
    }
    int timeoutMillis = 500 << cluster.random.nextInt(4);
    Call call =
        Call.createInvocation(
            Role.SERVICE,
            operation.object(),
            operation.method(),
            Arguments.parse(operation.encodeArguments()),
            new CallKey(CALLER, operation.callId()),
            timeoutMillis);
    worker.process.execute(
        () ->
            worker.forwarder.submitCall(
                call, reply -> result.complete(toCompletion(attemptId, reply))));
    cluster.scheduler.schedule(
        (timeoutMillis + 1500) * Scheduler.MILLISECOND,
        () ->
            result.complete(
                HistoryEvent.Completion.ofError(
                    attemptId, cluster.getTimeMicros(), HistoryEvent.Completion.NO_RESPONSE, "")));
  }

  private HistoryEvent.Completion toCompletion(long attemptId, ObjectReply reply) {
    return switch (reply) {
      case ObjectReply.Success success ->
          HistoryEvent.Completion.ofResult(
              attemptId, cluster.getTimeMicros(), parseJson(success.result()), success.version());
      case ObjectReply.Failure failure ->
          HistoryEvent.Completion.ofError(
              attemptId,
              cluster.getTimeMicros(),
              failure.code().getWireName(),
              Objects.requireNonNullElse(failure.reason(), failure.message()));
    };
  }

  static JsonNode parseJson(byte[] json) {
    try {
      return JSON.readTree(json);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
