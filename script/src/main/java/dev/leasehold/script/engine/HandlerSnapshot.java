package dev.leasehold.script.engine;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.replay.LogEntryCodec;
import dev.leasehold.script.state.ReadRecorder;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of a snapshot with which the handlers that are suspended at its beginning are replayed
 * without the earlier log. See journal/bugs/0.4.0/execution.md.
 *
 * @param entries the log entries of those handlers, in their original order
 * @param removedNodes deltas that define the containers which they hold and the state lacks
 */
record HandlerSnapshot(List<Entry> entries, List<byte[]> removedNodes) {
  /**
   * {@code reads} comes from {@link ReadRecorder#endStep}, and is empty unless a step is replayed.
   */
  record Entry(LogEntry logEntry, byte[] reads) {}

  /** Empty {@code bytes} stand for no handlers. */
  static HandlerSnapshot decode(byte[] bytes) {
    if (bytes.length == 0) {
      return new HandlerSnapshot(List.of(), List.of());
    }
    ByteReader input = new ByteReader(bytes);
    return new HandlerSnapshot(
        Stream.generate(() -> new Entry(LogEntryCodec.readEntry(input), input.readBytes()))
            .limit(input.readLength())
            .toList(),
        Stream.generate(input::readBytes).limit(input.readLength()).toList());
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeInt(entries.size());
    for (Entry entry : entries) {
      LogEntryCodec.writeEntry(output, entry.logEntry);
      output.writeBytes(entry.reads);
    }
    output.writeInt(removedNodes.size());
    removedNodes.forEach(output::writeBytes);
    return output.toByteArray();
  }
}
