package dev.leasehold.benchmark.world;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The locations that a query's reply may show: the player's when the query began, and the targets
 * of its later commands. There are later commands only if the client has abandoned the query.
 */
final class LocationHistory {
  record Location(String roomId, long x, long y) {}

  /** A command that leaves the player at {@code target} if it succeeds. */
  private record Action(Location target, String arguments) {}

  private static final class Entry {
    final @Nullable Action action;
    @Nullable Entry next;

    Entry(@Nullable Action action) {
      this.action = action;
    }
  }

  /** The commands that were added after a query began. */
  static final class QueryInterval {
    private final Location initialLocation;
    private final Entry start;

    private QueryInterval(Location initialLocation, Entry start) {
      this.initialLocation = initialLocation;
      this.start = start;
    }

    List<Location> listLocations() {
      List<Location> locations = new ArrayList<>(List.of(initialLocation));
      listActions().forEach(action -> locations.add(action.target()));
      return locations;
    }

    /** A command moves only the item that its arguments name. */
    boolean mayHaveMovedItem(String item) {
      return listActions().stream()
          .anyMatch(action -> action.arguments().contains('"' + item + '"'));
    }

    private List<Action> listActions() {
      List<Action> actions = new ArrayList<>();
      for (Entry entry = start.next; entry != null; entry = entry.next) {
        actions.add(requireNonNull(entry.action));
      }
      return actions;
    }
  }

  /** Only open queries refer to earlier entries. */
  private Entry lastEntry = new Entry(null);

  void addCommand(Location target, String arguments) {
    Entry entry = new Entry(new Action(target, arguments));
    lastEntry.next = entry;
    lastEntry = entry;
  }

  QueryInterval beginQuery(Location current) {
    return new QueryInterval(current, lastEntry);
  }
}
