package dev.leasehold.script.engine;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.replay.LogEntryCodec;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries that an instance has not written yet. The worker writes them at the end of the turn,
 * so the instances of a release usually take turns with one buffer, and need not store a new
 * reference in each turn.
 */
final class DeltaBuffer {
  private static final int MAX_RETAINED_ENTRY_COUNT = 1024;

  private List<LogEntry> entries = new ArrayList<>(0);

  boolean isEmpty() {
    return entries.isEmpty();
  }

  void appendEntry(LogEntry entry) {
    entries.add(entry);
  }

  void moveTo(ByteWriter output) {
    for (int index = 0; index < entries.size(); index++) {
      LogEntryCodec.writeEntry(output, entries.get(index));
    }
    clear();
  }

  void moveTo(List<LogEntry> target) {
    for (int index = 0; index < entries.size(); index++) {
      target.add(entries.get(index));
    }
    clear();
  }

  private void clear() {
    if (entries.size() > MAX_RETAINED_ENTRY_COUNT) {
      entries = new ArrayList<>(0);
    }
    entries.clear();
  }
}
