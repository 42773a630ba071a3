package dev.leasehold.protocol.shard;

/**
 * The object runs no script until an operator, or a release above {@code release}, lifts the
 * quarantine.
 */
public record Quarantine(int release, String reason) {}
