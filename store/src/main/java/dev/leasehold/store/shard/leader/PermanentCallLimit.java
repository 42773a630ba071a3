package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.store.shard.state.CallTable;
import dev.leasehold.store.shard.state.StoredCallKey;
import java.util.function.LongSupplier;

/**
 * Bounds the call IDs that never expire. Forgetting one would let its call run again, so new ones
 * are refused instead.
 */
final class PermanentCallLimit {
  /** Below this size, they are not what has filled the disk. */
  private static final long MIN_LIMIT_BYTES = 64L << 20;

  private static final int FREE_DISK_DIVISOR = 4;

  private final CallTable calls;
  private final LongSupplier freeDiskBytes;

  PermanentCallLimit(CallTable calls, LongSupplier freeDiskBytes) {
    this.calls = calls;
    this.freeDiskBytes = freeDiskBytes;
  }

  long computeLimitBytes() {
    return Math.max(MIN_LIMIT_BYTES, freeDiskBytes.getAsLong() / FREE_DISK_DIVISOR);
  }

  /** {@code call} must not have been consumed. */
  boolean shouldRefuse(StoredCallKey call) {
    return call.isPermanent() && calls.getPermanentBytes() > computeLimitBytes();
  }

  byte[] encodeRefusal() {
    return ObjectReply.CODEC.encode(
        new ObjectReply.Failure(
            ErrorCode.OVERLOADED,
            "the shard keeps %d bytes of call IDs that never expire, and its limit is %d. Use UUIDv7 call IDs, or give the store nodes more disk space"
                .formatted(calls.getPermanentBytes(), computeLimitBytes())));
  }
}
