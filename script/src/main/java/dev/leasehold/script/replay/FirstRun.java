package dev.leasehold.script.replay;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the cleanups of a failed step did before it was undone; see {@code CleanupFilter}.
 *
 * @param localsChecksum of the handler if a cleanup was still waiting, and otherwise 0
 * @param changes null if the runtime ended the step before its cleanups had run
 */
public record FirstRun(long timeMillis, int localsChecksum, @Nullable List<Change> changes) {
  /**
   * A state change, a sum of mints or burns, or another effect.
   *
   * @param target a hash of the location, the currency or the receiver
   * @param value a hash of the written value or the arguments
   */
  public record Change(int target, int value, double increment) {}
}
