package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * A client that watches the view {@code tail} of a counter throughout a run.
 *
 * @param name is also its caller
 */
public record Watcher(String name, String object, boolean showsCaller) {
  public static final String VIEW = "tail";

  /** Begins the name of each watcher whose view reads the caller. */
  static final String PRIVATE_PREFIX = "private-";

  /** Lists two that share an evaluation, and two that do not, for each of {@code counterIds}. */
  public static List<Watcher> listWatchers(List<String> counterIds) {
    List<Watcher> watchers = new ArrayList<>();
    for (String counterId : counterIds) {
      for (boolean showsCaller : List.of(false, false, true, true)) {
        String name = (showsCaller ? PRIVATE_PREFIX : "shared-") + watchers.size();
        watchers.add(new Watcher(name, counterId, showsCaller));
      }
    }
    return watchers;
  }

  public JsonNode getArguments() {
    return JsonNodeFactory.instance.objectNode().put("showsCaller", showsCaller);
  }
}
