package dev.leasehold.script.legacy;

import org.jspecify.annotations.Nullable;

/** One execution of a {@code catch} or {@code finally}, as a block or a promise callback. */
final class Cleanup {
  /** 0 for a {@code finally}. */
  final int catchNumber;

  final long setupStep;
  long entryStep;

  /** Whether its entry began a segment, which its exit must end. */
  boolean ownsSegment;

  @Nullable Object caughtValue;

  Cleanup(int catchNumber, long setupStep) {
    this.catchNumber = catchNumber;
    this.setupStep = setupStep;
  }

  boolean isFinally() {
    return catchNumber == 0;
  }
}
