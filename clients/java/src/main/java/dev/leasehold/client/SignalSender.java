package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Sends each signal at most once. The latest ones wait briefly while there is no connection. It
 * runs on the thread of its {@link Session}.
 */
final class SignalSender {
  private static final int MAX_WAITING_COUNT = 64;
  private static final long MAX_WAIT_NANOS = 2_000_000_000L;

  private record WaitingSignal(JsonNode request, long timeNanos) {}

  private final Connector connector;
  private final Queue<WaitingSignal> waitingSignals = new ArrayDeque<>();

  SignalSender(Connector connector) {
    this.connector = connector;
  }

  void sendSignal(JsonNode request) {
    waitingSignals.add(new WaitingSignal(request, System.nanoTime()));
    if (waitingSignals.size() > MAX_WAITING_COUNT) {
      waitingSignals.remove();
    }
    sendWaitingSignals();
  }

  /** Call it for each new connection. */
  void sendWaitingSignals() {
    Connection connection = connector.getConnection();
    while (connection != null && !waitingSignals.isEmpty()) {
      WaitingSignal signal = waitingSignals.remove();
      if (System.nanoTime() - signal.timeNanos() <= MAX_WAIT_NANOS) {
        connection.sendSignal(signal.request());
      }
    }
  }
}
