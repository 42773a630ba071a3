package dev.leasehold.script.engine;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.script.state.SnapshotWriter;

/**
 * A snapshot of an object that has begun, and is not complete yet. {@link SavedLog} reads its
 * sections.
 */
final class PendingSnapshot {
  private final SnapshotWriter writer;

  /** The lowest ID of a handler that can be replayed from this snapshot. */
  private final long firstLaterHandlerId;

  private boolean hasFirstChunk;
  private boolean isWritten;

  PendingSnapshot(SnapshotWriter writer, long firstLaterHandlerId) {
    this.writer = writer;
    this.firstLaterHandlerId = firstLaterHandlerId;
  }

  /** Writes one section, and returns whether all data is written. */
  boolean writeChunk(ByteWriter output, int maxBytes, int stateVersion) {
    output.writeByte(hasFirstChunk ? SavedLog.CHUNK : SavedLog.FIRST_CHUNK);
    if (!hasFirstChunk) {
      output.writeInt(stateVersion);
      output.writeLong(firstLaterHandlerId);
      hasFirstChunk = true;
    }
    isWritten = writer.writeChunk(output, maxBytes);
    return isWritten;
  }

  /** See {@link ScriptInstance#isSnapshotBlocked}. */
  boolean isBlockedBy(HandlerTable handlers) {
    return isWritten && handlers.hasHandlerBefore(firstLaterHandlerId);
  }
}
