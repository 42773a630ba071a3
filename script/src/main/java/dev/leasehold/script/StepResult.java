package dev.leasehold.script;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import org.jspecify.annotations.Nullable;

/**
 * What one step did to its handler. Exactly one step of each handler has a {@code result} or a
 * {@code failure}, which is the reply. The handler may stay suspended after it, while operations
 * that it did not await are outstanding.
 *
 * @param attachment from {@link ScriptHost#createAttachment}; null if the handler never suspended
 * @param result UTF-8 JSON; {@code undefined} becomes {@code null}. Must not be modified
 * @param failure if set, the step may still have changes and effects, and the worker aborts the
 *     handler's undecided exchanges
 * @param finished whether the handler is gone; the worker then aborts its undecided exchanges too
 * @param limitExceeded whether the step was stopped by the CPU or allocation limit
 * @param unhandledFailure an error that no reply reports, such as an unhandled rejection after it
 * @param termination set if the handler had suspended, and ends without running further code
 * @param hasKeptChanges whether {@code failure} came after a change of this step, which is saved.
 *     The changes of a {@code catch} or {@code finally} that a rejection or refusal has led to do
 *     not count, nor do those of a handler that the script marks
 */
public record StepResult(
    long handlerId,
    byte @Nullable [] attachment,
    byte @Nullable [] result,
    @Nullable Failure failure,
    boolean finished,
    boolean limitExceeded,
    @Nullable Failure unhandledFailure,
    @Nullable Termination termination,
    boolean hasKeptChanges) {
  /**
   * The content of a terminated handler's dead letter.
   *
   * @param report the cause, the unprocessed responses and the outstanding operations
   * @param arguments those of the handler, as UTF-8 JSON
   */
  public record Termination(String report, byte[] arguments) {}

  /** Returns the result of a handler that could not start. */
  public static StepResult createFailed(Failure failure) {
    return new StepResult(0, null, null, failure, true, false, null, null, false);
  }

  public boolean hasReply() {
    return result != null || failure != null;
  }
}
