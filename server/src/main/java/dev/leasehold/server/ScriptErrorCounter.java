package dev.leasehold.server;

import dev.leasehold.protocol.control.ScriptErrorGroup;
import dev.leasehold.protocol.control.ScriptLogEntry;
import java.util.LinkedHashMap;
import java.util.List;

/** Counts script errors by origin, so that a frequent one displaces no other. Thread-safe. */
final class ScriptErrorCounter {
  static final int MAX_GROUP_COUNT = 100;

  /** The group with the oldest latest error is first. */
  private final LinkedHashMap<ScriptErrorGroup.Key, ScriptErrorGroup> groups =
      new LinkedHashMap<>();

  synchronized void countError(ScriptLogEntry error) {
    var added = new ScriptErrorGroup(error, error.timeMillis(), 1);
    ScriptErrorGroup.Key key = added.computeKey();
    groups.putLast(key, groups.merge(key, added, ScriptErrorGroup::mergeWith));
    if (groups.size() > MAX_GROUP_COUNT) {
      groups.pollFirstEntry();
    }
  }

  synchronized List<ScriptErrorGroup> listGroups() {
    return List.copyOf(groups.values());
  }
}
