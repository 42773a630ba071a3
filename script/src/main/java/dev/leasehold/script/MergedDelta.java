package dev.leasehold.script;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.replay.LogEntryCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins the deltas of an object's turns that are saved in one record. A handler that begins and
 * finishes within them is never replayed, so only its state changes are kept.
 */
public final class MergedDelta {
  private final ByteWriter section = new ByteWriter();
  private final List<LogEntry> entries = new ArrayList<>();
  private final LongArrayList suspendedIds = new LongArrayList();
  private final LongArrayList omittedIds = new LongArrayList();
  private int deltaCount;

  /** Takes the delta of {@code script}, if it has one. */
  public void addDelta(ScriptInstance script) {
    if (script.hasDelta()) {
      int offset = section.size();
      script.writeDelta(section);
      if (deltaCount++ > 0) {
        // The first delta's type byte applies to the whole section.
        byte[] buffer = section.getBuffer();
        System.arraycopy(buffer, offset + 1, buffer, offset, section.size() - offset - 1);
        section.truncate(section.size() - 1);
      }
    }
  }

  /** Returns an upper bound for the length of the section, or 0 if there is no delta. */
  public int getByteCount() {
    return section.size();
  }

  public int getCapacityBytes() {
    return section.getBuffer().length;
  }

  /** Writes one section with all deltas, and removes them. */
  public void moveTo(ByteWriter output) {
    if (deltaCount > 1) {
      decodeEntries();
    }
    if (omittedIds.isEmpty()) {
      output.writeRaw(section.getBuffer(), 0, section.size());
    } else {
      output.writeRaw(section.getBuffer(), 0, 1);
      for (int index = 0; index < entries.size(); index++) {
        LogEntry entry = omitReplayData(entries.get(index));
        if (entry != null) {
          LogEntryCodec.writeEntry(output, entry);
        }
      }
    }
    clear();
  }

  public void clear() {
    section.truncate(0);
    deltaCount = 0;
    entries.clear();
    suspendedIds.clear();
    omittedIds.clear();
  }

  private void decodeEntries() {
    ByteReader input = new ByteReader(section.getBuffer(), 1, section.size() - 1);
    while (input.hasRemaining()) {
      LogEntry entry = LogEntryCodec.readEntry(input);
      entries.add(entry);
      if (entry instanceof LogEntry.Suspension suspension) {
        suspendedIds.add(suspension.handlerId());
      } else if (entry instanceof LogEntry.Finish finish
          && suspendedIds.contains(finish.handlerId())) {
        omittedIds.add(finish.handlerId());
      }
    }
  }

  /** Returns what remains of {@code entry}, or null. */
  private @Nullable LogEntry omitReplayData(LogEntry entry) {
    if (entry instanceof LogEntry.Suspension suspension
        && omittedIds.contains(suspension.handlerId())) {
      return new LogEntry.UsedHandlerId(suspension.handlerId());
    }
    if (entry instanceof LogEntry.HandlerStep step && omittedIds.contains(step.handlerId())) {
      return step.changes().length == 0 ? null : new LogEntry.Change(step.changes());
    }
    return entry instanceof LogEntry.Finish finish && omittedIds.contains(finish.handlerId())
        ? null
        : entry;
  }
}
