package dev.leasehold.object.schedule;

import dev.leasehold.protocol.codec.Tag;

/**
 * A durable timer. {@code dueTimeMillis} is wall-clock time, and {@code arguments} is UTF-8 JSON.
 */
@Tag(2)
public record ObjectTimer(String name, long dueTimeMillis, String method, byte[] arguments)
    implements ScheduleChange {}
