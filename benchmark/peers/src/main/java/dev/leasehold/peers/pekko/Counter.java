package dev.leasehold.peers.pekko;

import static dev.leasehold.peers.pekko.CounterNode.CALL_CHAIN;
import static dev.leasehold.peers.pekko.CounterNode.GET_COUNTER;
import static dev.leasehold.peers.pekko.CounterNode.GET_FIRST_TICK;
import static dev.leasehold.peers.pekko.CounterNode.INCREMENT;
import static dev.leasehold.peers.pekko.CounterNode.INITIALIZE;
import static dev.leasehold.peers.pekko.CounterNode.NO_BYTES;
import static dev.leasehold.peers.pekko.CounterNode.REMEMBERED_CALL_COUNT;
import static dev.leasehold.peers.pekko.CounterNode.REPLY;
import static dev.leasehold.peers.pekko.CounterNode.TICK;
import static dev.leasehold.peers.pekko.CounterNode.TICK_INTERVAL_MS;
import static dev.leasehold.peers.pekko.CounterNode.region;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.pekko.actor.ActorContext;
import org.apache.pekko.actor.ActorRef;

/**
 * The entity's logic. {@link #saveEvent} and {@link #runAfterWrites} run their callbacks once
 * earlier events are saved.
 */
abstract class Counter {
  record Caller(ActorRef actor, long requestId) {}

  long counter, firstDeadlineMs, firstTickMs, nextRequestId;
  byte[] payload = NO_BYTES;
  final Map<Long, Caller> chainCallers = new HashMap<>();
  final LinkedHashMap<Long, Long> recentResults =
      new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Long, Long> entry) {
          return size() > REMEMBERED_CALL_COUNT;
        }
      };

  abstract void saveEvent(Message event, Runnable callback);

  abstract void runAfterWrites(Runnable callback);

  void applyEvent(Message event) {
    if (event.operation() == INITIALIZE) {
      payload = event.data();
      firstDeadlineMs = event.value();
      return;
    }
    counter++;
    if (event.operation() == INCREMENT) {
      recentResults.put(event.callId(), counter);
    }
    if (event.operation() == TICK && counter == 1) {
      firstTickMs = event.value();
    }
  }

  void recordEvent(byte operation, long callId, long value, byte[] data, Runnable callback) {
    Message event = new Message(operation, 0, 0, callId, value, data);
    applyEvent(event);
    saveEvent(event, callback);
  }

  void scheduleTick(ActorContext context) {
    if (firstDeadlineMs == 0) {
      return;
    }
    long delayMs =
        Math.max(1, firstDeadlineMs + counter * TICK_INTERVAL_MS - System.currentTimeMillis());
    context
        .system()
        .scheduler()
        .scheduleOnce(
            Duration.ofMillis(delayMs),
            context.self(),
            new Message(TICK, 0, 0, 0, 0, NO_BYTES),
            context.dispatcher(),
            ActorRef.noSender());
  }

  static Runnable createReply(Caller caller, long value) {
    return () ->
        caller.actor.tell(
            new Message(REPLY, 0, caller.requestId, 0, value, NO_BYTES), ActorRef.noSender());
  }

  void handleMessage(Message message, ActorContext context) {
    Caller caller = new Caller(context.sender(), message.requestId());
    switch (message.operation()) {
      case INITIALIZE -> {
        if (payload.length > 0) {
          runAfterWrites(createReply(caller, 0));
          return;
        }
        long deadlineMs = message.value() < 0 ? 0 : System.currentTimeMillis() + message.value();
        recordEvent(INITIALIZE, 0, deadlineMs, message.data(), createReply(caller, 0));
        scheduleTick(context);
      }
      case INCREMENT -> {
        Long savedResult = recentResults.get(message.callId());
        if (savedResult != null) {
          runAfterWrites(createReply(caller, savedResult));
        } else
          recordEvent(INCREMENT, message.callId(), 0, NO_BYTES, createReply(caller, counter + 1));
      }
      case GET_COUNTER -> runAfterWrites(createReply(caller, counter));
      case GET_FIRST_TICK -> runAfterWrites(createReply(caller, firstTickMs));
      case TICK ->
          recordEvent(TICK, 0, System.currentTimeMillis(), NO_BYTES, () -> scheduleTick(context));
      case CALL_CHAIN ->
          recordEvent(
              CALL_CHAIN,
              0,
              0,
              NO_BYTES,
              message.value() == 0
                  ? createReply(caller, 1)
                  : () -> {
                    chainCallers.put(++nextRequestId, caller);
                    region.tell(
                        new Message(
                            CALL_CHAIN,
                            message.key() + 1,
                            nextRequestId,
                            0,
                            message.value() - 1,
                            NO_BYTES),
                        context.self());
                  });
      case REPLY ->
          createReply(requireNonNull(chainCallers.remove(message.requestId())), message.value() + 1)
              .run();
      default -> throw new IllegalArgumentException("Unknown operation " + message.operation());
    }
  }

  Message encodeSnapshot() {
    ByteBuffer buffer = ByteBuffer.allocate(4 + payload.length + 16 * recentResults.size());
    buffer.putInt(payload.length).put(payload);
    recentResults.forEach((callId, result) -> buffer.putLong(callId).putLong(result));
    return new Message(INITIALIZE, 0, firstDeadlineMs, firstTickMs, counter, buffer.array());
  }

  void restoreSnapshot(Message snapshot) {
    firstDeadlineMs = snapshot.requestId();
    firstTickMs = snapshot.callId();
    counter = snapshot.value();
    ByteBuffer buffer = ByteBuffer.wrap(snapshot.data());
    payload = new byte[buffer.getInt()];
    buffer.get(payload);
    while (buffer.hasRemaining()) {
      recentResults.put(buffer.getLong(), buffer.getLong());
    }
  }
}
