package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.CallIds;

/** Identifies a client's call among the calls to one object. */
public record CallKey(String caller, String callId) {
  /** Returns the key under which the call is saved. Format 1 saved the client's spelling. */
  public CallKey normalize() {
    return new CallKey(caller, CallIds.normalize(callId));
  }
}
