package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.store.group.StorageView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the segments of object logs. */
public final class ObjectLogs {
  private ObjectLogs() {}

  /**
   * Reads the logs of {@code images}, which are wholly stored and sorted by ID, in one scan. That
   * is several times as fast as a lookup per segment. It stops after {@code maxBytes}, which other
   * objects between them count toward, and returns the images that it has not completed unchanged.
   */
  public static List<PartialImage> readAdjacentLogs(
      StorageView view, List<PartialImage> images, long maxBytes) {
    if (images.isEmpty()) {
      return images;
    }
    Map<String, List<byte[]>> segmentsById = HashMap.newHashMap(images.size());
    long[] byteCount = {0};
    view.scan(
        StorageKeys.encodeNumberedKey(
            StorageKeys.SEGMENT, images.getFirst().header().objectId(), 0),
        StorageKeys.encodeNumberedKey(
            StorageKeys.SEGMENT, images.getLast().header().objectId(), Long.MAX_VALUE),
        (key, value) -> {
          segmentsById
              .computeIfAbsent(StorageKeys.decodeNumberedKeyId(key), _ -> new ArrayList<>(1))
              .add(value);
          byteCount[0] += key.length + value.length;
          return byteCount[0] < maxBytes;
        });
    return images.stream()
        .map(
            image -> {
              var loaded =
                  new PartialImage(
                      image.header(),
                      0,
                      0,
                      segmentsById.getOrDefault(image.header().objectId(), List.of()));
              return loaded.countLogBytes() == image.countLogBytes() ? loaded : image;
            })
        .toList();
  }

  /**
   * An object whose log consists of {@code storedLength} bytes in storage, from {@code
   * firstSegment} on, and then {@code tail}.
   */
  public record PartialImage(
      ObjectHeader header, long firstSegment, long storedLength, List<byte[]> tail) {
    public long countTailBytes() {
      return new ObjectImage(header, tail).countLogBytes();
    }

    public long countLogBytes() {
      return storedLength + countTailBytes();
    }

    /**
     * Returns the log from {@code offset} on, which must be the start of a record, all in memory.
     */
    public PartialImage readSuffix(StorageView view, long offset) {
      List<byte[]> suffix = new ArrayList<>();
      int segmentCount = 0;
      // The lengths of stored segments are not known, so they are read from the first on.
      long segmentOffset = offset < storedLength ? 0 : storedLength;
      while (segmentOffset < countLogBytes()) {
        byte[] segment = readSegments(view, segmentCount++, segmentOffset, 1).log().getFirst();
        if (segmentOffset + segment.length > offset) {
          suffix.add(
              Arrays.copyOfRange(
                  segment, (int) Math.max(0, offset - segmentOffset), segment.length));
        }
        segmentOffset += segment.length;
      }
      return new PartialImage(header, 0, 0, suffix);
    }

    public ObjectImage readImage(StorageView view) {
      return readSegments(view, 0, 0, Long.MAX_VALUE);
    }

    /**
     * Reads the segments that follow the first {@code skippedCount}, which have {@code
     * skippedBytes}, up to the one with which the result reaches {@code maxBytes}.
     */
    public ObjectImage readSegments(
        StorageView view, int skippedCount, long skippedBytes, long maxBytes) {
      List<byte[]> log = new ArrayList<>();

      long offset = Math.min(skippedBytes, storedLength);
      while (offset < storedLength && offset - skippedBytes < maxBytes) {
        long number = firstSegment + skippedCount + log.size();
        byte[] segment =
            view.get(StorageKeys.encodeNumberedKey(StorageKeys.SEGMENT, header.objectId(), number));
        if (segment == null || segment.length > storedLength - offset) {
          throw new IllegalStateException(
              "Segment "
                  + number
                  + " of "
                  + header.objectId()
                  + " does not match the remaining length "
                  + (storedLength - offset));
        }
        log.add(segment);
        offset += segment.length;
      }
      for (byte[] segment : tail) {
        if (offset >= skippedBytes && offset - skippedBytes < maxBytes) {
          log.add(segment);
        }
        offset += segment.length;
      }
      return new ObjectImage(header, log);
    }
  }
}
