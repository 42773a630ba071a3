package dev.leasehold.benchmark.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.protocol.CallIds;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The connection of one {@link SimulatedClient}, with the retry rules of the WebSocket protocol.
 *
 * <p>Commands are sent one at a time, so that the client can predict every reply. A command that
 * falls due meanwhile waits here, and its latency includes the wait.
 *
 * <p>A steady command is retried until it has a final answer. The extra commands of a burst are
 * not, or the burst would continue in this queue long after its end: one is dropped when it is
 * refused as overloaded, or has waited 1 s unsent.
 */
final class ClientConnection {
  /** What the connections of one event loop share. */
  record Environment(
      EventLoop loop,
      SocketPool pool,
      List<URI> gatewayUrls,
      RandomGenerator random,
      LatencyTimeline timeline,
      Violations violations) {}

  /** A command that has fallen due. The client chooses it only when it can be sent. */
  private record Arrival(long dueNanos, boolean isExtra, CommandStatistics statistics) {}

  private record Call(Arrival arrival, Command command, long requestId, String request) {}

  private static final long PING_AFTER_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_EXTRA_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MIN_BACKOFF_MILLIS = 50;
  private static final int MAX_BACKOFF_MILLIS = 2000;
  private static final long PING_REQUEST_ID = 0;

  private final Environment environment;
  private final int index;
  private final SimulatedClient client;
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>(2);

  private int gatewayIndex;
  private boolean isConnected;

  /**
   * Commands that fell due earlier waited for a reconnection or behind a call to a failed object.
   */
  private long affectedUntilNanos;

  private long lastActivityNanos;
  private boolean isPingPending;
  private int backoffMillis = MIN_BACKOFF_MILLIS;
  private long lastRequestId = PING_REQUEST_ID;
  private @Nullable Call call;

  /** Whether the current connection owes a response to {@link #call}. */
  private boolean isAttemptPending;

  /** After a second attempt, an earlier one may have been executed whatever the reply says. */
  private int attemptCount;

  ClientConnection(Environment environment, int index, SimulatedClient client) {
    this.environment = environment;
    this.index = index;
    this.client = client;
    gatewayIndex = index % environment.gatewayUrls().size();
  }

  boolean isConnected() {
    return isConnected;
  }

  boolean isIdle() {
    return call == null;
  }

  void connect() {
    environment
        .pool()
        .connect(index, environment.gatewayUrls().get(gatewayIndex), client.getToken());
  }

  void addArrival(long dueNanos, boolean isExtra, CommandStatistics statistics) {
    arrivals.add(new Arrival(dueNanos, isExtra, statistics));
    if (call == null) {
      startNextCall();
    }
  }

  /** Drops the commands that were never sent, and records the time that they have waited. */
  void discardArrivals() {
    for (Arrival arrival : arrivals) {
      arrival.statistics().countOutcome(LoadGenerator.UNSENT);
      recordLatency(arrival, LoadGenerator.UNSENT, System.nanoTime() - arrival.dueNanos());
    }
    arrivals.clear();
  }

  /** Detects a paused gateway, which does not close its connections. */
  void checkLiveness(long nowNanos) {
    if (!isAttemptPending) {
      return;
    }
    if (isPingPending) {
      if (nowNanos - lastActivityNanos > PING_TIMEOUT_NANOS) {
        environment.pool().disconnect(index);
      }
    } else if (nowNanos - lastActivityNanos > PING_AFTER_NANOS) {
      isPingPending = true;
      sendText("{\"id\":" + PING_REQUEST_ID + ",\"op\":\"ping\"}");
    }
  }

  void onConnected() {
    isConnected = true;
    affectedUntilNanos = System.nanoTime();
    backoffMillis = MIN_BACKOFF_MILLIS;
    sendAttempt();
  }

  void onClosed() {
    if (call != null && isAttemptPending) {
      call.arrival().statistics().countOutcome(LoadGenerator.RETRY_PREFIX + "connection_closed");
    }
    isConnected = false;
    isAttemptPending = false;
    isPingPending = false;
    int gatewayCount = environment.gatewayUrls().size();
    gatewayIndex =
        (gatewayIndex + 1 + environment.random().nextInt(Math.max(1, gatewayCount - 1)))
            % gatewayCount;
    scheduleWithBackoff(this::connect);
  }

  void onReply(JsonNode reply) {
    isPingPending = false;
    lastActivityNanos = System.nanoTime();
    long requestId = reply.path("id").asLong(-1);
    if (requestId == PING_REQUEST_ID) {
      return;
    }
    if (call == null || !isAttemptPending || requestId != call.requestId()) {
      environment.violations().add("Response without a pending request: " + reply);
      return;
    }
    isAttemptPending = false;
    String errorCode = reply.path("error").path("code").asText();
    if (errorCode.equals("overloaded") && call.arrival().isExtra() && attemptCount == 1) {
      call.arrival().statistics().countOutcome(LoadGenerator.DROPPED_OVERLOADED);
      call = null;
      startNextCall();
      return;
    }
    switch (errorCode) {
      case "unavailable", "overloaded", "outcome_unknown" -> {
        call.arrival().statistics().countOutcome(LoadGenerator.RETRY_PREFIX + errorCode);
        if (reply.path("error").path("reason").asText().equals("gateway_unavailable")) {
          environment.pool().disconnect(index);
        } else {
          scheduleWithBackoff(this::sendAttempt);
        }
      }
      default -> completeCall(call, reply);
    }
  }

  private void completeCall(Call completed, JsonNode reply) {
    Arrival arrival = completed.arrival();
    Command command = completed.command();
    long latencyNanos = lastActivityNanos - arrival.dueNanos();
    recordLatency(arrival, command.method(), latencyNanos);
    if (arrival.statistics().reachesFailedObject(command, reply)) {
      affectedUntilNanos = lastActivityNanos;
    } else if (affectedUntilNanos - arrival.dueNanos() < 0) {
      arrival.statistics().recordUnaffected(latencyNanos);
    }
    String reason = reply.path("error").path("reason").asText();
    if (command.allowedRefusals().contains(reason)) {
      arrival.statistics().countOutcome(LoadGenerator.REFUSED_PREFIX + reason);
    } else if (!reply.has("result") || !command.resultCheck().test(reply.get("result"))) {
      environment
          .violations()
          .add(
              command.object()
                  + " "
                  + command.method()
                  + " "
                  + command.arguments()
                  + " returned "
                  + reply);
    }
    call = null;
    backoffMillis = MIN_BACKOFF_MILLIS;
    startNextCall();
  }

  private void recordLatency(Arrival arrival, String method, long latencyNanos) {
    arrival.statistics().recordLatency(method, latencyNanos);
    environment.timeline().recordLatency(arrival.dueNanos(), latencyNanos);
  }

  private void startNextCall() {
    Arrival arrival = arrivals.poll();
    while (arrival != null
        && arrival.isExtra()
        && System.nanoTime() - arrival.dueNanos() > MAX_EXTRA_WAIT_NANOS) {
      arrival.statistics().countOutcome(LoadGenerator.DROPPED_LATE);
      arrival = arrivals.poll();
    }
    if (arrival == null) {
      return;
    }
    Command command = client.createNextCommand();
    long requestId = ++lastRequestId;
    String callIdField = command.isQuery() ? "" : ",\"callId\":\"" + createCallId() + '"';
    String request =
        "{\"id\":"
            + requestId
            + ",\"op\":\"call\",\"object\":\""
            + command.object()
            + "\",\"method\":\""
            + command.method()
            + "\",\"args\":"
            + command.arguments()
            + callIdField
            + '}';
    call = new Call(arrival, command, requestId, request);
    attemptCount = 0;
    sendAttempt();
  }

  private String createCallId() {
    return CallIds.createUuidV7(System.currentTimeMillis(), environment.random());
  }

  private void sendAttempt() {
    if (call != null && isConnected && !isAttemptPending) {
      isAttemptPending = true;
      attemptCount++;
      sendText(call.request());
    }
  }

  private void sendText(String text) {
    lastActivityNanos = System.nanoTime();
    environment.pool().send(index, ByteBufUtil.writeUtf8(ByteBufAllocator.DEFAULT, text));
  }

  private void scheduleWithBackoff(Runnable action) {
    int delayMillis = environment.random().nextInt(backoffMillis / 2, backoffMillis + 1);
    backoffMillis = Math.min(MAX_BACKOFF_MILLIS, backoffMillis * 2);
    if (!environment.loop().isShuttingDown()) {
      environment.loop().schedule(action, delayMillis, TimeUnit.MILLISECONDS);
    }
  }
}
