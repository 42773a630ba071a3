package dev.leasehold.script.legacy;

import static java.util.Objects.requireNonNull;

import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.Symbol;
import com.oracle.truffle.js.runtime.objects.AsyncContext;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.ScriptErrors;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.legacy.StoredRerun.SkippedTry;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the steps of one realm through each {@link Cleanup}, and makes a {@link StoredRerun}
 * <b>unwind</b>: from certain segments on, each {@code await} throws, {@code then} callbacks are
 * skipped, and only the cleanups of earlier steps run. A <b>segment</b> begins with each promise
 * job, and at the entry and exit of such a cleanup.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class CleanupTracker {
  /**
   * The script values with which a rerun unwinds.
   *
   * @param coversAllBranches whether unwinding extends to all later jobs, or only to descendants
   * @param caughtValues what each {@code catch} receives instead of {@code error}, by its number.
   *     Any other {@code catch} is skipped
   * @param skippedErrors what each of the {@link StoredRerun#skippedTries} throws
   * @param randomSkipper advances the handler's random values to a stored position
   */
  public record Unwinding(
      StoredRerun rerun,
      Object error,
      boolean coversAllBranches,
      Map<Integer, Object> caughtValues,
      Map<Integer, Object> skippedErrors,
      LongConsumer randomSkipper) {
    /** If not 0, a branch stops unwinding when it has entered this many cleanups. */
    int getEndDepth() {
      return rerun.continuedError() == null ? 0 : rerun.continuedError().cleanupDepth();
    }
  }

  /** Its parent has enqueued its job, or precedes it in the job. */
  private static final class Segment {
    /** A hash of the path from the root, so it does not depend on other branches. */
    final long id;

    int childCount;
    boolean isCleanup;
    boolean isUnwinding;

    /** How many cleanups of earlier steps were entered on the path from the root. */
    int cleanupDepth;

    Segment(@Nullable Segment parent) {
      id = parent == null ? 0 : (parent.id + ++parent.childCount) * 0x9E3779B97F4A7C15L;
      cleanupDepth = parent == null ? 0 : parent.cleanupDepth;
      isUnwinding = parent != null && parent.isUnwinding;
    }
  }

  /** The key of an {@link AsyncContext}, which a job inherits from its registration. */
  private static final Symbol STEP_KEY = Symbol.createPrivateRegistered(Strings.constant("step"));

  public final CleanupNodes nodes = new CleanupNodes(this);
  public final AsyncLoopNodes loopNodes = new AsyncLoopNodes(this);
  private final Realm realm;
  private final ArrayDeque<Segment> queuedSegments = new ArrayDeque<>();
  private Collection<?> jobs = List.of();
  private long stepNumber;
  private @Nullable RerunHandler handler;
  private boolean hasRunCleanup;

  // The following fields matter only in a rerun.
  private @Nullable Unwinding unwinding;
  private Segment segment = new Segment(null);
  private boolean hasUnwound;
  private int tryCount;
  private @Nullable Object pendingError;

  public CleanupTracker(Realm realm) {
    this.realm = realm;
  }

  /** Wraps the methods of promises, and returns the filter for the realm's {@code jobQueue}. */
  public JobFilter instrumentPromises(Collection<?> jobQueue) {
    jobs = jobQueue;
    CleanupCallbacks.wrapMethods(realm, this);
    return new JobFilter(realm, this);
  }

  /** {@code plan} is null unless the step is a rerun. */
  public void beginStep(RerunHandler stepHandler, @Nullable Unwinding plan) {
    stepNumber++;
    handler = stepHandler;
    unwinding = plan;
    segment = new Segment(null);
    queuedSegments.clear();
    hasUnwound = false;
    hasRunCleanup = false;
    tryCount = 0;
    pendingError = null;
  }

  public void endStep() {
    handler = null;
    unwinding = null;
    realm.jsRealm.getAgent().asyncContextSwap(AsyncContext.empty());
    nodes.discardNextCleanup();
    loopNodes.endStep();
  }

  /** Returns whether an unwinding has begun that lasts until the end of the step. */
  public boolean hasUnwound() {
    return hasUnwound && requireNonNull(unwinding).getEndDepth() == 0;
  }

  /** Returns whether the step has run a cleanup of an earlier one, as version 0.3.0 decided. */
  public boolean hasRunCleanup() {
    return hasRunCleanup;
  }

  /** Advances the random values to where the running segment's began in the undone run. */
  public void alignRandomValues() {
    if (unwinding != null && unwinding.rerun.history() != null) {
      unwinding.randomSkipper.accept(
          unwinding.rerun.history().randomPositions().getOrDefault(segment.id, 0L));
    }
  }

  /** Returns null outside a step. */
  @Nullable RerunHandler getHandler() {
    return handler;
  }

  boolean isRerun() {
    return unwinding != null;
  }

  /** Format 3 did not treat the closing of a loop's iterator as a cleanup. */
  boolean closesIterators() {
    return unwinding != null && unwinding.rerun.history() != null;
  }

  /** An iteration of a loop that began in this step counts as a {@code try} block. */
  void beginLoopBody(Cleanup closing) {
    if (closing.setupStep == stepNumber && closesIterators()) {
      beginNumberedTry();
    }
  }

  /** Called when a {@code try} begins or a callback is registered. */
  Cleanup createCleanup(boolean isFinally) {
    return new Cleanup(isFinally || handler == null ? 0 : ++handler.catchCount, stepNumber);
  }

  /** Begins a block whose cleanup contains an {@code await}. Throws if the rerun skips it. */
  void beginNumberedTry() {
    SkippedTry skip = unwinding == null ? null : unwinding.rerun.skippedTries().get(++tryCount);
    if (skip != null) {
      requireNonNull(unwinding).randomSkipper.accept(skip.randomPosition());
      pendingError = unwinding.skippedErrors.get(tryCount);
      if (!skip.isCaught()) {
        throwPendingError();
      }
    }
  }

  /** Throws if the enclosing statement is skipped. */
  void throwPendingError() {
    Object error = pendingError;
    if (error != null) {
      pendingError = null;
      throw Values.createThrow(error);
    }
  }

  /** Returns the value for the parameter of a {@code catch}. */
  Object selectCaughtValue(Cleanup cleanup, Object thrown) {
    Object value =
        unwinding != null && thrown == unwinding.error
            ? unwinding.caughtValues.getOrDefault(cleanup.catchNumber, thrown)
            : thrown;
    cleanup.caughtValue = value;
    return value;
  }

  /** Throws if unwinding skips {@code cleanup}. */
  void enterCleanup(Cleanup cleanup) {
    cleanup.entryStep = stepNumber;
    if (skipsCleanup(cleanup)) {
      throwIfUnwinding();
    }
    if (cleanup.setupStep == stepNumber) {
      return;
    }
    hasRunCleanup = true;
    if (unwinding != null && !segment.isCleanup) {
      cleanup.ownsSegment = true;
      splitJob(true);
      if (++segment.cleanupDepth == unwinding.getEndDepth()) {
        segment.isUnwinding = false;
      }
    }
  }

  boolean skipsCleanup(Cleanup cleanup) {
    return unwinding != null
        && !(cleanup.setupStep != stepNumber
            && (cleanup.isFinally() || unwinding.caughtValues.containsKey(cleanup.catchNumber)))
        && findUnwindingError() != null;
  }

  /** {@code exception} is null if {@code cleanup} ends without one. */
  void exitCleanup(Cleanup cleanup, @Nullable Throwable exception) {
    if (cleanup.entryStep != stepNumber) {
      Object thrown = exception == null ? null : ScriptErrors.getThrownValue(exception);
      hasRunCleanup |= thrown == cleanup.caughtValue;
    }
    if (unwinding != null && (cleanup.entryStep != stepNumber || cleanup.ownsSegment)) {
      splitJob(false);
      throwIfUnwinding();
    }
  }

  /**
   * Requires a rerun. Returns the error that the job must throw instead of continuing, or null.
   *
   * @param context from when the job's reaction was registered
   */
  @Nullable Object beginJob(AsyncContext context) {
    addQueuedSegments(jobs.size() + 1);
    beginSegment(
        queuedSegments.removeFirst(),
        context.getOrDefault(STEP_KEY, Values.UNDEFINED) instanceof Long number
            && number == stepNumber);
    return findUnwindingError();
  }

  private void splitJob(boolean isCleanup) {
    addQueuedSegments(jobs.size());
    beginSegment(new Segment(segment), isCleanup);
  }

  private void addQueuedSegments(int jobCount) {
    while (queuedSegments.size() < jobCount) {
      queuedSegments.add(new Segment(segment));
    }
  }

  private void beginSegment(Segment next, boolean isCleanup) {
    segment = next;
    segment.isCleanup = isCleanup;
    // The jobs of the reactions that a cleanup registers in this step are part of it.
    realm
        .jsRealm
        .getAgent()
        .asyncContextSwap(
            isCleanup
                ? AsyncContext.empty().withMapping(STEP_KEY, stepNumber)
                : AsyncContext.empty());
    if (requireNonNull(unwinding).rerun.segmentIds().contains(segment.id)) {
      segment.isUnwinding = true;
      hasUnwound = true;
    }
  }

  private @Nullable Object findUnwindingError() {
    return unwinding != null
            && hasUnwound
            && !segment.isCleanup
            && (segment.isUnwinding || unwinding.coversAllBranches)
        ? unwinding.error
        : null;
  }

  private void throwIfUnwinding() {
    Object error = findUnwindingError();
    if (error != null) {
      throw Values.createThrow(error);
    }
  }
}
