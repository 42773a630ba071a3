package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.replay.LogEntryCodec;
import org.jspecify.annotations.Nullable;

/**
 * The entries that an instance has not written yet. The worker writes them at the end of the turn,
 * so the instances of a release usually take turns with one buffer, and need not store a new
 * reference in each turn.
 */
final class DeltaBuffer {
  private static final int MAX_RETAINED_BYTES = 16 << 10;

  private @Nullable ByteWriter writer;

  /** Whether a release offers this buffer to the next instance. */
  boolean isShared;

  boolean isEmpty() {
    return writer == null || writer.size() == 0;
  }

  void appendEntry(LogEntry entry) {
    if (writer == null) {
      writer = new ByteWriter();
    }
    LogEntryCodec.writeEntry(writer, entry);
  }

  void moveTo(ByteWriter output) {
    output.writeRaw(requireNonNull(writer).getBuffer(), 0, writer.size());
    writer.truncate(0);
    if (!isShared || writer.getBuffer().length > MAX_RETAINED_BYTES) {
      writer = null;
    }
  }
}
