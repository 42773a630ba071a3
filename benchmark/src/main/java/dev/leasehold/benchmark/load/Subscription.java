package dev.leasehold.benchmark.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.Predicate;

/**
 * One client's position in an object's events, which it keeps across connections. The data of each
 * event must have {@code sentMicros}: the {@link ReferenceClock} time of the command that caused
 * it.
 */
public final class Subscription {
  private final String object;
  private final ReferenceClock clock;
  private final Predicate<JsonNode> eventCheck;
  private volatile long position;

  /** {@code eventCheck} gets each event's whole message, and returns whether it is correct. */
  public Subscription(
      String object, long position, ReferenceClock clock, Predicate<JsonNode> eventCheck) {
    this.object = object;
    this.position = position;
    this.clock = clock;
    this.eventCheck = eventCheck;
  }

  public String getObject() {
    return object;
  }

  /** Returns the number of the last event that has arrived or that a gap has covered. */
  public long getPosition() {
    return position;
  }

  /** Returns the request that starts or resumes the subscription. Its ID is the object's. */
  String formatRequest() {
    return "{\"id\":\""
        + object
        + "\",\"op\":\"subscribe\",\"object\":\""
        + object
        + "\",\"after\":"
        + position
        + '}';
  }

  /** Checks an event or gap, and advances the position past it. */
  void acceptMessage(JsonNode message, CommandStatistics statistics, Violations violations) {
    JsonNode gap = message.get("gap");
    long firstNumber = (gap == null ? message.path("eventId") : gap.path("from")).longValue();
    if (firstNumber != position + 1 || (gap == null && !eventCheck.test(message))) {
      violations.add("Subscriber at event " + position + " received " + message);
    }
    if (gap == null) {
      position = firstNumber;
      statistics.recordEvent(
          1000 * (clock.getTimeMicros() - message.path("data").path("sentMicros").longValue()));
    } else {
      position = gap.path("to").longValue();
      statistics.countOutcome(LoadGenerator.EVENT_GAP);
    }
  }
}
