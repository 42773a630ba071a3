package dev.leasehold.peers.pekko;

/**
 * A command, reply, event or snapshot. The meaning of {@code value} depends on {@code operation}.
 */
public record Message(
    byte operation, int key, long requestId, long callId, long value, byte[] data) {}
