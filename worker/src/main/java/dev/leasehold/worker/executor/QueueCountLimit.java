package dev.leasehold.worker.executor;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stops a script that derives the names of topics or services from its data, because each name
 * creates a queue with its own retention. There is one for each type, release and executor.
 */
final class QueueCountLimit {
  private static final int MAX_NAME_COUNT = 1_000;

  private final Set<String> admittedNames = new HashSet<>();

  /** Admits all of {@code names} and returns null, or admits none and returns why. */
  @Nullable String admitNames(List<String> names) {
    if (admittedNames.containsAll(names)) {
      return null;
    }
    List<String> newNames =
        names.stream().filter(name -> !admittedNames.contains(name)).distinct().toList();
    if (admittedNames.size() + newNames.size() > MAX_NAME_COUNT) {
      return "The name %s exceeds the limit of %d topics and services for one type. Put IDs in the data instead of the name"
          .formatted(newNames.getLast(), MAX_NAME_COUNT);
    }
    admittedNames.addAll(newNames);
    return null;
  }
}
