package dev.leasehold.benchmark;

import dev.leasehold.benchmark.load.CommandStatistics;
import java.io.IOException;
import java.util.Set;

/**
 * What happens in a phase besides the load.
 *
 * @param failedObjects the objects of the workers that {@code action} stops
 * @param repair starts the next phase, and resumes or restarts what {@code action} has stopped
 */
record PhasePlan(Set<String> failedObjects, Action action, Action repair) {
  /** Runs at the start of a phase, which lasts at least until it returns. */
  interface Action {
    void run(CommandStatistics statistics) throws IOException, InterruptedException;
  }

  static final PhasePlan NONE = new PhasePlan(_ -> {});

  PhasePlan(Action action) {
    this(Set.of(), action, _ -> {});
  }
}
