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

  /** An encoded {@link HandlerSnapshot}, or empty if older handlers block the snapshot. */
  private final byte[] handlerSnapshot;

  private int handlerSnapshotOffset;
  private boolean hasFirstChunk;
  private boolean isStateWritten;

  PendingSnapshot(SnapshotWriter writer, long firstLaterHandlerId, byte[] handlerSnapshot) {
    this.handlerSnapshot = handlerSnapshot;
    this.writer = writer;
    this.firstLaterHandlerId = firstLaterHandlerId;
  }

  /** Writes one section, and returns whether all data is written. */
  boolean writeChunk(ByteWriter output, int maxBytes, int stateVersion) {
    if (isStateWritten && handlerSnapshot.length > 0) {
      int length = Math.min(maxBytes, handlerSnapshot.length - handlerSnapshotOffset);
      output.writeByte(SavedLog.HANDLER_CHUNK);
      output.writeRaw(handlerSnapshot, handlerSnapshotOffset, length);
      handlerSnapshotOffset += length;
      return handlerSnapshotOffset == handlerSnapshot.length;
    }
    output.writeByte(hasFirstChunk ? SavedLog.CHUNK : SavedLog.FIRST_CHUNK);
    if (!hasFirstChunk) {
      output.writeInt(stateVersion);
      output.writeLong(firstLaterHandlerId);
      hasFirstChunk = true;
    }
    isStateWritten = writer.writeChunk(output, maxBytes);
    return isStateWritten && handlerSnapshot.length == 0;
  }

  int getHandlerSnapshotBytes() {
    return handlerSnapshot.length;
  }

  /** See {@link ScriptInstance#isSnapshotBlocked}. */
  boolean isBlockedBy(HandlerTable handlers) {
    return isStateWritten
        && handlerSnapshot.length == 0
        && handlers.hasHandlerBefore(firstLaterHandlerId);
  }
}
