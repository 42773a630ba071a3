package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.store.group.StorageView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads the segments of object logs. */
public final class ObjectLogs {
  private ObjectLogs() {}

  /**
   * An object whose log consists of {@code storedLength} bytes in storage, from {@code
   * firstSegment} on, and then {@code tail}.
   */
  public record PartialImage(
      ObjectHeader header, long firstSegment, long storedLength, List<byte[]> tail) {
    public ObjectImage readImage(StorageView view) {
      List<byte[]> log = new ArrayList<>();
      long remaining = storedLength;
      while (remaining > 0) {
        byte[] segment =
            view.get(
                StorageKeys.encodeNumberedKey(
                    StorageKeys.SEGMENT, header.objectId(), firstSegment + log.size()));
        if (segment == null || segment.length > remaining) {
          throw new IllegalStateException(
              "Segment "
                  + (firstSegment + log.size())
                  + " of "
                  + header.objectId()
                  + " does not match the remaining length "
                  + remaining);
        }
        log.add(segment);
        remaining -= segment.length;
      }
      log.addAll(tail);
      return new ObjectImage(header, log);
    }
  }

  /**
   * Joins the fragments of each segment from {@code firstSegment} on; a fragment's tag is its
   * segment number.
   */
  static List<byte[]> readArenaSegments(Arena arena, long lastFragment, long firstSegment) {
    List<Arena.Fragment> fragments = arena.readChain(lastFragment, firstSegment);
    List<byte[]> segments = new ArrayList<>(2);
    int start = 0;
    while (start < fragments.size()) {
      int end = start;
      int length = 0;
      while (end < fragments.size() && fragments.get(end).tag() == fragments.get(start).tag()) {
        length += fragments.get(end++).data().length;
      }
      ByteBuffer segment = ByteBuffer.allocate(length);
      while (start < end) {
        segment.put(fragments.get(start++).data());
      }
      segments.add(segment.array());
    }
    return segments;
  }
}
