package dev.leasehold.object.exchange;

import dev.leasehold.protocol.asset.Move;

/** A move with the item's move count after it. */
record DecidedMove(Move move, long moveCount) {}
