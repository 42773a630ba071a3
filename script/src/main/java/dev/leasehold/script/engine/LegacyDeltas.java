package dev.leasehold.script.engine;

import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.state.KeyListRepair;
import dev.leasehold.script.state.StateTree;
import java.util.List;

/**
 * Selects the entries of a log that need a {@link KeyListRepair}. Only a handler that has suspended
 * can store a removed object again, and only the entry of its suspension names a version.
 */
final class LegacyDeltas {
  private final List<LogEntry> entries;

  /** Version 0.1.0 wrote all entries before this index. */
  private int certainEndIndex;

  /** No entry from this index on needs a repair. */
  private int endIndex;

  LegacyDeltas(List<LogEntry> entries, boolean isRepaired) {
    this.entries = entries;
    for (int index = 0; !isRepaired && index < entries.size(); index++) {
      if (entries.get(index) instanceof LogEntry.Suspension suspension) {
        if (!suspension.isLegacy()) {
          break;
        }
        certainEndIndex = index;
      } else if (entries.get(index) instanceof LogEntry.UsedHandlerId) {
        break;
      } else if (entries.get(index) instanceof LogEntry.HandlerStep || isLastStep(index)) {
        endIndex = index + 1;
      }
    }
  }

  int getEndIndex() {
    return endIndex;
  }

  /** Returns the entry at {@code index}, repaired. {@code tree} has the state that precedes it. */
  LogEntry repairEntry(StateTree tree, int index) {
    LogEntry entry = entries.get(index);
    if (index >= endIndex) {
      return entry;
    }
    boolean isCertainlyLegacy = index < certainEndIndex;
    if (entry instanceof LogEntry.HandlerStep step) {
      return new LogEntry.HandlerStep(
          step.handlerId(),
          step.input(),
          step.observations(),
          step.fingerprint(),
          step.hasReplied(),
          KeyListRepair.repairDelta(tree, step.changes(), isCertainlyLegacy));
    }
    return entry instanceof LogEntry.Change change && isLastStep(index)
        ? new LogEntry.Change(KeyListRepair.repairDelta(tree, change.changes(), isCertainlyLegacy))
        : entry;
  }

  private boolean isLastStep(int index) {
    return index + 1 < entries.size() && entries.get(index + 1) instanceof LogEntry.Finish;
  }
}
