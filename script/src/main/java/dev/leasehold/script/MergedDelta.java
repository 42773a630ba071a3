package dev.leasehold.script;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.replay.LogEntryCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins the deltas of an object's turns that are saved in one record. A handler that begins and
 * finishes within them is never replayed, so only its state changes are encoded.
 */
public final class MergedDelta {
  private static final int REFERENCE_BYTES = 8;

  private final List<LogEntry> entries = new ArrayList<>();
  private final LongArrayList suspendedIds = new LongArrayList();
  private final LongArrayList omittedIds = new LongArrayList();
  private int sectionType;
  private int byteCount;
  private int maxEntryCount;

  /** Takes the delta of {@code script}, if it has one. */
  public void addDelta(ScriptInstance script) {
    if (!script.hasDelta()) {
      return;
    }
    int startIndex = entries.size();
    int type = script.moveDeltaTo(entries);
    if (byteCount == 0) {
      // The first delta's type byte applies to the whole section.
      sectionType = type;
      byteCount = 1;
    }
    for (int index = startIndex; index < entries.size(); index++) {
      countEntry(entries.get(index));
    }
    maxEntryCount = Math.max(maxEntryCount, entries.size());
  }

  private void countEntry(LogEntry entry) {
    byteCount += LogEntryCodec.estimateMaxBytes(entry);
    if (entry instanceof LogEntry.Suspension suspension) {
      suspendedIds.add(suspension.handlerId());
    } else if (entry instanceof LogEntry.Finish finish
        && suspendedIds.contains(finish.handlerId())) {
      omittedIds.add(finish.handlerId());
    }
  }

  /** Returns an upper bound for the length of the section, or 0 if there is no delta. */
  public int getByteCount() {
    return byteCount;
  }

  public int getCapacityBytes() {
    return maxEntryCount * REFERENCE_BYTES;
  }

  /** Writes one section with all deltas, and removes them. */
  public void moveTo(ByteWriter output) {
    output.writeByte(sectionType);
    for (int index = 0; index < entries.size(); index++) {
      LogEntry entry = omitReplayData(entries.get(index));
      if (entry != null) {
        LogEntryCodec.writeEntry(output, entry);
      }
    }
    clear();
  }

  public void clear() {
    byteCount = 0;
    entries.clear();
    suspendedIds.clear();
    omittedIds.clear();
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
