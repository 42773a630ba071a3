package dev.leasehold.script.engine;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.graal.Promises;
import java.util.ArrayList;
import java.util.List;

/**
 * A rejection that nothing handles fails a step that can still be undone, once its function has
 * returned. Otherwise it is reported: at once after the reply, and else when the handler ends,
 * because the function may still await it.
 */
final class UnhandledRejections {
  private UnhandledRejections() {}

  /** Follows the jobs of {@code step}, and the taking of its reply. */
  static void checkRejections(Step step) {
    Continuation continuation = step.continuation;
    List<?> rejections = step.release.promises.getUnhandledRejections();
    if (rejections.isEmpty() && continuation.unhandledRejections.isEmpty()) {
      return;
    }
    boolean hasReturned = continuation.returnedValue == null;
    if (step.isExchangeCallback() || (hasReturned && step.isFirstStep())) {
      if (step.failure == null && !rejections.isEmpty()) {
        Object reason = Promises.takeOutcome(rejections.getFirst());
        step.recordFailure(reason, reason);
      }
      return;
    }
    List<Object> reported =
        new ArrayList<>(step.isHandlerFinished() ? continuation.unhandledRejections : List.of());
    if (hasReturned) {
      reported.addAll(rejections);
    } else if (continuation.unhandledRejections.isEmpty()) {
      continuation.unhandledRejections = new ArrayList<>(rejections);
    } else {
      continuation.unhandledRejections.addAll(rejections);
    }
    reportRejections(step, reported);
  }

  private static void reportRejections(Step step, List<Object> rejectedPromises) {
    List<Failure> causes = new ArrayList<>();
    for (Object promise : rejectedPromises) {
      if (!Promises.isHandled(promise)) {
        Object reason = Promises.takeOutcome(promise);
        causes.add(step.release.failures.toFailure(step, reason, reason));
      }
    }
    if (!causes.isEmpty()) {
      Failure combined = Failures.combineFailures(causes);
      step.unhandledFailure = combined;
      step.hostAccess.log("script_error", "Unhandled rejection: " + combined.message());
    }
  }
}
