package dev.leasehold.script.graal;

import org.jspecify.annotations.Nullable;

/** One execution of a {@code catch} or {@code finally}, as a block or a promise callback. */
public final class Cleanup {
  /** The cleanups of one handler. */
  public static final class Counts {
    /** Also numbers them. Compiled and interpreted code count the same ones. */
    int catchCount;

    int openFinallyCount;

    public boolean isEmpty() {
      return catchCount == 0 && openFinallyCount == 0;
    }

    /** Returns whether a {@code finally} is set up and has not ended. */
    public boolean hasOpenFinally() {
      return openFinallyCount > 0;
    }
  }

  /** 0 for a {@code finally}. */
  final int catchNumber;

  final long setupStep;
  long entryStep;

  /** 0 unless a {@link TryTracker} has numbered its {@code try}. */
  int tryNumber;

  long tryChangeStamp;

  /** Whether it is a block that awaits, ends with {@code throw} and has no other jump. */
  boolean alwaysThrows;

  /** Whether its entry began a segment, which its exit must end. */
  boolean ownsSegment;

  @Nullable Object caughtValue;

  /** For a {@code finally} callback, the promise on which it is registered. */
  @Nullable Object sourcePromise;

  /** In the step of its entry: null while it is open, and then its result or a placeholder. */
  @Nullable Object result;

  Cleanup(int catchNumber, long setupStep) {
    this.catchNumber = catchNumber;
    this.setupStep = setupStep;
  }

  boolean isSuspended() {
    return result == null || Promises.isPending(result);
  }

  boolean canRecover() {
    return !isFinally() && !alwaysThrows;
  }

  boolean isFinally() {
    return catchNumber == 0;
  }
}
