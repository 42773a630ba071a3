package dev.leasehold.benchmark;

import dev.leasehold.benchmark.load.CommandStatistics;
import dev.leasehold.protocol.control.NodeRole;
import java.io.IOException;
import java.util.Set;

/**
 * What happens in a phase besides the load.
 *
 * @param failedRoles those of the nodes from which others take over
 * @param failedObjects the objects of the workers that {@code action} stops
 * @param repair starts the next phase, and resumes or restarts what {@code action} has stopped
 */
record PhasePlan(
    Set<NodeRole> failedRoles, Set<String> failedObjects, Action action, Action repair) {
  /** Runs at the start of a phase, which lasts at least until it returns. */
  interface Action {
    void run(CommandStatistics statistics) throws IOException, InterruptedException;
  }

  static final PhasePlan NONE = new PhasePlan(_ -> {});

  PhasePlan(Action action) {
    this(action, _ -> {});
  }

  PhasePlan(Action action, Action repair) {
    this(Set.of(), Set.of(), action, repair);
  }
}
