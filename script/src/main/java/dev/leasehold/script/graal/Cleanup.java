package dev.leasehold.script.graal;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One execution of a {@code catch} or {@code finally}, as a block or a promise callback. */
public final class Cleanup {
  /** The cleanups of one handler. */
  public static final class Counts {
    /** Also numbers them. Compiled and interpreted code count the same ones. */
    int catchCount;

    int openFinallyCount;

    /** Whether a callback has returned a pending promise, so that a later step may continue it. */
    boolean hasAwaitedInCallback;

    /** The {@code try} blocks that are running and whose {@code catch} can recover. */
    int recoveringBlockCount;

    /** Each is pending until the rejection callback that it belongs to can no longer recover. */
    private List<Object> recoveringPromises = List.of();

    private int nextPruningSize;
    private @Nullable Map<Object, Cleanup> loopClosings;

    /** Returns the cleanup of each running {@code for await} loop; see {@link AsyncLoopNodes}. */
    Map<Object, Cleanup> getLoopClosings() {
      if (loopClosings == null) {
        loopClosings = new HashMap<>(2);
      }
      return loopClosings;
    }

    /** {@code promise} is the result of {@code then} with a callback that handles a rejection. */
    void addRecoveringPromise(Object promise) {
      if (recoveringPromises.size() == nextPruningSize) {
        recoveringPromises = new ArrayList<>(recoveringPromises);
        recoveringPromises.removeIf(earlier -> !Promises.isPending(earlier));
        nextPruningSize = 2 * recoveringPromises.size() + 8;
      }
      recoveringPromises.add(promise);
    }

    /** Returns whether any code of the handler is set up that may handle an error. */
    public boolean mayRecover() {
      return recoveringBlockCount > 0 || recoveringPromises.stream().anyMatch(Promises::isPending);
    }

    public boolean isEmpty() {
      return catchCount == 0 && openFinallyCount == 0 && !hasAwaitedInCallback;
    }

    /** Returns whether a {@code finally} is set up and has not ended. */
    public boolean hasOpenFinally() {
      return openFinallyCount > 0;
    }
  }

  /** A branch, a loop, a call, or an assignment of anything but false, null or an integer. */
  private static final Pattern VARIABLE_BEHAVIOR =
      Pattern.compile("[?&|(`]|=(?!\\s*(false|null|\\d+)\\s*(;|}|$))");

  /** 0 for a {@code finally}. */
  final int catchNumber;

  final long setupStep;
  long entryStep;

  /** 0 unless a {@link TryTracker} has numbered its {@code try}. */
  int tryNumber;

  long tryChangeStamp;

  /** Whether it is the {@code finally} of a statement that also has a {@code catch}. */
  boolean followsCatch;

  /** Whether it is a block whose {@code try} cannot suspend, and is created only at its entry. */
  boolean isSynchronous;

  /** See {@link CleanupTracker#getSequence}. */
  final long setupSequence;

  long entrySequence;

  /** The cleanup whose code has led to the entry of this one, or null. */
  @Nullable Cleanup enclosing;

  /** Whether an error has led to it. */
  boolean hasError;

  /** Whether an error has led to it, or an earlier step has set it up. */
  boolean isCompensating;

  /** The job that entered it if its changes are measured for {@link TryTracker}, or else 0. */
  long measuredJob;

  long entryChangeStamp;

  /** The step in which it may have ended, if an earlier one entered it. */
  long exitStep;

  /**
   * Whether it is a block whose branches all end with {@code throw} or {@code refuse}, with no
   * other jump.
   */
  boolean alwaysThrows;

  /** Whether it is a {@code finally} block with {@link #isUnconditionalSource}. */
  public boolean isUnconditional;

  /** Whether its entry began a segment, which its exit must end. */
  boolean ownsSegment;

  @Nullable Object caughtValue;

  /** For a {@code finally} callback, the promise on which it is registered. */
  @Nullable Object sourcePromise;

  /** In the step of its entry: null while it is open, and then its result or a placeholder. */
  @Nullable Object result;

  Cleanup(int catchNumber, long setupStep, long setupSequence) {
    this.setupSequence = setupSequence;
    this.catchNumber = catchNumber;
    this.setupStep = setupStep;
  }

  /** Returns true only if the block {@code source} makes the same writes after any response. */
  public static boolean isUnconditionalSource(CharSequence source) {
    return !VARIABLE_BEHAVIOR.matcher(source).find();
  }

  public boolean isSuspended() {
    return result == null || Promises.isPending(result);
  }

  /**
   * Returns whether it, or an enclosing cleanup, may compensate for the step that ran from {@code
   * startSequence} to {@code endSequence}.
   */
  public boolean followsStep(long startSequence, long endSequence) {
    for (Cleanup cleanup = this;
        cleanup != null && cleanup.entrySequence > startSequence;
        cleanup = cleanup.enclosing) {
      if (cleanup.setupSequence <= endSequence
          && (cleanup.isCompensating || cleanup.entrySequence > endSequence)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether it, or an enclosing cleanup, matches {@code predicate}. */
  boolean isWithin(Predicate<Cleanup> predicate) {
    Cleanup cleanup = this;
    while (cleanup != null && !predicate.test(cleanup)) {
      cleanup = cleanup.enclosing;
    }
    return cleanup != null;
  }

  /** Returns whether it, or an enclosing cleanup, was already running at {@code sequence}. */
  public boolean wasEnteredBy(long sequence) {
    return isWithin(cleanup -> cleanup.entrySequence <= sequence);
  }

  /**
   * Returns whether it, or an enclosing cleanup, is a {@code finally} that was open at {@code
   * sequence}.
   */
  public boolean isInFinallySetUpBy(long sequence) {
    return isWithin(cleanup -> cleanup.isFinally() && cleanup.setupSequence <= sequence);
  }

  /** Returns whether it has ended and has passed on the outcome that led to it. */
  @SuppressWarnings("ReferenceEquality") // Script values have identity.
  boolean hasPassedOutcome() {
    return !isSuspended() && findThrownValue() == (isFinally() ? null : caughtValue);
  }

  /** Returns null unless it has ended with an error. */
  @Nullable Object findThrownValue() {
    return result instanceof Throwable error
        ? ScriptErrors.getThrownValue(error)
        : Promises.findRejectionReason(result);
  }

  public boolean canRecover() {
    return !isFinally() && !alwaysThrows;
  }

  boolean isFinally() {
    return catchNumber == 0;
  }
}
