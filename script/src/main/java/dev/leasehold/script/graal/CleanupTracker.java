package dev.leasehold.script.graal;

import static java.util.Objects.requireNonNull;

import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.Symbol;
import com.oracle.truffle.js.runtime.objects.AsyncContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows a step through each {@link Cleanup} that an earlier step has set up. Such code
 * compensates for changes that are already saved, so its own must be saved even if the step fails.
 *
 * <p>A step, or a branch of its jobs, can be <b>unwinding</b>. It then runs no other script code:
 * each {@code await} throws, {@code then} callbacks are skipped, and the end of each cleanup
 * throws.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class CleanupTracker {
  /**
   * Where and how a step unwinds.
   *
   * @param error what is thrown
   * @param segmentIds the segments of the {@link StepTrace} at whose start unwinding begins
   * @param coversAllBranches whether it then extends to all later jobs, or only to their
   *     descendants
   * @param caughtValues what each {@code catch} receives instead of {@code error}, by its number.
   *     Any other {@code catch} is skipped
   * @param endDepth if not 0, a branch stops unwinding when it has entered this many cleanups
   */
  public record Unwinding(
      Object error,
      Set<Long> segmentIds,
      boolean coversAllBranches,
      Map<Integer, Object> caughtValues,
      int endDepth) {}

  /**
   * An error that has reached a cleanup, which still awaits at the end of the step.
   *
   * @param segmentIds the changes that led to it; not empty
   * @param cleanupDepth see {@link Unwinding#endDepth}
   */
  public record SuspendedError(
      Object value, boolean canRecover, List<Long> segmentIds, int cleanupDepth) {}

  private record ErrorEntry(Cleanup cleanup, Object error, StepTrace.Segment segment) {}

  public final TryTracker tries = new TryTracker();
  final CleanupNodes nodes = new CleanupNodes(this);

  /** The queue of {@link Promises}. */
  Collection<?> jobs = List.of();

  private final Realm realm;
  private final List<Cleanup> enteredCatches = new ArrayList<>();
  private final List<ErrorEntry> errorEntries = new ArrayList<>();
  private long stepNumber;
  private Cleanup.@Nullable Counts counts;

  // The following fields have their default values unless the step is traced.
  private @Nullable StepTrace trace;
  private @Nullable Unwinding unwinding;
  private boolean hasUnwound;
  private boolean hasRunCleanup;
  private @Nullable Object suppressedError;

  /** Marks the reactions that a cleanup has registered in this step, whose jobs are part of it. */
  private @Nullable AsyncContext cleanupContext;

  CleanupTracker(Realm realm) {
    this.realm = realm;
  }

  /** {@code stepTrace} is null if a failure undoes the whole step. */
  public void beginStep(
      Cleanup.Counts handlerCounts,
      @Nullable StepTrace stepTrace,
      StepTrace.@Nullable Observer changeStamps) {
    tries.changeStamps = changeStamps;
    stepNumber++;
    counts = handlerCounts;
    trace = stepTrace;
    cleanupContext = null;
  }

  public void endStep() {
    counts = null;
    nodes.discardNextCleanup();
    tries.endStep();
    if (trace != null) {
      trace = null;
      unwinding = null;
      hasUnwound = false;
      hasRunCleanup = false;
      suppressedError = null;
      enteredCatches.clear();
      errorEntries.clear();
      realm.jsRealm.getAgent().asyncContextSwap(AsyncContext.empty());
    }
  }

  public void planUnwinding(Unwinding plan) {
    unwinding = plan;
  }

  /** Runs only {@code finally} from now on, also one that the step itself has set up so far. */
  public void unwindAll(Object error) {
    beginStep(requireNonNull(counts), new StepTrace(() -> 0), null);
    unwinding = new Unwinding(error, Set.of(), true, Map.of(), 0);
    hasUnwound = true;
  }

  public @Nullable StepTrace getTrace() {
    return trace;
  }

  /** Returns whether an unwinding has begun that lasts until the end of the step. */
  public boolean hasUnwound() {
    return hasUnwound && requireNonNull(unwinding).endDepth == 0;
  }

  public List<SuspendedError> listSuspendedErrors() {
    if (errorEntries.isEmpty()) {
      return List.of();
    }
    return errorEntries.stream()
        .filter(entry -> entry.cleanup.isSuspended())
        .map(
            entry ->
                new SuspendedError(
                    entry.error,
                    entry.cleanup.canRecover(),
                    requireNonNull(trace).listChangesBefore(entry.segment),
                    entry.segment.cleanupDepth))
        .filter(error -> !error.segmentIds.isEmpty())
        .toList();
  }

  public boolean hasRunCleanup() {
    return hasRunCleanup;
  }

  /** Returns what a {@code finally} threw during unwinding, or null. */
  public @Nullable Object getSuppressedError() {
    return suppressedError;
  }

  /** Returns what each {@code catch} of an earlier step has received in this one, by its number. */
  public Map<Integer, Object> listCaughtValues() {
    Map<Integer, Object> values = new TreeMap<>();
    for (Cleanup cleanup : enteredCatches) {
      values.put(cleanup.catchNumber, requireNonNull(cleanup.caughtValue));
    }
    return values;
  }

  /** Called when a {@code try} begins or a callback is registered. */
  public Cleanup createCleanup(boolean isFinally) {
    if (counts == null) {
      return new Cleanup(0, stepNumber);
    } else if (isFinally) {
      counts.openFinallyCount++;
    }
    return new Cleanup(isFinally ? 0 : ++counts.catchCount, stepNumber);
  }

  /** Returns the value for the parameter of a {@code catch}. */
  public Object selectCaughtValue(Cleanup cleanup, Object thrown) {
    Object value =
        unwinding != null && thrown == unwinding.error
            ? unwinding.caughtValues.getOrDefault(cleanup.catchNumber, thrown)
            : thrown;
    cleanup.caughtValue = value;
    return value;
  }

  /**
   * Throws if unwinding skips {@code cleanup}, which is null if its {@code try} cannot suspend.
   *
   * @param completion for a {@code finally}: the exception or rejected promise that leads to it, or
   *     any other value
   */
  public void enterCleanup(@Nullable Cleanup cleanup, @Nullable Object completion) {
    if (cleanup == null) {
      return;
    }
    cleanup.entryStep = stepNumber;
    boolean isFromEarlierStep = cleanup.setupStep != stepNumber;
    if (unwinding != null
        && !(isFromEarlierStep
            && (cleanup.isFinally() || unwinding.caughtValues.containsKey(cleanup.catchNumber)))) {
      throwIfUnwinding();
    }
    Object error = cleanup.isFinally() ? findError(completion) : cleanup.caughtValue;
    if (error != null && !isFromEarlierStep) {
      tries.recordError(cleanup, error);
    }
    if (trace != null && isFromEarlierStep && !trace.current.isCleanup) {
      cleanup.ownsSegment = true;
      hasRunCleanup = true;
      if (cleanup.caughtValue != null) {
        enteredCatches.add(cleanup);
      }
      trace.splitJob(jobs.size());
      StepTrace.Segment segment = trace.current;
      beginSegment(segment, true);
      segment.cleanupDepth++;
      if (unwinding != null && segment.cleanupDepth == unwinding.endDepth) {
        segment.isUnwinding = false;
      }
      if (error != null) {
        errorEntries.add(new ErrorEntry(cleanup, error, segment));
      }
    }
  }

  private static @Nullable Object findError(@Nullable Object completion) {
    if (completion instanceof Throwable exception) {
      return ScriptErrors.getThrownValue(exception);
    }
    return completion != null && Promises.isRejected(completion)
        ? Promises.takeOutcome(completion)
        : null;
  }

  /**
   * {@code completion} is the exception with which {@code cleanup} ends, a callback's result, or
   * any other value.
   */
  public void exitCleanup(Cleanup cleanup, @Nullable Object completion) {
    if (counts != null && cleanup.isFinally()) {
      counts.openFinallyCount--;
    }
    cleanup.result = completion == null ? Values.UNDEFINED : completion;
    if (trace == null || (cleanup.entryStep == stepNumber && !cleanup.ownsSegment)) {
      return;
    }
    Object thrown =
        completion instanceof Throwable error ? ScriptErrors.getThrownValue(error) : null;
    // A block that has awaited may be a fallback with a failure of its own, and not a compensation.
    if (cleanup.entryStep != stepNumber && thrown == cleanup.caughtValue) {
      hasRunCleanup = true;
      trace.markAncestorsAsCleanup();
    }
    if (unwinding != null && cleanup.isFinally() && thrown != null && thrown != unwinding.error) {
      suppressedError = thrown;
    }
    trace.splitJob(jobs.size());
    beginSegment(trace.current, false);
    throwIfUnwinding();
  }

  /**
   * Requires a traced step. Returns the error that the job must throw instead of continuing script
   * code, or null.
   *
   * @param context from when the job's reaction was registered
   */
  @Nullable Object beginJob(AsyncContext context) {
    requireNonNull(trace).beginJob(jobs.size());
    beginSegment(trace.current, context == cleanupContext);
    return findUnwindingError();
  }

  private void beginSegment(StepTrace.Segment segment, boolean isCleanup) {
    segment.isCleanup = isCleanup;
    if (isCleanup && cleanupContext == null) {
      cleanupContext =
          AsyncContext.empty().withMapping(Symbol.create(Strings.constant("cleanup")), true);
    }
    realm.jsRealm.getAgent().asyncContextSwap(isCleanup ? cleanupContext : AsyncContext.empty());
    if (unwinding != null && unwinding.segmentIds.contains(segment.id)) {
      segment.isUnwinding = true;
      hasUnwound = true;
    }
    requireNonNull(trace)
        .observer
        .onSegment(isCleanup && (hasUnwound || trace.hasOrdinaryChange()));
  }

  private @Nullable Object findUnwindingError() {
    if (!hasUnwound) {
      return null;
    }
    StepTrace.Segment segment = requireNonNull(trace).current;
    Unwinding plan = requireNonNull(unwinding);
    return !segment.isCleanup && (segment.isUnwinding || plan.coversAllBranches)
        ? plan.error
        : null;
  }

  private void throwIfUnwinding() {
    Object error = findUnwindingError();
    if (error != null) {
      throw Values.createThrow(error);
    }
  }

  void recordRejection(Object promise) {
    if (trace != null) {
      trace.recordRejection(promise);
    }
  }
}
