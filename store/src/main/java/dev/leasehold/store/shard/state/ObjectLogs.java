package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.store.group.StorageView;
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
}
