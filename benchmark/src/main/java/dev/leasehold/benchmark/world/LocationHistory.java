package dev.leasehold.benchmark.world;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The locations that a query's reply may show: the player's when the query began, and the targets
 * of its later commands. There are later commands only if the client has abandoned the query.
 */
final class LocationHistory {
  record Location(String roomId, long x, long y) {}

  private static final class Entry {
    final @Nullable Location target;
    @Nullable Entry next;

    Entry(@Nullable Location target) {
      this.target = target;
    }
  }

  /** Only open queries refer to earlier entries. */
  private Entry lastEntry = new Entry(null);

  /** Records a command that leaves the player at {@code target} if it succeeds. */
  void addCommand(Location target) {
    Entry entry = new Entry(target);
    lastEntry.next = entry;
    lastEntry = entry;
  }

  /**
   * Returns a supplier of {@code current} and the targets of the commands that are added from now
   * on.
   */
  Supplier<List<Location>> beginQuery(Location current) {
    Entry start = lastEntry;
    return () -> {
      List<Location> locations = new ArrayList<>(List.of(current));
      for (Entry entry = start.next; entry != null; entry = entry.next) {
        locations.add(requireNonNull(entry.target));
      }
      return locations;
    };
  }
}
