package dev.leasehold.gateway.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.gateway.ApiException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The suspended handlers that still run a release that was rolled back.
 *
 * @param handlers the first {@link #MAX_LISTED_COUNT} of {@code count}
 * @param unansweredObjectCount the objects with open work whose handlers are unknown
 */
public record RolledBackHandlers(int count, List<ObjectNode> handlers, int unansweredObjectCount) {
  static final RolledBackHandlers NONE = new RolledBackHandlers(0, List.of(), 0);
  private static final int MAX_LISTED_COUNT = 100;

  /** Returns null if a shard does not answer. */
  static @Nullable RolledBackHandlers fetchFromObjects(
      SuspendedHandlers source, ReleaseHistory history) {
    if (!history.hasRolledBackRelease()) {
      return NONE;
    }
    try {
      List<ObjectNode> rows =
          source
              .fetchWorldRows()
              .filter(row -> row.has("error") || history.isRolledBack(row.path("release").asInt()))
              .toList();
      List<ObjectNode> handlers = rows.stream().filter(row -> !row.has("error")).toList();
      return new RolledBackHandlers(
          handlers.size(),
          handlers.stream().limit(MAX_LISTED_COUNT).toList(),
          rows.size() - handlers.size());
    } catch (ApiException _) {
      return null;
    }
  }
}
