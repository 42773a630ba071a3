package dev.leasehold.store.replication;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The last reported heap size of each peer. A stopped peer still counts, because it must take the
 * entries that were written in its absence. Thread-safe.
 */
final class PeerHeaps {
  private final Map<String, Long> bytesByName = new ConcurrentHashMap<>();

  /** A {@code heapBytes} of 0 means that the peer has not reported its size. */
  void recordSize(String peerName, long heapBytes) {
    if (heapBytes > 0) {
      bytesByName.put(peerName, heapBytes);
    }
  }

  /** Returns {@link Long#MAX_VALUE} if none of {@code peerNames} has reported a size. */
  long getMinBytes(List<String> peerNames) {
    return peerNames.stream()
        .mapToLong(name -> bytesByName.getOrDefault(name, Long.MAX_VALUE))
        .reduce(Long.MAX_VALUE, Math::min);
  }
}
