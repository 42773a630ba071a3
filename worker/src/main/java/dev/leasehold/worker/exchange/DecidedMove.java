package dev.leasehold.worker.exchange;

import dev.leasehold.protocol.custody.Move;

/** A move with the item's move count after it. */
record DecidedMove(Move move, long moveCount) {}
