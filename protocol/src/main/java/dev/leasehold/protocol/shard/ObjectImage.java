package dev.leasehold.protocol.shard;

import java.util.List;

/**
 * An object with its log. Each element of {@code log} is the concatenated data of one or more whole
 * records.
 */
public record ObjectImage(ObjectHeader header, List<byte[]> log) {

  public long countLogBytes() {
    long byteCount = 0;
    for (byte[] element : log) {
      byteCount += element.length;
    }
    return byteCount;
  }
}
