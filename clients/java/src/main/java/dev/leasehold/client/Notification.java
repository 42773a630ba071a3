package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;

/** What a subscription delivers. Events and gaps cover every event ID once, in ascending order. */
public sealed interface Notification {
  /** One {@code ctx.emit(name, data)}. */
  record Event(long eventId, String name, JsonNode data) implements Notification {}

  /** The events {@code from} to {@code to}, inclusive, were missed. Query the current state. */
  record Gap(long from, long to) implements Notification {}

  /** The subscription has ended, for example because access was revoked. Nothing follows. */
  record Failure(LeaseholdException error) implements Notification {}
}
