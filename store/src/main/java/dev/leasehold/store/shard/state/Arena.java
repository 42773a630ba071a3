package dev.leasehold.store.shard.state;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An append-only buffer of fragments, each of which points to an earlier one.
 *
 * <p>It holds the data that lives from one checkpoint to the next. As heap objects, that data would
 * be copied by every young collection; the arena's pages are off the heap, and recycled.
 */
final class Arena {
  /** A position that no fragment has. */
  static final long NO_POSITION = 0;

  private static final int PAGE_BYTES = 1 << 18;
  private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int RELEASED_PAGE_DIVISOR = 8;

  private final List<ByteBuffer> pages = new ArrayList<>();
  private final ArrayDeque<ByteBuffer> freePages = new ArrayDeque<>();
  private final byte[] headerBytes = new byte[HEADER_BYTES];
  private final ByteBuffer header = ByteBuffer.wrap(headerBytes);
  private byte[] joinBuffer = StorageKeys.EMPTY;
  private long start = 1;
  private long end = 1;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT from removing prefetching reads.
  private long sink;

  record Fragment(long previous, long tag, byte[] data) {}

  long getEnd() {
    return end;
  }

  long getSize() {
    return end - start;
  }

  boolean contains(long position) {
    return position >= start;
  }

  long append(long previous, long tag, byte[] data) {
    return append(previous, tag, data, 0, data.length);
  }

  /** Returns the position of the new fragment. */
  long append(long previous, long tag, byte[] source, int offset, int length) {
    long position = end;
    header.putLong(0, previous).putLong(Long.BYTES, tag).putInt(2 * Long.BYTES, length);
    appendBytes(headerBytes, 0, HEADER_BYTES);
    appendBytes(source, offset, offset + length);
    return position;
  }

  /**
   * Loads the memory of the next {@code byteCount} bytes, so that a fence need not wait for stores
   * to it.
   */
  void prefetchEnd(int byteCount) {
    if (getPageIndex(end) < pages.size()) {
      ByteBuffer page = pages.getLast();
      int startOffset = (int) (end % PAGE_BYTES);
      long sum = 0;
      for (int offset = startOffset;
          offset < Math.min(PAGE_BYTES, startOffset + byteCount);
          offset += CACHE_LINE_BYTES) {
        sum += page.get(offset);
      }
      sink = sum;
    }
  }

  Fragment read(long position) {
    readBytes(position, headerBytes, 0, HEADER_BYTES);
    byte[] data = new byte[header.getInt(2 * Long.BYTES)];
    readBytes(position + HEADER_BYTES, data, 0, data.length);
    return new Fragment(header.getLong(0), header.getLong(Long.BYTES), data);
  }

  /**
   * Returns the retained fragments with {@code tag >= minimumTag} of the chain that ends at {@code
   * position}, oldest first. Tags must not decrease along a chain.
   */
  List<Fragment> readChain(long position, long minimumTag) {
    return readChain(position, minimumTag, Long.MAX_VALUE);
  }

  /** As {@link #readChain}, but joins the data of consecutive fragments that have the same tag. */
  List<byte[]> joinChain(long position, long minimumTag) {
    List<byte[]> joined = new ArrayList<>(2);
    long currentTag = 0;
    // The chain runs backwards, so the buffer fills from its end.
    int size = 0;
    while (contains(position)) {
      readBytes(position, headerBytes, 0, HEADER_BYTES);
      long tag = header.getLong(Long.BYTES);
      if (tag < minimumTag) {
        break;
      }
      if (tag != currentTag && size > 0) {
        joined.add(takeJoined(size));
        size = 0;
      }
      currentTag = tag;
      int length = header.getInt(2 * Long.BYTES);
      if (size + length > joinBuffer.length) {
        byte[] larger = new byte[2 * size + length];
        System.arraycopy(joinBuffer, joinBuffer.length - size, larger, larger.length - size, size);
        joinBuffer = larger;
      }
      size += length;
      readBytes(position + HEADER_BYTES, joinBuffer, joinBuffer.length - size, length);
      position = header.getLong(0);
    }
    if (size > 0) {
      joined.add(takeJoined(size));
    }
    return joined.reversed();
  }

  private byte[] takeJoined(int size) {
    byte[] data = Arrays.copyOfRange(joinBuffer, joinBuffer.length - size, joinBuffer.length);
    if (joinBuffer.length > PAGE_BYTES) {
      joinBuffer = StorageKeys.EMPTY;
    }
    return data;
  }

  /**
   * Brings the chains that end at {@code positions} into the processor's cache, by following them
   * in step so that their cache misses overlap. Overwrites {@code positions}.
   */
  void prefetchChains(long[] positions) {
    boolean hasMore = true;
    while (hasMore) {
      hasMore = false;
      for (int index = 0; index < positions.length; index++) {
        long position = positions[index];
        int offset = (int) (position % PAGE_BYTES);
        if (contains(position) && offset <= PAGE_BYTES - 2 * CACHE_LINE_BYTES) {
          ByteBuffer page = pages.get(getPageIndex(position));
          positions[index] = page.getLong(offset);
          // A typical fragment extends into the next two cache lines.
          sink += page.get(offset + CACHE_LINE_BYTES) + page.get(offset + 2 * CACHE_LINE_BYTES - 1);
          hasMore = true;
        }
      }
    }
  }

  /** Stops at the fragment with which the chain reaches {@code maxBytes}. */
  List<Fragment> readChain(long position, long minimumTag, long maxBytes) {
    List<Fragment> chain = new ArrayList<>();
    while (contains(position) && maxBytes > 0) {
      Fragment fragment = read(position);
      if (fragment.tag() < minimumTag) {
        break;
      }
      chain.add(fragment);
      maxBytes -= HEADER_BYTES + fragment.data().length;
      position = fragment.previous();
    }
    return chain.reversed();
  }

  /**
   * Returns the fragments from {@code position} on, for another thread to read until they are
   * discarded here.
   */
  Arena createView(long position) {
    Arena view = new Arena();
    view.pages.addAll(pages.subList(getPageIndex(position), pages.size()));
    view.start = position;
    view.end = end;
    return view;
  }

  void discardBefore(long position) {
    if (position <= start) {
      return;
    }
    int pageCount = getPageIndex(position);
    if (pageCount > 0) {
      List<ByteBuffer> discarded = pages.subList(0, pageCount);
      // Some of the pages that stayed free since the previous discard are left to the collector.
      for (int count = Math.ceilDiv(freePages.size(), RELEASED_PAGE_DIVISOR); count > 0; count--) {
        freePages.remove();
      }
      freePages.addAll(discarded);
      discarded.clear();
    }
    start = position;
  }

  private int getPageIndex(long position) {
    return (int) (position / PAGE_BYTES - start / PAGE_BYTES);
  }

  private void appendBytes(byte[] source, int sourceStart, int sourceEnd) {
    int copied = sourceStart;
    while (copied < sourceEnd) {
      if (getPageIndex(end) == pages.size()) {
        pages.add(freePages.isEmpty() ? ByteBuffer.allocateDirect(PAGE_BYTES) : freePages.remove());
      }
      int offset = (int) (end % PAGE_BYTES);
      int length = Math.min(sourceEnd - copied, PAGE_BYTES - offset);
      pages.getLast().put(offset, source, copied, length);
      copied += length;
      end += length;
    }
  }

  private void readBytes(long position, byte[] target, int targetOffset, int count) {
    int copied = 0;
    while (copied < count) {
      int offset = (int) ((position + copied) % PAGE_BYTES);
      int length = Math.min(count - copied, PAGE_BYTES - offset);
      pages.get(getPageIndex(position + copied)).get(offset, target, targetOffset + copied, length);
      copied += length;
    }
  }
}
