package dev.leasehold.protocol.shard;

import org.jspecify.annotations.Nullable;

/**
 * What a shard knows about an object without decoding its log.
 *
 * @param flags the status bits of {@link ObjectFlags}; 0 for an object that was never created
 * @param failureCount consecutive activations that ended by lease expiry; see {@link
 *     ObjectFlags#RECOVERING}
 */
public record ObjectHeader(
    String objectId,
    long epoch,
    long version,
    int release,
    long tickNumber,
    int flags,
    long wakeTimeMillis,
    long eventCount,
    int failureCount,
    @Nullable Quarantine quarantine) {
  /** Returns the header of an ID that has had no object. */
  public static ObjectHeader createEmpty(String objectId, long epoch) {
    return new ObjectHeader(objectId, epoch, 0, 0, 0, 0, 0, 0, 0, null);
  }

  /** Returns whether the header records more than past leases of an ID without an object. */
  public boolean hasContent() {
    return flags != 0
        || tickNumber != 0
        || wakeTimeMillis != 0
        || eventCount != 0
        || failureCount != 0
        || quarantine != null;
  }
}
