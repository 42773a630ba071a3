package dev.leasehold.benchmark.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.leasehold.protocol.CallIds;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one {@link SimulatedClient}, with the retry rules of the WebSocket protocol.
 *
 * <p>During a burst every client resends each second without backoff, whatever the cluster answers.
 * A command that its client's model does not depend on is abandoned after 10 s, or in a burst after
 * 3 s. Otherwise the generator's own backlog would prolong an overload without limit. A reply that
 * arrives later is still checked.
 */
final class ClientConnection {
  /** The longest latency of a command that counts as useful during a burst. */
  static final long BURST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long STEADY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long RESEND_INTERVAL_MILLIS = 1000;

  /** See {@link LoadGenerator#SENT_LATE} and {@link LoadGenerator#SLOW_REPLY}. */
  private static final long LONG_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final class Call {
    final Arrival arrival;
    final Command command;
    final long startNanos;

    /** The request's JSON text after its ID, which differs between attempts. */
    final String requestSuffix;

    int pendingAttemptCount;
    int rejectionCount;

    /** Whether an attempt has ended with an unknown outcome. */
    boolean mayHaveRun;

    @Nullable JsonNode finalReply;
    @Nullable Future<?> timer;

    Call(Arrival arrival, Command command, long startNanos, String requestSuffix) {
      this.startNanos = startNanos;
      this.arrival = arrival;
      this.command = command;
      this.requestSuffix = requestSuffix;
    }

    void replaceTimer(@Nullable Future<?> next) {
      if (timer != null) {
        timer.cancel(false);
      }
      timer = next;
    }
  }

  private final ClientEnvironment environment;
  private final SimulatedClient client;
  private final GatewayLink link;

  /** The steady commands of a sequential client. The first one is open. */
  private final ArrayDeque<Arrival> queuedArrivals = new ArrayDeque<>(2);

  private final Set<Call> openCalls = new LinkedHashSet<>();

  /** The attempts that the current connection has not answered. Their calls may have ended. */
  private final Map<Long, Call> callsByRequestId = new HashMap<>();

  private long lastRequestId;
  private long connectedNanos;

  /** Queued commands that fell due earlier waited behind a call to a failed object. */
  private long blockedUntilNanos;

  ClientConnection(ClientEnvironment environment, int index, SimulatedClient client) {
    this.environment = environment;
    this.client = client;
    link = new GatewayLink(environment, index, client);
    blockedUntilNanos = environment.getTimeNanos();
  }

  boolean isConnected() {
    return link.isConnected();
  }

  boolean isIdle() {
    return openCalls.isEmpty() && callsByRequestId.isEmpty();
  }

  void connect() {
    link.connect();
  }

  void addArrival(Arrival arrival) {
    if (arrival.kind() == Arrival.Kind.EXTRA) {
      startCall(arrival, client.createExtraCommand());
      return;
    }
    if (client.getMode() == SimulatedClient.Mode.SEQUENTIAL) {
      queuedArrivals.add(arrival);
    }
    if (queuedArrivals.size() <= 1) {
      startCall(arrival, client.createNextCommand());
    }
  }

  /** Drops the commands that were never sent, and records the time that they have waited. */
  void discardArrivals() {
    while (queuedArrivals.size() > 1) {
      Arrival arrival = queuedArrivals.removeLast();
      arrival.statistics().countOutcome(LoadGenerator.UNSENT);
      arrival
          .statistics()
          .recordLatency(
              LoadGenerator.UNSENT,
              arrival.dueNanos(),
              environment.getTimeNanos() - arrival.dueNanos());
    }
  }

  void checkLiveness() {
    if (!callsByRequestId.isEmpty()) {
      link.checkLiveness();
    }
  }

  void onConnected(int socketId) {
    if (!link.isCurrentSocket(socketId)) {
      if (!link.adoptAlternative()) {
        return;
      }
      failPendingAttempts();
    }
    link.onConnected();
    connectedNanos = environment.getTimeNanos();
    List.copyOf(openCalls).forEach(this::sendAttempt);
  }

  void onClosed(int socketId) {
    if (link.isCurrentSocket(socketId)) {
      failPendingAttempts();
      link.onClosed();
    } else {
      link.onOtherSocketClosed();
    }
  }

  private void failPendingAttempts() {
    for (Call call : callsByRequestId.values()) {
      call.pendingAttemptCount = 0;
      call.mayHaveRun = true;
      call.arrival.statistics().countOutcome(LoadGenerator.RETRY_PREFIX + "connection_closed");
    }
    callsByRequestId.clear();
  }

  void onMessage(int socketId, JsonNode message) {
    if (!link.isCurrentSocket(socketId) || link.handleMessage(message)) {
      return;
    }
    Call call = callsByRequestId.remove(message.path("id").longValue());
    if (call == null) {
      environment.violations().add("Response without a pending request: " + message);
      return;
    }
    call.pendingAttemptCount--;
    link.recordCallResponse(call.arrival.dueNanos());
    if (GatewayLink.isRetryableError(message)) {
      handleRejection(call, message.path("error"));
    } else {
      checkReply(call, message);
      endCall(call, call.command.method(), message);
    }
  }

  private void handleRejection(Call call, JsonNode error) {
    String code = error.path("code").asText();
    call.mayHaveRun |= code.equals("outcome_unknown");
    call.arrival.statistics().countOutcome(LoadGenerator.RETRY_PREFIX + code);
    if (error.path("reason").asText().equals("gateway_unavailable")) {
      link.disconnect();
    } else if (!call.arrival.isInBurst()
        && call.pendingAttemptCount == 0
        && openCalls.contains(call)) {
      scheduleAttempt(call, Backoff.drawDelayMillis(call.rejectionCount++, environment.random()));
    }
  }

  private void checkReply(Call call, JsonNode reply) {
    Command command = call.command;
    JsonNode earlierReply = call.finalReply;
    call.finalReply = reply;
    String reason = reply.path("error").path("reason").asText();
    if (earlierReply != null) {
      if (!command.isQuery() && !earlierReply.path("result").equals(reply.path("result"))) {
        reportWrongReply(command, reply + " after " + earlierReply);
      }
    } else if (command.allowedRefusals().contains(reason)) {
      call.arrival.statistics().countOutcome(LoadGenerator.REFUSED_PREFIX + reason);
    } else if (!reply.has("result") || !command.resultCheck().test(reply.get("result"))) {
      reportWrongReply(command, reply.toString());
    }
  }

  private void reportWrongReply(Command command, String reply) {
    environment
        .violations()
        .add(
            "%s %s returned %s for %s"
                .formatted(command.object(), command.method(), reply, command.arguments()));
  }

  /** Records the latency under {@code label}, unless the call has ended before. */
  private void endCall(Call call, String label, JsonNode reply) {
    if (!openCalls.remove(call)) {
      return;
    }
    call.replaceTimer(null);
    long dueNanos = call.arrival.dueNanos();
    long nowNanos = environment.getTimeNanos();
    long latencyNanos = nowNanos - dueNanos;
    boolean hasReconnected = !link.isConnected() || connectedNanos - dueNanos > 0;
    boolean isQueued = !queuedArrivals.isEmpty() && call.arrival.kind() != Arrival.Kind.EXTRA;
    CommandStatistics statistics = call.arrival.statistics();
    statistics.recordLatency(label, dueNanos, latencyNanos);
    statistics.recordIfHot(call.command, latencyNanos);
    if (call.startNanos - dueNanos > LONG_WAIT_NANOS) {
      statistics.countOutcome(LoadGenerator.SENT_LATE);
    }
    if (nowNanos - call.startNanos > LONG_WAIT_NANOS) {
      statistics.countOutcome(LoadGenerator.SLOW_REPLY);
    }
    if (!statistics.reachesFailedObject(call.command, reply)) {
      if (!hasReconnected && dueNanos - blockedUntilNanos >= 0) {
        statistics.recordUnaffected(latencyNanos);
      }
    } else if (isQueued) {
      blockedUntilNanos = nowNanos;
    }
    CommandStatistics currentStatistics = environment.currentStatistics().get();
    // A stalled command may have fallen due before the fault's phase, or end after it.
    statistics.getRecoveryMeter().recordCommandEnd(dueNanos, nowNanos, hasReconnected);
    currentStatistics.getRecoveryMeter().recordCommandEnd(dueNanos, nowNanos, hasReconnected);
    if (!reply.isMissingNode() && latencyNanos <= BURST_TIMEOUT_NANOS) {
      currentStatistics.countOutcome(LoadGenerator.ANSWERED_IN_TIME);
    }
    if (isQueued) {
      queuedArrivals.remove();
      if (!queuedArrivals.isEmpty()) {
        startCall(queuedArrivals.element(), client.createNextCommand());
      }
    }
  }

  private void startCall(Arrival arrival, Command command) {
    String callIdField =
        command.isQuery()
            ? ""
            : ",\"callId\":\""
                + CallIds.createUuidV7(System.currentTimeMillis(), environment.random())
                + '"';
    String requestSuffix =
        ",\"op\":\"call\",\"object\":\""
            + command.object()
            + "\",\"method\":\""
            + command.method()
            + "\",\"args\":"
            + command.arguments()
            + callIdField
            + '}';
    var call = new Call(arrival, command, environment.getTimeNanos(), requestSuffix);
    openCalls.add(call);
    sendAttempt(call);
  }

  private void sendAttempt(Call call) {
    if (link.isConnected()) {
      callsByRequestId.put(++lastRequestId, call);
      if (call.pendingAttemptCount++ > 0) {
        call.arrival.statistics().countOutcome(LoadGenerator.RETRY_PREFIX + "no_reply");
      }
      link.sendText("{\"id\":" + lastRequestId + call.requestSuffix);
    }
    if (call.arrival.isInBurst() || client.getMode() == SimulatedClient.Mode.RESENDING) {
      scheduleAttempt(call, RESEND_INTERVAL_MILLIS);
    } else {
      call.replaceTimer(null);
    }
  }

  private void scheduleAttempt(Call call, long delayMillis) {
    call.replaceTimer(environment.scheduleAction(() -> resendOrAbandon(call), delayMillis));
  }

  private void resendOrAbandon(Call call) {
    long timeoutNanos = call.arrival.isInBurst() ? BURST_TIMEOUT_NANOS : STEADY_TIMEOUT_NANOS;
    Runnable onNotExecuted = call.command.onNotExecuted();
    if (onNotExecuted == null
        || environment.getTimeNanos() - call.arrival.dueNanos() < timeoutNanos) {
      sendAttempt(call);
      return;
    }
    if (call.pendingAttemptCount == 0 && !call.mayHaveRun) {
      onNotExecuted.run();
    }
    call.arrival.statistics().countOutcome(LoadGenerator.ABANDONED);
    endCall(call, LoadGenerator.ABANDONED, MissingNode.getInstance());
  }
}
