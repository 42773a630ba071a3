package dev.leasehold.protocol.asset;

import org.jspecify.annotations.Nullable;

/**
 * One entry of an item's history.
 *
 * @param moveCount the item's move count after this move; 0 for its creation
 * @param from null for the item's creation
 * @param timeMillis the initiator's wall-clock time at the decision
 */
public record MoveRecord(
    long moveCount, @Nullable String from, String to, String exchangeId, long timeMillis) {}
