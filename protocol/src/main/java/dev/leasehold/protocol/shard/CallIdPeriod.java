package dev.leasehold.protocol.shard;

/** A range of the timestamps of call IDs. It includes both ends. */
public record CallIdPeriod(long firstMillis, long lastMillis) {}
