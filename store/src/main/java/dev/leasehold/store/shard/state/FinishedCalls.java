package dev.leasehold.store.shard.state;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The calls that finished between two checkpoints. Each is a key fragment in an arena, whose tag is
 * the position of its reply, whose tag is its digest. The index has linear probing.
 */
final class FinishedCalls {
  private static final int SLOTS_PER_CALL = 2;

  /** The calls whose latest change in this generation is their deletion. Usually there is none. */
  final Set<StoredCallKey> deletedCalls = new HashSet<>();

  private final LongArrayList keyPositions;

  /**
   * The key's hash above the size that {@link #keyPositions} had with it, or 0 in an empty slot.
   */
  private long[] slots;

  FinishedCalls(int expectedCount) {
    // The intervals between checkpoints vary by almost a factor of two.
    keyPositions = new LongArrayList(expectedCount);
    slots =
        new long
            [HashCommon.nextPowerOfTwo(SLOTS_PER_CALL * (expectedCount + expectedCount / 2 + 1))];
  }

  int size() {
    return keyPositions.size();
  }

  void addCall(Arena arena, StoredCallKey call, long digest, byte[] reply) {
    if (!deletedCalls.isEmpty()) {
      deletedCalls.remove(call);
    }
    keyPositions.add(
        arena.append(
            Arena.NO_POSITION, arena.append(Arena.NO_POSITION, digest, reply), call.bytes));
    if (size() * SLOTS_PER_CALL > slots.length) {
      long[] previous = slots;
      slots = new long[2 * previous.length];
      for (long entry : previous) {
        if (entry != 0) {
          insertEntry(entry);
        }
      }
    }
    insertEntry(((long) call.hashCode() << Integer.SIZE) | size());
  }

  /** Returns {@link Arena#NO_POSITION} if {@code call} is not here. */
  long findReplyPosition(Arena arena, StoredCallKey call) {
    for (int slot = call.hashCode(); getEntry(slot) != 0; slot++) {
      if ((int) (getEntry(slot) >> Integer.SIZE) == call.hashCode()) {
        Arena.Fragment key = arena.read(keyPositions.getLong((int) getEntry(slot) - 1));
        if (Arrays.equals(key.data(), call.bytes)) {
          return key.tag();
        }
      }
    }
    return Arena.NO_POSITION;
  }

  long getEntry(int slot) {
    return slots[slot & (slots.length - 1)];
  }

  /** Returns the key fragments in the order in which the calls finished. */
  Stream<Arena.Fragment> readKeys(Arena arena) {
    return keyPositions.longStream().mapToObj(arena::read);
  }

  static CallTable.SavedCall readCall(Arena arena, long replyPosition) {
    Arena.Fragment reply = arena.read(replyPosition);
    return new CallTable.SavedCall(reply.tag(), reply.data());
  }

  private void insertEntry(long entry) {
    int slot = (int) (entry >> Integer.SIZE);
    while (getEntry(slot) != 0) {
      slot++;
    }
    slots[slot & (slots.length - 1)] = entry;
  }
}
