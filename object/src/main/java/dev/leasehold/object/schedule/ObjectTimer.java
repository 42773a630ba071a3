package dev.leasehold.object.schedule;

import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Tag;
import org.jspecify.annotations.Nullable;

/**
 * A durable timer. {@code dueTimeMillis} is wall-clock time, and {@code arguments} is UTF-8 JSON.
 *
 * @param player the subject of the player from whose request the timer descends, if any
 */
@Tag(2)
public record ObjectTimer(
    String name,
    long dueTimeMillis,
    String method,
    byte[] arguments,
    @Added @Nullable String player)
    implements ScheduleChange {
  public ObjectTimer(String name, long dueTimeMillis, String method, byte[] arguments) {
    this(name, dueTimeMillis, method, arguments, null);
  }
}
