package dev.leasehold.object.exchange;

/** Names one promise of a handler. It stays the same when the handler is replayed. */
public record OperationId(long handlerId, int index) {}
