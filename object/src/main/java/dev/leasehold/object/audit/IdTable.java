package dev.leasehold.object.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Gives the object IDs of a whole world consecutive indexes from 1. An ID takes its UTF-8 bytes and
 * about 30 more, in arrays that the garbage collector need not trace. Several threads may read it
 * while none adds.
 */
public final class IdTable {
  /** The index of no ID. */
  public static final int NONE = 0;

  private static final int FIELD_BITS = 20;
  private static final int MAX_PAGE_BYTES = 1 << FIELD_BITS;
  private static final int FIELD_MASK = MAX_PAGE_BYTES - 1;

  private final List<byte[]> pages = new ArrayList<>(List.of(new byte[1 << 10]));

  /** By index: the page, offset and length of the ID. */
  private final LongArrayList locations = LongArrayList.of(0);

  /** An open hash table. Each slot is 0, or a hash followed by an index. */
  private long[] slots = new long[16];

  private final long seed = ThreadLocalRandom.current().nextLong();
  private int usedPageBytes;

  /** Returns a number above every index. */
  public int getEndIndex() {
    return locations.size();
  }

  /** Returns the index of {@code objectId}, which is new unless the ID was added before. */
  public int addId(String objectId) {
    byte[] id = objectId.getBytes(UTF_8);
    int hash = computeHash(id);
    int slotIndex = findSlot(id, hash);
    if (slots[slotIndex] != 0) {
      return (int) slots[slotIndex];
    }
    int index = locations.size();
    appendBytes(id);
    slots[slotIndex] = (long) hash << Integer.SIZE | index;
    if (index > slots.length / 4 * 3) {
      growSlots();
    }
    return index;
  }

  /** Returns {@link #NONE} if {@code objectId} was not added. */
  public int findIndex(String objectId) {
    byte[] id = objectId.getBytes(UTF_8);
    return (int) slots[findSlot(id, computeHash(id))];
  }

  public String getId(int index) {
    long location = locations.getLong(index);
    return new String(getPage(location), getOffset(location), getLength(location), UTF_8);
  }

  private int findSlot(byte[] id, int hash) {
    int slotIndex = hash & (slots.length - 1);
    for (long slot = slots[slotIndex]; slot != 0; slot = slots[slotIndex]) {
      if ((int) (slot >>> Integer.SIZE) == hash && hasId((int) slot, id)) {
        break;
      }
      slotIndex = (slotIndex + 1) & (slots.length - 1);
    }
    return slotIndex;
  }

  private boolean hasId(int index, byte[] id) {
    long location = locations.getLong(index);
    int offset = getOffset(location);
    return Arrays.equals(getPage(location), offset, offset + getLength(location), id, 0, id.length);
  }

  private void appendBytes(byte[] id) {
    if (id.length > FIELD_MASK) {
      throw new IllegalArgumentException("an object ID has %d bytes".formatted(id.length));
    }
    int pageBytes = pages.getLast().length;
    if (usedPageBytes + id.length >= pageBytes) {
      pages.add(new byte[Math.clamp(2L * pageBytes, id.length + 1, MAX_PAGE_BYTES)]);
      usedPageBytes = 0;
    }
    System.arraycopy(id, 0, pages.getLast(), usedPageBytes, id.length);
    locations.add(((pages.size() - 1L) << FIELD_BITS | usedPageBytes) << FIELD_BITS | id.length);
    usedPageBytes += id.length;
  }

  private void growSlots() {
    long[] grown = new long[2 * slots.length];
    for (long slot : slots) {
      if (slot != 0) {
        int slotIndex = (int) (slot >>> Integer.SIZE) & (grown.length - 1);
        while (grown[slotIndex] != 0) {
          slotIndex = (slotIndex + 1) & (grown.length - 1);
        }
        grown[slotIndex] = slot;
      }
    }
    slots = grown;
  }

  private byte[] getPage(long location) {
    return pages.get((int) (location >>> (2 * FIELD_BITS)));
  }

  private static int getOffset(long location) {
    return (int) (location >>> FIELD_BITS) & FIELD_MASK;
  }

  private static int getLength(long location) {
    return (int) location & FIELD_MASK;
  }

  /** Players choose some IDs, and could make {@link Arrays#hashCode} collide. */
  private int computeHash(byte[] id) {
    long hash = seed;
    for (byte value : id) {
      hash = Long.rotateLeft((hash ^ value) * 0x9E3779B97F4A7C15L, 29);
    }
    return (int) HashCommon.mix(hash);
  }
}
