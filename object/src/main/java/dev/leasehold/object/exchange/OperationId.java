package dev.leasehold.object.exchange;

import dev.leasehold.protocol.codec.Added;

/**
 * Names one promise of a handler. It stays the same when the handler is replayed.
 *
 * @param generation see {@code ScriptInstance.getGeneration}; 0 except in calls and their responses
 */
public record OperationId(long handlerId, int index, @Added long generation) {
  public OperationId(long handlerId, int index) {
    this(handlerId, index, 0);
  }
}
