package dev.leasehold.protocol.shard;

/** Identifies a client's call among the calls to one object. */
public record CallKey(String caller, String callId) {}
