package dev.leasehold.script;

import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of an exchange's plan function or {@code commit} callback.
 *
 * @param legs set exactly if a plan has succeeded
 * @param limitExceeded whether the step was stopped by the CPU or allocation limit
 */
public record PlanResult(@Nullable Legs legs, @Nullable Failure failure, boolean limitExceeded) {
  /** Returns the result of a function that could not start. */
  public static PlanResult createFailed(Failure failure) {
    return new PlanResult(null, failure, false);
  }
}
