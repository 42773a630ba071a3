package dev.leasehold.object.audit;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** The holder and the move count of items. Objects are indexes of an {@link IdTable}. */
final class ItemPositions {
  private int[] holders = {};
  private long[] moveCounts = {};

  /** Returns {@link IdTable#NONE} if {@code item} has no position. */
  int getHolder(int item) {
    return item < holders.length ? holders[item] : IdTable.NONE;
  }

  boolean containsItem(int item) {
    return getHolder(item) != IdTable.NONE;
  }

  /** {@code item} must have a position. */
  long getMoveCount(int item) {
    return moveCounts[item];
  }

  boolean hasPosition(int item, int holder, long moveCount) {
    return getHolder(item) == holder && getMoveCount(item) == moveCount;
  }

  /** The holder {@link IdTable#NONE} removes the position. */
  void setPosition(int item, int holder, long moveCount) {
    holders = IntArrays.grow(holders, item + 1);
    moveCounts = LongArrays.grow(moveCounts, item + 1);
    holders[item] = holder;
    moveCounts[item] = moveCount;
  }
}
