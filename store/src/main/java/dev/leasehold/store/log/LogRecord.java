package dev.leasehold.store.log;

import java.nio.ByteBuffer;

/** One stored Raft log entry. */
public record LogRecord(long index, long term, boolean isConfiguration, ByteBuffer payload) {
  int getStoredBytes() {
    return Segment.RECORD_HEADER_BYTES + payload.remaining();
  }
}
