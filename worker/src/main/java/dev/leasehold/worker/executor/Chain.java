package dev.leasehold.worker.executor;

import dev.leasehold.protocol.codec.Added;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a handler inherits from the command, tick or timer that caused it.
 *
 * @param id random; names the chain in a {@link ChainBudget}
 * @param callId the ID of the client's command, if a command began the chain
 * @param hopCount the number of calls, sends and creations that lead to the handler
 * @param callDepth the number of handlers that wait for this one
 * @param oldestReleaseNumber the lowest release among this handler and those that wait for it
 * @param creatorTypes see {@link CreatorTypes}
 * @param player the subject of the player whose request began the chain, if a player's did
 */
record Chain(
    long id,
    @Nullable String callId,
    int hopCount,
    int callDepth,
    int oldestReleaseNumber,
    long creatorTypes,
    @Added @Nullable String player) {
  static final int MAX_CALL_DEPTH = 256;

  static Chain createRoot(
      RandomGenerator random, @Nullable String callId, int releaseNumber, long creatorTypes) {
    // 35 bits are encoded in 5 bytes.
    return new Chain(random.nextLong() >>> 29, callId, 0, 0, releaseNumber, creatorTypes, null);
  }

  Chain withPlayer(@Nullable String subject) {
    return new Chain(id, callId, hopCount, callDepth, oldestReleaseNumber, creatorTypes, subject);
  }

  /** Returns the chain of a call or creation by a handler of {@code releaseNumber}. */
  Chain extendByCall(int releaseNumber) {
    return new Chain(
        id,
        callId,
        hopCount + 1,
        callDepth + 1,
        callDepth == 0 ? releaseNumber : Math.min(oldestReleaseNumber, releaseNumber),
        creatorTypes,
        player);
  }

  /** Returns the chain of a send, for which nothing waits. */
  Chain extendBySend(int releaseNumber) {
    return new Chain(id, callId, hopCount + 1, 0, releaseNumber, creatorTypes, player);
  }
}
