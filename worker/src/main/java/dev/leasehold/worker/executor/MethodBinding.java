package dev.leasehold.worker.executor;

import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.ScriptFailure;
import dev.leasehold.script.StepResult;
import dev.leasehold.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * A method, query or tick function of one release, with its cost and its circuit breaker.
 *
 * <p>A turn that reaches the CPU limit stalls every object of the executor. After several such
 * overruns with no other outcome between them, the function is therefore not run for a while.
 */
final class MethodBinding {
  private static final int MAX_CONSECUTIVE_OVERRUN_COUNT = 3;
  private static final long SUSPENSION_NANOS = 10_000_000_000L;

  final String name;
  final String qualifiedName;
  final HandlerKind kind;
  final CostCounter cost = new CostCounter();
  private int consecutiveOverrunCount;
  private final int release;
  private long lastOverrunNanos;
  private boolean isBlocked;

  MethodBinding(int release, String typeName, String name, HandlerKind kind) {
    this.release = release;
    this.name = name;
    this.qualifiedName = typeName + "." + name;
    this.kind = kind;
  }

  ScriptFunction getFunction() {
    return new ScriptFunction(release, qualifiedName);
  }

  /** Suspends the function for good. */
  void block() {
    isBlocked = true;
  }

  void recordStep(StepResult result, EventLoop loop) {
    if (result.limitExceeded()) {
      consecutiveOverrunCount++;
      lastOverrunNanos = loop.getNanoTime();
    } else if (result.finished()) {
      consecutiveOverrunCount = 0;
    }
  }

  /** Returns for how long the function may not run; not positive if it may. */
  long getRemainingSuspensionNanos(long nowNanos) {
    if (isBlocked) {
      return SUSPENSION_NANOS;
    }
    return consecutiveOverrunCount < MAX_CONSECUTIVE_OVERRUN_COUNT
        ? 0
        : lastOverrunNanos + SUSPENSION_NANOS - nowNanos;
  }

  ScriptFailure createSuspensionFailure() {
    if (isBlocked) {
      return ScriptFailure.createScriptError(
          qualifiedName
              + " repeatedly passed its CPU limit and could not be interrupted, so it is not run until a new release is deployed");
    }
    return ScriptFailure.createScriptError(
        "%s passed its CPU or allocation limit %d times in a row, and is run only once in %d s until it succeeds or a new release is deployed"
            .formatted(
                qualifiedName,
                consecutiveOverrunCount,
                TimeUnit.NANOSECONDS.toSeconds(SUSPENSION_NANOS)));
  }
}
